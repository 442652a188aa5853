"""Open bugs in which a rollback or a recovery loses results."""

import shutil

from tests.fault_simulation.test_recovery import run_until_cells_have_stopped
from tests.fault_simulation.test_stale_stores import SeparateRolesFleet
from tests.known_issues.marks import check_promise, mark_open_bug


@mark_open_bug("the second recovery returns the slots without their new programs")
def test_return_of_an_unknown_cell_keeps_the_results_stored_meanwhile(start_fleet):
    fleet = start_fleet(1, SeparateRolesFleet)
    old_sizes, backup_path = fleet.identity.cell_sizes, fleet.back_up(0)
    fleet.resize(2)
    grown_plan, grown_sizes = fleet.plan, fleet.identity.cell_sizes
    fleet.stop()
    fleet.restore(0, backup_path)
    for path in list(fleet.data_directory.parent.rglob("*position*")):  # They know the added cell.
        shutil.rmtree(path) if path.is_dir() else path.unlink(missing_ok=True)
    fleet.apply_sizes(old_sizes)
    fleet.start()
    fleet.recover()
    results = fleet.expect_new_results()
    fleet.stop()
    fleet.plan = grown_plan
    fleet.apply_sizes(grown_sizes)
    fleet.stop(None, ["scheduler"])
    fleet.start(None, ["store"])
    run_until_cells_have_stopped(fleet)
    fleet.recover()
    fleet.start()
    stored_results = fleet.send_requests("GET", "/calls/new")
    with check_promise():
        assert stored_results == results
