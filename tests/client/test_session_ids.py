"""The SDK and `plas replay` keep the programs of a session on one shard."""

import httpx
import pytest

from plas.bench.traces.recording import convert_recording
from plas.cli.record import Recorder
from plas.client import CallRequest, Client
from plas.deploy.local import LocalCluster
from tests.bench import test_live_commands
from tests.bench.test_sessions import build_turn, write_turns


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = ("--engines", 4, "--cells", 2, "--time-scale", 20)
    with LocalCluster(tmp_path_factory.mktemp("cluster"), *options) as cluster:
        yield cluster


@pytest.mark.parametrize("session_id", ["plain", "a&b=c d/é?", "long" * 100])
def test_programs_of_a_session_share_its_cache(cluster, session_id):
    request = CallRequest([{"role": "user", "content": session_id + "text " * 400}], max_tokens=4)
    program_ids = [f"{session_id[:20]}-{index}" for index in range(8)]
    with Client(cluster.url) as client:
        calls = [client.run_call(key, "c0", request, session_id=session_id) for key in program_ids]
        assert [call.program_id for call in calls] == program_ids
        assert [call.usage.cached_tokens > 0 for call in calls] == [False] + [True] * 7
        assert [client.run_call(key, "c0", request) for key in program_ids] == calls


def test_graph_of_calls_is_admitted_without_waiting_for_results(cluster):
    messages = [{"role": "user", "content": "step"}]
    with Client(cluster.url) as client:
        for index in range(5):
            request = CallRequest(messages, f"c{index - 1}" if index else None, max_tokens=4)
            client.submit_call("graph", f"c{index}", request, session_id="graph-session")
        assert client.wait_for_call("graph", "c4").sequence == 5


@pytest.mark.parametrize("api", ["native", "chat"])
def test_replay_with_program_ids_keeps_sessions(cluster, tmp_path, api):
    turns = [build_turn(f"{api}-{name}", index, 20 * index) for name in "ab" for index in range(3)]
    with httpx.Client() as client:
        recorder = Recorder(client, cluster.url)
        recorder.poll_shards()
        options = ("--url", cluster.url, "--api", api)
        process = test_live_commands.run_command("replay", write_turns(tmp_path, turns), *options)
        assert process.returncode == 0, process.stderr
        recorder.poll_shards()
    sessions = sorted(program.session for program in convert_recording(recorder.calls))
    assert sessions == ["s0"] * 3 + ["s1"] * 3
    assert sum(call.cached_tokens < 5000 for call in recorder.calls) == 2
