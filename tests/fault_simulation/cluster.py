"""One seeded run: inject faults under load, heal, demand progress, and check the promises."""

import random
from collections import Counter, defaultdict

from plas.protocol.routing import build_program_key
from plas.protocol.settings import Limits, PolicySettings
from plas.scheduler.log.compaction import LogLimits
from tests.fault_simulation.client import TENANT, ClientNode
from tests.fault_simulation.network import Network
from tests.fault_simulation.nodes import HostNode, SchedulerNode, StoreNode

FAULT_DURATION_S = 35.0
RECOVERY_LIMIT_S = 240.0
# The cost of an uncached prefill of the longest planned prompt, which a grant can include.
MAX_PREFILL_US = 3_000_000
SMALL_LOG_LIMITS = LogLimits(
    retained_s=3.0, retained_bytes=20_000, compaction_interval_s=1.0, compaction_interval_bytes=1000
)
SCHEDULER_FAULTS = ("restart_scheduler", "pause_scheduler", "steal_shard", "pause_store")
OTHER_FAULTS = (
    "restart_host",
    "pause_host",
    "drain_engine",
    "fail_engine",
    "drop_connection",
    "partition_nodes",
    "restart_everything",
)


class Cluster:
    shard_index = 0
    other_faults = OTHER_FAULTS

    def __init__(self, seed, policy="plas", host_tier=None):
        self.host_tier = host_tier
        self.rng = rng = random.Random(seed)
        self.network = Network(rng)
        self.settings = PolicySettings(
            name=policy,
            grant_us=rng.choice([5_000, 30_000, 250_000]),
            promotion_threshold_s=rng.choice([5.0, 120.0]),
            idle_timeout_s=rng.choice([2.0, 1000.0]),
        )
        self.limits = Limits(concurrent_calls_per_program=rng.choice([1, 2, 64]))
        self.cache_tokens = rng.choice([120_000, 1_200_000])
        self.max_clock_drift = rng.choice([0.0, 0.05, 0.5])
        self.log_limits = SMALL_LOG_LIMITS if seed % 2 else LogLimits()
        self.shards = {}
        """Every shard that has existed, by epoch."""
        self.work_us = defaultdict(dict)
        """Ground truth: by program, the service of each call and attempt."""
        self.executions = {}
        self.start_nodes()

    def start_nodes(self):
        rng = self.rng
        self.store = StoreNode(self.network)
        self.schedulers = [SchedulerNode(f"scheduler{i}", self) for i in range(rng.randint(1, 3))]
        self.hosts = [HostNode(f"host{i}", self) for i in range(rng.randint(1, 3))]
        self.client = ClientNode(self, rng.randint(4, 10))
        self.peers = [*self.hosts, self.client]

    def get_work_us(self, program_id):
        return sum(self.work_us[program_id].values())

    def get_recorded_us(self, program_id):
        record = self.store.states[build_program_key(TENANT, program_id)]
        if record is None:
            return float("inf")  # The program is deleted.
        return record.settled_service_us + sum(attempt.ceiling_us for attempt in record.attempts)

    def record_work(self, group, dispatch, service_us, address=None):
        attempt_key = (address, dispatch.attempt_id)
        first_group, first_dispatch = self.executions.setdefault(attempt_key, (group, dispatch))
        assert first_group is group and first_dispatch is dispatch, "an attempt ran twice"
        work_us, key = self.work_us[dispatch.program_id], (dispatch.call_id, attempt_key)
        if service_us > work_us.get(key, 0):
            work_us[key] = service_us
            self.check_service(dispatch.program_id)

    def check_service(self, program_id):
        assert self.get_recorded_us(program_id) >= self.get_work_us(program_id), "P3"

    def run(self):
        """Return how often each fault was injected."""
        rng, network = self.rng, self.network
        # A run with only scheduler faults must rerun nothing and end with exact totals.
        has_only_scheduler_faults = rng.random() < 0.25
        kinds = list(SCHEDULER_FAULTS)
        if has_only_scheduler_faults:
            for node in (*self.schedulers, *self.hosts):
                node.reset_clock_rate()
        else:
            kinds = rng.sample([*kinds, *self.other_faults], rng.randint(1, 11))
            network.loss_probability = rng.choice([0.0, 0.01, 0.1])
            network.repeat_probability = rng.choice([0.0, 0.1])
            network.late_probability = rng.choice([0.0, 0.01, 0.1])
        fault_counts = Counter()
        while network.now < FAULT_DURATION_S:
            network.run_until(network.now + rng.expovariate(0.5))
            kind = rng.choice(kinds)
            getattr(self, kind)()
            fault_counts[kind] += 1
        network.loss_probability = network.repeat_probability = network.late_probability = 0.0
        while not self.is_done():
            assert network.now < FAULT_DURATION_S + RECOVERY_LIMIT_S, (
                "P5: no progress after healing"
            )
            network.run_until(network.now + 1)
        network.run_until(network.now + 20)
        self.check_final_state(has_only_scheduler_faults)
        self.close()
        return fault_counts

    def is_done(self):
        return all(program.is_done() for program in self.client.programs)

    def close(self):
        self.store.database.close()

    def count_lost_attempts(self):
        return sum(shard.counters.attempts_lost for shard in self.shards.values())

    def list_owners(self):
        return [self.shards[max(self.shards)]]

    def check_final_state(self, has_only_scheduler_faults):
        lost_count = self.count_lost_attempts()
        assert not (has_only_scheduler_faults and lost_count), "a failover lost an attempt"
        rerun_count = overcharge_us = 0
        for program in self.client.programs:
            if program.is_deleted:
                continue
            self.check_service(program.program_id)
            check_results(program)
            work_us = self.work_us[program.program_id]
            rerun_count += len(work_us) - len({call_id for call_id, _ in work_us})
            if self.get_recorded_us(program.program_id) == float("inf"):
                # The deletion was committed, but its reply was lost. A tombstone has no total.
                assert program.is_deletion_sent, "P1: a program was deleted without a request"
                continue
            overcharge_us += self.get_recorded_us(program.program_id) - sum(work_us.values())
        assert rerun_count <= lost_count, "a call reran without losing its engine"
        assert overcharge_us <= lost_count * (self.settings.grant_us + MAX_PREFILL_US)
        assert not any(host.group.dispatches for host in self.hosts), "a host leaked an attempt"
        for shard in self.list_owners():
            assert not shard.programs.by_key, "the owner leaked a program"
            for link in shard.hosts.by_incarnation.values():
                assert not link.attempts
                assert not any(engine.attempt_count for engine in link.engines.values())

    def pause_node(self, node):
        node.paused_until = self.network.now + self.rng.uniform(0.1, 8)

    def restart_scheduler(self):
        self.rng.choice(self.schedulers).boot()

    def pause_scheduler(self):
        self.pause_node(self.rng.choice(self.schedulers))

    def steal_shard(self):
        """A false failover, while the owner is alive."""
        self.rng.choice(self.schedulers).acquire_shard(max(self.shards, default=0))

    def pause_store(self):
        self.pause_node(self.store)

    def restart_host(self):
        self.rng.choice(self.hosts).boot()

    def pause_host(self):
        self.pause_node(self.rng.choice(self.hosts))

    def drain_engine(self):
        self.rng.choice(self.hosts).drain_engine(self.rng.randrange(2))

    def fail_engine(self):
        self.rng.choice(self.hosts).fail_engine(self.rng.randrange(2))

    def drop_connection(self):
        peer = self.rng.choice(self.peers)
        for scheduler in self.schedulers:
            scheduler.disconnect(peer)

    def partition_nodes(self):
        rng = self.rng
        names = [node.name for node in (self.store, *self.schedulers, *self.peers)]
        side = rng.sample(names, rng.randint(1, len(names) - 1))
        pairs = {(inside, outside) for inside in side for outside in names if outside not in side}
        if rng.random() < 0.5:
            pairs |= {(outside, inside) for inside, outside in pairs}
        self.network.blocked |= pairs
        self.network.call_later(rng.uniform(0.5, 8), self.network.blocked.difference_update, pairs)

    def restart_everything(self):
        for node in (*self.schedulers, *self.hosts):
            node.boot()


def check_results(program):
    results = {call_id: call.result for call_id, call in program.calls.items()}
    sequences = sorted(result.sequence for result in results.values())
    assert sequences == list(range(1, len(results) + 1)), "P2: sequence numbers have gaps"
    for call in program.calls.values():
        dependencies = [results[call_id] for call_id in call.depends_on]
        assert all(d.sequence < call.result.sequence for d in dependencies), "P2"
        if any(dependency.status != "completed" for dependency in dependencies):
            assert call.result.status == "cancelled"
        elif not call.is_cancelled:
            assert call.result.status == "completed", "P4: an admitted call was dropped"
        if call.result.status == "completed":
            parent = results.get(call.parent)
            parent_tokens = parent.prompt_tokens + parent.output_tokens if parent else 0
            assert call.result.prompt_tokens == parent_tokens + call.new_tokens
