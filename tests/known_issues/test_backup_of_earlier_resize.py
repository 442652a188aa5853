"""At fleet version 5 a slot has one source, but a backup can have it in two shards."""

import pytest

from plas.admin import claims
from tests.fault_simulation.test_earlier_sources import restore_backups_of_an_earlier_resize
from tests.fault_simulation.test_recovery import expect_results
from tests.fault_simulation.test_stale_stores import SeparateRolesFleet, start_fleet

__all__ = ["start_fleet"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the later move reads only one shard")
def test_restore_before_finalization_keeps_the_programs_of_the_backup(start_fleet, monkeypatch):
    monkeypatch.setattr(claims, "EARLIER_SOURCES_VERSION", 1000)
    fleet = start_fleet(1, SeparateRolesFleet)
    results = restore_backups_of_an_earlier_resize(fleet, [1], [2], [0, 1])
    fleet.recover()
    expect_results(fleet, results["c0"])
