"""The checks of service totals and of reruns accept exactly what faults and returns explain."""

import pytest

from plas.bench.history import (
    Outage,
    Pending,
    Streamed,
    Total,
)
from tests.bench.test_checker import GRANT_US, KEY, Run, build_line, build_result


@pytest.mark.parametrize(("service_us", "expected"), [(3999, ["P3"]), (4001, ["overcharge"])])
def test_total_without_faults_must_be_exact(service_us, expected):
    run = Run()
    run.set_final_total(service_us)
    assert run.list_failed_checks() == expected


def test_clock_skew_excuses_only_the_work_of_open_calls():
    run = Run()
    run.records.append(Total(1.6, *KEY, 1.5, 0))
    assert run.list_failed_checks(max_clock_skew_s=100.0) == []
    run.set_final_total(3999)
    assert run.list_failed_checks(max_clock_skew_s=100.0) == ["P3"]


def test_lost_attempt_is_charged_its_grant_once():
    run = Run()
    run.retry_call_b()
    assert run.list_failed_checks() == []
    run.set_final_total(2000 + 2 * GRANT_US + 1000)
    assert run.list_failed_checks() == ["overcharge"]
    run.set_final_total(2000 + 1000)
    assert run.list_failed_checks() == ["P3"]


def test_truncated_ledger_cannot_prove_an_overcharge():
    run = Run()
    run.set_final_total(10**9)
    run.records.append(Outage("power loss", "host-0", 8.0, 8.5, ("host-0/",), True))
    verdict = run.check()
    assert (verdict.violations, verdict.coverage.settled_totals) == ([], 0)


@pytest.mark.parametrize("lost_engine_prefixes", [(), ("host-2/",)])
def test_rerun_requires_a_fault_of_its_own_engine(lost_engine_prefixes):
    run = Run()
    run.retry_call_b(lost_engine_prefixes)
    assert run.list_failed_checks() == ["rerun"]


@pytest.mark.parametrize(
    "lines",
    [
        [build_line(6.5, "b", 0, engine="host-1/0")],
        [build_line(6.5, "b", 500)],
    ],
    ids=["on two engines", "twice on one engine"],
)
def test_repeated_dispatch_is_a_rerun(lines):
    run = Run()
    run.ledger += lines
    assert run.list_failed_checks() == ["rerun"]


def test_first_attempt_is_not_lost_without_a_fault():
    run = Run()
    run.ledger[2:] = [build_line(6.0, "b", 2000, attempt=2)]
    assert run.list_failed_checks() == ["rerun"]


@pytest.mark.parametrize(("prefixes", "expected"), [(("host-2/",), []), ((), ["rerun"])])
def test_attempt_without_a_line_is_lost_only_with_an_engine(prefixes, expected):
    run = Run()
    run.ledger[2:] = [build_line(6.0, "b", 2000, attempt=2)]
    run.records.append(Outage("kill", "node", 4.5, 5.0, prefixes))
    assert run.list_failed_checks() == expected


@pytest.mark.parametrize("reported_us", [0, 1000])
@pytest.mark.parametrize(("excess_us", "expected"), [(0, []), (1, ["overcharge"])])
def test_displacement_excuses_a_retry_and_its_own_bound(reported_us, excess_us, expected):
    run, last_line = Run(), build_line(5.5, "b", reported_us)
    last_line.unreported_us, last_line.is_returned = 700, True
    run.ledger[2:] = [build_line(5.0, "b", reported_us)] * bool(reported_us)
    run.ledger += [last_line, build_line(6.0, "b", 2000, attempt=2)]
    run.set_final_total(4700 + reported_us + excess_us)
    assert run.list_failed_checks() == expected


@pytest.mark.parametrize("has_own_line", [True, False])
@pytest.mark.parametrize(("excess_us", "expected"), [(0, []), (1, ["overcharge"])])
def test_lost_attempt_of_a_server_is_charged_its_ceiling(has_own_line, excess_us, expected):
    run, ceiling_us = Run(), 50 * GRANT_US
    run.retry_call_b()
    lost_line, retry_line = run.ledger[2:]
    lost_line.ceiling_us = ceiling_us
    retry_line.ceiling_us = 2 * ceiling_us if has_own_line else ceiling_us
    if not has_own_line:
        run.ledger.remove(lost_line)
    work_us = sum(line.service_us for line in (run.ledger[1], retry_line))
    run.set_final_total(work_us + ceiling_us + GRANT_US + excess_us)
    assert run.list_failed_checks() == expected


@pytest.mark.parametrize(
    ("status", "excess_us", "expected"),
    [("cancelled", 0, []), ("cancelled", 1, ["overcharge"]), ("completed", 0, ["overcharge"])],
)
def test_cancelled_call_of_a_server_is_charged_its_ceiling(status, excess_us, expected):
    run, ceiling_us = Run(), 50 * GRANT_US
    run.records[6:8] = [Streamed(7.0, *KEY, "b", "", False), Pending(7.0, *KEY, "b")]
    run.records[9] = build_result(9.0, "b", 2, status=status)
    run.ledger[-1].ceiling_us = ceiling_us
    run.set_final_total(2000 + ceiling_us + GRANT_US + excess_us)
    assert run.list_failed_checks() == expected


@pytest.mark.parametrize(("excess_us", "expected"), [(0, []), (1, ["overcharge"])])
def test_cancelled_call_is_charged_the_recomputes_beyond_its_ceiling(excess_us, expected):
    run = Run()
    run.records[6:8] = [Streamed(7.0, *KEY, "b", "", False), Pending(7.0, *KEY, "b")]
    run.records[9] = build_result(9.0, "b", 2, status="cancelled")
    run.ledger[-1].ceiling_us, run.ledger[-1].unreported_us = 50 * GRANT_US, 70 * GRANT_US
    run.set_final_total(4000 + 70 * GRANT_US + excess_us)
    assert run.list_failed_checks() == expected


@pytest.mark.parametrize(
    ("target", "expected"), [("host-1", []), ("gateway", ["overcharge"]), ("", ["overcharge"])]
)
def test_cancelled_call_without_a_line_is_charged_only_if_a_host_is_lost(target, expected):
    run = Run()
    run.ledger[-1].ceiling_us = 50 * GRANT_US
    run.add_call_c(build_result(22.0, "c", 3, status="cancelled"))
    run.records.append(Total(24.0, *KEY, 23.0, 4000 + 50 * GRANT_US))
    prefixes = ("host-1/",) * (target == "host-1")
    run.records += [Outage("kill", target, 20.5, 21.0, prefixes)] * bool(target)
    assert run.list_failed_checks() == expected


def add_server_line(run, call_id, attempt, returned_us=None):
    """Add the line of a real server's attempt that has reported no work."""
    line = build_line(4.5, call_id, 0, attempt)
    line.ceiling_us, line.unreported_us = 50 * GRANT_US, returned_us or 0
    line.is_returned = returned_us is not None
    run.ledger.append(line)


@pytest.mark.parametrize(
    ("returned_us_by_attempt", "excess_us", "expected"),
    [
        ({1: 0, 2: 0}, 0, []),
        ({1: 0, 2: 0}, 1, ["overcharge"]),
        ({1: 0, 2: 700}, 700, []),
        ({1: 0, 2: 700}, 701, ["overcharge"]),
        ({}, 0, ["rerun"]),
        ({1: 0}, 0, ["rerun"]),
        ({1: 0, 2: None}, 0, ["rerun"]),
    ],
)
def test_attempts_before_a_server_s_first_work_need_a_return_or_a_fault(
    returned_us_by_attempt, excess_us, expected
):
    run = Run()
    for line in run.ledger[2:]:
        line.attempt, line.ceiling_us = 3, GRANT_US
    for attempt, returned_us in returned_us_by_attempt.items():
        add_server_line(run, "b", attempt, returned_us)
    run.set_final_total(4000 + excess_us)
    assert run.list_failed_checks() == expected


@pytest.mark.parametrize(("excess_us", "expected"), [(700, []), (701, ["overcharge"])])
def test_completed_attempt_is_charged_the_bound_of_a_rejected_request(excess_us, expected):
    run = Run()
    run.ledger[-1].unreported_us = 700
    run.set_final_total(4000 + excess_us)
    assert run.list_failed_checks() == expected


@pytest.mark.parametrize("line_count", [1, 2])
@pytest.mark.parametrize(
    ("has_outage", "grant_count", "expected"),
    [(True, 101, []), (True, 103, ["overcharge"]), (False, 100, ["overcharge"])],
)
def test_cancelled_call_is_charged_for_each_attempt_that_a_fault_has_cost(
    line_count, has_outage, grant_count, expected
):
    run, result = Run(), build_result(22.0, "c", 3, status="cancelled")
    result.attempt_count = 2
    run.add_call_c(result)
    for attempt in range(1, line_count + 1):
        add_server_line(run, "c", attempt)
    run.records += [Outage("kill", "host-0", 20.5, 21.0, ("host-0/",))] * has_outage
    run.records.append(Total(24.0, *KEY, 23.0, 4000 + grant_count * GRANT_US))
    assert run.list_failed_checks() == expected


@pytest.mark.parametrize(("open_call_count", "expected"), [(1, []), (0, ["overcharge"])])
def test_total_has_the_grant_of_an_open_call_that_the_history_lacks(open_call_count, expected):
    run = Run()
    run.records.append(Total(12.0, *KEY, 11.0, 4000 + GRANT_US, open_call_count))
    assert run.list_failed_checks() == expected


def test_ceiling_of_a_retry_does_not_apply_to_a_simulated_attempt():
    run = Run()
    run.retry_call_b()
    run.ledger[-1].ceiling_us = 50 * GRANT_US
    run.set_final_total(2000 + 2 * GRANT_US + 1000)
    assert run.list_failed_checks() == ["overcharge"]


def test_lost_attempt_stops_before_its_retry():
    run = Run()
    run.retry_call_b()
    run.ledger.append(build_line(6.2, "b", 1100))
    assert run.list_failed_checks() == []
    run.ledger.append(build_line(6.7, "b", 1200))
    assert run.list_failed_checks() == ["rerun"]


@pytest.mark.parametrize("earlier_decode_tokens", [None, 0, 5])
@pytest.mark.parametrize(
    ("wait_s", "unused_grant_us", "expected"),
    [(121, 0, []), (110, 0, ["rerun"]), (121, 1, ["overcharge"])],
)
def test_wait_timeout_excuses_a_retry_but_no_charge(
    earlier_decode_tokens, wait_s, unused_grant_us, expected
):
    run = Run()
    run.add_call_c(build_result(200.0, "c", 3))
    work_us = 5000
    if earlier_decode_tokens is not None:
        run.ledger.append(build_line(20.5, "c", 500, decode_tokens=earlier_decode_tokens))
        work_us += 500
    run.ledger.append(build_line(20.0 + wait_s, "c", 1000, attempt=2))
    run.records.append(Total(202.0, *KEY, 201.0, work_us + unused_grant_us))
    assert run.list_failed_checks() == expected
