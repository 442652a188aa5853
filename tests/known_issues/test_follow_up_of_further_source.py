"""A move from a further source carries no alias, so a follow-up without IDs misses its program."""

import pytest

from tests.fault_simulation.test_earlier_sources import complete_resize, restore_cells
from tests.fault_simulation.test_recovery_witnesses import interrupt_resize
from tests.fault_simulation.test_resize_continuity import continue_conversations
from tests.fault_simulation.test_stale_stores import PROGRAM_IDS, SeparateRolesFleet, start_fleet

__all__ = ["start_fleet"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the first source gets an alias")
def test_follow_up_continues_the_program_of_a_further_source(start_fleet):
    fleet = start_fleet(1, SeparateRolesFleet)
    conversations = [[{"role": "user", "content": f"topic {key}"}] for key in PROGRAM_IDS]
    program_ids = continue_conversations(fleet, conversations)
    interrupt_resize(fleet, [2], "_finish_resize")
    backup_path = fleet.back_up(0)
    complete_resize(fleet, [2])
    interrupt_resize(fleet, [0, 1], "_finish_resize")
    restore_cells(fleet, [backup_path])
    fleet.recover()
    assert continue_conversations(fleet, conversations) == program_ids
