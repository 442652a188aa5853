"""What `plas replay` sends with and without `--no-finish`."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest.mock import ANY

import pytest

from plas.bench.live.target import Target
from plas.bench.workload import WorkloadCall, WorkloadProgram, write_workload
from tests.bench.test_live_commands import run_command
from tests.bench.test_live_session import ScriptedSession, replay_program

PROGRAM = WorkloadProgram("p", "t", 0.0, (), [WorkloadCall("c", (), None, 0.0, 10, 1)])
COMPLETION = {
    "choices": [{"message": {"role": "assistant", "content": "text"}}],
    "usage": {"prompt_tokens": 10, "completion_tokens": 1},
}


class RecordingHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_error(404)

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        headers = {name: value for name, value in self.headers.items() if name.startswith("X-")}
        self.server.requests.append(headers)
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(COMPLETION).encode())


@pytest.mark.parametrize(
    ("options", "expected_headers"),
    [
        ([], {"X-Session-Id": "p", "X-Program-Id": "p", "X-Call-Id": "c"}),
        (["--no-finish"], {"X-Session-Id": "p"}),
        (["--no-finish", "--no-session-id"], {}),
    ],
)
def test_headers_of_a_chat_completion(tmp_path, options, expected_headers):
    write_workload(tmp_path / "workload.jsonl", [PROGRAM])
    with ThreadingHTTPServer(("127.0.0.1", 0), RecordingHandler) as server:
        server.requests = []
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        process = run_command(
            "replay", tmp_path / "workload.jsonl", "--api=chat", "--url", url, *options
        )
        server.shutdown()
    assert process.returncode == 0, process.stderr
    proxy_headers = {"X-Plas-Request-Id": ANY, "X-Plas-Request-Time": ANY}
    assert server.requests == [{"X-Tenant-Id": "t"} | proxy_headers | expected_headers]


def test_a_program_is_complete_without_finish():
    session = ScriptedSession()
    update = replay_program(session, target=Target([], finishes_programs=False))
    assert session.events == ["root", "left", "right", "join"]
    assert update.outcomes[0].finish_s is not None


@pytest.mark.parametrize(
    "options", [["--no-session-id"], ["--no-finish", "--history=history.jsonl"]]
)
def test_contradictory_options_are_rejected(options):
    process = run_command("replay", "missing.jsonl", "--url=http://127.0.0.1:1", *options)
    assert process.returncode == 2
    assert "--no-finish" in process.stderr
