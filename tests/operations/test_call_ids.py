"""Resubmissions to inferred programs, after `finish`, under retention and across resizes."""

from concurrent.futures import ThreadPoolExecutor

import httpx
import msgspec

from plas.protocol.slots import SlotMap
from tests.http.background import wait_until
from tests.operations.test_resize import resize_cluster
from tests.store.test_upgraded_call_ids import count_calls
from tests.store.upgrade.conversations import (
    build_request,
    list_wrong_resubmissions,
    run_conversations,
)


def connect(cluster):
    return httpx.Client(base_url=cluster.url, timeout=60, trust_env=False)


def get_slot_share(client, shard):
    slot_map = msgspec.convert(
        client.get("/v1/cluster").json()["slot_map"], SlotMap | None, strict=False
    )
    counts = slot_map.assignment.count_slots() if slot_map else None
    return counts[shard] / counts.total() if counts else 0.0


def test_resubmissions_work_during_and_after_resizes(start_cluster):
    cluster = start_cluster("--engines", 2, "--time-scale", 20)
    with connect(cluster) as client, ThreadPoolExecutor(1) as pool:
        calls = run_conversations(client, ("finished", "deleted", "live"))
        for arguments in (("--shards", 2, "--engines", 4), ("--cells", 2), ("--cells", 1)):
            resize = pool.submit(resize_cluster, cluster.data_dir, *arguments)
            while not resize.done():
                assert list_wrong_resubmissions(client, calls) == []
            resize.result()
            assert list_wrong_resubmissions(client, calls) == []
        assert count_calls(client) == len(calls)


def test_resubmission_finds_a_program_that_a_running_call_keeps_in_its_shard(start_cluster):
    cluster = start_cluster("--engines", 2, "--shards", 1)
    with connect(cluster) as client, ThreadPoolExecutor(1) as pool:
        calls = run_conversations(client, [f"live{index}" for index in range(8)], ["plain"])
        paths = {f"/v1/programs/{call['program_id']}/calls/long" for call in calls}
        body = {"messages": [{"role": "user", "content": "a"}], "max_tokens": 20_000}
        for path in paths:
            client.put(path, json=body | {"simulation": {"output_tokens": 20_000}})
        resize = pool.submit(resize_cluster, cluster.data_dir, "--shards", 2, "--engines", 4)
        wait_until(lambda: get_slot_share(client, (0, 1)) >= 0.5)
        assert list_wrong_resubmissions(client, calls) == []
        for path in paths:
            assert client.post(f"{path}/cancel").json()["status"] == "cancelled"
        resize.result()
        assert list_wrong_resubmissions(client, calls) == []


def test_expired_calls_get_410(start_cluster, tmp_path):
    (settings_path := tmp_path / "settings.toml").write_text("policy.idle_timeout_s = 60")
    arguments = ("--time-scale", 20, "--retention-s", 4, "--config", settings_path)
    with connect(start_cluster("--engines", 1, *arguments)) as client:
        calls = run_conversations(client, ["expired"])
        urls = {f"/v1/programs/{call['program_id']}" for call in calls}
        wait_until(lambda: all(client.get(url).status_code == 410 for url in urls))
        assert list_wrong_resubmissions(client, [c | {"state": "deleted"} for c in calls]) == []


def test_generated_call_id_can_be_resubmitted(start_cluster):
    with connect(start_cluster("--engines", 1, "--time-scale", 20)) as client:
        request = build_request("session", "s", 0, [{"role": "user", "content": "a"}], None)
        del request["headers"]["X-Call-Id"]
        first = client.request(**request)
        request["headers"]["X-Call-Id"] = first.headers["X-Call-Id"]
        assert client.request(**request).json()["choices"] == first.json()["choices"]
        client.delete(f"/v1/programs/{first.headers['X-Program-Id']}").raise_for_status()
        assert client.request(**request).status_code == 410


def test_call_id_with_other_instructions_is_rejected(start_cluster):
    with connect(start_cluster("--engines", 1, "--time-scale", 20)) as client:
        request = run_conversations(client, ["live"], ["new_instructions"])[-1]["request"]
        request["content"] = request["content"].replace("step 2", "other")
        assert client.request(**request).json()["error"]["code"] == "call_id_reused"


def test_generated_id_finds_a_call_that_joined_a_program_of_another_opening(start_cluster):
    def send_chat(instructions, history, headers=None):
        body = {
            "messages": [{"role": "system", "content": instructions}, *history],
            "max_tokens": 9,
        }
        return client.post("/v1/chat/completions", json=body, headers=headers).raise_for_status()

    cluster = start_cluster("--engines", 2, "--shards", 1, "--time-scale", 20)
    with connect(cluster) as client:
        conversations = []
        for index in range(6):
            history = [{"role": "user", "content": f"task {index}"}]
            first = send_chat("old", history)
            history += [first.json()["choices"][0]["message"], {"role": "user", "content": "next"}]
            second = send_chat("new", history)
            assert second.headers["X-Program-Id"] == first.headers["X-Program-Id"]
            conversations.append((history, second))
        resize_cluster(cluster.data_dir, "--shards", 2)
        for history, second in conversations:
            response = send_chat("new", history, {"X-Call-Id": second.headers["X-Call-Id"]})
            assert response.json()["choices"] == second.json()["choices"]
        assert count_calls(client) == 12
