"""The prompt text of calls with `Submit.is_volatile`, which the store never receives.

Only a real server needs the text. The shard caches it, and after a miss requests the whole prompt
from the gateways that wait for the call. A takeover, a move and an eviction are all just misses.
See journal/volatile-prompts.md.
"""

from collections import OrderedDict

import msgspec

from plas.protocol.calls import Error, Prompt, PromptNeeded, PromptPart
from plas.scheduler.core.abandoned import RETRY_WINDOW_S, AbandonedCalls
from plas.scheduler.core.commits import CommitQueue
from plas.scheduler.core.history import decode_summary
from plas.scheduler.core.state import Attempt, OpenCall, Program, Waiter

MAX_CACHED_BYTES = 128 << 20
ENTRY_OVERHEAD_BYTES = 256
SUPPLY_TIMEOUT_S = 10.0
"""Wall seconds for which an attempt can occupy its engine without a prompt. They count from the
call's abandonment, if that is earlier, so a queue of such calls blocks an engine only once.
The call then waits without an attempt, until `RETRY_WINDOW_S` have passed."""


class _Entry(msgspec.Struct, gc=False):
    content: bytes
    base_index: int
    """The `CallRecord.index` of the call whose prompt precedes `content`, or 0."""


class _Miss(msgspec.Struct, gc=False):
    started_at: float
    commit_number: int
    """The commit that releases the first `PromptNeeded`. The timeout starts after it."""
    readers: list[Waiter] = []
    """The unanswered `GetPrompt` requests."""


class VolatilePrompts:
    """Times are model seconds."""

    def __init__(self, commits: CommitQueue, abandoned: AbandonedCalls, time_scale: float) -> None:
        self._commits = commits
        self._abandoned = abandoned
        self._time_scale = time_scale
        self._entries: OrderedDict[tuple[str, int], _Entry] = OrderedDict()
        """By program key and `CallRecord.index`. The least recently used entry is first."""
        self.cached_bytes = 0
        self._misses: dict[OpenCall, _Miss] = {}

    def add_content(self, call: OpenCall, content: bytes) -> None:
        """Cache the `Submit.content` of `call`."""
        parent = call.record.parent
        base_index = 0 if parent is None else decode_summary(call.program.history[parent]).index
        self._store_entry(call, _Entry(content, base_index))

    def find_parts(self, call: OpenCall) -> list[PromptPart] | None:
        """Return the whole prompt of `call`, or None unless every part of it is cached."""
        parts, index = [], call.record.index
        while index:
            if (entry := self._entries.get(key := (call.program.key, index))) is None:
                return None
            self._entries.move_to_end(key)
            parts.append(PromptPart(entry.content, None))
            index = entry.base_index
        return parts[::-1]

    def discard_program(self, program: Program) -> None:
        if self._entries:
            for index in range(1, program.call_count + 1):
                self._discard_entry((program.key, index))

    def read_prompt(self, call: OpenCall, reader: Waiter, now: float) -> None:
        """Answer a `GetPrompt` now, or once a gateway has supplied the text."""
        if (parts := self.find_parts(call)) is not None:
            self._send_prompt(reader, parts)
            return
        if call not in self._misses:
            self._misses[call] = _Miss(now, self._commits.transaction.number)
            for waiter in call.waiters:
                self.request_if_missing(call, waiter)
        self._misses[call].readers.append(reader)

    def request_if_missing(self, call: OpenCall, waiter: Waiter) -> None:
        if call in self._misses:
            self._commits.add_reply(waiter.peer, PromptNeeded(waiter.request_id))

    def supply_prompt(self, call: OpenCall, content: bytes) -> None:
        """`content` is the whole prompt. The readers get it even if it does not fit the cache."""
        if (miss := self._misses.pop(call, None)) is not None:
            self._store_entry(call, _Entry(content, 0))
            call.awaits_prompt = False
            for reader in miss.readers:
                self._send_prompt(reader, [PromptPart(content, None)])

    def take_expired(self, now: float) -> list[OpenCall]:
        """End the misses of closed calls, and return the calls whose text has not come in time."""
        expired_calls = []
        for call, miss in list(self._misses.items()):
            program, call_id = call.program, call.record.call_id
            if program.is_live and program.open_calls.get(call_id) is call:
                if miss.commit_number > self._commits.completed_number:
                    miss.started_at = now
                started_at = min(miss.started_at, self._abandoned.get_abandonment_time(call))
                elapsed_s = (now - started_at) / self._time_scale
                call.awaits_prompt |= elapsed_s >= SUPPLY_TIMEOUT_S
                if elapsed_s < RETRY_WINDOW_S:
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

    def _send_prompt(self, reader: Waiter, parts: list[PromptPart]) -> None:
        reply = Prompt(reader.request_id, parts)
        self._commits.defer_reply(reader.peer, reply, measure_parts(parts))

    def _store_entry(self, call: OpenCall, entry: _Entry) -> None:
        self._discard_entry(key := (call.program.key, call.record.index))
        self._entries[key] = entry
        self.cached_bytes += ENTRY_OVERHEAD_BYTES + len(entry.content)
        while self.cached_bytes > MAX_CACHED_BYTES:
            self._discard_entry(next(iter(self._entries)))

    def _discard_entry(self, key: tuple[str, int]) -> None:
        if (entry := self._entries.pop(key, None)) is not None:
            self.cached_bytes -= ENTRY_OVERHEAD_BYTES + len(entry.content)


def measure_parts(parts: list[PromptPart]) -> int:
    return sum(len(part.content) for part in parts)
