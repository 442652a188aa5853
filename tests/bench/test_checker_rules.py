"""Each rule of `plas check` reports a planted defect with its own message.

Several rules share the name of a promise, so a test of that name alone cannot tell them apart.
"""

import pytest

from plas.bench.history import Failure, Pending, ProvedBounds, Streamed, Submitted, Total
from tests.bench.test_checker import KEY, Run, build_line, build_result

SUBMISSION = Submitted(20.0, *KEY, "c")
LONG_WAIT = [SUBMISSION, Pending(21.0, *KEY, "c", 5), Pending(300.0, *KEY, "c", 5)]
# By a part of the expected message, what each defect adds to a correct history.
HISTORY_DEFECTS = {
    "the result changed": [build_result(11.0, "a", 1, digest="other")],
    "HTTP 404 after the result was acknowledged": [Failure(11.0, *KEY, "a", 404)],
    "open again after its result": [Pending(11.0, *KEY, "a", 3)],
    "sequence 3 does not exceed 4 of dependency c": [
        SUBMISSION,
        Submitted(20.0, *KEY, "d", ("c",)),
        build_result(21.0, "c", 4),
        build_result(22.0, "d", 3),
    ],
    "sequence numbers repeat": [SUBMISSION, build_result(21.0, "c", 2)],
    "sequence numbers have gaps": [SUBMISSION, build_result(21.0, "c", 4)],
    "is below the 1000 in the ledgers": [Total(1.6, *KEY, 1.5, 999)],
    "exceeds the 4000 in the ledgers": [Total(12.0, *KEY, 11.0, 10**6)],
    "admitted and has no result": [SUBMISSION, Pending(21.0, *KEY, "c")],
    "neither a result nor a rejection": [SUBMISSION],
    "an error between its admission and its result": [Failure(2.0, *KEY, "a", 404)],
    "429 for a program that was already admitted": [SUBMISSION, Failure(21.0, *KEY, "c", 429)],
    "over progress_bound_s": LONG_WAIT,
    "over worst_case_bound_s": [*LONG_WAIT, ProvedBounds(0.0, [(None, 200.0)])],
    "a complete stream differs": [Streamed(8.0, *KEY, "a", "other", True)],
}
LEDGER_DEFECTS = {
    "got HTTP 400, but an engine ran it": [build_line(8.5, "rejected", 500)],
    "ran attempt 1 again": [build_line(2.5, "a", 500)],
    "attempt 1 ran on both": [build_line(2.5, "a", 500, engine="host-1/0")],
    "no fault hit engine host-0/0": [build_line(2.5, "a", 500, attempt=2)],
    "attempt 1 was lost without a fault": [build_line(8.5, "rejected", 500, attempt=2)],
    "attempt 1 kept running": [build_line(6.2, "b", 1100), build_line(6.7, "b", 1200)],
}


@pytest.mark.parametrize("expected", [*HISTORY_DEFECTS, *LEDGER_DEFECTS])
def test_rule_reports_its_planted_defect(expected):
    run = Run()
    run.retry_call_b()
    run.records += [Submitted(8.0, *KEY, "rejected"), Failure(8.1, *KEY, "rejected", 400)]
    assert run.check().violations == []
    run.records += HISTORY_DEFECTS.get(expected, [])
    run.ledger += LEDGER_DEFECTS.get(expected, [])
    messages = [violation.message for violation in run.check().violations]
    assert sum(expected in message for message in messages) == 1, messages
