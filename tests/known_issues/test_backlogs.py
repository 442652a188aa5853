"""Open bugs of a scheduler with a backlog."""

from plas.protocol.engines import Dispatch
from plas.scheduler.log import writer
from tests.known_issues.marks import check_promise, parametrize_trigger
from tests.scheduler.test_retries import submit


@parametrize_trigger("is_overtaken", "the first request looks like another client's")
def test_call_runs_once_if_its_retry_overtakes_it(harness, is_overtaken):
    if is_overtaken:
        submit(harness, "retry", is_retry=True)
    harness.unsubscribe(submit(harness, "first"))
    if not is_overtaken:
        submit(harness, "retry", is_retry=True)
    with check_promise():
        assert len(harness.host.take_commands(Dispatch)) == 1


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
