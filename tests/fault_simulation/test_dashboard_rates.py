"""The dashboard's rates use the time that has passed between two samples."""

import pytest

from plas.gateway.operations.history import MAX_SHIFT_S, SAMPLE_INTERVAL_S
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.test_cell_outage import send_request
from tests.fault_simulation.test_stale_stores import start_fleet  # noqa: F401


def test_rates_are_exact_while_a_new_gateway_shortens_its_sample_interval(start_fleet):  # noqa: F811
    fleet, interval_s = start_fleet(), SAMPLE_INTERVAL_S - MAX_SHIFT_S
    call_count = len(fleet.run_calls(program_ids=[f"p{index}" for index in range(40)]))
    fleet.simulation.run_for(2 * SAMPLE_INTERVAL_S)
    samples = send_request(fleet, Request("GET", "/dashboard/overview")).body["samples"]
    duration_s = samples[-1]["time_unix_s"] - samples[0]["time_unix_s"]
    assert duration_s / (len(samples) - 1) == pytest.approx(interval_s, abs=0.05)
    total_rate = sum(sample["calls_per_s"] or 0 for sample in samples)
    assert total_rate * interval_s == pytest.approx(call_count, rel=0.01)
