"""The attempts that wait in the host for a slot of one server, and their order."""

import heapq
import math
from collections.abc import Iterator
from itertools import count

from plas.engine.adapter.attempt import Attempt
from plas.policy.batching import BATCH_LEVEL, PROMOTED_LEVEL, compute_size_delay_s

Rank = tuple[int, float, int]
"""An attempt's level, a time, and its number in the order of arrival."""
LAST_RANK: Rank = (1 << 62, math.inf, 0)


def _get_call_key(attempt: Attempt) -> tuple[str, str, str]:
    return attempt.dispatch.tenant, attempt.dispatch.program_id, attempt.dispatch.call_id


class WaitingAttempts:
    """An attempt is *ready* if it has its conversation and its grant.

    Promoted attempts have the order of the shard's promotion queue: by the later of the start of
    their wait and their program's latest promoted request. Another attempt of a call therefore has
    the same position, and a program passes a waiting call once.
    """

    def __init__(self) -> None:
        self.by_id: dict[int, Attempt] = {}
        self.returned: dict[tuple[str, str, str], Attempt] = {}
        """Promoted attempts that have ended, and hold the position for their call's next one."""
        self._numbers: dict[Attempt, int] = {}
        self._counter = count()
        self._ready: dict[Attempt, tuple[Rank, Attempt]] = {}
        self._promoted_at: dict[tuple[str, str], float] = {}

    def add_attempt(self, attempt: Attempt) -> None:
        if attempt not in self._numbers:
            self.by_id[attempt.dispatch.attempt_id] = attempt
            self._numbers[attempt] = next(self._counter)

    def update_rank(self, attempt: Attempt) -> Rank | None:
        """Return the rank after a change of `attempt`, or None unless it waits and is ready."""
        if attempt not in self._numbers or attempt.conversation is None or attempt.needs_grant():
            return None
        if self.returned and (earlier := self.returned.pop(_get_call_key(attempt), None)):
            self.remove_attempt(earlier)
        self._ready[attempt] = (rank := self._compute_rank(attempt)), attempt
        return rank

    def remove_attempt(self, attempt: Attempt) -> None:
        self.by_id.pop(attempt.dispatch.attempt_id, None)
        self._numbers.pop(attempt, None)
        self._ready.pop(attempt, None)

    def record_request(self, attempt: Attempt, now: float) -> None:
        """Remove `attempt`, whose request is being sent."""
        self.remove_attempt(attempt)
        if attempt.scheduling.level == PROMOTED_LEVEL:
            self._promoted_at[attempt.dispatch.tenant, attempt.dispatch.program_id] = now

    def hold_position(self, attempt: Attempt) -> None:
        """Add `attempt` to `returned`, until its call is ready again or `release_positions`."""
        self.add_attempt(attempt)
        if self.update_rank(attempt) is None:
            self.remove_attempt(attempt)
        else:
            del self.by_id[attempt.dispatch.attempt_id]
            self.returned[_get_call_key(attempt)] = attempt

    def release_positions(self) -> None:
        """Clear `returned`, and forget the promotions that precede every waiting attempt's rank."""
        while self.returned:
            self.remove_attempt(self.returned.popitem()[1])
        if self._promoted_at:
            promoted = (item for item in self._numbers if item.scheduling.level == PROMOTED_LEVEL)
            first_at = min((self._compute_rank(item)[1] for item in promoted), default=math.inf)
            self._promoted_at = {key: at for key, at in self._promoted_at.items() if at >= first_at}

    def iterate_ready(self) -> Iterator[tuple[Rank, Attempt]]:
        """Yield the ready and the `returned` attempts by rank. The caller can remove each."""
        heapq.heapify(heap := list(self._ready.values()))
        while heap:
            rank, attempt = heapq.heappop(heap)
            if rank[0] == PROMOTED_LEVEL and (later_rank := self._compute_rank(attempt)) > rank:
                self._ready[attempt] = entry = later_rank, attempt
                heapq.heappush(heap, entry)
            else:
                yield rank, attempt

    def _compute_rank(self, attempt: Attempt) -> Rank:
        request, time = attempt.scheduling, attempt.arrived_at
        if request.level == PROMOTED_LEVEL:
            program = attempt.dispatch.tenant, attempt.dispatch.program_id
            time = max(attempt.clock.progressed_at, self._promoted_at.get(program, -math.inf))
        elif request.level == BATCH_LEVEL:  # Its program has no attained service.
            time += compute_size_delay_s(request.prompt_tokens)
        return request.level, time, self._numbers[attempt]
