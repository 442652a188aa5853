import pytest

from plas.deploy.policies import POLICY_NAMES
from plas.engine.host.group import EngineGroup
from plas.scheduler.pools.attempts import Attempts
from plas.scheduler.shard import Shard
from plas.store.sqlite.database import SqliteDatabase
from tests.fault_simulation.cluster import Cluster

SEEDS_PER_TEST = 25


@pytest.mark.parametrize("first_seed", range(0, 400, SEEDS_PER_TEST))
def test_promises_hold_under_seeded_faults(first_seed):
    for seed in range(first_seed, first_seed + SEEDS_PER_TEST):
        print(f"seed {seed}")
        assert Cluster(seed).run().total() > 0


@pytest.mark.parametrize("policy", [name for name in POLICY_NAMES if name != "plas"])
def test_promises_hold_under_each_baseline(policy):
    for seed in range(SEEDS_PER_TEST):
        print(f"seed {seed}")
        assert Cluster(seed, policy).run().total() > 0


def test_drain_waits_for_a_delayed_dispatch_to_an_engine_that_has_rejoined():
    assert Cluster(313322).run().total() > 0


def test_seed_replays_exactly():
    first, second = Cluster(7), Cluster(7)
    assert first.run() == second.run()
    assert first.client.programs == second.client.programs


def send_before_commit(monkeypatch):
    take_ready = Shard.take_ready

    def take_ready_without_commit(shard, *arguments):
        ready = take_ready(shard, *arguments)
        if ready.batch is not None:
            transaction = shard._commits.in_flight[-1]
            shard._release_messages(transaction)
            transaction.replies, transaction.commands = [], {}
            ready.messages += shard._commits.take_messages()
        return ready

    monkeypatch.setattr(Shard, "take_ready", take_ready_without_commit)


def charge_only_reported_work(monkeypatch):
    settle = Attempts.settle
    monkeypatch.setattr(
        Attempts,
        "settle",
        lambda self, attempt, _: settle(self, attempt, attempt.record.service_us),
    )


def ignore_epochs(monkeypatch):
    write_batch = SqliteDatabase._write_batch

    def write_unfenced(database, batch, recovery_version):
        if not batch.results and not batch.prompts:
            [(batch.epoch,)] = database._execute("SELECT epoch FROM shards")
        return write_batch(database, batch, recovery_version)

    monkeypatch.setattr(SqliteDatabase, "_write_batch", write_unfenced)


def forget_results_on_attachment(monkeypatch):
    attach = EngineGroup._attach

    def attach_without_results(group, generation, now):
        for attempt_id in group.results:
            del group.dispatches[attempt_id]
        group.results.clear()
        attach(group, generation, now)

    monkeypatch.setattr(EngineGroup, "_attach", attach_without_results)


@pytest.mark.parametrize(
    "break_build",
    [send_before_commit, charge_only_reported_work, ignore_epochs, forget_results_on_attachment],
)
def test_simulation_catches_broken_build(break_build, monkeypatch):
    break_build(monkeypatch)
    for seed in range(200):
        cluster = Cluster(seed)
        try:
            cluster.run()
        except AssertionError:
            cluster.store.database.close()
            return
    pytest.fail(f"no seed caught {break_build.__name__}")
