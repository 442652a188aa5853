"""`plas store --check-backups` accepts exactly the sets of backups that restore a whole fleet."""

import itertools

import pytest

from plas.admin.backup.sets import check_backup_set
from plas.admin.recovery_plan import Loss
from plas.runtime.config import ConfigError
from tests.fault_simulation import test_stale_stores

start_fleet = test_stale_stores.start_fleet


def back_up_cells(fleet, cell_count, suffix):
    paths = map(fleet.back_up, range(cell_count))
    return [path.rename(path.with_suffix(suffix)) for path in paths]


def test_backups_that_straddle_a_shrink_are_rejected(start_fleet):
    fleet = start_fleet(3)
    old = back_up_cells(fleet, 3, ".old")
    fleet.resize(2)
    new = back_up_cells(fleet, 2, ".new")
    assert (check_backup_set(old, fleet.config), check_backup_set(new, fleet.config)) == (
        [0, 1, 2],
        [0, 1],
    )
    (old[2] / "store.sqlite").write_bytes(b"damaged")
    for paths, message in (
        ([old[0], new[1]], "cell 0 lacks the programs"),
        ([new[0], old[1]], "cell 1 lacks the programs"),
        (old[:2], "lack cell 2"),
        (old, "was changed"),
        ([*new, old[0]], "second backup of cell 0"),
        ([fleet.get_store_path(0)], "is not from"),
    ):
        with pytest.raises(ConfigError, match=message):
            check_backup_set(paths, fleet.config)


@pytest.mark.parametrize("generations", list(itertools.product((0, 1), repeat=2))[:3])
def test_check_predicts_the_restore_of_backups_that_straddle_a_growth(start_fleet, generations):
    fleet = start_fleet(2)
    results, old = fleet.run_calls(), back_up_cells(fleet, 2, ".old")
    fleet.resize(3, 2)
    new = back_up_cells(fleet, 3, ".new")
    paths = [(old, new)[generation][cell] for cell, generation in enumerate((*generations, 1))]
    fleet.stop()
    for cell, path in enumerate(paths):
        fleet.restore(cell, path)
    fleet.start()
    try:
        check_backup_set(paths, fleet.config)
    except ConfigError:
        with pytest.raises(ConfigError, match="no store has"):
            fleet.recover(Loss.RESTORE)
    else:
        fleet.recover(Loss.RESTORE)
        assert fleet.send_requests("GET", "/calls/c0") == results
