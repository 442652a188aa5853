"""One attempt inside a simulated engine: its output, its work, and its reports."""

import math
import random
from typing import Literal

import msgspec

from plas.engine.simulated.prefix_cache import Node, Owner
from plas.protocol.chat import build_output_segment
from plas.protocol.cost_model import PS_PER_US
from plas.protocol.engines import Dispatch, Finished, Progress, Work
from plas.protocol.sampling import Sampling
from plas.protocol.segments import BYTES_PER_TOKEN

RANDOM_OUTPUT_TOKENS = (16, 256)
"""The range of the output length of a call that sets none."""


class Sequence(msgspec.Struct, gc=False, eq=False):
    """It is waiting if `node` is None, decoding if `decode_event` is set, and else prefilling."""

    dispatch: Dispatch
    owner: Owner
    arrival_index: int
    arrived_at: float
    hidden_output_tokens: int
    """The true output length. Only the simulation of the stop token may read it."""
    output_tokens: int
    """Resumed tokens included. While decoding, it is current as of `settled_step`."""
    ceiling_ps: int
    attained_service_us: int
    """Of the program, without this attempt."""
    wait_started_at: float
    """When the call became runnable or produced its last token. Not updated while decoding."""
    queued_at: float
    reported_at: float
    reported_tokens: int
    text: str
    is_streaming: bool

    rank: tuple[float, float] = (0.0, 0.0)
    """Set by the policy. A lower rank runs first and preempts. A negative one is promoted."""
    level: int = 0
    review_service_ps: float = math.inf
    """The policy reviews the sequence once `service_ps` reaches this."""
    review_output_tokens: float = math.inf
    """The policy reviews the sequence once `output_tokens` reaches this."""
    promotion_at: float = math.inf
    was_promoted: bool = False

    node: Node | None = None
    held_output_tokens: int = 0
    """Output tokens that take up cache outside the tree."""
    position: int = 0
    """Computed context tokens, while prefilling. It can lag behind a shared prefix's progress."""
    is_context_complete: bool = False
    """Whether it has prefilled, so that it can decode for as long as its prompt stays cached."""
    is_loading: bool = False
    """Whether it is running, and waits for its context from a host cache."""
    offered_tokens: int | None = None
    """The `token_count` of its last `LoadContext`."""
    decode_event: int = 0
    settled_step: int = 0
    is_grant_requested: bool = False
    requested_ps: int = 0

    service_ps: int = 0
    prefill_tokens: int = 0
    cached_tokens: int = 0
    queue_s: float = 0.0
    max_wait_s: float = 0.0
    first_token_s: float | None = None
    reported_length: int = 0

    def get_context_tokens(self) -> int:
        return self.dispatch.prompt_tokens + self.output_tokens

    def measure_wait_s(self, now: float) -> float:
        return 0.0 if self.decode_event else now - self.wait_started_at

    def build_work(self, now: float) -> Work:
        return Work(*self._get_totals(), waited_s=self.measure_wait_s(now))

    def build_progress(self, rng: random.Random, now: float, text_offset: int) -> Progress:
        """Report the text from `text_offset` on, and the grant request if one is open."""
        self._generate_text(rng)
        self.reported_at = now
        self.reported_length = len(self.text)
        return Progress(
            *self._get_totals(),
            text_offset,
            self.text[text_offset:],
            self.is_grant_requested,
            -(-self.requested_ps // PS_PER_US),
            waited_s=self.measure_wait_s(now),
        )

    def build_finished(
        self,
        rng: random.Random,
        now: float,
        outcome: Literal["completed", "aborted", "failed"],
        finish_reason: str,
    ) -> Finished:
        self._generate_text(rng)
        tool_calls = self.dispatch.sampling.simulated_tool_calls if outcome == "completed" else b""
        return Finished(
            *self._get_totals(),
            outcome,
            self.text,
            build_output_segment(self.text, tool_calls),
            "tool_calls" if tool_calls else finish_reason,
            self.cached_tokens,
            now - self.arrived_at,
            self.queue_s,
            self.max_wait_s,
            self.was_promoted,
            tool_calls,
            first_token_s=self.first_token_s,
        )

    def _get_totals(self) -> tuple[int, int, int, int, int]:
        dispatch = self.dispatch
        return (
            dispatch.engine,
            dispatch.attempt_id,
            -(-self.service_ps // PS_PER_US),
            self.prefill_tokens,
            self.output_tokens - dispatch.resumed_tokens,
        )

    def _generate_text(self, rng: random.Random) -> None:
        new_tokens = self.output_tokens - self.reported_tokens
        self.reported_tokens = self.output_tokens
        self.text += rng.randbytes(new_tokens * BYTES_PER_TOKEN // 2).hex()


def _choose_output_tokens(sampling: Sampling, rng: random.Random) -> int:
    if sampling.simulated_output_tokens is not None:
        return min(sampling.simulated_output_tokens, sampling.max_tokens)
    if sampling.ignore_eos:
        return sampling.max_tokens
    return min(rng.randint(*RANDOM_OUTPUT_TOKENS), sampling.max_tokens)


def create_sequence(
    dispatch: Dispatch, arrival_index: int, rng: random.Random, now: float
) -> Sequence:
    return Sequence(
        dispatch,
        (dispatch.tenant, dispatch.program_id),
        arrival_index,
        now,
        _choose_output_tokens(dispatch.sampling, rng),
        dispatch.resumed_tokens,
        dispatch.ceiling_us * PS_PER_US,
        dispatch.attained_service_us,
        now - dispatch.waited_s,
        now,
        now,
        dispatch.resumed_tokens,
        dispatch.resumed_text,
        dispatch.is_streaming,
        reported_length=len(dispatch.resumed_text),
    )
