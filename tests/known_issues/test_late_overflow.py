"""An open bug in which the overflow of a stream's prompt lacks its HTTP status."""

import threading

import httpx

from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.gateway.model_server import CONTEXT_TOKENS, _Handler, run_model_server
from tests.known_issues.marks import check_promise, parametrize_trigger


class OverflowHandler(_Handler):
    def do_POST(self):
        body_bytes = int(self.headers["Content-Length"])
        if self.path == "/tokenize" or body_bytes < CONTEXT_TOKENS:
            return super().do_POST()
        self.rfile.read(body_bytes)
        message = f"This model's maximum context length is {CONTEXT_TOKENS} tokens."
        return self._send_json(400, {"error": {"message": message}})


@parametrize_trigger("is_server_full", "a waiting prompt is not counted before its stream starts")
def test_overflow_of_a_waiting_stream_gets_status_400(start_cluster, is_server_full):
    """The prompt's estimate fits the context, and the server's tokenizer could count it."""
    release = threading.Event()
    with run_model_server() as server:
        server.RequestHandlerClass = OverflowHandler
        cluster = start_cluster("--server-url", server.url, "--server-concurrency=1")
        with httpx.Client(base_url=cluster.url, timeout=TIMEOUT_S, trust_env=False) as client:
            body = {"messages": [{"role": "user", "content": "task"}], "max_tokens": 8}
            if is_server_full:
                server.scripts.append([{"content": "a"}, release])
                client.put("/v1/programs/p/calls/c0?wait_s=0", json=body).raise_for_status()
                wait_until(lambda: not server.scripts)
            messages = [{"role": "user", "content": "a " * (CONTEXT_TOKENS + 1)}]
            body |= {"messages": messages, "stream": True}
            with client.stream("POST", "/v1/chat/completions", json=body) as response:
                release.set()
                assert b"context_length_exceeded" in response.read()
    with check_promise():
        assert response.status_code == 400
