"""Runs programs through `/v1/chat/completions` of a plas gateway or of another router."""

import time
from collections import Counter
from collections.abc import Sequence

import aiohttp
import msgspec

from plas.bench.history import HistoryWriter, Streamed, compute_digest
from plas.bench.live.chat_transport import ChatTransport, IncompleteResponseError
from plas.bench.live.native import finish_program
from plas.bench.live.session import Answer, Message, Session, WrongAnswerError
from plas.bench.workload import WorkloadCall, WorkloadProgram
from plas.client import AsyncClient
from plas.client.models import Output, Timing, Usage
from plas.protocol.chat import TOOLS_ROLE, ChatMessage, build_message_segment
from plas.protocol.engines import SIMULATED_MODEL
from plas.protocol.segments import count_tokens

CALL_ID_HEADER = "X-Call-Id"
SESSION_ID_HEADER = "X-Session-Id"
STOCK_ID_HEADERS = (SESSION_ID_HEADER,)
"""Coding agents name their session, but neither a program nor a call."""
PLAS_ID_HEADERS = (*STOCK_ID_HEADERS, "X-Program-Id", CALL_ID_HEADER)
TOOLS = [{"type": "function", "function": {"name": "run"}}]
TOOL_TOKENS = count_tokens(build_message_segment(ChatMessage(TOOLS_ROLE, TOOLS)))
SUBAGENT_HEADER = "X-OpenAI-Subagent"


class _Choice(msgspec.Struct):
    message: Output | None = None
    delta: Output | None = None


class _PromptDetails(msgspec.Struct):
    cached_tokens: int | None = None


class _ChatUsage(msgspec.Struct):
    prompt_tokens: int
    completion_tokens: int
    prompt_tokens_details: _PromptDetails | None = None
    prefill_tokens: int | None = None


class _Completion(msgspec.Struct):
    """A completion, or one event of a stream."""

    choices: list[_Choice] = []
    usage: _ChatUsage | None = None
    timing: Timing | None = None
    error: object = None

    def get_text(self) -> str:
        output = self.choices and (self.choices[0].message or self.choices[0].delta)
        return (output.content or "") if output else ""


_decoder = msgspec.json.Decoder(_Completion)
_encode_json = msgspec.json.Encoder().encode


def _decode_completion(data: bytes) -> _Completion:
    try:
        return _decoder.decode(data)
    except (msgspec.DecodeError, UnicodeError) as error:
        raise WrongAnswerError(f"response {data[:100]!r} is no chat completion: {error}") from error


def _build_answer(text: str, usage: _ChatUsage | None, timing: Timing | None) -> Answer:
    if usage is None:
        raise WrongAnswerError("the chat completion has no usage")
    cached_tokens = (usage.prompt_tokens_details or _PromptDetails()).cached_tokens or 0
    prefill_tokens = usage.prefill_tokens or usage.prompt_tokens - cached_tokens
    totals = Usage(usage.prompt_tokens, cached_tokens, usage.completion_tokens, prefill_tokens)
    return Answer("completed", text, totals, timing)


class ChatSession(Session):
    """Sends the whole conversation with every call.

    `client` finishes the program, unless it is None. Each of `id_headers` carries the ID of the
    call, of the session or else of the program.

    With only a session ID, the gateway ends a turn at a reply that calls none of the request's
    tools, unless a subagent has sent it. So a turn has `TOOLS`, and only its last call is no
    subagent's. Real tool calls would change the outputs' lengths.
    """

    def __init__(
        self,
        program: WorkloadProgram,
        program_id: str,
        history: HistoryWriter | None,
        client: AsyncClient | None,
        transport: ChatTransport,
        is_streaming: bool,
        id_headers: Sequence[str] = PLAS_ID_HEADERS,
    ) -> None:
        super().__init__(program, program_id, history)
        self._client = client
        self._transport = transport
        self._is_streaming = is_streaming
        self._id_headers = id_headers
        self._options: dict[str, object] = {"ignore_eos": True}
        if program.is_batch:
            self._options["service_tier"] = "flex"
        if is_streaming:
            self._options |= {"stream": True, "stream_options": {"include_usage": True}}
        self._is_turn = program.session is not None and id_headers == STOCK_ID_HEADERS
        if self._is_turn:
            self._options |= {"tools": TOOLS, "tool_choice": "none"}
            self._tool_tokens = TOOL_TOKENS
        self._child_counts = Counter(call.parent for call in program.calls)
        # Encoded messages, shared among descendants and dropped after the last child.
        self._conversations: dict[str | None, list[msgspec.Raw]] = {}

    async def send_call(self, call: WorkloadCall, messages: list[Message]) -> Answer:
        conversation = self._conversations.get(call.parent, []) + [
            msgspec.Raw(_encode_json(message)) for message in messages
        ]
        request = {"model": call.model or SIMULATED_MODEL} | self._options
        request |= {"max_tokens": call.output_tokens, "messages": conversation}
        headers = {"X-Tenant-Id": self.program.tenant}
        ids = {CALL_ID_HEADER: call.call_id, SESSION_ID_HEADER: self.program.session}
        headers |= {name: ids.get(name) or self.program_id for name in self._id_headers}
        if self._is_turn and call is not self.program.calls[-1]:
            headers[SUBAGENT_HEADER] = "replay"

        async def read_response(response: aiohttp.ClientResponse) -> Answer:
            if self._is_streaming:
                return await self._read_stream(response, call.call_id)
            completion = _decode_completion(await response.read())
            return _build_answer(completion.get_text(), completion.usage, completion.timing)

        answer = await self._transport.post(headers, lambda: _encode_json(request), read_response)
        if self._child_counts[call.call_id]:
            output = msgspec.Raw(_encode_json({"role": "assistant", "content": answer.text}))
            self._conversations[call.call_id] = [*conversation, output]
        self._child_counts[call.parent] -= 1
        if not self._child_counts[call.parent]:
            self._conversations.pop(call.parent, None)
        return answer

    async def finish(self) -> None:
        if self._client is not None:
            await finish_program(self._client, self)

    async def _read_stream(self, response: aiohttp.ClientResponse, call_id: str) -> Answer:
        pieces: list[str] = []
        usage = timing = None
        is_complete = False
        partial_line = b""
        try:
            async for chunk in response.content.iter_any():
                *lines, partial_line = (partial_line + chunk).split(b"\n")
                for data in (line[5:].strip() for line in lines if line.startswith(b"data:")):
                    if data == b"[DONE]":
                        is_complete = True
                        continue
                    event = _decode_completion(data)
                    if event.error is not None:
                        raise IncompleteResponseError(f"the stream ended in {event.error}")
                    pieces.append(event.get_text())
                    usage, timing = event.usage or usage, event.timing or timing
        finally:
            text = "".join(pieces)
            if self.history is not None:
                key = (self.program.tenant, self.program_id, call_id)
                self.history.write(Streamed(time.time(), *key, compute_digest(text), is_complete))
        if not is_complete:
            raise IncompleteResponseError("the stream ended without [DONE]")
        return _build_answer(text, usage, timing)
