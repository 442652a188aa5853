"""The adapter's core in front of a simulated stock server: calibration and pacing."""

import itertools
import random

import pytest

from plas.bench.simulator.stock_engine import StockEngine
from plas.engine.adapter.calibration import IDLE_INTERVAL_S
from plas.protocol.cost_model import DEFAULT_COST_MODEL, PS_PER_S, CostModel
from plas.protocol.engines import Dispatch, EngineSpec, EngineStatus, Finished
from plas.protocol.priority import Priority
from plas.protocol.sampling import Sampling
from plas.protocol.segments import pack_segment
from plas.protocol.settings import Limits, PolicySettings

pytestmark = pytest.mark.parametrize("is_streaming", [True, False])


class Run:
    def __init__(self, is_streaming, speed=1.0, cost_model=DEFAULT_COST_MODEL):
        self.is_streaming = is_streaming
        self.true_spec = EngineSpec(0, "engine", 1_200_000, speed, cost_model)
        self.engine = StockEngine(self.true_spec, PolicySettings(), Limits(), random.Random(0))
        self.now = 0.0
        self._attempt_ids = itertools.count()

    def dispatch_call(self, prompt_tokens, output_tokens, **priority_fields):
        attempt_id = next(self._attempt_ids)
        dispatch = Dispatch(
            engine=0,
            attempt_id=attempt_id,
            tenant="t",
            program_id=str(attempt_id),
            call_id="c",
            attempt=1,
            prompt=pack_segment(attempt_id, prompt_tokens),
            prompt_tokens=prompt_tokens,
            sampling=Sampling(output_tokens, output_tokens),
            attained_service_us=0,
            ceiling_us=10**10,
            waited_s=0.0,
            is_streaming=self.is_streaming,
            priority=Priority(**priority_fields),
        )
        self.engine.handle_command(dispatch, self.now)

    def advance_time(self, duration_s):
        self.now += duration_s
        while self.engine.next_event_at <= self.now:
            self.engine.advance(self.engine.next_event_at)

    def get_results(self):
        return {item.attempt_id: item for item in self.engine.reports if isinstance(item, Finished)}


def predict_durations_s(spec):
    """Return the times of an empty step, a loaded step and a prefill."""
    model = spec.cost_model
    decode_s = model.compute_decode_ps(300_000, 1, 15) / PS_PER_S
    prefill_s = model.compute_prefill_ps(0, 20_000) / PS_PER_S
    durations_s = (model.step_overhead_s, model.step_overhead_s + decode_s, prefill_s)
    return [duration_s / spec.speed for duration_s in durations_s]


@pytest.mark.parametrize(
    ("speed", "cost_model"),
    [
        (1.0, DEFAULT_COST_MODEL),
        (3.0, DEFAULT_COST_MODEL),
        (0.2, DEFAULT_COST_MODEL),
        (1.0, CostModel(step_overhead_s=0.024)),
        (1.0, CostModel(prefill_token_ps=4_000_000, decode_context_ps=16_000)),
    ],
)
def test_fitted_cost_model_predicts_the_server(is_streaming, speed, cost_model):
    run, rng = Run(is_streaming, speed, cost_model), random.Random(1)
    for _ in range(300):
        run.dispatch_call(rng.randint(1000, 40_000), rng.randint(50, 1500))
        run.advance_time(rng.expovariate(speed))
    expected = predict_durations_s(run.true_spec)
    assert predict_durations_s(run.engine.spec) == pytest.approx(expected, rel=0.15)


def test_long_outputs_count_as_context_and_not_as_slowness(is_streaming):
    run, rng = Run(is_streaming), random.Random(1)
    for _ in range(40):
        run.dispatch_call(rng.randint(1000, 8000), rng.choice([100, 300, 20_000, 32_000]))
        run.advance_time(rng.expovariate(0.08))
    assert run.engine.spec.speed == pytest.approx(1.0, rel=0.1)


def test_long_output_is_reported_as_cache_and_not_as_a_wait(is_streaming):
    run = Run(is_streaming)
    for output_tokens in (32_000, *[31_000] * 8):
        run.dispatch_call(90_000, output_tokens, slowdown_target=2.0)
    run.advance_time(1000.0)
    statuses = [item for item in run.engine.reports if isinstance(item, EngineStatus)]
    status = max(statuses, key=lambda item: item.output_tokens)
    assert status.output_tokens == pytest.approx(9 * 31_000, rel=0.05)
    assert status.used_cache_tokens == 9 * 90_000 + status.output_tokens
    assert statuses[-1].output_tokens == 0
    assert max(result.max_wait_s for result in run.get_results().values()) < 40


def test_long_prefills_of_a_slow_server_do_not_count_as_steps(is_streaming):
    run, rng = Run(is_streaming, speed=0.2), random.Random(1)
    step_times_s = []
    for _ in range(100):
        run.dispatch_call(rng.randint(1000, 200_000), rng.randint(50, 1500))
        run.advance_time(rng.expovariate(0.03))
        step_times_s.append(predict_durations_s(run.engine.spec)[0])
    expected_s = predict_durations_s(run.true_spec)[0]
    assert step_times_s[30:] == pytest.approx([expected_s] * 70, rel=0.25)


def test_slow_server_is_measured_in_its_first_call_and_the_measurement_expires(is_streaming):
    run = Run(is_streaming, speed=0.05)
    run.dispatch_call(100, 20)
    run.advance_time(2.0 if is_streaming else 4.0)
    assert bool(run.get_results()) != is_streaming
    step_s = predict_durations_s(run.engine.spec)[0]
    assert step_s > 10 * DEFAULT_COST_MODEL.step_overhead_s
    assert run.engine.spec.confidence * step_s > 5 * DEFAULT_COST_MODEL.step_overhead_s
    run.advance_time(5 * IDLE_INTERVAL_S)
    assert run.engine.spec.confidence * step_s < 2 * DEFAULT_COST_MODEL.step_overhead_s


def test_background_prefills_are_held_to_keep_a_foreground_call_on_target(is_streaming):
    run = Run(is_streaming)
    run.dispatch_call(1000, 1000, slowdown_target=2.0)
    run.advance_time(0.1)
    for _ in range(60):
        run.dispatch_call(30_000, 10)
    run.advance_time(100.0)
    results = run.get_results()
    assert [result.outcome for result in results.values()] == ["completed"] * 61
    model = DEFAULT_COST_MODEL
    alone_s = model.compute_service_s(1000, 0, 1000) + model.compute_overhead_s(1000, 0, 1000)
    assert results[0].engine_s / alone_s == pytest.approx(2.0, rel=0.1)


def test_held_promoted_call_delays_no_foreground_call_and_starts_when_overdue(is_streaming):
    run = Run(is_streaming)
    run.dispatch_call(1000, 2000, slowdown_target=1.01)
    run.advance_time(0.1)
    run.dispatch_call(200_000, 10, overdue_in_s=3.0)
    run.dispatch_call(1000, 10, slowdown_target=2.0)
    run.advance_time(100.0)
    results = run.get_results()
    assert (results[1].queue_s, results[2].queue_s) == pytest.approx((3.0, 0.0), abs=0.11)
