from tests.fault_simulation.cluster import Cluster


def test_rebalancing_never_takes_the_last_engine_of_a_shard():
    cluster = Cluster(0)
    cluster.network.run_until(10)
    [shard] = cluster.list_owners()
    assert shard.count_engines(is_draining=False) > 1
    for host in cluster.hosts:
        for index in host.group.engines:
            host.group.drain_engine(index, is_rebalancing=True)
    engine_counts = []
    while cluster.network.now < 15:
        cluster.network.run_until(cluster.network.now + 0.01)
        engine_counts.append(shard.count_engines(is_draining=False))
    cluster.close()
    assert min(engine_counts) == 1
