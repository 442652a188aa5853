"""One tenant's job of short prompts and long outputs, beside other tenants' short programs."""

import numpy as np
import pytest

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


@pytest.mark.parametrize(
    "service_class",
    [
        "batch",
        pytest.param(
            "interactive",
            marks=pytest.mark.xfail(
                strict=True, reason="a tenant's share omits the service of its open requests"
            ),
        ),
    ],
)
def test_job_leaves_other_tenants_fast_on_a_stock_server(tmp_path, service_class):
    job, others = simulate_job(tmp_path / "load", service_class, has_stock_engines=True)
    assert any(item.finish_s for item in job)
    assert all(item.finish_s for item in others)
    slowdowns = [(item.finish_s - item.arrival_s) / item.alone_s for item in others]
    assert np.percentile(slowdowns, 99) < 4.2
