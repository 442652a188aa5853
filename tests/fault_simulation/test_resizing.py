import pytest

from plas.scheduler.core.slot_guard import SlotGuard
from tests.fault_simulation.resizing_cluster import ResizingCluster

SEEDS_PER_TEST = 10


@pytest.mark.parametrize("first_seed", range(0, 100, SEEDS_PER_TEST))
def test_promises_hold_during_resizes_under_seeded_faults(first_seed):
    for seed in range(first_seed, first_seed + SEEDS_PER_TEST):
        print(f"seed {seed}")
        assert ResizingCluster(seed).run().total() > 0


def test_simulation_catches_a_target_that_serves_before_its_import(monkeypatch):
    monkeypatch.setattr(SlotGuard, "find_redirect", lambda *_, **__: None)
    for seed in range(20):
        cluster = ResizingCluster(seed)
        try:
            cluster.run()
        except AssertionError:
            cluster.close()
            return
    pytest.fail("no seed caught the broken build")
