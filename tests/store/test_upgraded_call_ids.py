"""Resubmissions of the calls that earlier releases stored in inferred programs."""

import pytest

from tests.operations.test_resize import resize_cluster
from tests.store.test_upgrade import BACK_ENDS, start_upgraded_cluster
from tests.store.upgrade.conversations import (
    list_wrong_resubmissions,
    run_conversations,
    set_state,
)


def count_calls(client):
    return sum(tenant["call_count"] for tenant in client.get("/v1/usage").json()["tenants"])


@pytest.mark.parametrize("back_end", BACK_ENDS)
@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0"])
def test_no_released_call_runs_again(tmp_path, release, back_end):
    with start_upgraded_cluster(
        tmp_path, back_end, "--engines", 4, fixture_prefix=f"calls-{release}-"
    ) as (client, list_calls):
        calls = list_calls("finished", "deleted", "idle", "live")
        # Their `prompt_cache_key` sets these calls apart from stored ones with the same IDs.
        calls += run_conversations(client, ["new"], ["cache_key"])
        call_count = count_calls(client)
        assert list_wrong_resubmissions(client, calls) == []
        resize_cluster(tmp_path / "cluster", "--shards", 3)
        assert list_wrong_resubmissions(client, calls) == []
        set_state(client, calls, "deleted")
        assert list_wrong_resubmissions(client, calls) == []
        assert count_calls(client) == call_count
        if release != "0.1.0":  # A tombstone of release 0.1.0 rejects every client-chosen call ID.
            for call in calls:
                if call["kind"] == "session":
                    headers = call["request"]["headers"]
                    headers["X-Call-Id"] += "-new"
                    assert client.request(**call["request"]).status_code == 200
