"""A slot has one source, but a backup from during a resize can have it in two shards."""

import pytest

from tests.fault_simulation.test_recovered_moves import restore_backup_of_an_earlier_resize
from tests.fault_simulation.test_stale_stores import SeparateRolesFleet, start_fleet

__all__ = ["start_fleet"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the later move reads only one shard")
def test_restore_during_the_next_resize_keeps_the_programs_of_the_backup(start_fleet):
    results = restore_backup_of_an_earlier_resize(fleet := start_fleet(1, SeparateRolesFleet))
    fleet.recover()
    assert fleet.send_requests("GET", "/calls/c0") == results
