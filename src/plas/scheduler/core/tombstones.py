"""What remains of a deleted program. See journal/steady-size.md.

An ID that a client has chosen must get 410 for ever (P1). An ID that a gateway has generated is
resent only within one request, so its rows expire. The state of an `EXPIRING` tombstone is empty if
the whole row expires, and otherwise has the keys of the call index that do.
"""

import re

from plas.protocol.call_keys import GENERATED_CALL_ID_PATTERN, build_call_keys
from plas.scheduler.core.history import iterate_newest_first
from plas.scheduler.core.state import Program
from plas.scheduler.log.records import CallRecord, CallSummary
from plas.store.interface import ProgramStatus

PERMANENT_TOMBSTONE = (ProgramStatus.DELETED, b"")

_match_generated_id = re.compile(GENERATED_CALL_ID_PATTERN).match


def build_tombstone(program: Program) -> tuple[ProgramStatus, bytes]:
    """Return the status and the state of the row that replaces `program`."""
    calls: list[CallRecord | CallSummary] = [call.record for call in program.open_calls.values()]
    calls += iterate_newest_first(program)
    digests = [call.digest for call in calls if call.digest and _has_generated_id(call)]
    if not digests:
        return PERMANENT_TOMBSTONE
    if len(digests) == program.call_count and not program.deleted_part_hashes:
        return ProgramStatus.EXPIRING, b""
    return ProgramStatus.EXPIRING, b"".join(build_call_keys(program.key, digests))


def _has_generated_id(call: CallRecord | CallSummary) -> bool:
    """A client can choose an ID of the generated form, but its call then has a `request_hash`."""
    return not call.request_hash and _match_generated_id(call.call_id) is not None
