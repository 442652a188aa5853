"""Crashes of engine hosts and of the whole cluster, with real processes."""

import json

import httpx

from plas.protocol.segments import BYTES_PER_TOKEN


def test_killing_every_process_loses_no_result_and_no_admitted_call(start_fleet):
    fleet = start_fleet("--time-scale", 4)
    client = fleet.client
    program_ids = [f"program-{index}" for index in range(8)]
    first_request = fleet.build_request(20)
    results = [client.run_call(program_id, "a", first_request) for program_id in program_ids]
    for program_id in program_ids:
        client.submit_call(program_id, "b", fleet.build_request(2000, parent="a"))
        client.submit_call(program_id, "c", fleet.build_request(20, parent="b"))
    fleet.wait_for_output(program_ids[-1], "b")

    fleet.nodes.kill_everything()
    fleet.cluster.start()

    for program_id, result in zip(program_ids, results, strict=True):
        assert client.get_call(program_id, "a") == result
        assert client.submit_call(program_id, "a", first_request) == result
        client.wait_for_call(program_id, "c")
        assert [
            (call.call_id, call.sequence, call.status, call.usage.output_tokens)
            for call in client.get_results(program_id)
        ] == [("a", 1, "completed", 20), ("b", 2, "completed", 2000), ("c", 3, "completed", 20)]
        assert len(fleet.read_attempts(program_id)["a"]) == 1
        assert fleet.get_service_us(program_id) >= fleet.measure_work_us(program_id)
    assert len(fleet.read_attempts(program_ids[-1])["b"]) == 2


def test_stream_continues_across_an_engine_crash_without_repeated_or_missing_text(start_fleet):
    fleet = start_fleet("--time-scale", 2)
    output_tokens = 1500
    body = {
        "model": "simulated",
        "messages": [{"role": "user", "content": "write"}],
        "max_tokens": output_tokens,
        "ignore_eos": True,
        "stream": True,
    }
    url = f"{fleet.cluster.url}/v1/chat/completions"
    headers = {"X-Program-Id": "program", "X-Call-Id": "call"}
    text, killed_name, last_event = "", None, None
    with httpx.stream(
        "POST", url, json=body, headers=headers, timeout=120, trust_env=False
    ) as reply:
        for line in reply.iter_lines():
            if not line.startswith("data: "):
                continue
            last_event = line.removeprefix("data: ")
            if last_event != "[DONE]":
                for choice in json.loads(last_event)["choices"]:
                    text += choice["delta"].get("content") or ""
            if text and killed_name is None:
                killed_name = fleet.read_attempts("program")["call"][0].engine.partition("/")[0]
                next(n for n in fleet.nodes.list_nodes("engine") if n.name == killed_name).kill()

    assert last_event == "[DONE]"
    assert len(text.encode()) == output_tokens * BYTES_PER_TOKEN
    assert fleet.client.get_call("program", "call").text == text
    lost_attempt, retry = sorted(fleet.read_attempts("program")["call"], key=lambda a: a.attempt)
    assert 0 < lost_attempt.decode_tokens < output_tokens
    assert retry.decode_tokens < output_tokens, "the retry must continue, not start again"
