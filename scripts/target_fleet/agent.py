"""A stock coding agent: it names only its session, streams, calls tools and resends its history."""

import asyncio
import functools
import itertools
import math
import time
from array import array
from collections import Counter
from contextlib import suppress
from typing import NamedTuple

import aiohttp
import msgspec
from xxhash import xxh3_64_intdigest

from plas.bench.history import Abandoned, HistoryWriter, Streamed, Submitted, compute_digest
from plas.bench.live.session import Answer, WrongAnswerError
from plas.bench.prompt_text import generate_text
from plas.bench.workload import PrefixPart, WorkloadCall, WorkloadProgram
from plas.client.errors import build_api_error
from plas.client.models import Timing, Usage
from plas.protocol.chat import TOOLS_ROLE, ChatMessage, build_message_segment
from plas.protocol.segments import BYTES_PER_TOKEN, count_tokens
from scripts.scale_out.fleet import derive_key
from scripts.target_fleet.layout import ZONE_COUNT
from scripts.target_fleet.servers import TOOL_NAME, Directive
from scripts.target_fleet.stalls import MIN_TRACED_STALL_S, RequestTrace, StallTrace
from scripts.target_fleet.tracing import get_trace_id
from scripts.target_fleet.workload import Run

MAX_TOKENS = 32_000
CONTEXT_TOKENS = 262_144
TOOL_TOKENS, REPLY_TOKENS, TURN_TOKENS = 600, 200, 1800
"""The sizes into which the recording's prefixes are divided."""
DIRECTIVE_TOKENS = 8
MEMORY_RETENTION_S = 600.0
"""A context that has been idle for longer is loaded from flash."""
RETRY_DELAY_S = 0.5
RELAYED_CALL_INTERVAL = 40
NO_TOOLS = PrefixPart("tools", 0)

_encode = msgspec.json.Encoder().encode


class CallRecord(NamedTuple):
    """A completed call. Durations count from its first request, except the server's own."""

    started_s: float
    first_token_s: float
    total_s: float
    stall_s: float
    """The longest time without new text or the final event."""
    retry_count: float
    is_first: float
    shard_queue_s: float
    engine_s: float
    server_arrival_s: float
    """It includes the difference between two machines' clocks."""
    server_first_token_s: float
    server_total_s: float
    request_bytes: float
    prompt_tokens: float
    cached_tokens: float
    output_tokens: float
    event_count: float
    host_port: float
    """Identifies the engine host."""
    program_index: float


class RelayRecord(NamedTuple):
    """A copy of a call's body that has taken the plain relay. Each round trip has the next ones."""

    started_s: float
    is_first: float
    total_s: float
    gateway_round_trip_s: float
    scheduler_round_trip_s: float


class RequestError(NamedTuple):
    time_s: float
    duration_s: float
    code: str
    """With the response's status."""
    message: str
    session: str
    call_id: str


class _ToolCall(msgspec.Struct, gc=False):
    id: str = ""


class _Delta(msgspec.Struct, gc=False):
    content: str | None = None
    tool_calls: tuple[_ToolCall, ...] = ()


class _Choice(msgspec.Struct, gc=False):
    delta: _Delta


class _Usage(msgspec.Struct, gc=False):
    prompt_tokens: int
    completion_tokens: int
    prompt_tokens_details: dict[str, int]


class _Timing(Timing):
    engine: str = ""


class _Event(msgspec.Struct, gc=False):
    choices: tuple[_Choice, ...] = ()
    usage: _Usage | None = None
    timing: _Timing | None = None
    error: dict[str, object] | None = None


_decode_event = msgspec.json.Decoder(_Event).decode


class _Context(NamedTuple):
    messages: list[bytes]
    token_count: int
    """With the tools."""
    tool_call_id: str = ""


class _Progress(msgspec.Struct):
    """Of one call, over all its requests."""

    run_started_at: float
    started_at: float
    last_text_at: float
    first_text_at: float = math.inf
    stall_s: float = 0.0
    requests: list[RequestTrace] = []
    stalls: list[StallTrace] = []

    def get_run_time_s(self) -> float:
        return time.monotonic() - self.run_started_at

    def record_text(self) -> None:
        now = time.monotonic()
        if (stall_s := now - self.last_text_at) > self.stall_s:
            self.stall_s = stall_s
        if stall_s > MIN_TRACED_STALL_S:
            ended_s = now - self.run_started_at
            self.stalls.append(StallTrace(ended_s - stall_s, ended_s, self.requests))
        self.last_text_at = now
        if now < self.first_text_at:
            self.first_text_at = now


@functools.cache
def build_tools(part: PrefixPart) -> tuple[bytes, int]:
    """Return tool definitions of about `part.tokens` tokens, and their exact token count."""
    properties = {name: {"type": "string", "description": name} for name in ("path", "command")}
    tools = [
        {
            "type": "function",
            "function": {
                "name": TOOL_NAME + "_" * index,
                "description": generate_text(
                    f"{part.id}/{index}", min(part.tokens, TOOL_TOKENS - 80)
                ),
                "parameters": {"type": "object", "properties": properties},
            },
        }
        for index in range(max(1, round(part.tokens / TOOL_TOKENS)))
    ]
    return _encode(tools), count_tokens(build_message_segment(ChatMessage(TOOLS_ROLE, tools)))


def encode_reply(text: str, tool_call_id: str) -> bytes:
    message: dict[str, object] = {"role": "assistant", "content": text}
    if tool_call_id:
        function = {"name": TOOL_NAME, "arguments": "{}"}
        message["tool_calls"] = [{"id": tool_call_id, "type": "function", "function": function}]
    return _encode(message)


def encode_input(text: str, tool_call_id: str) -> bytes:
    if tool_call_id:
        return _encode({"role": "tool", "tool_call_id": tool_call_id, "content": text})
    return _encode({"role": "user", "content": text})


def encode_turns(key: str, token_count: int) -> list[bytes]:
    """Return an earlier exchange of `token_count` tokens, with a tool call per `TURN_TOKENS`."""
    messages, tool_call_id = [], ""
    for index in itertools.count():
        if token_count < 2 * TURN_TOKENS:
            break
        messages.append(
            encode_input(generate_text(f"{key}/{index}", TURN_TOKENS - REPLY_TOKENS), tool_call_id)
        )
        tool_call_id = f"call_{xxh3_64_intdigest(key.encode()):016x}{index}"
        messages.append(encode_reply(generate_text(tool_call_id, REPLY_TOKENS - 1), tool_call_id))
        token_count -= TURN_TOKENS
    reply_tokens = min(REPLY_TOKENS, token_count // 2)
    messages.append(encode_input(generate_text(key, token_count - reply_tokens), tool_call_id))
    if reply_tokens:
        messages.append(encode_reply(generate_text(f"{key}/reply", reply_tokens), ""))
    return messages


class AgentPool:
    """What the agents of one worker share. It is the `Driver` of a `ReplayWorker`."""

    def __init__(
        self, url: str, run: Run, idle_times_s: dict[str, float], history: HistoryWriter
    ) -> None:
        self.url, self.run, self.idle_times_s, self.history = url, run, idle_times_s, history
        self.relay_records: list[RelayRecord] = []
        self.relay_tasks: set[asyncio.Task[None]] = set()
        self._call_counter = itertools.count()
        self.trace_ids: dict[int, str] = {}
        """By the index of a `CallRecord`."""
        self.http = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0),
            timeout=aiohttp.ClientTimeout(),
            cookie_jar=aiohttp.DummyCookieJar(),
        )
        self.records = array("f")
        self.unfinished_calls: list[tuple[float, float]] = []
        """The start and the longest stall of each call that was open at the run's end."""
        self.stalls: list[StallTrace] = []
        self.program_indexes: dict[str, int] = {}
        self.errors: list[RequestError] = []
        self._restored_sessions: set[str] = set()

    def open_session(self, program: WorkloadProgram, _program_id: str) -> "Agent":
        return Agent(self, program)

    def sample_relay(self, parts: list[bytes], is_first: bool) -> None:
        """Send every `RELAYED_CALL_INTERVAL`th body through the relay too, until a zone's loss."""
        is_complete = time.time() < self.run.start_at + (self.run.loss_s or math.inf)
        if is_complete and not next(self._call_counter) % RELAYED_CALL_INTERVAL:
            self.relay_tasks.add(task := asyncio.create_task(self._relay_body(parts, is_first)))
            task.add_done_callback(self.relay_tasks.discard)

    async def _relay_body(self, parts: list[bytes], is_first: bool) -> None:
        url, started_at = f"{self.url}/relay/{'whole' if is_first else 'delta'}/0", time.time()
        with suppress(aiohttp.ClientError, OSError):
            async with self.http.post(url, data=b",".join(parts)) as response:
                durations_s = await response.json()
            started_s, total_s = started_at - self.run.start_at, time.time() - started_at
            self.relay_records.append(
                RelayRecord(started_s, float(is_first), total_s, *durations_s)
            )

    def take_context_loss(self, session: str) -> bool:
        """Return whether this is the first call of a session whose context was in the lost zone."""
        run = self.run
        if run.loss_s is None or time.time() < run.start_at + run.loss_s:
            return False
        is_first = session not in self._restored_sessions
        self._restored_sessions.add(session)
        return is_first and not xxh3_64_intdigest(session.encode()) % ZONE_COUNT


class Agent:
    """Runs the calls of one turn, like a `Session`, and checks their answers."""

    def __init__(self, pool: AgentPool, program: WorkloadProgram) -> None:
        self.program, self.program_id = program, program.program_id
        self._pool = pool
        self._index = pool.program_indexes[self.program_id] = len(pool.program_indexes)
        self._session = program.session or program.program_id
        # The part of the prefix that conversations share is their tool definitions.
        self._tool_part = next((part for part in program.prefix if "/" not in part.id), NO_TOOLS)
        self._tools, self._tool_tokens = build_tools(self._tool_part)
        self._child_counts = Counter(call.parent for call in program.calls)
        self._contexts: dict[str | None, _Context] = {}
        self._remote_ids: dict[str | None, tuple[str, str]] = {}
        """The program ID and the call ID that the gateway has given each call."""

    async def run_call(self, call: WorkloadCall) -> Answer:
        prompt = self._build_prompt(call)
        max_tokens = min(MAX_TOKENS, CONTEXT_TOKENS - prompt.token_count - 1)
        head = b'{"model":%b,"messages":[' % _encode(call.model)
        tail = (
            b'],"tools":%b,"max_tokens":%d,"stream":true,"stream_options":{"include_usage":true}}'
            % (self._tools, max_tokens)
        )
        parts = [head + prompt.messages[0], *prompt.messages[1:]]
        parts[-1] += tail
        pool, started_s, now = self._pool, time.time() - self._pool.run.start_at, time.monotonic()
        progress = _Progress(now - started_s, now, now)
        pool.sample_relay(parts, call.parent is None)
        try:
            retry_count = 0
            while not (events := await self._send_request(call, parts, retry_count, progress)):
                retry_count += 1
                await asyncio.sleep(RETRY_DELAY_S)
        except asyncio.CancelledError:
            progress.record_text()
            pool.unfinished_calls.append((started_s, progress.stall_s))
            pool.stalls += progress.stalls
            raise
        progress.record_text()
        text, tool_call_id = _join_deltas(events)
        usage, timing = events[-1].usage, events[-1].timing
        assert usage is not None and timing is not None
        actual = (usage.prompt_tokens, usage.completion_tokens, len(text), bool(tool_call_id))
        calls_tool, token_count = call is not self.program.calls[-1], call.output_tokens
        expected = (prompt.token_count, token_count, token_count * BYTES_PER_TOKEN, calls_tool)
        if actual != expected:
            raise WrongAnswerError(f"call {call.call_id!r} has {actual}, expected {expected}")
        self._keep_context(call, prompt, text, tool_call_id)
        details = usage.prompt_tokens_details
        arrival_s = details["arrival_unix_us"] / 1e6 - pool.run.start_at
        for stall in progress.stalls:
            bound_s = arrival_s - max(0.0, timing.engine_s - details["last_token_us"] / 1e6)
            token_s = arrival_s + details["first_token_us"] / 1e6
            stall.attempt_times_s = (bound_s - timing.shard_queue_s, bound_s, arrival_s, token_s)
            stall.engine, stall.max_wait_s = timing.engine, timing.max_wait_s
        pool.stalls += progress.stalls
        if trace_id := get_trace_id(progress.requests[-1].call_id):
            pool.trace_ids[len(pool.records) // len(CallRecord._fields)] = trace_id
        pool.records.extend(
            CallRecord(
                started_s,
                progress.first_text_at - progress.started_at,
                progress.last_text_at - progress.started_at,
                progress.stall_s,
                retry_count,
                call.parent is None,
                timing.shard_queue_s,
                timing.engine_s,
                arrival_s - started_s,
                details["first_token_us"] / 1e6,
                details["last_token_us"] / 1e6,
                sum(map(len, parts)),
                usage.prompt_tokens,
                details["cached_tokens"],
                token_count,
                len(events),
                int(timing.engine.split("/")[1]),
                self._index,
            )
        )
        prefill_tokens = usage.prompt_tokens - details["cached_tokens"]
        totals = Usage(usage.prompt_tokens, details["cached_tokens"], token_count, prefill_tokens)
        return Answer("completed", text, totals, timing)

    def _build_prompt(self, call: WorkloadCall) -> _Context:
        program, key = self.program, f"{self.program_id}/{call.call_id}"
        new_tokens, idle_s = max(call.new_tokens, DIRECTIVE_TOKENS), call.delay_s
        if call.parent is None:
            parts = [part for part in program.get_call_prefix(call) if part != self._tool_part]
            stored_tokens = self._tool_tokens + sum(part.tokens for part in parts)
            if new_tokens > 2 * TURN_TOKENS:
                parts.append(PrefixPart(key, new_tokens - TURN_TOKENS))
                new_tokens = TURN_TOKENS
            parent = _Context(
                [message for part in parts for message in encode_turns(part.id, part.tokens)],
                self._tool_tokens + sum(part.tokens for part in parts),
            )
            if call is program.calls[0]:
                stored_tokens = max(0, stored_tokens - program.cold_prefix_tokens)
                idle_s = self._pool.idle_times_s[self.program_id]
        else:
            parent = self._contexts[call.parent]
            stored_tokens = parent.token_count
        if self._pool.take_context_loss(self._session):
            stored_tokens = min(stored_tokens, self._tool_tokens)
        is_in_flash, calls_tool = idle_s > MEMORY_RETENTION_S, call is not program.calls[-1]
        text = Directive(call.output_tokens, calls_tool, stored_tokens, is_in_flash).format_text()
        text += generate_text(key, new_tokens)[len(text) :]
        messages = [*parent.messages, encode_input(text, parent.tool_call_id)]
        return _Context(messages, parent.token_count + new_tokens)

    def _keep_context(
        self, call: WorkloadCall, prompt: _Context, text: str, tool_call_id: str
    ) -> None:
        if self._child_counts[call.call_id]:
            messages = [*prompt.messages, encode_reply(text, tool_call_id)]
            token_count = prompt.token_count + call.output_tokens + 1
            self._contexts[call.call_id] = _Context(messages, token_count, tool_call_id)
        self._child_counts[call.parent] -= 1
        if not self._child_counts[call.parent]:
            self._contexts.pop(call.parent, None)

    async def _send_request(
        self, call: WorkloadCall, parts: list[bytes], retry_count: int, progress: _Progress
    ) -> list[_Event] | None:
        """Return the events of a complete stream, or None if the request must be repeated."""
        pool, tenant, sent_at = self._pool, self.program.tenant, time.time()
        headers = {
            "Authorization": f"Bearer {derive_key(tenant)}",
            "Content-Type": "application/json",
            "X-Claude-Code-Session-Id": self._session,
            "X-Stainless-Retry-Count": str(retry_count),
        }
        chunks, key = [], None
        progress.requests.append(trace := RequestTrace(progress.get_run_time_s()))

        def record_error(code: str, message: object) -> None:
            trace.ended_s, trace.outcome = progress.get_run_time_s(), code
            times_s = (trace.ended_s, trace.ended_s - trace.sent_s)
            pool.errors.append(
                RequestError(*times_s, code, str(message), self._session, trace.call_id)
            )

        try:
            url = f"{pool.url}/v1/chat/completions"
            async with pool.http.post(url, data=b",".join(parts), headers=headers) as response:
                if response.status != 200:
                    retry_after_s = float(response.headers.get("Retry-After", 1))
                    error = build_api_error(response.status, await response.read(), retry_after_s)
                    record_error(f"{response.status} {error.code}", error)
                    if response.status >= 500:
                        return None
                    raise error
                key = self._record_submission(call, response, sent_at)
                trace.call_id, trace.responded_s = key[-1], progress.get_run_time_s()
                async for chunk in response.content.iter_any():
                    chunks.append(chunk)
                    if b'{"content":' in chunk:
                        progress.record_text()
        except (aiohttp.ClientError, OSError) as failure:
            record_error(f"{'200' if key else 'no status'} {type(failure).__name__}", failure)
        except asyncio.CancelledError:
            if key is not None:
                pool.history.write(Abandoned(time.time(), *key))
            raise
        if key is None:
            return None
        lines = b"".join(chunks).split(b"\n\n")[:-1]
        events = [_decode_event(line[6:]) for line in lines if line.startswith(b"data: {")]
        if error_event := events and events[-1].error:
            record_error(f"200 {error_event.get('code')}", error_event.get("message"))
        is_complete = not error_event and lines[-1:] == [b"data: [DONE]"]
        digest = compute_digest(_join_deltas(events)[0])
        pool.history.write(Streamed(time.time(), *key, digest, is_complete))
        if is_complete:
            trace.ended_s, trace.outcome = progress.get_run_time_s(), "completed"
        return events if is_complete else None

    def _record_submission(
        self, call: WorkloadCall, response: aiohttp.ClientResponse, sent_at: float
    ) -> tuple[str, str, str]:
        """The history has the gateway's IDs, which only the response reveals."""
        ids = (response.headers["X-Program-Id"], response.headers["X-Call-Id"])
        self._remote_ids[call.call_id] = ids
        dependencies = map(self._remote_ids.__getitem__, call.depends_on)
        depends_on = tuple(call_id for program_id, call_id in dependencies if program_id == ids[0])
        key = (self.program.tenant, *ids)
        self._pool.history.write(Submitted(sent_at, *key, depends_on, call.model or ""))
        return key


def _join_deltas(events: list[_Event]) -> tuple[str, str]:
    """Return the text and the ID of the tool call."""
    deltas = [event.choices[0].delta for event in events if event.choices]
    return (
        "".join([delta.content or "" for delta in deltas]),
        "".join([tool_call.id for delta in deltas for tool_call in delta.tool_calls]),
    )
