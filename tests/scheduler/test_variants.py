"""A shard's decisions about a variant that only some of its engines list."""

import pytest
from msgspec.structs import replace

from plas.protocol.engines import (
    CONTEXT_OVERFLOW_PREFIX,
    UNLISTED_VARIANT_CAUSE,
    Dispatch,
    EngineFailed,
    EngineStatus,
)
from plas.protocol.models import ModelEntry, ModelTable
from plas.scheduler.pools.variants import LISTING_DELAY_S

UNLISTED = {"outcome": "failed", "reason": UNLISTED_VARIANT_CAUSE, "variant": "sql"}


@pytest.fixture
def adapter_host(build_harness):
    """The only host with the variant. The harness's own host has a longer context."""
    harness = build_harness(spec_fields={"context_tokens": 64_000})
    host = harness.add_host(context_tokens=32_000, variants=("sql",))
    harness.advance(1, harness.host, host)
    return host


@pytest.mark.parametrize("is_takeover", [False, True])
def test_call_waits_for_the_engine_of_its_variant_to_restart(adapter_host, is_takeover):
    harness = adapter_host.harness
    adapter_host.report(EngineFailed(0))
    harness.submit("c0")
    harness.host.complete_next()
    if is_takeover:
        harness.restart()
    harness.submit("c1", model_name="sql")
    harness.advance(200, harness.host)
    assert not harness.host.take_commands(Dispatch)
    host = harness.add_host(variants=("sql",))
    harness.advance(1, harness.host, host)
    assert host.complete_next().variant == "sql"
    assert harness.get_call("c1").model == "sql"


def test_variant_whose_engine_does_not_return_is_not_found(adapter_host):
    harness = adapter_host.harness
    adapter_host.report(EngineFailed(0))
    harness.submit("c0", model_name="sql")
    harness.advance(302, harness.host, adapter_host)
    assert harness.host.complete_next(**UNLISTED).variant == "sql"
    assert harness.get_call("c0").status == "failed"
    assert harness.submit("c1", model_name="sql")[0].code == "model_not_found"


def test_overflow_does_not_wait_for_a_larger_engine_without_the_variant(adapter_host):
    harness = adapter_host.harness
    harness.submit("c0", model_name="sql")
    adapter_host.complete_next(outcome="failed", reason=CONTEXT_OVERFLOW_PREFIX + "40000 tokens")
    assert harness.get_call("c0").status == "failed"


def test_host_can_know_a_variant_before_the_shard(build_harness):
    harness = build_harness()
    harness.submit("c0", model_name="sql")
    assert harness.host.complete_next(**UNLISTED).variant == ""
    host = harness.add_host(variants=("sql",))
    harness.advance(1, harness.host, host)
    assert host.complete_next().variant == "sql"


def test_unloaded_variant_is_not_awaited_again_after_a_takeover(adapter_host):
    harness = adapter_host.harness
    adapter_host.report(EngineFailed(0))
    harness.advance(302, harness.host, adapter_host)
    harness.submit("c0")
    harness.host.complete_next()
    harness.restart()
    assert harness.submit("c1", model_name="sql")[0].code == "model_not_found"


def test_overflow_waits_for_the_larger_engine_of_its_variant_to_restart(adapter_host):
    harness = adapter_host.harness
    harness.add_host(context_tokens=48_000, variants=("sql",)).report(EngineFailed(0))
    harness.submit("c0", model_name="sql")
    adapter_host.complete_next(outcome="failed", reason=CONTEXT_OVERFLOW_PREFIX + "40000 tokens")
    harness.advance(100, harness.host, adapter_host)
    host = harness.add_host(context_tokens=48_000, variants=("sql",))
    harness.advance(1, harness.host, adapter_host, host)
    assert host.complete_next().variant == "sql"


@pytest.mark.parametrize("is_loaded", [True, False])
def test_first_call_under_a_name_waits_for_the_listings_of_all_servers(adapter_host, is_loaded):
    harness = adapter_host.harness
    harness.advance(LISTING_DELAY_S, harness.host, adapter_host)
    harness.submit("c0", model_name="new")
    harness.advance(1, harness.host, adapter_host)
    assert not harness.complete_all()
    harness.add_host(variants=("new",) * is_loaded)
    harness.advance(LISTING_DELAY_S, *harness.hosts.values())
    assert len(harness.complete_all()) == 1
    harness.submit("c1", model_name="new")
    assert len(harness.complete_all()) == 1
    assert [harness.get_call(f"c{index}").model == "new" for index in range(2)] == [is_loaded] * 2


def build_two_models(build_harness, large_aliases=()):
    """Return the host of the first model, which lists the variant."""
    harness = build_harness(spec_fields={"model": "small", "variants": ("sql",)})
    models = (ModelEntry("small", (), False), ModelEntry("large", large_aliases, False))
    harness.shard.apply_model_table(ModelTable(version=1, models=models), harness.now)
    harness.advance(5, harness.host)
    return harness


@pytest.mark.parametrize("fields", [{"model_name": "sql"}, {"parent": "c0"}])
@pytest.mark.parametrize("is_takeover", [False, True])
def test_program_follows_its_variant_to_another_model(build_harness, fields, is_takeover):
    harness = build_two_models(build_harness)
    harness.submit("c0", model_name="sql")
    harness.host.complete_next()
    harness.host.spec = replace(harness.host.spec, variants=())
    harness.host.report(EngineStatus(0, 0, 0, 0, spec=harness.host.spec))
    harness.advance(5, harness.host)
    if is_takeover:
        table = harness.shard.pools.table
        harness.restart()
        harness.shard.apply_model_table(table, harness.now)
    large_host = harness.add_host(model="large", variants=("sql",))
    harness.advance(10, harness.host, large_host)
    harness.submit("c1", **fields)
    assert large_host.complete_next().variant == "sql"
    assert harness.submit("c0", model_name="sql")[0].call.status == "completed"


def test_glob_of_another_model_does_not_answer_for_an_unloaded_variant(build_harness):
    harness = build_two_models(build_harness, ("*",))
    harness.host.report(EngineStatus(0, 0, 0, 0, spec=replace(harness.host.spec, variants=())))
    large_host = harness.add_host(model="large")
    harness.advance(10, harness.host, large_host)
    assert harness.submit("c0", model_name="sql")[0].code == "model_not_found"


@pytest.mark.parametrize("drain", ["none", "aliases", "servers"])
def test_new_programs_of_a_variant_leave_a_drained_model(build_harness, drain):
    harness = build_two_models(build_harness, ("agent",) * (drain == "aliases"))
    large_host = harness.add_host(model="large", variants=("sql",))
    if drain == "servers":
        harness.host.report(EngineFailed(0))
    harness.advance(2, harness.host, large_host)
    harness.submit("c0", model_name="sql")
    assert harness.complete_all() == [(harness.host if drain == "none" else large_host).peer]


@pytest.mark.parametrize("has_left", [False, True])
def test_takeover_remembers_which_model_lists_a_variant(build_harness, has_left):
    harness = build_two_models(build_harness)
    large_host = harness.add_host(model="large", variants=("sql",))
    if has_left:
        harness.host.report(EngineFailed(0))
    harness.advance(5, harness.host, large_host)
    harness.submit("c0", model_name="large")
    large_host.complete_next()
    table = harness.shard.pools.table
    harness.fail_over()
    harness.shard.apply_model_table(table, harness.now)
    large_host.attach()
    harness.submit("c1", model_name="sql")
    assert harness.complete_all() == [large_host.peer] * has_left
