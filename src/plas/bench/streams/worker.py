"""Sends the calls of agents that stream and resend their histories, and checks every answer."""

import asyncio
import gc
import random
import secrets
import time
from collections import deque
from itertools import cycle

import aiohttp
import msgspec
from xxhash import xxh3_64

from plas.bench.live.chat import SESSION_ID_HEADER
from plas.bench.live.chat_transport import build_proxy_headers
from plas.bench.live.throughput_worker import ThroughputJob, ThroughputUpdate
from plas.bench.live.workers import WorkerLink
from plas.bench.prompt_text import generate_text
from plas.bench.streams import answers
from plas.bench.streams.formats import FORMATS, ApiFormat, JsonObject, Output, StreamApi
from plas.protocol.engines import SIMULATED_MODEL
from plas.protocol.segments import BYTES_PER_TOKEN
from plas.runtime.config import ConfigError

TOOL_COUNT = 8
TOOL_TOKENS = 150
MEAN_RESULT_TOKENS = 1250

_encode = msgspec.json.Encoder().encode


class StreamTraffic(msgspec.Struct, frozen=True):
    api: StreamApi
    history_bytes: int
    """The mean. A session ends at twice this size."""
    output_tokens: int
    """The mean."""


class _Session:
    def __init__(self, api_format: ApiFormat, rng: random.Random, history_bytes: float) -> None:
        self.session_id = secrets.token_hex(8)
        self.digest = xxh3_64()
        """Of the text of `items`, as the server computes it."""
        self.items: list[msgspec.Raw] = []
        self.size_bytes = 0
        self._format, self._rng = api_format, rng
        task = self._draw_text(100)
        self._append_items([{"role": "user", "content": task}], task)
        while self.size_bytes < history_bytes:
            self.append_turn(Output(self._draw_text(300), f"call_{len(self.items)}"))

    def append_turn(self, output: Output) -> None:
        result = self._draw_text(round(MEAN_RESULT_TOKENS * self._rng.uniform(0.25, 1.75)))
        self._append_items(self._format.build_turn(output, result), output.text + result)

    def _draw_text(self, token_count: int) -> str:
        return generate_text(str(self._rng.random()), token_count)

    def _append_items(self, items: list[JsonObject], text: str) -> None:
        self.items.append(msgspec.Raw(_encode(items)[1:-1]))
        self.size_bytes += len(self.items[-1])
        self.digest.update(text.encode())


class _StreamWorker:
    def __init__(self, job: ThroughputJob, traffic: StreamTraffic) -> None:
        self._job, self._traffic, self._format = job, traffic, FORMATS[traffic.api]
        self._rng = rng = random.Random(f"{job.seed}/{job.worker_index}")
        self._urls = cycle(url + self._format.path for url in job.target.urls)
        tools = [
            {"name": f"tool_{index}", "description": generate_text(str(index), TOOL_TOKENS)}
            for index in range(TOOL_COUNT)
        ]
        self._fields = {
            "model": SIMULATED_MODEL,
            "stream": True,
            **self._format.build_fields(tools),
        }
        max_bytes = 2 * traffic.history_bytes - MEAN_RESULT_TOKENS * BYTES_PER_TOKEN
        self._idle_sessions = deque(
            _Session(self._format, rng, rng.uniform(0, max_bytes)) for _ in range(job.program_count)
        )
        self._update = ThroughputUpdate()

    def take_update(self) -> ThroughputUpdate:
        update, self._update = self._update, ThroughputUpdate()
        return update

    async def send_calls(self, started_at: float) -> None:
        """Arrivals are open loop. One that finds no idle session is skipped."""
        job, due_at = self._job, started_at
        client = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0), timeout=aiohttp.ClientTimeout()
        )
        try:
            timeout_s = started_at + job.end_s - time.monotonic()
            async with client, asyncio.timeout(timeout_s), asyncio.TaskGroup() as tasks:
                while True:
                    due_at += self._rng.expovariate(job.program_count / job.call_interval_s)
                    await asyncio.sleep(due_at - time.monotonic())
                    if self._idle_sessions:
                        session = self._idle_sessions.popleft()
                        tasks.create_task(self._run_call(client, session, started_at))
        except* TimeoutError:
            pass
        except* (ConfigError, aiohttp.ClientError) as group:
            raise ConfigError(f"the benchmark failed: {group.exceptions[0]}") from None

    async def _run_call(
        self, client: aiohttp.ClientSession, session: _Session, started_at: float
    ) -> None:
        api_format, traffic = self._format, self._traffic
        token_count = max(2, round(traffic.output_tokens * self._rng.uniform(1 / 3, 5 / 3)))
        fields = {api_format.array_name: session.items, api_format.limit_name: token_count}
        headers = {SESSION_ID_HEADER: session.session_id, "Content-Type": "application/json"}
        headers |= build_proxy_headers()
        body, sent_at = _encode(fields | self._fields), time.monotonic()
        async with client.post(next(self._urls), data=body, headers=headers) as response:
            if response.status in (429, 503):
                self._update.rejection_count += 1
                self._idle_sessions.append(session)
                return
            if response.status != 200:
                raise ConfigError(f"HTTP {response.status}: {await response.text()}")
            output, first_text_at = await self._read_stream(response)
        hold_time, text = (
            output.text[: answers.HOLD_TIME_DIGITS],
            output.text[answers.HOLD_TIME_DIGITS :],
        )
        expected_text = "".join(answers.list_tokens(session.digest.hexdigest(), token_count - 2))
        if text != expected_text or not (output.is_complete and output.tool_call_id):
            raise ConfigError(f"a stream has {output}, expected {expected_text!r} and a tool call")
        self._update.completed_s.append(time.monotonic() - started_at)
        self._update.added_latency_s.append(first_text_at - sent_at - int(hold_time) / 1e6)
        session.append_turn(output)
        if session.size_bytes > 2 * traffic.history_bytes:
            session = _Session(api_format, self._rng, 0)
        self._idle_sessions.append(session)

    async def _read_stream(self, response: aiohttp.ClientResponse) -> tuple[Output, float]:
        """Also return the time of the first text."""
        output, first_text_at, partial_line = Output(), 0.0, b""
        async for chunk in response.content.iter_any():
            *lines, partial_line = (partial_line + chunk).split(b"\n")
            for line in lines:
                if line.startswith(b"data: {"):
                    self._format.apply_event(output, msgspec.json.decode(line[5:]))
            if output.text and not first_text_at:
                first_text_at = time.monotonic()
        return output, first_text_at


async def run_stream_job(
    traffic: StreamTraffic, job: ThroughputJob, link: WorkerLink[ThroughputUpdate]
) -> None:
    gc.disable()  # Its pauses would count as the cluster's latency.
    worker = _StreamWorker(job, traffic)
    await link.run_until_stopped(worker.send_calls(link.wait_for_start()), worker.take_update)
