"""`plas workload record`."""

import signal
import subprocess

import pytest

from plas.bench.traces.recording import convert_recording
from plas.bench.workload import read_workload
from plas.client import CallRequest, Client, Simulation
from plas.protocol.statistics import RecordedCall
from tests.engine.helpers import TIMEOUT_S
from tests.operations.helpers import AUTH_TABLE, PLAS, run_plas, write_settings

SYSTEM_MESSAGE = {"role": "system", "content": "confidential" * 400}


def test_a_recording_has_the_shape_of_the_traffic_and_no_text(start_cluster, tmp_path):
    cluster = start_cluster(
        *("--engines", 2, "--shards", 2, "--engine-preset", "large-cache", "--time-scale", 20),
        *("--config", write_settings(tmp_path, AUTH_TABLE)),
    )
    path = tmp_path / "recorded.jsonl"
    command = [*PLAS, "workload", "record", "--data-dir", cluster.data_dir, "-o", path]
    with (
        subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as recorder,
        Client(cluster.url, api_key="tenant-key") as client,
    ):
        try:
            assert recorder.stderr.readline().startswith("recording")
            for index in range(5):
                message = {"role": "user", "content": f"confidential {index:03}" * 25}
                request = CallRequest([SYSTEM_MESSAGE, message], simulation=Simulation(30))
                client.run_call(f"confidential-{index}", "first", request)
                request = CallRequest([message], parent="first", simulation=Simulation(7))
                client.run_call(f"confidential-{index}", "second", request)
        finally:
            recorder.send_signal(signal.SIGINT)
        assert recorder.wait(TIMEOUT_S) == 0, recorder.stderr.read()
    assert "confidential" not in path.read_text()
    programs = list(read_workload(path))
    assert len(programs) == 5
    assert {(p.tenant, p.prefix) for p in programs} == {("tenant-a", programs[0].prefix)}
    assert [part.tokens for part in programs[0].prefix] == [1200]
    for program in programs:
        shapes = [(call.parent, call.new_tokens, call.output_tokens) for call in program.calls]
        assert shapes == [(None, 100, 30), ("c0", 100, 7)]
    assert (programs[0].metadata.engine_count, programs[0].metadata.cache_tokens) == (2, 3_200_000)
    assert run_plas("simulate", path).returncode == 0
    for options, cause in ((("--api-key", "tenant-key"), "403"), ((), "no call completed")):
        result = run_plas(*command[len(PLAS) :], "--duration-s", 0.1, *options)
        assert (result.returncode, cause in result.stderr) == (2, True), result.stderr
    assert list(read_workload(path)) == programs


def test_dependencies_follow_the_recorded_times():
    def build_call(index, parent, submitted_at, completed_at, prompt_tokens):
        return RecordedCall(
            "t",
            "p",
            str(index),
            index,
            parent,
            (),
            submitted_at,
            completed_at,
            prompt_tokens,
            10,
            b"",
        )

    (program,) = convert_recording(
        [
            build_call(7, "6", 100.0, 101.0, 5000),  # Its parent ended before the recording.
            build_call(9, None, 103.5, 104.0, 300),
            build_call(8, None, 103.0, 110.0, 200),
            build_call(10, "7", 110.25, 111.0, 5060),
        ]
    )
    assert [(call.depends_on, call.parent, call.new_tokens) for call in program.calls] == [
        ((), None, 5000),
        (("c0",), None, 200),
        (("c0",), None, 300),
        (("c0", "c1"), "c0", 50),
    ]
    assert [call.delay_s for call in program.calls] == pytest.approx([0, 2, 2.5, 0.25])
