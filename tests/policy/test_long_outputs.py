"""One tenant's job of short prompts and long outputs, beside other tenants' short programs."""

from unittest.mock import Mock

import numpy as np
import pytest

from plas.policy.spare_placement import SparePlacement
from tests.policy.tenant_loads import build_calls
from tests.policy.test_shares import ONE_CALL, build_programs, simulate_programs

LONG_CALL = build_calls(1000, 24_000)


def simulate_job(path, service_class, has_stock_engines):
    """Return the outcomes of the job's programs, and those of the others."""
    programs = build_programs("job", LONG_CALL, 50, 100, 106, service_class=service_class)
    for tenant in ("a", "b", "c"):
        programs += build_programs(tenant, ONE_CALL, 0.3, 0, 900)
    outcomes = simulate_programs(path, programs, {}, 1200, has_stock_engines)
    return (
        [item for item in outcomes if item.tenant == "job"],
        [item for item in outcomes if item.tenant != "job"],
    )


@pytest.mark.parametrize("has_stock_engines", [False, True])
@pytest.mark.parametrize("service_class", ["interactive", "batch"])
def test_job_advances_and_leaves_other_tenants_fast(tmp_path, service_class, has_stock_engines):
    job, others = simulate_job(tmp_path / "load", service_class, has_stock_engines)
    assert any(item.finish_s for item in job)
    assert all(item.finish_s for item in others)
    slowdowns = [(item.finish_s - item.arrival_s) / item.alone_s for item in others]
    assert np.percentile(slowdowns, 99) < 4.2


@pytest.mark.parametrize("tenants", ["a", "ab"])
def test_long_outputs_are_no_excess_if_all_tenants_have_them(tmp_path, monkeypatch, tenants):
    monkeypatch.setattr(SparePlacement, "build_priority", Mock(side_effect=AssertionError))
    programs = [item for name in tenants for item in build_programs(name, LONG_CALL, 0.05, 0, 900)]
    outcomes = simulate_programs(tmp_path / "load", programs, {}, 3000, has_stock_engines=True)
    assert all(item.finish_s for item in outcomes)
