"""The run on a real cluster derives its verdict from the pods' logs."""

import json

from tests.kubernetes.measurements import describe_calls, measure_servers, read_calls


def write_log(path, events, suffix=""):
    path.write_text("".join(f"{json.dumps(event)}\n" for event in events) + suffix)


def test_failures_and_server_timings_are_read_from_growing_logs(tmp_path):
    calls = [
        {"event": "call", "time": 10, "delay_s": 0.5, "error": ""},
        {"event": "repeat", "time": 11, "delay_s": 2.0, "error": "AssertionError()"},
    ]
    write_log(tmp_path / "client-a.log", calls, suffix='{"event": "ca')
    for name, events in {
        "initial": [("ready", 1), ("call_started", 9), ("call_ended", 10)],
        "added": [
            ("ready", 20),
            ("call_started", 23),
            ("terminating", 30),
            ("call_started", 31),
            ("call_ended", 38),
        ],
    }.items():
        write_log(tmp_path / f"server-{name}.log", [{"event": e, "time": t} for e, t in events])
    assert describe_calls(read_calls(tmp_path)) == (
        "2 calls with 1 repeats, 1 failed, longest delay 2.0 s"
    )
    assert list(measure_servers(tmp_path).values()) == [[3], [1], [8], [1]]
