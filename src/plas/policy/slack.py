"""How much more delay a young program can take."""

import math

from plas.scheduler.state import OpenCall

URGENCY_SLACK_S = 7.0
"""About the duration of a call under load."""


def compute_slack_s(call: OpenCall, target: float, now: float) -> float:
    """Return the further delay after which the program's slowdown so far exceeds `target`."""
    program = call.program
    delay_s = program.delay_s + now - max(call.runnable_at, program.last_active_at)
    return (target - 1) * (now - program.admitted_at - delay_s) - delay_s


def compute_urgency(slack_s: float) -> float:
    """Return 1 for a call that limits its engine's step time, down to 0 for one that does not."""
    return math.exp(-slack_s / URGENCY_SLACK_S) if slack_s > 0 else 1.0
