"""One program's calls on an endpoint: their text, and the check of every answer."""

import abc
import asyncio
import functools
import time

import msgspec

from plas.bench.history import Abandoned, Failure, HistoryWriter, Result, Submitted, compute_digest
from plas.bench.prompt_text import generate_text
from plas.bench.workload import PrefixPart, WorkloadCall, WorkloadProgram
from plas.client import ApiError, PlasError
from plas.client.models import Timing, Usage
from plas.protocol.segments import BYTES_PER_TOKEN

Message = dict[str, str]


class WrongAnswerError(PlasError):
    """An answer contradicts the workload or an earlier answer."""


class Answer(msgspec.Struct, gc=False):
    status: str
    text: str
    usage: Usage
    timing: Timing | None
    """None if the endpoint is not a plas gateway."""
    sequence: int = 0
    """0 if the API does not report it."""
    model: str | None = None
    """The model that has run the call, which only the native API reports."""


@functools.lru_cache(maxsize=4096)
def _build_prefix_message(part: PrefixPart) -> Message:
    return {"role": "system", "content": generate_text(f"prefix\x1f{part.id}", part.tokens)}


class Session(abc.ABC):
    """`program_id` is the ID on the endpoint, which can differ from the workload's."""

    def __init__(
        self, program: WorkloadProgram, program_id: str, history: HistoryWriter | None
    ) -> None:
        self.program = program
        self.program_id = program_id
        self.history = history
        self.checks_token_counts = True
        self._tool_tokens = 0
        self._context_tokens: dict[str, int] = {}
        self._sequences: dict[str, int] = {}

    @abc.abstractmethod
    async def send_call(self, call: WorkloadCall, messages: list[Message]) -> Answer:
        """Return the final answer. `messages` is the part of the prompt that is new in `call`."""

    @abc.abstractmethod
    async def finish(self) -> None:
        """Tell the endpoint that the program has ended."""

    async def run_call(self, call: WorkloadCall) -> Answer:
        """Run `call`, whose dependencies have run. Raises `WrongAnswerError`."""
        program, history = self.program, self.history
        key = (program.tenant, self.program_id, call.call_id)
        messages = [{"role": "user", "content": generate_text("\x1f".join(key), call.new_tokens)}]
        if call.parent is None:
            messages[:0] = map(_build_prefix_message, program.get_call_prefix(call))
        if history is None:
            answer = await self.send_call(call, messages)
        else:
            answer = await self._send_and_record(call, messages, history)
        self._check_answer(call, answer)
        return answer

    async def _send_and_record(
        self, call: WorkloadCall, messages: list[Message], history: HistoryWriter
    ) -> Answer:
        key = (self.program.tenant, self.program_id, call.call_id)
        parents = () if call.parent in (None, *call.depends_on) else (str(call.parent),)
        fields = (call.depends_on + parents, call.model or "", self.program.is_batch)
        history.write(Submitted(time.time(), *key, *fields))
        try:
            answer = await self.send_call(call, messages)
        except ApiError as error:
            history.write(Failure(time.time(), *key, error.status))
            raise
        except asyncio.CancelledError:
            history.write(Abandoned(time.time(), *key))
            raise
        result = Result(
            time.time(),
            *key,
            status=answer.status,
            digest=compute_digest(answer.text),
            output_tokens=answer.usage.output_tokens,
            sequence=answer.sequence,
            prompt_tokens=answer.usage.prompt_tokens,
            model=answer.model or "",
        )
        history.write(result)
        return answer

    def _check_answer(self, call: WorkloadCall, answer: Answer) -> None:
        usage = answer.usage
        if call.parent is None:
            prefix = self.program.get_call_prefix(call)
            context_tokens = self._tool_tokens + sum(part.tokens for part in prefix)
        else:
            context_tokens = self._context_tokens[call.parent]
        prompt_tokens = context_tokens + call.new_tokens
        text_tokens = -(-len(answer.text.encode()) // BYTES_PER_TOKEN)
        actual = (answer.status, usage.prompt_tokens, usage.output_tokens, text_tokens)
        expected = ("completed", prompt_tokens, call.output_tokens, call.output_tokens)
        has_wrong_counts = actual != expected or usage.cached_tokens > prompt_tokens
        if answer.status != "completed" or (has_wrong_counts and self.checks_token_counts):
            raise WrongAnswerError(
                f"call {call.call_id!r} has status, prompt tokens, output tokens and text tokens "
                f"{actual} with {usage.cached_tokens} cached, expected {expected}; "
                "a real model's token counts need --real-model"
            )
        self._context_tokens[call.call_id] = prompt_tokens + call.output_tokens
        if sequence := answer.sequence:
            sequences = self._sequences
            lowest = max(map(sequences.__getitem__, call.depends_on), default=0) + 1
            if not lowest <= sequence <= len(self.program.calls) or sequence in sequences.values():
                raise WrongAnswerError(
                    f"call {call.call_id!r} has sequence {sequence}, expected an unused one from "
                    f"{lowest} to {len(self.program.calls)}"
                )
            sequences[call.call_id] = sequence
