"""The watcher reports each settled state of the files once, however they are written."""

from types import SimpleNamespace

import pytest

from plas.runtime import file_watcher
from plas.runtime.file_watcher import SETTLE_TIME_S, FileWatcher


@pytest.fixture
def count_changes(monkeypatch):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(file_watcher, "time", clock)

    def poll_watcher(watcher, duration_s=5 * SETTLE_TIME_S):
        change_count, deadline = 0, clock.now + duration_s
        while clock.now < deadline:
            change_count += watcher.poll_change()
            clock.now += SETTLE_TIME_S / 4
        return change_count

    return poll_watcher


@pytest.fixture
def path(tmp_path):
    (tmp_path / "fleet.toml").write_text("first")
    return tmp_path / "fleet.toml"


def test_file_that_is_written_in_steps_changes_once(count_changes, path):
    watcher = FileWatcher(path)
    for length in range(6):
        path.write_text("second"[:length])
        assert count_changes(watcher, SETTLE_TIME_S / 2) == 0
    assert count_changes(watcher) == 1


def test_renames_of_an_editor_count_only_if_the_content_differs(count_changes, path, caplog):
    watcher = FileWatcher(path)
    for text, expected_count in (("first", 0), ("other", 1)):
        path.replace(path.with_suffix(".bak"))
        assert count_changes(watcher, SETTLE_TIME_S / 2) == 0
        path.write_text(text)
        assert count_changes(watcher) == expected_count
    assert not caplog.records


@pytest.mark.parametrize("damage", [lambda p: p.unlink(), lambda p: p.write_text("")])
def test_missing_or_empty_file_is_logged_once(count_changes, path, caplog, damage):
    watcher = FileWatcher(path)
    damage(path)
    assert (count_changes(watcher), len(caplog.records)) == (0, 1)
    path.write_text("second")
    assert count_changes(watcher) == 1


def test_contents_that_a_signal_has_loaded_are_no_change(count_changes, path):
    watcher = FileWatcher(path)
    path.write_text("second")
    assert count_changes(watcher, SETTLE_TIME_S / 2) == 0
    watcher.accept_contents()
    assert count_changes(watcher) == 0
