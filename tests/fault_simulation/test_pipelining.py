"""The promises hold when several commits of a shard are in flight and overtake each other."""

import pytest

from plas.scheduler.server.pipeline import MAX_COMMITS_IN_FLIGHT
from tests.fault_simulation.cluster import Cluster
from tests.fault_simulation.nodes import SchedulerNode
from tests.fault_simulation.resizing_cluster import ResizingCluster


@pytest.mark.parametrize(("cluster_type", "seed_count"), [(Cluster, 25), (ResizingCluster, 8)])
@pytest.mark.parametrize("first_seed", range(1000, 1100, 25))
def test_promises_hold_with_pipelined_commits(monkeypatch, cluster_type, seed_count, first_seed):
    monkeypatch.setattr(SchedulerNode, "max_in_flight", MAX_COMMITS_IN_FLIGHT)
    for seed in range(first_seed, first_seed + seed_count):
        print(f"seed {seed}")
        assert cluster_type(seed).run().total() > 0
