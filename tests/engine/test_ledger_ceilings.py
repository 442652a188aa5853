"""The ledger records the grants of a real server's attempts, which the checker cannot derive."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from plas.bench.checker.evidence import Evidence, read_ledgers
from plas.bench.history import Bounds, Submitted
from plas.engine.host.ledger import Ledger
from plas.protocol.engines import SERVER_QUEUE_CAUSE, EngineSpec, Finished, Progress
from plas.protocol.priority import ABORT_CAUSE


@pytest.mark.parametrize("is_server", [True, False])
def test_ledger_has_the_highest_ceiling_of_a_server_attempt(tmp_path, is_server):
    dispatch = SimpleNamespace(tenant="t", program_id="p", call_id="c", attempt=1, ceiling_us=500)
    group = Mock(dispatches={7: dispatch}, measure_suspension_s=lambda now: 0.0)
    ledger = Ledger(tmp_path, "host", 1, Mock(get_time=lambda: 0.0))
    ledger.engine_specs[0] = EngineSpec(0, "host/0", 1000, is_server=is_server)
    request = Progress(0, 7, 0, 0, 0, 0, "", needs_grant=True, prefill_us=900)
    ledger.record_reports(group, [request, request, Progress(0, 7, 10, 1, 1, 0, "")], 0.0)
    ledger.close()
    lines = list(read_ledgers([tmp_path]))
    expected = [(0, 900), (10, 900)] if is_server else [(10, 0)]
    assert [(line.service_us, line.ceiling_us) for line in lines] == expected
    evidence = Evidence([Bounds(1.0, 240.0, 1), Submitted(0.0, "t", "p", "c")], lines)
    call = evidence.programs["t", "p"].calls["c"]
    assert call.ceilings_us == ({1: 900} if is_server else {})
    assert [sample.service_us for sample in call.attempts[0].samples] == [10]


@pytest.mark.parametrize(
    ("outcome", "cause", "unconfirmed_us", "expected"),
    [
        ("aborted", ABORT_CAUSE, 0, []),
        ("aborted", ABORT_CAUSE, 300, [(300, False)]),
        ("lost", "", 0, [(0, False)]),
        ("aborted", SERVER_QUEUE_CAUSE, 0, [(0, True)]),
        ("errored", "HTTP 500", 300, [(300, True)]),
        ("completed", "stop", 300, [(300, False)]),
    ],
)
def test_attempt_without_service_has_a_line_if_it_is_charged_or_returned(
    tmp_path, outcome, cause, unconfirmed_us, expected
):
    dispatch = Mock(tenant="t", program_id="p", call_id="c", attempt=1, ceiling_us=500)
    group = Mock(dispatches={7: dispatch}, measure_suspension_s=lambda now: 0.0)
    ledger = Ledger(tmp_path, "host", 1, Mock(get_time=lambda: 0.0))
    ledger.engine_specs[0] = EngineSpec(0, "host/0", 1000, is_server=True)
    report = Finished(0, 7, 0, 0, 0, outcome, "", b"", cause, 0, 0.0, 0.0, 0.0)
    report.unconfirmed_service_us = unconfirmed_us
    ledger.record_reports(group, [report, report], 0.0)
    ledger.close()
    lines = list(read_ledgers([tmp_path]))
    assert [(line.unreported_us, line.is_returned) for line in lines] == expected
    assert all(line.ceiling_us == 500 for line in lines)
