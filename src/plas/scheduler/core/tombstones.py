"""What a deleted inferred program keeps: digests of the call IDs that its clients chose.

A new call starts a successor of such a program, but a resubmitted one must not run again (P1).
"""

from hashlib import blake2b

from plas.protocol.calls import GENERATED_CALL_ID_PREFIX
from plas.scheduler.core.state import Program

DIGEST_BYTES = 8


def build_tombstone(program: Program) -> bytes:
    call_ids = (*program.history, *program.open_calls) if program.is_inferred else ()
    return b"".join(
        _hash_call_id(i) for i in call_ids if not i.startswith(GENERATED_CALL_ID_PREFIX)
    )


def had_call(program: Program, call_id: str) -> bool:
    return _hash_call_id(call_id) in program.tombstone


def _hash_call_id(call_id: str) -> bytes:
    return blake2b(call_id.encode(), digest_size=DIGEST_BYTES).digest()
