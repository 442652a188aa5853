"""Open bugs of a scheduler with a backlog."""

from plas.scheduler.log import writer
from tests.known_issues.marks import check_promise, parametrize_trigger


@parametrize_trigger("open_count", "a commit visits each open call of a changed program", 1, 64)
def test_commit_visits_few_unchanged_calls(harness, monkeypatch, open_count):
    visits, mark_logged = [], writer._mark_logged
    harness.submit("root")
    for index in range(open_count):
        harness.submit(f"c{index}", parent="root")
    monkeypatch.setattr(writer, "_mark_logged", lambda call: visits.append(1) or mark_logged(call))
    harness.submit("last", parent="root")
    assert visits
    with check_promise():
        assert len(visits) <= 16
