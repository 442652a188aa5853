"""One program in several models: what the pools of a shard share, and what they do not."""

import random

import pytest
from msgspec.structs import replace

from plas.gateway.operations.cluster_status import build_model_status
from plas.policy.interface import Rejection
from plas.protocol import calls
from plas.protocol.engines import Dispatch, EngineFailed
from plas.protocol.models import ModelEntry, ModelTable
from plas.protocol.settings import Limits, TenantSettings
from plas.protocol.tiers import NO_TIERS, TierEstimate
from tests.scheduler.shard_harness import Harness, build_finished

LARGE, SMALL = ModelEntry("large", ("agent",), False), ModelEntry("small", ("haiku",), False)
TOOL_CALLS = b'[{"id": "t", "type": "function", "function": {"name": "f", "arguments": "{}"}}]'


class ModelHarness(Harness):
    """Has one host per model."""

    def __init__(self, **options):
        self.table = ModelTable(1, (LARGE, SMALL))
        super().__init__(spec_fields={"model": "large"}, **options)
        self.model_hosts = {"large": self.host, "small": self.add_host(model="small")}

    def acquire_shard(self, epoch):
        shard = super().acquire_shard(epoch)
        shard.apply_model_table(self.table, self.now)
        return shard

    def set_models(self, *models):
        self.table = ModelTable(self.table.version + 1, models)
        self.shard.apply_model_table(self.table, self.now)
        self.commit()

    def restart(self):
        super().restart()
        self.model_hosts["small"].commands.clear()
        self.model_hosts["small"].attach()

    def call(self, call_id, name, **fields):
        """Return the first reply."""
        return self.submit(call_id, model_name=name, **fields)[0]

    def run_call(self, call_id, name, report=None, **fields):
        """Complete the call, and return the model of the host that has run it."""
        assert self.call(call_id, name, **fields).call.call_id == call_id
        [peer] = self.complete_all(**report or {})
        return self.hosts[peer].spec.model

    def overload(self, model):
        policy = self.shard.pools.by_model[model].policy
        policy.check_admission = lambda *_: Rejection("backlog", 15.0)


@pytest.fixture
def harness():
    return ModelHarness()


def test_program_has_one_sequence_and_one_service_total(harness):
    for index, name in enumerate(("large", "small", "agent")):
        harness.run_call(f"c{index}", name, {"service_us": 1000 * 10**index})
    harness.restart()
    harness.call("c3", "haiku")
    [dispatch] = harness.model_hosts["small"].take_commands(Dispatch)
    assert (dispatch.attained_service_us, dispatch.model_name) == (111_000, "haiku")
    results = harness.send(calls.GetResults, 0, 10)[0].calls
    assert [(c.sequence, c.model) for c in results] == [(1, "large"), (2, "small"), (3, "large")]
    usage = {record.model: record.usage.service_us for record in harness.get_usage_records()}
    assert usage == {"large": 101_000, "small": 10_000}


def test_load_of_a_pool_excludes_the_service_of_other_models(harness):
    harness.run_call("c0", "small")
    harness.run_call("c1", "large", {"service_us": 50_000_000})
    harness.run_call("c2", "small")
    harness.advance(30, *harness.hosts.values())
    large, small = (pool.load.desired_engine_count for pool in harness.get_stats().pools)
    assert small < 0.001 < 0.5 < large


def test_dependencies_cross_models(harness):
    harness.call("c0", "large", token_count=700)
    assert harness.call("c1", "small", parent="c0").call.status == "waiting"
    assert not harness.model_hosts["small"].take_commands(Dispatch)
    harness.host.complete_next()
    assert harness.model_hosts["small"].complete_next().prompt_tokens > 800
    harness.call("c2", "large")
    harness.call("c3", "small", depends_on=("c2",))
    harness.send(calls.CancelCall, "c2")
    assert harness.get_call("c3").status == "cancelled"


def test_call_without_a_name_continues_its_dependency_or_else_its_program(harness):
    assert harness.call("c0", "").code == harness.call("c0", "other").code == "model_not_found"
    harness.run_call("c0", "large")
    harness.run_call("c1", "small")
    assert harness.run_call("c2", "", depends_on=("c1",)) == "small"
    assert harness.run_call("c3", "", parent="c1", depends_on=("c0",)) == "small"
    assert harness.run_call("c4", "") == "large"


def test_program_keeps_the_model_of_an_alias_until_it_is_retired(harness):
    assert harness.run_call("c0", "agent") == "large"
    new_model = ModelEntry("small", ("agent", "large"), False)
    harness.set_models(ModelEntry("large", (), False), new_model)
    harness.restart()
    assert harness.run_call("c1", "agent") == "large"
    harness.call("open", "agent")
    harness.set_models(ModelEntry("large", (), False, is_retired=True), new_model)
    harness.complete_all()
    assert harness.get_call("open").status == "completed"
    assert harness.call("c0", "agent").call.model == "large"
    assert [harness.run_call(f"new{name}", name) for name in ("", "agent")] == ["small"] * 2


def test_call_id_names_one_call_in_all_models(harness):
    harness.run_call("c0", "large")
    assert harness.call("c0", "small").code == "call_id_reused"
    assert [harness.call("c0", name).call.model for name in ("", "agent")] == ["large"] * 2
    harness.set_models(ModelEntry("large", (), False), ModelEntry("small", ("agent",), False))
    assert harness.call("c0", "agent").call.model == "large"


def test_calls_that_wait_for_one_model_take_no_capacity_of_another():
    harness = ModelHarness(limits=Limits(concurrent_calls_per_program=2))
    harness.shard.set_tenants({"t": TenantSettings(concurrent_programs=1)}, 1.0, harness.now)
    harness.call("c0", "large")
    harness.host.report(EngineFailed(0))
    harness.host.commands.clear()
    for call_id in ("c1", "c2"):
        harness.call(call_id, "large")
    harness.call("blocked", "small", depends_on=("c0",))
    assert harness.run_call("side", "small") == "small"
    harness.program_id = "other"
    assert harness.call("c0", "large").code == "program_rejected"
    assert harness.run_call("c0", "small") == "small"
    large, small = harness.get_stats().pools
    assert (large.load.state, large.waiting_call_count > 0) == ("no_engines", True)
    assert (small.load.state, small.counters["calls_completed"]) == ("serving", 2)


def test_tenant_limit_rejects_no_program_that_has_a_result(harness):
    harness.shard.set_tenants({"t": TenantSettings(concurrent_programs=1)}, 1.0, harness.now)
    harness.run_call("c0", "large")
    harness.program_id = "blocker"
    harness.call("c0", "small")
    harness.program_id = "p"
    assert harness.call("c1", "small").call.call_id == "c1"


def test_call_to_another_model_is_no_way_into_an_overloaded_one(harness):
    harness.overload("large")
    assert harness.run_call("c0", "small") == "small"
    assert harness.call("c1", "large").code == "shard_at_capacity"
    harness.program_id = "next"
    rejection = harness.call("c0", "large")
    assert (rejection.code, "'large'" in rejection.message) == ("program_rejected", True)
    assert [pool.load.state for pool in harness.get_stats().pools] == ["overloaded", "serving"]


def test_overload_of_a_linked_model_rejects_only_the_calls_for_it(harness):
    harness.run_call("c0", "small")
    harness.run_call("c1", "large")
    harness.overload("large")
    harness.program_id = "next"
    assert harness.run_call("c0", "small") == "small"
    assert harness.call("c1", "large").code == "shard_at_capacity"


def test_link_applies_the_tenant_limits_of_the_other_model_until_it_expires(harness):
    harness.run_call("c0", "small")
    harness.run_call("c1", "large")
    limits = harness.shard.pools.by_model["large"].tenant_limits
    limits.check_new_program = lambda *_: Rejection("tenant_token_limit", 15.0)
    harness.program_id = "next"
    rejection = harness.call("c0", "small")
    assert (rejection.code, "'large'" in rejection.message) == ("program_rejected", True)
    harness.advance(1000, *harness.hosts.values())
    assert harness.run_call("c0", "small") == "small"


def test_takeover_is_no_way_into_an_overloaded_model(harness):
    harness.run_call("c0", "small")
    harness.restart()
    harness.overload("large")
    assert harness.call("c1", "large").code == "shard_at_capacity"


@pytest.mark.parametrize("has_takeover", [False, True])
def test_program_that_every_model_has_admitted_is_not_rejected_midway(harness, has_takeover):
    harness.run_call("c0", "large")
    harness.run_call("c1", "small")
    harness.program_id = "next"
    harness.run_call("c0", "small")
    if has_takeover:
        harness.restart()
    harness.overload("large")
    assert harness.run_call("c1", "large") == "large"


def test_side_call_does_not_end_an_inferred_program(harness):
    turn = {"is_inferred": True, "ends_program": True}
    harness.call("main", "large", **turn)
    harness.call("early-side", "small", **turn)
    harness.model_hosts["small"].complete_next()
    harness.host.complete_next(tool_calls=TOOL_CALLS)
    harness.restart()
    harness.run_call("late-side", "small", **turn)
    assert harness.send(calls.GetProgram)[0].status == "active"
    harness.run_call("last", "large", **turn)
    assert harness.send(calls.GetProgram)[0].status == "finished"


def test_turn_ends_in_the_model_that_has_continued_it(harness):
    turn = {"is_inferred": True, "ends_program": True}
    harness.run_call("main", "large", {"tool_calls": TOOL_CALLS}, **turn)
    harness.run_call("fallback", "small", parent="main", **turn)
    assert harness.send(calls.GetProgram)[0].status == "finished"


def test_takeover_settles_a_cancelled_attempt_in_its_own_model(harness):
    harness.run_call("c0", "large")
    harness.call("c1", "small")
    host = harness.model_hosts["small"]
    [dispatch] = host.take_commands(Dispatch)
    harness.send(calls.CancelCall, "c1")
    harness.fail_over()
    host.attach(build_finished(dispatch, "aborted", 7000))
    usage = {record.model: record.usage.service_us for record in harness.get_usage_records()}
    assert usage == {"large": 1000, "small": 7000}


@pytest.mark.parametrize("seed", range(10))
def test_random_calls_end_after_their_dependencies(seed):
    """Each commit of the harness also validates the state of every pool."""
    rng, harness, dependencies = random.Random(seed), ModelHarness(), {}
    for index in range(60):
        depends_on = tuple(rng.sample(sorted(dependencies), min(index, rng.randint(0, 2))))
        harness.call(f"c{index}", rng.choice(["large", "haiku"]), depends_on=depends_on)
        dependencies[f"c{index}"] = depends_on
        if (draw := rng.random()) < 0.05:
            harness.send(calls.CancelCall, rng.choice(sorted(dependencies)))
        elif draw < 0.15:
            harness.restart()
        elif draw < 0.6:
            harness.complete_all()
    for _ in dependencies:
        harness.advance(0.5, *harness.hosts.values())
        harness.complete_all()
    sequences = {c.call_id: c.sequence for c in harness.send(calls.GetResults, 0, 100)[0].calls}
    assert sorted(sequences.values()) == list(range(1, 61))
    assert all(sequences[a] < sequences[b] for b, items in dependencies.items() for a in items)


def test_call_without_a_name_follows_a_retirement_to_the_successor_not_to_a_side_model(harness):
    harness.run_call("main", "agent")
    harness.run_call("side", "haiku")
    harness.run_call("unnamed", "", parent="main")
    retired, new = ModelEntry("large", (), False, True), ModelEntry("new", ("agent",), False)
    harness.set_models(retired, SMALL, new)
    harness.add_host(model="new")
    for index, fields in enumerate(({}, {"parent": "main"}, {"parent": "unnamed"})):
        assert harness.run_call(f"c{index}", "", **fields) == "new"
        harness.run_call(f"named{index}", "agent")  # This binds the alias to the new model.
    assert harness.run_call("c3", "", parent="side") == "small"


def test_call_without_a_name_is_rejected_if_its_retired_model_has_no_successor(harness):
    harness.run_call("main", "large")
    harness.run_call("side", "haiku")
    harness.set_models(ModelEntry("large", (), False, True), SMALL, ModelEntry("new", (), False))
    assert harness.call("next", "").code == "model_not_found"


@pytest.mark.parametrize("tiers", [NO_TIERS, TierEstimate(has_local_tier=True)])
@pytest.mark.parametrize("is_takeover", [False, True])
def test_server_that_restarts_with_another_model_gets_only_calls_of_that_one(
    harness, is_takeover, tiers
):
    """Servers with a tier get their calls by deadline placement."""
    harness.host.spec = replace(harness.host.spec, is_server=True, can_preempt=False, tiers=tiers)
    harness.host.attach()
    harness.call("c0", "large")
    [dispatch] = harness.host.take_commands(Dispatch)
    remaining = harness.add_host(model="large", is_server=True, can_preempt=False, tiers=tiers)
    if is_takeover:
        harness.fail_over()
        remaining.attach()
    harness.host.spec = replace(harness.host.spec, model="small")
    harness.host.attach(build_finished(dispatch))
    harness.advance(1.0, harness.host, remaining)
    assert harness.get_call("c0").status == "completed"
    for index in range(1, 4):
        assert harness.run_call(f"c{index}", "large", parent=f"c{index - 1}") == "large"
    usable_engines = harness.shard.pools.by_model["small"].engines.usable
    assert harness.host.spec.name in [engine.spec.name for engine in usable_engines]


def test_dispatch_names_the_model_that_an_alias_has_selected(harness):
    harness.call("c0", "agent")
    assert [dispatch.model for dispatch in harness.host.take_commands(Dispatch)] == ["large"]


def test_each_model_has_its_own_progress_bound(harness):
    bounds_s = [pool.worst_case_bound_s for pool in harness.get_stats().pools]
    harness.add_host(model="small", speed=0.5)
    harness.advance(2, *harness.hosts.values())
    models = [ModelEntry(name) for name in ("large", "small")]
    large, small = (build_model_status(model, [harness.get_stats()], 1.0) for model in models)
    assert (large.worst_case_bound_s, small.worst_case_bound_s > bounds_s[1]) == (bounds_s[0], True)
