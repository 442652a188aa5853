"""What the dashboard shows between a host's last heartbeat and its loss."""

from plas.gateway.operations.events import CellObserver
from plas.gateway.operations.shard_states import ObservedShard, summarize_shards
from plas.protocol.statistics import HostStats, ShardLoad, ShardStats


def observe_hosts(*hosts, missing_engine_counts=None):
    hosts = [HostStats("healthy", 1, ["a"]), *hosts]
    load = ShardLoad(hosts=hosts, missing_engine_counts=missing_engine_counts or {})
    stats = ShardStats(0, 0, 1, "scheduler", 1, 0, 0, 0, 0, 0.0, {}, load=load)
    return [ObservedShard(0, 0, "serving", stats)]


def test_a_hung_host_is_a_problem_and_has_not_left():
    observer, hung = CellObserver(), HostStats("host", 2, [], unresponsive_engine_count=1)
    observer.find_changes(observe_hosts(HostStats("host", 2, ["b"])), False)
    assert observer.find_changes(observe_hosts(hung), False) == []
    assert summarize_shards(observe_hosts(hung)).unresponsive_engine_count == 1
    shards = observe_hosts(hung, missing_engine_counts={"host": 1})
    expected = [("Host host: 1 of its engines stopped serving", True)]
    assert observer.find_changes(shards, False) == expected
    assert summarize_shards(shards).unresponsive_engine_count == 0


def test_a_drained_host_leaves_once():
    observer = CellObserver()
    states = [HostStats("host", 2, ["b"]), HostStats("host", 2, []), HostStats("host", 2, [], 1)]
    changes = [observer.find_changes(observe_hosts(host), False) for host in states]
    changes.append(observer.find_changes(observe_hosts(), False))
    assert changes == [[], [("Host host left", False)], [], []]
