"""A shard's rankings of programs, and its totals by engine."""

import random

import pytest
from msgspec.structs import replace

from plas.protocol import calls
from plas.protocol.engines import Dispatch, EngineDraining, EngineStatus
from plas.protocol.statistics import (
    ENGINE_WINDOW_S,
    MAX_PROGRAM_ROWS,
    SERVER_FAILURE_PREFIX,
    SLOWDOWN_WINDOW_S,
    ProgramOrder,
    ProgramQuery,
    ProgramRow,
)
from tests.scheduler.shard_harness import build_finished
from tests.scheduler.test_statistics import read_stats

QUERY = ProgramQuery(ProgramOrder("slowdown", True), ProgramOrder("wait_s", True))


def rank_programs(harness, **fields):
    return read_stats(harness, program_query=replace(QUERY, **fields)).programs


def run_program(harness, program_id, duration_s, service_s=1, **fields):
    harness.program_id = program_id
    harness.submit("c", **fields)
    harness.now += duration_s
    harness.complete_all(service_us=service_s * 10**6, text="")


def test_the_slowest_programs_are_listed_whether_they_are_live_or_have_ended(harness):
    rng, durations_s = random.Random(0), [1 + index / 100 for index in range(1, 121)]
    rng.shuffle(durations_s)
    for duration_s in durations_s:
        run_program(harness, str(duration_s), duration_s)
        if rng.random() < 0.7:
            harness.send(calls.FinishProgram)
    rows = QUERY.order.select_rows(rank_programs(harness).rows)
    expected = sorted(durations_s, reverse=True)[:MAX_PROGRAM_ROWS]
    assert [row.program_id for row in rows] == list(map(str, expected))
    assert [row.slowdown for row in rows] == pytest.approx(expected)
    assert {row.state for row in rows} == {"idle", "ended"}
    harness.advance(SLOWDOWN_WINDOW_S + 10, harness.host)
    assert {row.state for row in rank_programs(harness).rows} == {"idle"}


def test_each_column_ranks_all_live_programs_in_both_directions(harness):
    rng, program_count = random.Random(0), MAX_PROGRAM_ROWS + 20
    for index in range(program_count):
        run_program(harness, f"p{index}", rng.uniform(9, 20), rng.randint(1, 8))
    rows = {
        row.program_id: row
        for is_descending in (False, True)
        for row in rank_programs(harness, order=ProgramOrder("program_id", is_descending)).rows
    }
    assert len(rows) == program_count
    for column in ProgramRow.__struct_fields__:
        for is_descending in (False, True):
            ranked = rank_programs(harness, order=ProgramOrder(column, is_descending)).rows
            values = sorted((getattr(row, column) for row in rows.values()), reverse=is_descending)
            assert [getattr(row, column) for row in ranked] == values[:MAX_PROGRAM_ROWS]


def test_classes_and_models_are_ranked_apart(harness):
    for program_id in ("live", "ended"):
        run_program(harness, f"batch-{program_id}", 50, is_batch=True)
    harness.send(calls.FinishProgram)
    run_program(harness, "interactive", 2)

    def list_ids(**fields):
        return sorted(row.program_id for row in rank_programs(harness, **fields).rows)

    assert list_ids() == list_ids(model="simulated") == ["interactive"]
    assert list_ids(is_batch=True) == ["batch-ended", "batch-live"]
    assert list_ids(is_batch=True, model="other") == []


def test_a_call_on_an_engine_waits_only_if_the_engine_has_waiting_calls(harness):
    for program_id in ("first", "second"):
        harness.program_id = program_id
        harness.submit("c")
        harness.advance(5, harness.host)
    assert rank_programs(harness).waiting_rows == []
    harness.host.report(EngineStatus(0, 0, running_count=0, waiting_count=2))
    rankings = rank_programs(harness)
    assert [(row.program_id, row.wait_s) for row in rankings.waiting_rows] == [
        ("first", 10),
        ("second", 5),
    ]
    harness.host.report(EngineDraining(0))
    harness.complete_all(outcome="aborted", text="", reason="the engine has left")
    harness.advance(10, harness.host)
    assert [(row.state, row.wait_s) for row in rank_programs(harness).waiting_rows] == [
        ("in shard", 20),
        ("in shard", 15),
    ]


@pytest.mark.parametrize(
    ("outcome", "reason", "error_status", "expected"),
    [
        ("errored", f"{SERVER_FAILURE_PREFIX}secret", 500, "status 500"),
        ("aborted", f"{SERVER_FAILURE_PREFIX}secret", None, "no valid response"),
        ("lost", "", None, "lost"),
        ("aborted", "preempted", None, ""),
        ("failed", "invalid request", 400, ""),
    ],
)
def test_only_the_engines_own_failures_are_its_errors(
    harness, outcome, reason, error_status, expected
):
    run_program(harness, "completed", 1)
    harness.submit("failing")
    [dispatch] = harness.host.take_commands(Dispatch)
    harness.host.report(build_finished(dispatch, outcome, reason=reason, error_status=error_status))
    totals = read_stats(harness).activity.engines[harness.host.spec.name]
    assert (totals.completed_count, totals.error_count) == (1, int(bool(expected)))
    assert totals.last_error[1] == expected
    harness.advance(ENGINE_WINDOW_S + 10, harness.host)
    assert read_stats(harness).activity.engines == {}
