"""Open bugs in the repeats of calls that a release before 0.5.0 has stored."""

import json

from tests.known_issues.marks import check_promise, mark_open_bug, parametrize_trigger
from tests.store.test_model_migration import start_cluster as start_migrated_cluster
from tests.store.test_upgrade import start_upgraded_cluster
from tests.store.upgrade.fixtures import unpack_fixture


@mark_open_bug("a repeat is rendered with the current form of item IDs")
def test_repeat_has_the_item_id_of_release_0_2_0(tmp_path):
    """That release named a message by its call's ID."""
    with start_upgraded_cluster(
        tmp_path, "sqlite", "--engines", 4, fixture_prefix="translations-0.2.0-"
    ) as (client, list_calls):
        requests = [call["request"] for call in list_calls("live")]
        request = next(item for item in requests if item["url"] == "/v1/responses")
        [message] = client.request(**request).raise_for_status().json()["output"]
    with check_promise():
        assert message["id"] == f"msg_{request['headers']['X-Call-Id']}"


@parametrize_trigger("model", "a deleted call has no record of its alias", "small", "haiku")
def test_repeat_of_a_deleted_call_does_not_get_another_models_result(tmp_path, model):
    """`haiku` has only ever named `small`."""
    programs = unpack_fixture(tmp_path / "cluster", prefix="duplicates-0.4.0-")["programs"]
    requests = [item["request"] for item in programs["session-idle-without-small-small-deleted"]]
    [request] = [item for item in requests if item["headers"]["Idempotency-Key"] == "equal-body"]
    content = json.dumps(json.loads(request["content"]) | {"model": model})
    with start_migrated_cluster(tmp_path / "cluster") as client:
        status = client.request(**request | {"content": content}).status_code
    with check_promise():
        assert status == 410
