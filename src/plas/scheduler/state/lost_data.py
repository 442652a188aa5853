"""How a program records data that the store has lost, so that it can move, expire or be deleted.

A request that needs such data fails in every later shard too. It never finds the data absent, which
would let a call run again.
"""

from plas.protocol.routing import split_program_key
from plas.scheduler.state.entities import Program, create_program
from plas.store.interface import ProgramStatus, Read, ReadPrompts, ReadResults, StoredProgram

LOST_ROW = (ProgramStatus.DORMANT, b"")
"""The status and state of a program whose own row is lost."""
# No commit has the number 0.
LOST_RESULT_ID = 0
LOST_PROMPT_LOCATION = (0, 1, 1)


def is_program_lost(stored: StoredProgram) -> bool:
    return (stored.status, stored.state) == LOST_ROW


def needs_lost_value(read: Read) -> bool:
    if type(read) is ReadPrompts:
        return any(reference[2:] == LOST_PROMPT_LOCATION for reference in read.references)
    return type(read) is ReadResults and LOST_RESULT_ID in read.result_ids


def build_lost_program(key: str, now: float) -> Program:
    """Return a program that can only be deleted. It has had at least one call."""
    program = create_program(key, *split_program_key(key), now)
    program.record.call_count, program.record.is_finished = 1, True
    return program
