"""A model server whose deltas a test writes, with a template that allows one system message."""

import json
import threading
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from plas.engine.adapter.canary import CANARY_TOKENS
from tests.http.background import TIMEOUT_S

MODEL = "true-model"
CONTEXT_TOKENS = 100_000


class ModelServer(ThreadingHTTPServer):
    def __init__(self):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.context_tokens = CONTEXT_TOKENS
        self.has_tokenizer = True
        self.requests = []
        self.scripts = []
        """The deltas of each next response. It waits at an event or barrier; None breaks it."""


class _Handler(BaseHTTPRequestHandler):
    def log_message(self, *_arguments):
        pass

    def do_GET(self):
        models = {"data": [{"id": MODEL, "max_model_len": self.server.context_tokens}]}
        self._send_json(*((200, models) if self.path == "/v1/models" else (404, {})))

    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if self.path == "/tokenize":
            status = 200 if self.server.has_tokenizer else 404
            self._send_json(status, {"count": count_words(body)})
            return
        self.server.requests.append(body)
        if any(message["role"] == "system" for message in body["messages"][1:]):
            self._send_json(400, {"error": {"message": "System message must be at the beginning."}})
            return
        is_scripted = self.server.scripts and body.get("max_tokens") != CANARY_TOKENS
        script = self.server.scripts.pop(0) if is_scripted else [{"content": "Done."}]
        self.send_response(200)
        self.send_header("Content-Type", "text/event-stream")
        self.end_headers()
        with suppress(ConnectionError):
            self._send_deltas(
                script, len(str(body["messages"])), body.get("max_tokens", CONTEXT_TOKENS)
            )

    def _send_deltas(self, script, prompt_tokens, max_tokens):
        finish_reason = "length" if len(script) > max_tokens else "stop"
        for step in [{"role": "assistant"}, *script[:max_tokens]]:
            if step is None:
                return
            if isinstance(step, threading.Event | threading.Barrier):
                step.wait(3 * TIMEOUT_S)
            else:
                finish_reason = "tool_calls" if "tool_calls" in step else finish_reason
                delta = dict(step)
                choice = {"index": 0, "logprobs": delta.pop("logprobs", None), "delta": delta}
                self._send_chunk(choices=[choice])
        self._send_chunk(choices=[{"index": 0, "delta": {}, "finish_reason": finish_reason}])
        usage = {"prompt_tokens": prompt_tokens, "completion_tokens": min(len(script), max_tokens)}
        self._send_chunk(choices=[], usage=usage)
        self.wfile.write(b"data: [DONE]\n\n")

    def _send_chunk(self, **fields):
        chunk = {"id": "c", "object": "chat.completion.chunk", "created": 0, "model": MODEL}
        self.wfile.write(f"data: {json.dumps(chunk | fields)}\n\n".encode())

    def _send_json(self, status, body):
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())


def count_words(body):
    """`/tokenize` counts each word of the messages as one token."""
    return sum(len(str(message["content"]).split()) for message in body["messages"])


def build_tool_deltas(name, *argument_pieces, index=0):
    start = {
        "id": f"functions.{name}:{index}",
        "type": "function",
        "function": {"name": name, "arguments": ""},
    }
    parts = [start, *({"function": {"arguments": piece}} for piece in argument_pieces)]
    return [{"tool_calls": [{"index": index, **part}]} for part in parts]


@contextmanager
def run_model_server():
    with ModelServer() as server:
        thread = threading.Thread(target=server.serve_forever)
        thread.start()
        try:
            yield server
        finally:
            server.shutdown()
            thread.join()
