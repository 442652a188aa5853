"""Open bugs in which the dashboard hides programs that wait."""

from playwright.sync_api import expect

from plas.protocol import calls
from plas.protocol.settings import Limits
from tests.known_issues.marks import check_promise, mark_open_bug
from tests.operations.browser import open_page
from tests.operations.helpers import AUTH_TABLE, submit_call, write_settings
from tests.scheduler.test_rankings import rank_programs
from tests.scheduler.test_service_classes import BatchCapacity, submit
from tests.scheduler.test_statistics import reject_program


def reject_next_call(build_harness):
    """Return a harness whose program "c" has just got 503 for its second call."""
    harness = build_harness(Limits(active_programs_per_engine=2))
    for harness.program_id in "abc":
        harness.submit("c0")
        harness.host.complete_next()
    replies = [harness.submit("c1")[0] for harness.program_id in "abc"]
    assert replies[-1].code == "shard_at_capacity"
    return harness


@mark_open_bug("only status 429 is counted")
def test_shard_that_rejects_next_calls_is_reported_as_overloaded(build_harness):
    load = reject_next_call(build_harness).get_stats().load
    with check_promise():
        assert load.state == "overloaded"


@mark_open_bug("the time between the retries of a rejected call counts as the client's")
def test_program_whose_next_call_is_rejected_is_listed_as_waiting(build_harness):
    harness = reject_next_call(build_harness)
    for _ in range(5):
        harness.advance(1, harness.host)
        assert harness.submit("c1")[0].code == "shard_at_capacity"
    rows = rank_programs(harness).waiting_rows
    with check_promise():
        assert "c" in [row.program_id for row in rows]


@mark_open_bug("only batch programs are listed before their admission")
def test_rejected_program_counts_as_waiting(harness):
    for _ in range(5):
        reject_program(harness, "t")
        harness.advance(1, harness.host)
    with check_promise():
        assert rank_programs(harness).waiting_count == 1


def queue_batch_program(harness):
    BatchCapacity(harness)
    assert [type(reply) for reply in submit(harness, "p")] == [calls.AdmissionPending]


@mark_open_bug("the table follows the class that is selected for another table")
def test_queued_batch_program_counts_as_waiting_by_default(harness):
    queue_batch_program(harness)
    assert rank_programs(harness, is_batch=True).waiting_count == 1
    with check_promise():
        assert rank_programs(harness).waiting_count == 1


@mark_open_bug("a program exists only from its admission")
def test_queued_batch_program_can_be_looked_up(harness):
    queue_batch_program(harness)
    [reply] = harness.send(calls.GetProgram)
    with check_promise():
        assert getattr(reply, "code", None) != "program_not_found"


@mark_open_bug("the table is wider than its half of the page")
def test_wait_column_is_visible_at_a_width_of_1280_pixels(start_cluster, tmp_path):
    settings = '[models."Qwen3-Coder-30B-A3B-Instruct"]\n'
    settings += AUTH_TABLE.replace("tenant-a", "developer-productivity-team")
    cluster = start_cluster("--engines", 1, "--config", write_settings(tmp_path, settings))
    program_id = "prompt-0123456789abcdef-0123456789abcdef"
    submit_call(cluster.url, program_id, key="tenant-key").raise_for_status()
    with open_page() as page:
        page.set_viewport_size({"width": 1280, "height": 800})
        page.goto(cluster.url)
        expect(page.locator("#programs")).to_contain_text("prompt-")
        script = "table => table.offsetWidth - table.parentElement.clientWidth"
        hidden_width = page.locator("#programs").evaluate(script)
    with check_promise():
        assert hidden_width <= 0
