"""Decides which scheduler should own each shard. Safety rests on epochs, not on these decisions."""

import math
from collections import Counter

from xxhash import xxh3_64_intdigest

from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.scheduler.server.round_trips import find_slow_nodes
from plas.store.interface import Membership, SchedulerRow

# In wall seconds of silence, counted only while the observer's own heartbeats succeed.
SUSPICION_S = 0.5
LEASE_S = 3.0
REMOVAL_S = 60.0
CONNECTIVITY_DEBOUNCE_S = 2.0
"""Exceeds the skew with which schedulers see the same gateway or engine host fail or return."""
MIN_HOLD_DOWN_S, MAX_HOLD_DOWN_S = 60.0, 960.0


def find_slow(rows: list[SchedulerRow]) -> set[int]:
    """Return the incarnations with a slow link to the store. A round trip of 0 is unknown."""
    return find_slow_nodes({r.incarnation: r.round_trip_us / 1e6 for r in rows if r.round_trip_us})


def find_partitioned(rows: list[SchedulerRow]) -> set[int]:
    """Return the incarnations that connect at most half as many pairs of nodes as the best one.

    A pair is a gateway and an engine host. A role that no scheduler reaches is left out.
    """
    has_gateways = any(row.gateway_count for row in rows)
    has_hosts = any(row.host_count for row in rows)
    pair_counts = {
        row.incarnation: (row.gateway_count if has_gateways else 1)
        * (row.host_count if has_hosts else 1)
        for row in rows
    }
    best_count = max(pair_counts.values(), default=0)
    return {key for key, count in pair_counts.items() if best_count and 2 * count <= best_count}


class HoldDown:
    """Keeps a scheduler slow after it has lost a shard to its slow link, as in route flap damping.

    The shard's own traffic can have congested that link, which then looks fast again. The hold-down
    doubles each time that this repeats. See journal/shard-assignment.md.
    """

    def __init__(self, incarnation: int) -> None:
        self._incarnation = incarnation
        self._dropped_shard_count = 0
        self._round_trip_s = self._duration_s = 0.0
        self._slow_at = self._ends_at = -math.inf

    def update_round_trip_s(
        self, rows: list[SchedulerRow], dropped_shard_count: int, now: float
    ) -> float:
        """Return the lowest round trip to report. `rows` are those of the live schedulers."""
        if now >= self._ends_at:
            slow = find_slow(rows)
            # If a majority were held down, a few schedulers would have to serve all shards.
            if self._incarnation in slow and 2 * len(slow) <= len(rows):
                [row] = (row for row in rows if row.incarnation == self._incarnation)
                self._slow_at, self._round_trip_s = now, row.round_trip_us / 1e6
            was_slow = now - self._slow_at < CONNECTIVITY_DEBOUNCE_S + LEASE_S
            if was_slow and dropped_shard_count > self._dropped_shard_count:
                is_repeat = now - self._ends_at < MAX_HOLD_DOWN_S
                doubled_s = min(2 * self._duration_s, MAX_HOLD_DOWN_S)
                self._duration_s = doubled_s if is_repeat else MIN_HOLD_DOWN_S
                self._ends_at = now + self._duration_s
        self._dropped_shard_count = dropped_shard_count
        return self._round_trip_s if now < self._ends_at else 0.0


def _spread_shards(
    rows: list[SchedulerRow], shards_by_owner: dict[int, list[int]], orphans: list[int]
) -> None:
    """Add `orphans` to `shards_by_owner`, and then move shards until the counts are even.

    Among equal schedulers, the machine with the fewest shards is first. Equal machines are in a
    pseudorandom order, because the order of their names is often that of their zones.
    """
    machines = {row.incarnation: row.address.rpartition(":")[0] for row in rows}
    ranks = {machines[r.incarnation]: xxh3_64_intdigest(r.name.encode()) for r in rows}

    def find_least_loaded() -> list[int]:
        counts = Counter(machines[key] for key, shards in shards_by_owner.items() for _ in shards)
        loads = {
            key: (len(shards), counts[machines[key]], ranks[machines[key]])
            for key, shards in shards_by_owner.items()
        }
        return shards_by_owner[min(loads, key=loads.__getitem__)]

    for shard in orphans:
        find_least_loaded().append(shard)
    groups = shards_by_owner.values()
    while len(max(groups, key=len)) - len(min(groups, key=len)) > 1:
        find_least_loaded().append(max(groups, key=len).pop())


class LeaseTable:
    """One scheduler's view of its peers, free of I/O and of any comparison between clocks.

    A lease is a heartbeat count that keeps changing. An outage of the store stops every count, so
    it resets the silences, and the store's return causes no takeover.
    """

    def __init__(self) -> None:
        self.membership = Membership([], [])
        self._heartbeat_ages_s: dict[int, float] = {}
        self._dead_incarnations: set[int] = set()
        self._renewed_incarnations: set[int] = set()
        self._degraded_incarnations: set[int] = set()
        self._transitions_s: dict[int, float] = {}
        """For how long each scheduler's counts have contradicted `_degraded_incarnations`."""

    def observe(self, membership: Membership, elapsed_s: float) -> None:
        """Record the reply to a heartbeat that came `elapsed_s` after the previous reply."""
        # A late reply means that this process or the store stalled, not the peer.
        elapsed_s = min(elapsed_s, 2 * HEARTBEAT_INTERVAL_S)
        previous_counts = {s.incarnation: s.heartbeat_count for s in self.membership.schedulers}
        self._heartbeat_ages_s = {
            row.incarnation: self._heartbeat_ages_s[row.incarnation] + elapsed_s
            if previous_counts.get(row.incarnation) == row.heartbeat_count
            else 0.0
            for row in membership.schedulers
        }
        self._dead_incarnations = {
            incarnation
            for incarnation, age_s in self._heartbeat_ages_s.items()
            if age_s > LEASE_S or (age_s and incarnation in self._dead_incarnations)
        }
        self._renewed_incarnations = {
            row.incarnation
            for row in membership.schedulers
            if row.incarnation in self._renewed_incarnations
            or previous_counts.get(row.incarnation, row.heartbeat_count) != row.heartbeat_count
        }
        self.membership = membership
        self._observe_connectivity(elapsed_s)

    def observe_outage(self) -> None:
        self._transitions_s.clear()
        for incarnation in self._heartbeat_ages_s.keys() - self._dead_incarnations:
            self._heartbeat_ages_s[incarnation] = 0.0

    def mark_dead(self, incarnation: int) -> None:
        """End the lease of a silent scheduler early, because its address refuses connections."""
        self._dead_incarnations.add(incarnation)

    def get_remaining_lease_s(self, incarnation: int) -> float:
        """Return for how long a scheduler that counts as dead can run on behind a firewall."""
        is_dead = incarnation in self._dead_incarnations
        return (
            max(0.0, LEASE_S - self._heartbeat_ages_s.get(incarnation, LEASE_S)) if is_dead else 0.0
        )

    def list_live(self) -> list[SchedulerRow]:
        rows = self.membership.schedulers
        return [row for row in rows if row.incarnation not in self._dead_incarnations]

    def list_addresses(self) -> list[str]:
        """Return the addresses of the live schedulers that were seen to renew their lease.

        Any other row can be as old as a backup, and its address can belong to another fleet.
        """
        return [r.address for r in self.list_live() if r.incarnation in self._renewed_incarnations]

    def list_crashed_addresses(self) -> list[str]:
        """Return the addresses of the schedulers that have lost their lease without a handover."""
        rows = self.membership.schedulers
        dead_rows = (row for row in rows if row.incarnation in self._dead_incarnations)
        return [row.address for row in dead_rows if not row.is_draining]

    def list_suspected(self) -> list[SchedulerRow]:
        return [
            row for row in self.list_live() if self._heartbeat_ages_s[row.incarnation] > SUSPICION_S
        ]

    def list_removable(self) -> list[SchedulerRow]:
        rows = self.membership.schedulers
        return [row for row in rows if self._heartbeat_ages_s[row.incarnation] > REMOVAL_S]

    def plan_owners(self, shard_count: int) -> dict[int, int]:
        """Return each shard's intended owner, with as few moves as an even spread allows.

        Every scheduler derives the same plan from the same view, and acquires its own part.
        """
        rows = self._list_candidates()
        connected = [row for row in rows if row.incarnation not in self._degraded_incarnations]
        candidates = sorted(connected or rows, key=lambda row: row.name)
        if not candidates:
            return {}
        shards_by_owner: dict[int, list[int]] = {row.incarnation: [] for row in candidates}
        orphans: list[int] = []
        for row in sorted(self.membership.shards, key=lambda row: row.shard)[:shard_count]:
            shards_by_owner.get(row.owner_incarnation, orphans).append(row.shard)
        _spread_shards(candidates, shards_by_owner, orphans)
        return {shard: owner for owner, shards in shards_by_owner.items() for shard in shards}

    def _list_candidates(self) -> list[SchedulerRow]:
        return [row for row in self.list_live() if not row.is_draining]

    def _observe_connectivity(self, elapsed_s: float) -> None:
        # The counts of a silent scheduler are stale.
        rows = [
            r
            for r in self._list_candidates()
            if self._heartbeat_ages_s[r.incarnation] <= SUSPICION_S
        ]
        partitioned = find_partitioned(rows)
        slow = find_slow([r for r in self._list_candidates() if r.incarnation not in partitioned])
        changed = (partitioned | slow) ^ self._degraded_incarnations
        previous_s, self._transitions_s = self._transitions_s, {}
        for incarnation in changed:
            duration_s = previous_s.get(incarnation, 0.0) + elapsed_s
            if duration_s < CONNECTIVITY_DEBOUNCE_S:
                self._transitions_s[incarnation] = duration_s
            else:
                self._degraded_incarnations ^= {incarnation}
