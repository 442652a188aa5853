"""The prompt text of calls with `Submit.is_volatile`, which the store never receives.

Only a real server needs the text. The shard and the hosts cache it, and after a miss the shard
requests the whole prompt from the gateways that wait for the call. A takeover, a move and an
eviction are all just misses. See journal/volatile-prompts.md.
"""

import msgspec

from plas.protocol.calls import Error, Prompt, PromptNeeded, PromptPart
from plas.scheduler.state.abandoned import AbandonedCalls, Abandonment
from plas.scheduler.state.commits import CommitQueue
from plas.scheduler.state.entities import Attempt, OpenCall, Waiter
from plas.scheduler.state.prompt_cache import PromptCache

SUPPLY_TIMEOUT_S = 10.0
"""Wall seconds for which an attempt can occupy its engine without a prompt. They count from the
call's abandonment, if that is earlier, so a queue of such calls blocks an engine only once.
The call then waits without an attempt, until a gateway supplies the prompt."""
PROMPT_TIMEOUT_S = Abandonment.GATEWAY_SILENT.value
"""This ends a call for which only requests without its prompt wait, such as native polls."""


class _Miss(msgspec.Struct, gc=False):
    started_s: float
    commit_number: int
    """The commit that releases the first `PromptNeeded`. The timeout starts after it."""
    readers: list[Waiter] = []
    """The unanswered `GetPrompt` requests."""


class VolatilePrompts:
    """Times are those of `AbandonedCalls.clock_s`, which omits outages."""

    def __init__(self, commits: CommitQueue, cache: PromptCache, abandoned: AbandonedCalls) -> None:
        self.cache = cache
        self._commits = commits
        self._abandoned = abandoned
        self._misses: dict[OpenCall, _Miss] = {}

    def read_prompt(self, call: OpenCall, reader: Waiter) -> None:
        """Answer a `GetPrompt` with the whole prompt, once a gateway has supplied it."""
        entry = self.cache.get_entries(call.program).get(call.record.call_id)
        if entry is not None and entry.is_whole:
            self._send_prompt(call, reader, entry.content)
        else:
            self.request_prompt(call)
            self._misses[call].readers.append(reader)

    def request_prompt(self, call: OpenCall) -> None:
        if call not in self._misses:
            self._misses[call] = _Miss(self._abandoned.clock_s, self._commits.transaction.number)
            for waiter in call.waiters:
                self.request_if_missing(call, waiter)

    def request_if_missing(self, call: OpenCall, waiter: Waiter) -> None:
        if call in self._misses:
            self._commits.add_reply(waiter.peer, PromptNeeded(waiter.request_id))

    def supply_prompt(self, call: OpenCall, content: bytes) -> None:
        """`content` is the whole prompt. The readers get it even if it does not fit the cache."""
        if (miss := self._misses.pop(call, None)) is not None:
            self.cache.add_whole_prompt(call, content)
            call.awaits_prompt = False
            for reader in miss.readers:
                self._send_prompt(call, reader, content)

    def take_expired(self) -> list[OpenCall]:
        """End the misses of closed calls, and return the calls whose text has not come in time."""
        expired_calls, clock_s = [], self._abandoned.clock_s
        for call, miss in list(self._misses.items()):
            program, call_id = call.program, call.record.call_id
            if program.is_live and program.open_calls.get(call_id) is call:
                if miss.commit_number > self._commits.completed_number:
                    miss.started_s = clock_s
                started_s = min(miss.started_s, self._abandoned.get_abandonment_time(call))
                call.awaits_prompt |= clock_s - started_s >= SUPPLY_TIMEOUT_S
                if clock_s - started_s < PROMPT_TIMEOUT_S:
                    continue
                expired_calls.append(call)
            del self._misses[call]
            message = f"no gateway has supplied the prompt of call {call_id!r}"
            for reader in miss.readers:
                reply = Error(reader.request_id, "call_not_found", message)
                self._commits.add_reply(reader.peer, reply)
        return expired_calls

    def list_blocked_attempts(self) -> list[Attempt]:
        """Return the attempts that `take_expired` has found past `SUPPLY_TIMEOUT_S`."""
        return [call.attempt for call in self._misses if call.awaits_prompt and call.attempt]

    def _send_prompt(self, call: OpenCall, reader: Waiter, content: bytes) -> None:
        reply = Prompt(reader.request_id, [PromptPart(content, None, call.record.index)])
        self._commits.add_hint(reader.peer, reply)
