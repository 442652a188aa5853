"""An open bug in which a prompt has the text of a deleted response."""

from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.test_cell_outage import send_request
from tests.fault_simulation.test_follow_up_forms import USER, build_request
from tests.known_issues.helpers import fetch_response
from tests.known_issues.marks import check_promise, parametrize_trigger


@parametrize_trigger("program_id", "only a program's own deletion resets its prompts", "p", "other")
def test_reference_to_an_item_of_a_deleted_response_is_rejected(start_fleet, program_id):
    fleet, body = start_fleet(), {"input": [USER], "simulation": {"output_tokens": 4}}
    response_ids = []
    for owner_id in (program_id, "p", "p"):
        response = send_request(fleet, build_request(body, owner_id)).body
        response_ids.append(response["id"])
        body["input"] += [{"type": "item_reference", "id": response["output"][0]["id"]}, USER]
    send_request(fleet, Request("DELETE", f"/v1/responses/{response_ids[0]}"))
    response = fetch_response(fleet, build_request(body, "p"))
    with check_promise():
        assert response.status == 400
