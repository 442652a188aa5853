"""A gateway in this process, in front of schedulers whose every reply a test writes."""

import asyncio
import http.client
import json
import queue

from plas.gateway.server import build_gateway, listen, serve
from plas.protocol import calls, rpc
from plas.protocol.wire import Announcement, Ping, ToScheduler
from plas.runtime.config import CellSettings, ClusterConfig
from plas.runtime.security import build_credentials
from tests.http.background import TIMEOUT_S, BackgroundLoop, wait_until


def build_call(status="completed", text="", call_id="c", **fields):
    sequence = int(status not in ("waiting", "running"))
    fields.setdefault("finish_reason", "stop" if sequence else None)
    return calls.Call(call_id, status, sequence, 10, 4, 3, 6, 1, calls.Timing(), text, **fields)


class ScriptedScheduler:
    def __init__(self, loop, config, cell):
        self._loop = loop
        self._requests = queue.Queue()
        self.connections = set()
        self.last_ping = None
        self._epoch = 0
        self._server = loop.run(
            rpc.serve(
                "127.0.0.1:0",
                build_credentials(config, cell),
                ToScheduler,
                self._receive_messages,
                self.connections.discard,
                self.connections.add,
            )
        )
        self.address = f"127.0.0.1:{self._server.sockets[0].getsockname()[1]}"

    def acquire_shard(self, epoch):
        self._epoch = epoch
        self.send(self._build_announcement())

    def has_request(self):
        return not self._requests.empty()

    def receive(self, request_type):
        request = self._requests.get(timeout=TIMEOUT_S)
        assert isinstance(request, request_type), request
        return request

    def send(self, message):
        self._loop.call(lambda: [connection.send(message) for connection in self.connections])

    def send_call(self, request, *arguments, **fields):
        fields.setdefault("call_id", request.call_id)
        call = build_call(*arguments, **fields)
        if call.sequence or not getattr(request, "wait", False):
            self.send(calls.CallState(request.request_id, call))
        else:
            self.send(calls.Admitted(request.request_id, call.call_id, call.prompt_tokens))

    def send_text(self, request, offset, text):
        self.send(calls.TextDelta(request.request_id, offset, text))

    def send_error(self, request, code, retry_after_s=0.0):
        self.send(calls.Error(request.request_id, code, f"scripted {code}", retry_after_s))

    def stop(self):
        self._loop.call(self._server.close)
        self._loop.call(lambda: [connection.close() for connection in list(self.connections)])

    def _build_announcement(self):
        return Announcement({0: self._epoch} if self._epoch else {}, [])

    def _receive_messages(self, connection, messages):
        for message in messages:
            if isinstance(message, Ping):
                self.last_ping = message
                connection.send(self._build_announcement())
            else:
                self._requests.put(message)


class ScriptedCluster:
    """Each cell has one shard, an owner and a standby."""

    def __init__(self, stack, cell_count=1, **settings):
        self._stack = stack
        self.loop = loop = BackgroundLoop()
        stack.callback(loop.close)
        layout = ClusterConfig([CellSettings("", [])] * cell_count, **settings)
        pairs = [
            [ScriptedScheduler(loop, layout, cell) for _ in range(2)] for cell in range(cell_count)
        ]
        for pair in pairs:
            pair[0].acquire_shard(1)
            for scheduler in pair:
                stack.callback(scheduler.stop)
        self.owners = [pair[0] for pair in pairs]
        self.owner, self.standby = pairs[0]
        cells = [CellSettings("", [scheduler.address for scheduler in pair]) for pair in pairs]
        self.gateway = loop.call(build_gateway, ClusterConfig(cells, **settings), 0)
        (self.port,) = loop.run(listen(self.gateway, ["127.0.0.1:0"]))
        self.url = f"http://127.0.0.1:{self.port}"
        self._drain_requested = asyncio.Event()
        self.serving = loop.start(serve(self.gateway, self._drain_requested))
        stack.callback(self._stop_gateway)
        wait_until(lambda: self.send("GET", "/health").read_json()[0] == 200)

    def send(self, method, target, body=None, headers=None):
        """Send a request without waiting for its response."""
        request = OpenRequest("127.0.0.1", self.port, timeout=TIMEOUT_S)
        self._stack.callback(request.close)
        data = json.dumps(body).encode() if isinstance(body, dict) else body
        request.request(method, target, data, headers or {})
        return request

    def fail_over(self):
        self.owner.stop()
        self.standby.acquire_shard(2)

    def start_drain(self):
        self.loop.call(self._drain_requested.set)

    def _stop_gateway(self):
        self.start_drain()
        self.serving.result(TIMEOUT_S)


class OpenRequest(http.client.HTTPConnection):
    response = None

    def read_head(self):
        self.response = self.response or self.getresponse()
        return self.response

    def read_json(self):
        return self.read_head().status, json.load(self.response)

    def read_error(self):
        status, body = self.read_json()
        return status, body["error"]["code"]

    def read_event(self):
        """Return the text of the next server-sent event, or "" at the end of the stream."""
        lines = iter(lambda: self.read_head().readline().decode().rstrip("\n"), "")
        return "\n".join(lines)

    def read_remaining_events(self):
        return list(iter(self.read_event, ""))
