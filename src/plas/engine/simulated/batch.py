"""The sequences that an engine's steps serve, and the closed form of those steps' timing."""

import math
from bisect import insort

from plas.engine.simulated.sequence import Sequence
from plas.protocol.cost_model import PS_PER_S, CostModel


class Batch:
    """Every step decodes one token of each decoding sequence and prefills `chunks`.

    A decoding sequence's totals follow from `step_index`, so a step costs nothing per sequence.
    """

    def __init__(self, cost_model: CostModel, speed: float) -> None:
        self._cost_model = cost_model
        self.speed = speed
        self.step_ratio = 1.0
        """The factor by which a load from a host cache lengthens the steps."""
        self.step_index = 0
        self.decode_count = 0
        self.context_tokens = 0
        """Of the decoding sequences."""
        self.chunks: list[tuple[Sequence, int]] = []
        """Prefilling sequences with their tokens per step. The last chunk can be shorter."""
        self.decode_events: list[tuple[int, int, Sequence]] = []
        """The due step and event ID of each decoding sequence, in ascending order."""
        self._last_event_id = 0

    def add_decoder(self, sequence: Sequence, step_count: int) -> None:
        """Decode `sequence` from now on. It is due after `step_count` steps."""
        sequence.settled_step = self.step_index
        sequence.decode_event = self._last_event_id = self._last_event_id + 1
        self.decode_count += 1
        self.context_tokens += sequence.dispatch.prompt_tokens + sequence.output_tokens
        insort(self.decode_events, (self.step_index + step_count, self._last_event_id, sequence))

    def remove_decoder(self, sequence: Sequence) -> None:
        index = 0  # A due sequence is first. Only a preempted or aborted one needs a search.
        while self.decode_events[index][2] is not sequence:
            index += 1
        del self.decode_events[index]
        self.settle(sequence)
        sequence.decode_event = 0
        self.decode_count -= 1
        self.context_tokens -= sequence.dispatch.prompt_tokens + sequence.output_tokens

    def settle(self, sequence: Sequence) -> None:
        """Bring the totals of a decoding sequence up to `step_index`."""
        step_count = self.step_index - sequence.settled_step
        context_tokens = sequence.dispatch.prompt_tokens + sequence.output_tokens
        sequence.service_ps += self._cost_model.compute_decode_ps(context_tokens, step_count)
        sequence.output_tokens += step_count
        sequence.held_output_tokens += step_count
        sequence.settled_step = self.step_index

    def compute_duration_s(self, step_count: int) -> float:
        """Return the duration of the next `step_count` steps."""
        work_ps = self._cost_model.compute_decode_ps(
            self.context_tokens, step_count, self.decode_count
        )
        for sequence, chunk_tokens in self.chunks:
            position = sequence.position
            new_tokens = sequence.dispatch.prompt_tokens + sequence.output_tokens - position
            if new_tokens > chunk_tokens * step_count:
                new_tokens = chunk_tokens * step_count
            work_ps += self._cost_model.compute_prefill_ps(position, new_tokens)
        duration_s = step_count * self._cost_model.step_overhead_s + work_ps / PS_PER_S
        return duration_s * self.step_ratio / self.speed

    def find_current_step(
        self, elapsed_s: float, step_count: int, duration_s: float
    ) -> tuple[int, float]:
        """Return the first step that ends after `elapsed_s`, counted from 1, and its end.

        The next `step_count` steps take `duration_s`, which exceeds `elapsed_s`.
        """
        low, low_s, high, high_s = 0, 0.0, step_count, duration_s
        while high - low > 1:
            # Steps lengthen slowly, so interpolation needs about two probes.
            probe = low + math.ceil((high - low) * (elapsed_s - low_s) / (high_s - low_s))
            if probe <= low:
                probe = low + 1
            elif probe >= high:
                probe = high - 1
            probe_s = self.compute_duration_s(probe)
            if probe_s > elapsed_s:
                high, high_s = probe, probe_s
            else:
                low, low_s = probe, probe_s
        return high, high_s

    def run_steps(self, step_count: int) -> None:
        self.step_index += step_count
        self.context_tokens += step_count * self.decode_count
        for sequence, chunk_tokens in self.chunks:
            position = sequence.position
            new_tokens = sequence.dispatch.prompt_tokens + sequence.output_tokens - position
            if new_tokens > chunk_tokens * step_count:
                new_tokens = chunk_tokens * step_count
            sequence.service_ps += self._cost_model.compute_prefill_ps(position, new_tokens)
            sequence.prefill_tokens += new_tokens
            sequence.position = position + new_tokens
