"""The measurement of many tenants takes several steps, which do not change its result."""

import random

import pytest
from msgspec.structs import asdict

from plas.policy import tenants as tenants_module
from plas.policy.tenants import Tenants
from plas.protocol.settings import TenantSettings

TENANT_COUNT = 40


def measure_tenants(seed):
    """Return the number of steps, and all values that the measurement sets."""
    rng, tenants = random.Random(seed), Tenants()
    tenants.replace_settings({"0": TenantSettings(weight=3.0)})
    for name in map(str, range(TENANT_COUNT)):
        tenant = tenants.ensure_tenant(name)
        tenants.record_admission(tenant, is_retry=False)
        tenant.program_count, tenant.bound_tokens = rng.randrange(2), rng.randrange(100)
        tenant.usage_us, tenant.waiting_us = rng.choice([0.0, 1e6]), rng.randrange(10**6)
    step_count = 1 + len(list(tenants.update(4.0, overflow_us=1e5, program_us=1e4)))
    values = vars(tenants) | {"_heaviest": tenants._heaviest.name}
    return step_count, values | {"by_name": list(map(asdict, tenants.by_name.values()))}


@pytest.mark.parametrize("seed", range(5))
def test_steps_give_the_result_of_one_pass(monkeypatch, seed):
    step_count, expected = measure_tenants(seed)
    assert step_count == 1
    monkeypatch.setattr(tenants_module, "UPDATE_STEP_COUNT", 4)
    step_count, values = measure_tenants(seed)
    assert step_count > TENANT_COUNT // 4 and values == expected
