"""What the adapter learns of the tiers of simulated stock servers, from their responses alone."""

import itertools
import random

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.bench.simulator.stock_engine import StockEngine
from plas.engine.adapter.chunks import Usage
from plas.engine.adapter.tier_learner import Delay, TierLearner
from plas.engine.simulated.context_store import create_shared_store
from plas.protocol.cost_model import DEFAULT_COST_MODEL, HOST_TIER_PRESETS, HostTier
from plas.protocol.engines import EngineSpec, EngineStatus, Finished
from plas.protocol.priority import Priority
from plas.protocol.sampling import Sampling
from plas.protocol.segments import count_tokens, pack_segment
from plas.protocol.settings import Limits, PolicySettings
from plas.protocol.tiers import NO_LOADS, NO_TIERS, StoredContext
from tests.engine.server_harness import build_dispatch

CACHE_TOKENS = 500_000
HISTORY_TOKENS = 80_000
SHARED_TIER = HOST_TIER_PRESETS["shared-cache"]

with_streams = pytest.mark.parametrize("is_streaming", [True, False])


class Fleet:
    """Two servers, and conversations whose histories exceed the cache of a device."""

    def __init__(self, tier, is_streaming=False):
        self.store = create_shared_store(tier)
        self._rng, self._is_streaming, self.now = random.Random(1), is_streaming, 0.0
        specs = [EngineSpec(index, str(index), CACHE_TOKENS, host_tier=tier) for index in range(2)]
        self.engines = [
            StockEngine(spec, PolicySettings(), Limits(), self._rng, self.store) for spec in specs
        ]
        self._attempt_ids = itertools.count()
        self._conversations = {}
        """The latest prompt of each, and the time and the engine of its dispatch."""

    def send_turn(self, conversation, engine_index, pause_s=4.0):
        attempt_id, stored = next(self._attempt_ids), StoredContext()
        prompt = pack_segment(attempt_id, HISTORY_TOKENS)
        if previous := self._conversations.get(conversation):
            prompt, sent_at, last_index = previous
            age_s = self.now - sent_at
            stored = StoredContext(count_tokens(prompt), age_s, last_index == engine_index)
            prompt += pack_segment(attempt_id, self._rng.randint(100, 3000))
        self._conversations[conversation] = prompt, self.now, engine_index
        output_tokens = self._rng.randint(20, 600)
        dispatch = build_dispatch(
            attempt_id,
            engine=engine_index,
            program_id=str(conversation),
            prompt=prompt,
            sampling=Sampling(output_tokens, output_tokens),
            is_streaming=self._is_streaming,
            priority=Priority(2.0),
            stored=stored,
        )
        self.engines[engine_index].handle_command(dispatch, self.now)
        self.advance_time(pause_s)

    def advance_time(self, duration_s):
        self.now += duration_s
        while (engine := min(self.engines, key=lambda item: item.next_event_at)).next_event_at <= (
            self.now
        ):
            engine.advance(engine.next_event_at)

    def move_conversations(self, count, pause_s=4.0):
        """Start each conversation on the first server, and continue it on the second."""
        for _ in range(count):
            conversation = len(self._conversations)
            self.send_turn(conversation, 0, 12.0)
            self.send_turn(conversation, 1, pause_s)

    def get_spec(self):
        """Return the latest specification that the second server has reported."""
        reports = self.engines[1].reports
        return [item.spec for item in reports if isinstance(item, EngineStatus) and item.spec][-1]


def compute_load_s(bytes_per_s):
    return SHARED_TIER.latency_s + HISTORY_TOKENS * SHARED_TIER.token_bytes / bytes_per_s


def check_cost_model(spec):
    assert spec.speed == pytest.approx(1.0, rel=0.1)
    prefill_ps = spec.cost_model.compute_prefill_ps(0, 20_000) / spec.speed
    assert prefill_ps == pytest.approx(DEFAULT_COST_MODEL.compute_prefill_ps(0, 20_000), rel=0.2)


def predict_load(spec, age_s=10.0, is_local=False):
    return spec.tiers.predict_load(HISTORY_TOKENS, age_s, is_local=is_local)


@with_streams
@pytest.mark.parametrize("bytes_per_s", [87e9, 25e9])
def test_shared_store_is_found_and_its_loads_do_not_count_as_speed(is_streaming, bytes_per_s):
    fleet = Fleet(HostTier(is_shared=True, remote_bytes_per_s=bytes_per_s), is_streaming)
    fleet.move_conversations(40, pause_s=1.0)
    spec = fleet.get_spec()
    assert spec.tiers.is_shared
    assert predict_load(spec) == pytest.approx((80_000, compute_load_s(bytes_per_s)), rel=0.25)
    check_cost_model(spec)


@with_streams
@pytest.mark.parametrize("tier", [None, HostTier()], ids=["no tier", "local tier"])
def test_host_memory_is_told_from_a_shared_store(is_streaming, tier):
    fleet = Fleet(tier, is_streaming)
    fleet.move_conversations(20)
    for conversation in range(20):
        fleet.send_turn(conversation, 1)
    spec = fleet.get_spec()
    assert (spec.tiers.is_shared, spec.tiers.shared_sample_count) == (False, 16)
    assert predict_load(spec) == (0, 0)
    assert spec.tiers.has_local_tier == bool(tier)
    expected = (HISTORY_TOKENS, compute_load_s(100e9)) if tier else (0, 0)
    assert predict_load(spec, 200.0, is_local=True) == pytest.approx(expected, rel=0.25)
    check_cost_model(spec)  # The first loads were taken for recomputes, and then corrected.


@with_streams
@pytest.mark.parametrize("tier", [None, SHARED_TIER], ids=["no tier", "shared store"])
def test_times_replace_the_cached_tokens_that_a_server_omits(is_streaming, tier, monkeypatch):
    monkeypatch.setattr(Usage, "get_cached_tokens", lambda _: None)
    fleet = Fleet(tier, is_streaming)
    fleet.move_conversations(30)
    spec = fleet.get_spec()
    assert (spec.tiers.is_shared, spec.tiers.shared_sample_count) == (bool(tier), 16)
    expected = (HISTORY_TOKENS, compute_load_s(87e9)) if tier else (0, 0)
    assert predict_load(spec) == pytest.approx(expected, rel=0.25)


@with_streams
def test_lost_store_is_noticed_and_so_is_its_return(is_streaming):
    fleet = Fleet(SHARED_TIER, is_streaming)
    fleet.move_conversations(20)
    memory = fleet.store.memory
    for capacity_tokens in (0, memory.capacity_tokens):
        memory.capacity_tokens = capacity_tokens
        fleet.move_conversations(12, pause_s=12.0)
        assert fleet.get_spec().tiers.is_shared == bool(capacity_tokens)
        assert predict_load(fleet.get_spec())[0] == (HISTORY_TOKENS if capacity_tokens else 0)
        assert fleet.get_spec().speed == pytest.approx(1.0, rel=0.15)


@pytest.mark.parametrize(("flash_tokens", "old_tokens"), [(10**8, HISTORY_TOKENS), (0, 0)])
def test_old_contexts_load_from_flash_or_miss(flash_tokens, old_tokens):
    fleet = Fleet(HostTier(1_000_000, is_shared=True, flash_tokens=flash_tokens))
    for conversation in range(8):
        fleet.send_turn(conversation, 0, 12.0)
    fleet.move_conversations(70)
    for conversation in range(8):
        fleet.send_turn(conversation, 1, 12.0)
    spec = fleet.get_spec()
    assert spec.tiers.is_shared
    assert predict_load(spec) == pytest.approx((HISTORY_TOKENS, compute_load_s(87e9)), rel=0.25)
    expected = old_tokens, compute_load_s(25e9) if old_tokens else 0
    assert predict_load(spec, 1200.0) == pytest.approx(expected, rel=0.25)


def test_context_that_a_tier_keeps_is_not_reported_as_evicted():
    fleet = Fleet(SHARED_TIER)
    fleet.move_conversations(2)
    fleet.engines[1].reports.clear()
    fleet.move_conversations(20)
    reports = fleet.engines[1].reports
    assert not any(item.evicted_programs for item in reports if isinstance(item, EngineStatus))
    assert {item.shared_tokens for item in reports if isinstance(item, Finished)} == {80_000}


def record_lookup(learner, age_s, cached_tokens, load_s):
    """Add a lookup on an idle server, which then recomputes what it has not loaded."""
    lookup = learner.plan_lookup(StoredContext(HISTORY_TOKENS, age_s), 0, HISTORY_TOKENS, 0.0)
    expected_s, actual_s = (
        DEFAULT_COST_MODEL.compute_service_s(HISTORY_TOKENS + 1, token_count, 1)
        for token_count in (lookup.loaded_tokens, cached_tokens)
    )
    lookup.delay = Delay(actual_s + load_s - expected_s, 0.01)
    learner.record_lookup(lookup, cached_tokens, HISTORY_TOKENS + 1, DEFAULT_COST_MODEL)


def test_store_that_is_slower_than_a_recompute_does_not_count_but_is_predicted():
    learner = TierLearner()
    for load_s, is_shared in ((0.3, True), (5.0, False), (0.3, True)):
        for _ in range(9):
            record_lookup(learner, 10.0, HISTORY_TOKENS, load_s)
        assert learner.estimate.is_shared == is_shared
        prediction = learner.estimate.predict_load(HISTORY_TOKENS, 10.0, is_local=False)
        assert prediction == pytest.approx((HISTORY_TOKENS, load_s))


def test_first_loads_that_wait_behind_prefills_do_not_make_a_store_slow():
    learner = TierLearner()
    for load_s in (5.0, 0.3, 5.0, 5.0, 0.3, 0.3):
        record_lookup(learner, 10.0, HISTORY_TOKENS, load_s)
        assert learner.estimate.is_shared


def test_rare_waits_and_misses_do_not_replace_the_estimate():
    learner = TierLearner()
    for index in range(100):
        cached_tokens = 0 if index % 20 == 19 else HISTORY_TOKENS
        record_lookup(learner, 10.0, cached_tokens, 20.0 if index % 5 == 4 else 0.3)
        if index == 16:
            estimate = learner.estimate
    assert learner.estimate is estimate


def test_small_stored_part_is_no_evidence():
    learner = TierLearner()
    assert learner.plan_lookup(StoredContext(400), 0, 400, 0.0) is None
    assert learner.plan_lookup(StoredContext(100_000), 95_000, 100_000, 0.0) is None
    assert learner.estimate is NO_TIERS


@settings(derandomize=True, deadline=None, max_examples=100)
@given(st.lists(st.tuples(st.floats(0, 10**5), st.integers(0, 10**6), st.floats(-10, 1000))))
def test_any_reports_give_a_valid_estimate(lookups):
    learner = TierLearner()
    for age_s, cached_tokens, load_s in lookups:
        record_lookup(learner, age_s, cached_tokens, load_s)
        estimate = learner.estimate
        assert all(0 <= ratio <= 1 for ratio in estimate.shared.hit_ratios)
        assert min(estimate.shared.token_s) >= 0
        assert estimate.shared is not NO_LOADS or not estimate.is_shared
        assert msgspec.msgpack.decode(msgspec.msgpack.encode(estimate), type=type(estimate))
