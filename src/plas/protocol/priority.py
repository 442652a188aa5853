"""What a shard's policy tells an engine about the priority of a call."""

import math
from enum import Enum, auto

import msgspec

WAIT_TIMEOUT_CAUSE = "wait_timeout"
"""The `finish_reason` with which an engine aborts an attempt that has had no token for
`promotion_threshold_s` and is not promoted. The shard then promotes the call."""
ABORT_CAUSE = "aborted"
"""The cause with which a real server's attempt ends if its shard has sent `Abort`."""

PREEMPTED_CAUSE = "preempted"
"""The `finish_reason` of an attempt whose slot on a real server goes to a promoted call. Its wait
restarts, because an unstreamed request reports none of the tokens that it has generated."""


class PriorityClass(Enum):
    FOREGROUND = auto()  # Engines hold its program at a slowdown target.
    BACKGROUND = auto()  # It gets the engine time that foreground calls leave.
    EXCESS = auto()  # Its tenant floods the engines, and gets what other tenants leave.
    BATCH = auto()  # It gets what all interactive programs leave.


FOREGROUND, BACKGROUND, EXCESS, BATCH = PriorityClass
SPARE_CLASSES = (EXCESS, BATCH)


class Priority(msgspec.Struct, array_like=True, frozen=True, gc=False):
    slowdown_target: float = math.inf
    """The slowdown at which engines hold the program. It is infinite for a background call."""
    slack_s: float = 0.0
    """The further delay after which the program exceeds `slowdown_target`."""
    overdue_in_s: float | None = None
    """None unless the call is promoted. After this long, nothing may delay its first token."""
    earlier_wait_s: float = 0.0
    """How long the program's earlier calls have waited. Only the baseline `autellix` uses it."""
    deferred_class: PriorityClass = BACKGROUND
    """The class of a call without a `slowdown_target`."""
    weight: float = 1.0
    """The tenant's weight relative to the others'. Attained service is divided by it."""
    step_ratio: float = 0.0
    """For `SPARE_CLASSES`: its prefill may lengthen a step to this multiple of the overhead."""
    held_tokens: int = 0
    """For a background call: the contexts that its program has cached in other models."""

    def get_class(self) -> PriorityClass:
        return FOREGROUND if self.slowdown_target < math.inf else self.deferred_class


BACKGROUND_PRIORITY = Priority()
