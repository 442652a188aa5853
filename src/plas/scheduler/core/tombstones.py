"""What remains of a deleted program. See journal/steady-size.md.

A deleted call's ID must get 410 for ever (P1). A generated ID needs no row for that, because a
client's request never admits one. Its rows only outlast the resends of its first request.

The state of an `EXPIRING` tombstone is empty if the whole row expires, and otherwise has the keys
of the call index that do.
"""

from plas.protocol.call_keys import build_call_keys, is_generated_call_id
from plas.scheduler.state.entities import Program
from plas.scheduler.state.history import iterate_newest_first
from plas.scheduler.state.records import CallRecord, CallSummary
from plas.store.interface import ProgramStatus

PERMANENT_TOMBSTONE = (ProgramStatus.DELETED, b"")


def build_tombstone(program: Program) -> tuple[ProgramStatus, bytes]:
    """Return the status and the state of the row that replaces `program`."""
    calls: list[CallRecord | CallSummary] = [call.record for call in program.open_calls.values()]
    calls += iterate_newest_first(program)
    digests = [call.digest for call in calls if call.digest and is_generated_call_id(call.call_id)]
    if not digests:
        return PERMANENT_TOMBSTONE
    if len(digests) == program.record.call_count and not program.record.deleted_part_hashes:
        return ProgramStatus.EXPIRING, b""
    return ProgramStatus.EXPIRING, b"".join(build_call_keys(program.key, digests))
