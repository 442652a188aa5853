"""A seeded run in which two coordinators resize the fleet twice, during the faults."""

from itertools import product
from unittest.mock import patch

from plas.protocol.routing import split_program_key
from plas.protocol.slots import CellEntry, build_initial_map
from plas.protocol.usage import sum_usage
from plas.store.interface import Layout
from tests.fault_simulation.client import TENANT
from tests.fault_simulation.cluster import OTHER_FAULTS, Cluster
from tests.fault_simulation.nodes import HostNode, StoreNode
from tests.fault_simulation.resizing_nodes import CoordinatorNode, ResizingClient, ResizingScheduler

MAX_CELL_COUNT = MAX_SHARD_COUNT = 2


class ShardGroup:
    """The nodes of one shard, which see this object as their cluster."""

    def __init__(self, cluster, address):
        self._cluster, self.address, self.shard_index = cluster, address, address[1]
        self.store, self.shards, self.aborted_count = cluster.stores[address[0]], {}, 0
        self.schedulers = [ResizingScheduler(f"scheduler{address}{i}", self, i) for i in range(2)]
        self.host = HostNode(f"host{address}", self)
        self.peers = [self.host, *cluster.routers]

    def __getattr__(self, name):
        return getattr(self._cluster, name)

    def record_work(self, *arguments):
        self._cluster.record_work(*arguments, self.address)


class ResizingCluster(Cluster):
    other_faults = (*OTHER_FAULTS, "restart_coordinator", "pause_coordinator", "restart_gateway")

    def start_nodes(self):
        rng = self.rng
        cell_count, shard_count = rng.randint(1, MAX_CELL_COUNT), rng.randint(1, MAX_SHARD_COUNT)
        self.initial_map = build_initial_map([CellEntry(shard_count)] * cell_count)
        self.slot_maps = {0: self.initial_map}
        self.sizes = [
            {
                cell: CellEntry(rng.randint(1, MAX_SHARD_COUNT))
                for cell in rng.choice([[0], [1], [0, 1]])
            }
            for _ in range(2)
        ]
        self.stores = [
            StoreNode(self.network, f"store{cell}", Layout(cell, cell_count, shard_count))
            for cell in range(MAX_CELL_COUNT)
        ]
        self.store = self.stores[0]
        self.stores[1].states = self.store.states
        self.client = ResizingClient(self, rng.randint(6, 12))
        self.idle_coordinators = {}
        self.coordinators = [CoordinatorNode(f"coordinator{index}", self) for index in range(2)]
        self.routers = [self.client, *self.coordinators]
        addresses = product(range(MAX_CELL_COUNT), range(MAX_SHARD_COUNT))
        self.groups = {address: ShardGroup(self, address) for address in addresses}
        self.schedulers = [node for group in self.groups.values() for node in group.schedulers]
        self.hosts = [group.host for group in self.groups.values()]
        self.peers = [*self.hosts, *self.routers, self.stores[1]]

    def run(self):
        with patch("plas.scheduler.resize.exports.PAGE_BYTES", self.rng.choice([1, 1 << 20])):
            return super().run()

    def check_slot_map(self, slot_map):
        assert self.slot_maps.setdefault(slot_map.version, slot_map) == slot_map, "two maps"

    def get_last_map(self):
        return self.slot_maps[max(self.slot_maps)]

    def is_done(self):
        boot_counts = {node.name: node.boot_count for node in self.coordinators}
        return self.idle_coordinators == boot_counts and super().is_done()

    def close(self):
        for store in self.stores:
            store.database.close()

    def count_lost_attempts(self):
        groups = self.groups.values()
        return sum(Cluster.count_lost_attempts(group) + group.aborted_count for group in groups)

    def list_owners(self):
        groups = [g for g in self.groups.values() if self.get_last_map().has_shard(g.address)]
        return [group.shards[max(group.shards)] for group in groups]

    def check_final_state(self, _has_only_scheduler_faults):
        slot_map = self.get_last_map()
        assert slot_map.resize is None
        for group in self.groups.values():
            if not slot_map.has_shard(group.address):
                group.host.group.release_engines(group.host.read_clock())
        super().check_final_state(has_only_scheduler_faults=False)
        result_count = 0
        for cell, store in enumerate(self.stores):
            execute = store.database._execute
            result_count += execute("SELECT count(*) FROM results").fetchone()[0]
            assert not execute("SELECT 1 FROM archived_prompts").fetchall(), "text was left behind"
            for shard, key in execute("SELECT shard, key FROM programs"):
                assert slot_map.locate_program(*split_program_key(key)) == (cell, shard)
        call_count = sum(record.call_count for record in self.store.states.values() if record)
        assert result_count == call_count, "results were lost or left behind"
        usage = sum_usage(
            [r for shard in self.list_owners() for r in shard._usage.records.values()]
        )
        if all(self.store.states.values()):
            results = [c.result for program in self.client.programs for c in program.calls.values()]
            billed_count = sum(result.output_tokens > 0 for result in results)
            assert usage[TENANT].call_count == billed_count, "the usage total is not exact"

    def pause_store(self):
        self.pause_node(self.rng.choice(self.stores))

    def restart_coordinator(self):
        self.rng.choice(self.coordinators).boot()

    def pause_coordinator(self):
        self.pause_node(self.rng.choice(self.coordinators))

    def restart_gateway(self):
        self.client.slot_maps.current = self.initial_map

    def drop_connection(self):
        group = self.rng.choice(list(self.groups.values()))
        peer = self.rng.choice(group.peers)
        for scheduler in group.schedulers:
            scheduler.disconnect(peer)
