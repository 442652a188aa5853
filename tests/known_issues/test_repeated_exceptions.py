"""An open bug in which one client keeps a shard restarting."""

from plas.protocol.calls import Submit
from plas.scheduler.core.requests import RequestHandler
from tests.injected_errors import InjectedError
from tests.known_issues.marks import check_promise, parametrize_trigger


@parametrize_trigger("has_new_ids", "a quarantine covers only one request or program")
def test_client_whose_requests_raise_stops_restarting_its_shard(
    start_fleet, monkeypatch, has_new_ids
):
    serve_request = RequestHandler.serve_request

    def raise_for_submission(handler, peer, request, *arguments):
        if type(request) is Submit:
            raise InjectedError
        return serve_request(handler, peer, request, *arguments)

    monkeypatch.setattr(RequestHandler, "serve_request", raise_for_submission)
    fleet, epochs = start_fleet(), []
    for index in range(6):
        program_id = f"p{index * has_new_ids}"
        assert fleet.run_calls("c0", [program_id]) == {program_id: 500}
        epochs.append(fleet.list_epochs(0))
    with check_promise():
        assert epochs[-1] == epochs[-2]
