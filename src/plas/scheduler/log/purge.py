"""Removes the commits that can hold deleted text from a shard's log."""

from plas.protocol.moves import MoveOutcome, PurgeTenantText
from plas.scheduler.log.writer import LogWriter
from plas.scheduler.state.commits import CommitQueue


class LogPurge:
    def __init__(self, commits: CommitQueue, log: LogWriter | None) -> None:
        self.first_stored_number = 0
        """The driver calls `Store.purge_log` until this has reached `required_number`."""
        self._commits = commits
        self._log = log
        self._numbers: dict[str, int] = {}
        """By tenant, a commit after its last deletion. A repeated request needs no new purge."""
        self._purged_uptime_s: float | None = None
        self._awaited_purge: tuple[int, float] | None = None
        """A purge's commit number, and the retention clock of the deletions that it covers."""

    @property
    def required_number(self) -> int:
        return self._log.get_required_log_start() if self._log else 0

    def update_purged_uptime_s(self, uptime_s: float) -> float | None:
        """Return a time such that the log has no text of the programs deleted before it, if any."""
        purge_number = self._log.get_purge_number() if self._log else 0
        current_purge = purge_number, uptime_s
        for number, covered_s in (self._awaited_purge or current_purge, current_purge):
            if self.first_stored_number < number:
                self._awaited_purge = number, covered_s
                break
            self._purged_uptime_s, self._awaited_purge = covered_s, None
        return self._purged_uptime_s

    def record_deletion(self, tenant: str) -> None:
        self._numbers.pop(tenant, None)

    def handle_request(self, peer: int, request: PurgeTenantText) -> None:
        assert self._log is not None
        next_number = self._commits.transaction.number
        number = request.commit_number or self._numbers.setdefault(request.tenant, next_number)
        self._log.require_log_start(min(number, next_number))
        outcome = MoveOutcome(request.request_id, "incomplete", number)
        if self.first_stored_number >= number:
            outcome.status = "done"
        self._commits.add_reply(peer, outcome)
