"""Decides when a shard compacts its log, how fast, and how much of the log remains afterwards.

A compaction visits each program that was live at its start, a few per commit. It logs a snapshot
of the program, and archives the program's prompts that lie before the next `log_start`. It also
logs each usage total again. A new owner continues the compaction of the former one.
"""

import math
from collections.abc import Iterable

import msgspec

from plas.scheduler.state.records import CompactionStart
from plas.scheduler.state.usage import UsageKey

# A compaction copies this share of the bytes of the commits' own entries, and the rate in addition.
# The next one waits until the entries have paid for that addition too.
# A lower share lengthens a takeover's replay. journal/call-rate-limit.md has the measurements.
ENTRY_SHARE = 0.5
MIN_BYTES_PER_S = 256 << 10
MAX_CREDIT_BYTES = 1 << 20
IDLE_COMMIT_INTERVAL_S = 0.2
OVERDUE_SHARE = 0.125
"""Once commits have added this share of `retained_bytes` since the start of a compaction, it copies
a byte for each further byte. The log grows by two compactions beyond `retained_bytes`."""
PURGE_DURATION_S = 15.0
"""A compaction for which deleted text waits is spread over this time, whatever its size."""
MAX_COMPACTED_BYTES_PER_COMMIT = 1 << 20
"""For a purge, beyond the credit."""
MIN_KEY_BYTES = 256

CompactionKey = str | UsageKey
"""The key of a live program or of a usage total."""


class LogLimits(msgspec.Struct, frozen=True):
    """Durations are in wall seconds. journal/store-log.md gives the reasons for the values."""

    retained_s: float = 600.0
    retained_bytes: int = 1 << 30
    """A commit leaves the log once it is older than `retained_s`, or this many bytes follow it."""
    compaction_interval_s: float = 60.0
    compaction_interval_bytes: int = 1 << 20
    """A compaction starts this many seconds, or bytes of entries, after the previous one began."""
    purge_interval_s: float = 60.0
    """Deletions shorten the log at most this often, because that archives other programs' text."""


class Compaction:
    """Times are wall seconds."""

    def __init__(
        self,
        limits: LogLimits,
        log_start: int,
        replay_start: int,
        starts: list[CompactionStart],
        replayed_bytes: int,
        now: float,
    ) -> None:
        self.log_start = self.next_log_start = log_start
        self.required_log_start = 0
        """While this exceeds `log_start`, a compaction is due, and retains no earlier commit."""
        self.purge_number = 0
        """Only earlier commits hold text of deleted programs. It becomes `required_log_start`."""
        self._purged_at = -math.inf
        self.replay_start = replay_start
        self.starts = starts
        """The candidates for `log_start`. They are logged, so that ages survive a takeover."""
        for start in starts:
            start.started_at = min(start.started_at, now)  # Another machine's clock wrote it.
        self._limits = limits
        self._remaining_keys: list[CompactionKey] | None = None
        self._log_bytes = starts[-1].log_bytes if starts else 0
        self._started_at = starts[-1].started_at if starts else -math.inf
        self._entry_bytes = replayed_bytes
        self._prompt_bytes = self._snapshot_bytes = 0
        """These three count from the start of the last compaction."""
        self._credit_bytes = self._purge_credit_bytes = 0.0
        self._purge_ends_at = math.inf
        self._purge_keys_per_s = 0.0
        self._logged_key_count = 0
        """The last of `_remaining_keys` that a former owner has logged in this compaction."""
        self._committed_at = now

    def start_purge_if_due(self, now: float) -> None:
        is_due = now - self._purged_at >= self._limits.purge_interval_s
        if is_due and self.purge_number > self.required_log_start:
            self.required_log_start = self.purge_number
            if self.purge_number > self.next_log_start:
                self._purged_at = now

    def needs_commit(self, now: float) -> bool:
        if self._remaining_keys is None:
            is_due = now - self._started_at >= self._limits.compaction_interval_s
            return is_due or self.required_log_start > self.log_start
        return now - self._committed_at >= IDLE_COMMIT_INTERVAL_S or self._is_purge_late()

    def start_if_due(self, commit_number: int, keys: Iterable[CompactionKey], now: float) -> bool:
        due_bytes = max(self._limits.compaction_interval_bytes, self._snapshot_bytes / ENTRY_SHARE)
        if self._remaining_keys is not None or not (
            self._entry_bytes >= due_bytes
            or self._count_overdue_bytes() > self._snapshot_bytes
            or self.needs_commit(now)
        ):
            return False
        self.starts = [start for start in self.starts if start.commit_number > self.log_start]
        self._select_next_log_start(commit_number, now)
        self.starts.append(CompactionStart(commit_number, now, self._log_bytes))
        self._remaining_keys = list(keys)
        self._started_at = now
        self._entry_bytes = self._prompt_bytes = self._snapshot_bytes = 0
        return True

    def resume(self, keys: list[CompactionKey], logged_keys: list[str], now: float) -> None:
        """Continue a former owner's compaction, which has snapshots of `logged_keys` only."""
        self._select_next_log_start(self.starts[-1].commit_number, now)
        self._remaining_keys, self._logged_key_count = [*keys, *logged_keys], len(logged_keys)

    def is_next_key_logged(self) -> bool:
        return self._logged_key_count > 0

    def _select_next_log_start(self, commit_number: int, now: float) -> None:
        """`commit_number` is that of the compaction's start."""
        for start in self.starts:
            if (
                now - start.started_at >= self._limits.retained_s
                or self._log_bytes - start.log_bytes >= self._limits.retained_bytes
            ):
                self.next_log_start = max(self.next_log_start, start.commit_number)
        if self.required_log_start > self.next_log_start:
            numbers = (start.commit_number for start in self.starts)
            sufficient = (number for number in numbers if number >= self.required_log_start)
            self.next_log_start = min(sufficient, default=commit_number)

    def _count_overdue_bytes(self) -> float:
        written_bytes = self._entry_bytes + self._prompt_bytes
        return written_bytes - OVERDUE_SHARE * self._limits.retained_bytes

    def _is_purge_late(self) -> bool:
        """Return whether the last commit has left keys that were due."""
        if not self._remaining_keys or self._purge_ends_at == math.inf:
            return False
        remaining_s = self._purge_ends_at - self._committed_at
        return len(self._remaining_keys) > remaining_s * self._purge_keys_per_s

    def add_credit(self, entry_bytes: int, prompt_bytes: int, now: float) -> None:
        """Count a commit's own writes, which pay for its share of the compaction."""
        self._entry_bytes += entry_bytes
        self._prompt_bytes += prompt_bytes
        written_bytes = entry_bytes + prompt_bytes
        self._log_bytes += written_bytes
        own_bytes = written_bytes if self._count_overdue_bytes() > 0 else ENTRY_SHARE * entry_bytes
        earned_bytes = own_bytes + (now - self._committed_at) * MIN_BYTES_PER_S
        self._credit_bytes = min(self._credit_bytes + earned_bytes, own_bytes + MAX_CREDIT_BYTES)
        self._purge_credit_bytes = MAX_COMPACTED_BYTES_PER_COMMIT
        self._committed_at = now
        is_purge = self.required_log_start > self.log_start
        if self._remaining_keys and is_purge and self._purge_ends_at == math.inf:
            self._purge_ends_at = now + PURGE_DURATION_S
            key_count = len(self._remaining_keys) - self._logged_key_count
            self._purge_keys_per_s = key_count / PURGE_DURATION_S

    def complete_key(self, snapshot_bytes: int) -> None:
        assert self._remaining_keys
        self._remaining_keys.pop()
        self._logged_key_count = max(self._logged_key_count - 1, 0)
        self._log_bytes += snapshot_bytes
        self._snapshot_bytes += snapshot_bytes
        if self._credit_bytes > 0:
            self._credit_bytes -= snapshot_bytes
        self._purge_credit_bytes -= max(snapshot_bytes, MIN_KEY_BYTES)

    def get_next_key(self) -> CompactionKey | None:
        """Return the next key for this commit. After the last one, end the compaction."""
        if self._remaining_keys:
            is_due = self._credit_bytes > 0 or (
                self._purge_credit_bytes > 0 and self._is_purge_late()
            )
            return self._remaining_keys[-1] if is_due else None
        if self._remaining_keys is not None:
            self._remaining_keys, self._purge_ends_at = None, math.inf
            self.log_start, self.replay_start = self.next_log_start, self.starts[-1].commit_number
        self._credit_bytes = min(self._credit_bytes, 0.0)
        return None
