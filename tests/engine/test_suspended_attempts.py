"""An engine suspends only the attempts of a shard that gives no lease."""

import random
from functools import partial

import pytest

from plas.engine.simulated.policies.registry import ENGINE_POLICIES
from plas.protocol.cost_model import HostTier
from plas.protocol.engines import Abort, SetService
from plas.protocol.priority import Priority
from tests.engine.driver import EngineDriver, check_cache
from tests.engine.server_harness import Harness

PRIORITIES = [Priority(), Priority(2.0), Priority(overdue_in_s=0.0)]


@pytest.mark.parametrize("policy", ENGINE_POLICIES)
@pytest.mark.parametrize("seed", range(4))
def test_suspended_sequences_get_no_service_and_end_later(policy, seed):
    def change_suspensions(share):
        for attempt_id, service_ps in suspended.items():
            if (sequence := engine.sequences.get(attempt_id)) is not None:
                assert (sequence.service_ps, sequence.decode_event) == (service_ps, 0)
        selected_ids = {item for item in engine.sequences if rng.random() < share}
        engine.set_suspended_attempts(selected_ids, driver.now)
        suspended.clear()
        suspended.update({item: engine.sequences[item].service_ps for item in selected_ids})
        check_cache(engine.scheduler.cache)

    rng, host_tier = random.Random(seed), HostTier() if seed % 2 else None
    driver = EngineDriver(policy, 100_000, grant_us=50_000, grant_delay_s=0.1, host_tier=host_tier)
    engine, suspended = driver.engine, {}
    for _ in range(40):
        time_s, priority = rng.uniform(0, 10), rng.choice(PRIORITIES)
        attempt_id = driver.submit(time_s, rng.randrange(1, 30_000), 300, priority=priority)
        command = rng.choice([Abort(0, attempt_id), SetService(0, attempt_id, 10**7)])
        driver.send(time_s + rng.uniform(0, 5), command)
        driver.schedule(rng.uniform(0, 20), partial(change_suspensions, rng.random()))
    driver.schedule(20, partial(change_suspensions, 0))
    driver.run()
    assert len(driver.results) == 40
    assert engine.get_load() == (0, 0, 0)


def test_server_gets_no_request_of_a_suspended_attempt():
    harness = Harness(max_num_seqs=2)
    harness.engine.set_suspended_attempts({0}, 0.0)
    harness.dispatch_call(0)
    harness.dispatch_call(1)
    assert list(harness.open_requests) == [1]
    harness.engine.set_suspended_attempts(set(), 0.0)
    assert list(harness.open_requests) == [1, 0]
