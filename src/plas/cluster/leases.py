"""Decides which scheduler should own each shard. Safety rests on epochs, not on these decisions."""

from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.store.interface import Membership, SchedulerRow

# In wall seconds of silence, counted only while the observer's own heartbeats succeed.
SUSPICION_S = 0.5
LEASE_S = 3.0
REMOVAL_S = 60.0


class LeaseTable:
    """One scheduler's view of its peers, free of I/O and of any comparison between clocks.

    A lease is a heartbeat count that keeps changing. An outage of the store stops every count, so
    it resets the silences, and the store's return causes no takeover.
    """

    def __init__(self) -> None:
        self.membership = Membership([], [])
        self._silences_s: dict[int, float] = {}
        self._dead_incarnations: set[int] = set()

    def observe(self, membership: Membership, elapsed_s: float) -> None:
        """Record the reply to a heartbeat that came `elapsed_s` after the previous reply."""
        previous_counts = {s.incarnation: s.heartbeat_count for s in self.membership.schedulers}
        self._silences_s = {
            # A late reply means that this process or the store stalled, not the peer.
            row.incarnation: self._silences_s[row.incarnation]
            + min(elapsed_s, 2 * HEARTBEAT_INTERVAL_S)
            if previous_counts.get(row.incarnation) == row.heartbeat_count
            else 0.0
            for row in membership.schedulers
        }
        self._dead_incarnations = {
            incarnation
            for incarnation, silence_s in self._silences_s.items()
            if silence_s > LEASE_S or (silence_s and incarnation in self._dead_incarnations)
        }
        self.membership = membership

    def observe_outage(self) -> None:
        for incarnation in self._silences_s.keys() - self._dead_incarnations:
            self._silences_s[incarnation] = 0.0

    def mark_dead(self, incarnation: int) -> None:
        """End the lease of a silent scheduler early, because its address refuses connections."""
        self._dead_incarnations.add(incarnation)

    def list_live(self) -> list[SchedulerRow]:
        rows = self.membership.schedulers
        return [row for row in rows if row.incarnation not in self._dead_incarnations]

    def list_suspected(self) -> list[SchedulerRow]:
        return [row for row in self.list_live() if self._silences_s[row.incarnation] > SUSPICION_S]

    def list_removable(self) -> list[SchedulerRow]:
        rows = self.membership.schedulers
        return [row for row in rows if self._silences_s[row.incarnation] > REMOVAL_S]

    def plan_owners(self) -> dict[int, int]:
        """Return each shard's intended owner, with as few moves as an even spread allows.

        Every scheduler derives the same plan from the same view, and acquires its own part.
        """
        candidates = sorted(
            (r for r in self.list_live() if not r.is_draining), key=lambda r: r.name
        )
        if not candidates:
            return {}
        shards_by_owner: dict[int, list[int]] = {row.incarnation: [] for row in candidates}
        orphans: list[int] = []
        for row in sorted(self.membership.shards, key=lambda row: row.shard):
            shards_by_owner.get(row.owner_incarnation, orphans).append(row.shard)
        groups = shards_by_owner.values()
        for shard in orphans:
            min(groups, key=len).append(shard)
        while len(max(groups, key=len)) - len(min(groups, key=len)) > 1:
            min(groups, key=len).append(max(groups, key=len).pop())
        return {shard: owner for owner, shards in shards_by_owner.items() for shard in shards}
