"""Proves that programs and call IDs are new without waiting for a commit.

A lookup reads a snapshot of the store that holds every completed commit of the shard. Its answer is
used only if it finds no row, and no later transaction has written one. It proves no ownership, but
nothing leaves the shard before a further commit. In every other case, a commit performs the read.
"""

from collections.abc import Callable

import msgspec

from plas.scheduler.state.commits import CommitQueue, Transaction
from plas.scheduler.state.reads import PendingRead
from plas.store.interface import Lookup

MAX_READS_PER_LOOKUP = 256
MAX_PROOF_COUNT = 16
"""A proof is used within a round trip to a gateway, or not at all."""


class PendingLookup(msgspec.Struct, eq=False):
    lookup: Lookup
    reads: list[tuple[PendingRead | None, Callable[[float], None]]]
    """Each read, with the function that replaces it if the store has none of the keys."""
    is_stale: bool = False


class Lookups:
    def __init__(self, shard: int, commits: CommitQueue) -> None:
        self.in_flight: list[PendingLookup] = []
        self._shard = shard
        self._commits = commits
        self._next = PendingLookup(Lookup(shard, 0), [])
        self._proofs: dict[str, Lookup] = {}
        """By program, keys that were absent, and that no completed transaction has written."""

    def add_read(
        self,
        read: PendingRead | None,
        program_keys: list[str],
        call_keys: list[bytes],
        on_absent: Callable[[float], None],
    ) -> None:
        """Call `on_absent` if a lookup finds none of the keys, and otherwise queue `read`."""
        pending = self._next
        if len(pending.reads) >= MAX_READS_PER_LOOKUP:
            self._queue_read(read)
            return
        pending.lookup.program_keys += program_keys
        pending.lookup.call_keys += call_keys
        pending.reads.append((read, on_absent))

    def add_proof(self, program_key: str, call_keys: list[bytes]) -> None:
        """Keep the answer of a lookup for a later request. Only an `on_absent` may call this."""
        self._proofs[program_key] = Lookup(self._shard, 0, [program_key], call_keys)
        if len(self._proofs) > MAX_PROOF_COUNT:
            del self._proofs[next(iter(self._proofs))]

    def take_proof(self, program_key: str) -> list[bytes] | None:
        """If the store has no row for `program_key`, return the call keys that it lacks too."""
        proof = self._proofs.pop(program_key, None)
        return None if proof is None or self._has_uncommitted_write(proof) else proof.call_keys

    def start_lookup(self, completed_number: int) -> PendingLookup | None:
        if not self._next.reads:
            return None
        self.in_flight.append(pending := self._take_next())
        pending.lookup.commit_number = completed_number
        return pending

    def queue_remaining_reads(self) -> None:
        """Leave the reads that no lookup has taken to the next commit."""
        if self._next.reads:
            self._queue_reads(self._take_next())

    def observe_commit(self, transaction: Transaction) -> None:
        """Call this for each completed transaction, which the lookups in flight can have missed."""
        for pending in self.in_flight:
            pending.is_stale = pending.is_stale or _writes_any_key(transaction, pending.lookup)
        for key, proof in list(self._proofs.items()):
            if _writes_any_key(transaction, proof):
                del self._proofs[key]

    def complete_lookup(
        self, pending: PendingLookup, are_absent: bool
    ) -> list[Callable[[float], None]]:
        """Return the `on_absent` functions that the caller must run now."""
        self.in_flight.remove(pending)
        if pending.is_stale or not are_absent or self._has_uncommitted_write(pending.lookup):
            self._queue_reads(pending)
            return []
        return [on_absent for _, on_absent in pending.reads]

    def _has_uncommitted_write(self, lookup: Lookup) -> bool:
        uncommitted = (*self._commits.in_flight, self._commits.transaction)
        return any(_writes_any_key(transaction, lookup) for transaction in uncommitted)

    def _take_next(self) -> PendingLookup:
        pending, self._next = self._next, PendingLookup(Lookup(self._shard, 0), [])
        return pending

    def _queue_reads(self, pending: PendingLookup) -> None:
        for read, _ in pending.reads:
            self._queue_read(read)

    def _queue_read(self, read: PendingRead | None) -> None:
        if read is not None:
            self._commits.reads.add(read)


def _writes_any_key(transaction: Transaction, lookup: Lookup) -> bool:
    moved_rows = transaction.moved_rows
    if not transaction.programs.keys().isdisjoint(lookup.program_keys) or (
        moved_rows is not None and not moved_rows.programs.keys().isdisjoint(lookup.program_keys)
    ):
        return True
    if not (lookup.call_keys and transaction.call_keys):
        return False
    call_keys = set(lookup.call_keys)
    return not all(map(call_keys.isdisjoint, transaction.call_keys.values()))
