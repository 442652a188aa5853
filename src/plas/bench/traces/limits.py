"""The limits of an import, and the changes that it makes to the recorded traffic."""

from collections import Counter
from enum import Enum

import msgspec


class Adjustment(Enum):
    """What the import changes, and why."""

    SKIPPED_FILE = "files skipped, because they are not JSON, JSON Lines or archives"
    OVERSIZED_REQUEST = "requests skipped, because they exceed --max-context-tokens"
    REPEATED_TRACE = "conversations skipped, because an earlier one has the same ID and content"
    RENAMED_TRACE = "conversations renamed, because a different one has the same ID"
    RENAMED_PREFIX = "prefix parts renamed, because one of another length has the same ID"
    EMPTY_TRACE = "conversations skipped, because they have no request"
    SCALED_TRACE = "conversations with prompts scaled down to fit --max-context-tokens"
    CLIPPED_DELAY = "pauses clipped to --max-delay-s, because recorded ones last up to days"
    EMPTY_OUTPUT = "calls given one output token, because none was recorded"
    CLIPPED_OUTPUT = "calls with their output clipped to half of --max-context-tokens"
    SHORT_PROMPT = "calls given one new token, because the client dropped part of the last output"
    REWRITTEN_PROMPT = "calls restarted from a prefix, because they extend no earlier call"
    WRAPPED_TRACE = (
        "conversations wrapped from the end of --duration-s to its start, for an even load"
    )


class ImportLimits(msgspec.Struct, frozen=True):
    max_context_tokens: int = 250_000
    max_delay_s: float = 900.0
    block_tokens: int | None = None
    timestamp_unit: str | None = None
    """The last two fields describe Mooncake traces. If None, the trace must imply the value."""

    def clip_delay(self, delay_s: float, counts: Counter[Adjustment]) -> float:
        counts[Adjustment.CLIPPED_DELAY] += delay_s > self.max_delay_s
        return round(min(max(delay_s, 0.0), self.max_delay_s), 3)
