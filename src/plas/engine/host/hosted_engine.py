"""One engine of a host, and the shards that it is attached to."""

from collections import Counter
from collections.abc import Callable

from plas.engine.host.group import EngineGroup
from plas.engine.host.guarded_engine import GuardedEngine
from plas.engine.host.shared_engine import SharedEngine
from plas.engine.interface import ShareableEngine
from plas.protocol.engines import EngineShare, compute_fraction
from plas.protocol.priority import SPARE_CLASSES


class HostedEngine:
    """The host changes `assigned_groups` and `is_offered`, and `update_attachments` applies them.

    An engine that leaves a shard finishes that shard's attempts, beside those of the other shards.
    """

    def __init__(self, engine: ShareableEngine, assigned_groups: list[EngineGroup]) -> None:
        self.engine = engine
        self.assigned_groups = assigned_groups
        """The first one that has a lease is that of the primary shard."""
        self.is_offered = True
        """If false, the engine drains from all shards, and keeps its `assigned_groups`."""
        self.is_leaving = False
        """If true, the engine is not offered again."""
        self._index = engine.spec.engine
        self._groups: list[EngineGroup] = []
        """Those that have the engine, draining or not."""
        self._shared: SharedEngine | None = None
        """None while at most one group has the engine, which then costs no indirection."""

    def assign_group(self, group: EngineGroup, is_primary: bool) -> None:
        if is_primary and group in self.assigned_groups:
            self.assigned_groups.remove(group)
        if group not in self.assigned_groups:
            self.assigned_groups.insert(0 if is_primary else len(self.assigned_groups), group)

    def unassign_group(self, group: EngineGroup) -> None:
        """Do nothing unless another shard can use the engine."""
        others = [other for other in self.assigned_groups if other is not group]
        if any(other.is_available for other in others):
            self.assigned_groups[:] = others

    def is_serving(self) -> bool:
        return self.is_offered and any(group.is_available for group in self._groups)

    def is_stranded(self) -> bool:
        """Return whether no assigned shard has given a lease for too long."""
        return all(group.has_failed() for group in self.assigned_groups)

    def update_attachments(self, now: float) -> None:
        expected_groups = self.assigned_groups if self.is_offered else []
        was_shared = self._shared is not None
        for group in self._groups.copy():
            if self._index not in group.engines:
                self._remove_group(group, now)
            elif (group in expected_groups) == (self._index in group.draining):
                if group in expected_groups:
                    group.cancel_drain(self._index, now)
                else:
                    group.drain_engine(self._index)
        for group in expected_groups:
            if group not in self._groups:
                self._add_group(group, now)
        if was_shared or self._shared:
            self._report_shares()

    def apply_update(self, update: Callable[[float], None], now: float) -> None:
        """Call `update`, which changes the engine, and collect the reports that result."""
        for group in self._groups:
            group.advance(now)  # This suspends its attempts if the lease has expired.
        if isinstance(self.engine, GuardedEngine):
            self.engine.call_method(update, now)
        else:
            update(now)
        self._collect_reports()

    def fail(self, reason: str) -> None:
        """Remove the engine, which has stopped, from all shards."""
        groups = [group for group in self._groups if self._index in group.engines]
        for group in groups:
            group.report_failure(self._index)
        self._collect_reports()
        for group in groups:
            group.remove_failed_engine(self._index, reason)

    def _collect_reports(self) -> None:
        if self._shared is not None:
            self._shared.route_reports()
        elif self._groups:
            self._groups[0].collect_reports(self.engine)
        else:
            self.engine.reports.clear()

    def _add_group(self, group: EngineGroup, now: float) -> None:
        for member in (*self._groups, group):
            member.advance(now)
        self._collect_reports()
        if self._groups and self._shared is None:
            self._shared = SharedEngine(self.engine, now)
            self._groups[0].replace_engine(self._shared.add_view(self._groups[0]))
        engine = self._shared.add_view(group) if self._shared else self.engine
        self._groups.append(group)
        group.add_engine(engine, now)
        if not group.is_suspended:
            engine.resume(now)  # The other shards can lack a lease.
        engine.snapshot_attempts(now)  # The engine repeats its status, which the shard lacks.
        self._collect_reports()

    def _remove_group(self, group: EngineGroup, now: float) -> None:
        self._groups.remove(group)
        if self._shared is None:
            self.engine.resume(now)
            return
        self._shared.remove_view(group)
        if len(self._groups) == 1:
            self._groups[0].advance(now)
            self._shared.dissolve(now)
            self._shared = None

    def _report_shares(self) -> None:
        groups = [group for group in self.assigned_groups if group in self._groups]
        primary = next((group for group in groups if group.is_available), None)
        claims = {group: group.get_claim(self.engine.spec.model) for group in groups}
        slot_count = sum(claim.slot_count for claim in claims.values())
        batch_slot_count = sum(claim.batch_slot_count for claim in claims.values())
        call_counts, tokens, spare_counts, spare_tokens = (Counter[EngineGroup]() for _ in range(4))
        for attempt_id, view in self._shared.views_by_attempt.items() if self._shared else ():
            dispatch = view.group.dispatches[attempt_id]
            call_counts[view.group] += 1
            tokens[view.group] += dispatch.prompt_tokens
            if dispatch.priority.get_class() in SPARE_CLASSES:
                spare_counts[view.group] += 1
                spare_tokens[view.group] += dispatch.prompt_tokens
        for group, claim in claims.items():
            other_slot_count = slot_count - claim.slot_count
            share = EngineShare(
                self._index,
                compute_fraction(claim.slot_count, other_slot_count, len(groups)),
                shard_count=len(groups),
                is_borrowed=group is not (primary or groups[0]),
                other_call_count=call_counts.total() - call_counts[group],
                other_tokens=tokens.total() - tokens[group],
                other_slot_count=other_slot_count,
                own_slot_count=claim.slot_count,
                other_spare_call_count=spare_counts.total() - spare_counts[group],
                other_spare_tokens=spare_tokens.total() - spare_tokens[group],
                other_batch_slot_count=batch_slot_count - claim.batch_slot_count,
                own_batch_slot_count=claim.batch_slot_count,
            )
            group.set_share(share)
