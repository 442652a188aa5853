"""Moves some calls of a sampled program to a small model, as coding agents do."""

from collections import Counter
from collections.abc import Callable

import msgspec

from plas.bench.workload import PrefixPart, WorkloadCall

LARGE_MODEL = "large"
SMALL_MODEL = "small"
SIDE_CALL_PREFIX = (PrefixPart("side-call", 300),)
SIDE_CALL_OUTPUT_DIVISOR = 4


class ModelMix(msgspec.Struct, frozen=True):
    """The branches of a fan-out are subagents: they start from the prefix, in the small model."""

    side_call_share: float
    """Of the main-chain calls. A side call has its own prompt and a short output."""
    late_switch_share: float
    """Of the programs. They continue their context in the small model."""
    late_switch_position: float
    """The share of the program's calls that precede that switch."""

    def assign_models(self, calls: list[WorkloadCall], sample_uniform: Callable[[], float]) -> None:
        """Set each call's `model`. The dependencies and the delays do not change."""
        has_switch = sample_uniform() < self.late_switch_share
        switch_index = len(calls) * (self.late_switch_position if has_switch else 1)
        dependent_counts = Counter(item for call in calls for item in call.depends_on)
        skipped_parents: dict[str | None, str | None] = {}
        """By side call, the context that the call after it extends."""
        fork_id = None
        for index, call in enumerate(calls):
            call.parent = skipped_parents.get(call.parent, call.parent)
            call.model = SMALL_MODEL if index >= switch_index else LARGE_MODEL
            if len(call.depends_on) > 1:
                fork_id = None
            if fork_id is not None:
                call.model = SMALL_MODEL
                call.parent = None if call.parent == fork_id else call.parent
            elif dependent_counts[call.call_id] > 1:
                fork_id = call.call_id
            elif sample_uniform() < self.side_call_share:
                skipped_parents[call.call_id] = call.parent
                call.model, call.parent, call.prefix = SMALL_MODEL, None, SIDE_CALL_PREFIX
                call.output_tokens //= SIDE_CALL_OUTPUT_DIVISOR
