"""An HTTP client that uses a new connection to a random gateway for each request."""

import asyncio
import json
import logging
from dataclasses import dataclass

import h11

RETRY_INTERVAL_S = 0.5
STREAM_ERROR_STATUSES = {
    "program_deleted": 410,
    "call_cancelled": 422,
    "gateway_stopping": 503,
    "outcome_unknown": 503,
    "stream_diverged": 503,
}

logger = logging.getLogger(__name__)


@dataclass
class Response:
    status: int
    headers: dict
    body: dict
    sent_at: float
    received_at: float

    def __str__(self):
        return f"{self.status} for a request of {self.sent_at:.3f} s: {str(self.body)[:300]}"

    @property
    def error_code(self):
        return (self.body.get("error") or {}).get("code") if self.status >= 400 else None


def join_chat_stream(content):
    """Return the status and the body that the same reply has without streaming."""
    message, model = {"role": "assistant", "content": ""}, None
    for line in content.splitlines():
        if line == b"data: [DONE]":
            return 200, {"choices": [{"message": message}], "model": model}
        event = json.loads(line.removeprefix(b"data: ")) if line.startswith(b"data: ") else {}
        if "error" in event:
            return STREAM_ERROR_STATUSES.get(event["error"]["code"], 500), event
        model = event.get("model", model)
        for choice in event.get("choices", []):
            message["content"] += choice["delta"].get("content") or ""
            for delta in choice["delta"].get("tool_calls", []):
                if "id" in delta:
                    del delta["index"]
                    message.setdefault("tool_calls", []).append(delta)
                else:
                    function = message["tool_calls"][delta["index"]]["function"]
                    function["arguments"] += delta["function"]["arguments"]
    raise AssertionError("Stream: a stream ended without a final event or an error")


class HttpClient:
    def __init__(self, deployment, tenant, rng):
        self._deployment, self._tenant, self._rng = deployment, tenant, rng
        self.timeouts_s = (1.0, 5.0, 40.0)
        self.draw_headers = dict
        """Returns further headers for one attempt of a request."""

    async def fetch(self, request, on_unknown_outcome=lambda: None):
        """Repeat `request` until its outcome is known."""
        while True:
            try:
                async with asyncio.timeout(self._rng.choice(self.timeouts_s)):
                    response = await self._send_request(request)
                logger.debug(
                    "%s %s %s: %s", request.method, request.path, request.headers, response
                )
                if response.status not in (429, 503):
                    return response
            except (OSError, h11.RemoteProtocolError):  # `TimeoutError` is an `OSError`.
                response = None
            if response is None or response.status == 503:
                on_unknown_outcome()
            await asyncio.sleep(self._rng.uniform(0, RETRY_INTERVAL_S))

    async def _send_request(self, request):
        simulation, connection = self._deployment.simulation, h11.Connection(h11.CLIENT)
        sent_at, port = simulation.now, self._rng.choice(self._deployment.list_gateway_ports())
        body = b"" if request.body is None else json.dumps(request.body).encode()
        headers = {"host": "localhost", "x-tenant-id": self._tenant, **request.headers}
        headers |= self.draw_headers()
        headers["content-length"] = str(len(body))
        head = h11.Request(method=request.method, target=request.path, headers=[*headers.items()])
        reader, writer = await asyncio.open_connection("localhost", port)
        try:
            writer.write(connection.send(head) + body)
            content = b""
            while not isinstance(event := connection.next_event(), h11.EndOfMessage):
                if event is h11.NEED_DATA:
                    connection.receive_data(await reader.read(1 << 20))
                elif isinstance(event, h11.Response):
                    head = event
                else:
                    content += event.data
        finally:
            writer.close()
        headers = {name.decode(): value.decode() for name, value in head.headers}
        if headers["content-type"].startswith("text/event-stream"):
            status, body = join_chat_stream(content)
        else:
            status, body = head.status_code, json.loads(content)
        return Response(status, headers, body, sent_at, simulation.now)
