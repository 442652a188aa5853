"""An open bug in which a session's turn becomes two programs during a resize."""

from tests.fault_simulation.test_resize_sessions import (
    TOOL_CALL,
    Session,
    create_sessions,
    keep_programs_in_source,
)
from tests.known_issues.marks import check_promise, parametrize_trigger


@parametrize_trigger("is_resizing", "the gateway's lookup transfers the call ID to the target")
def test_fork_into_a_session_joins_its_running_turn(start_fleet, monkeypatch, is_resizing):
    fleet = start_fleet()
    origin, sessions = Session(fleet, "origin"), create_sessions(fleet)
    parent_id = origin.send(origin.build_request("/v1/responses")).body["id"]
    for session in sessions:
        session.end_turn()
    program_ids = [session.start_turn() for session in sessions]
    if is_resizing:
        keep_programs_in_source(fleet, monkeypatch, program_ids)
    body = {"previous_response_id": parent_id, "simulation": TOOL_CALL}
    forks = [item.send(item.build_request("/v1/responses", **body)) for item in sessions]
    with check_promise():
        assert [fork.headers["x-program-id"] for fork in forks] == program_ids
