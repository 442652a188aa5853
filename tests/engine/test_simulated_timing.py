"""The closed-form timing of the simulated engine against the cost model's definition."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.protocol.cost_model import CostModel
from tests.engine.driver import EngineDriver, compute_alone_s


def run_step_loop(calls, token_budget, max_num_seqs, speed):
    """Return each call's finish time and service on an FCFS engine that runs step by step."""
    finish_times, service_s = {}, [0.0] * len(calls)
    prefilled, generated = [0] * len(calls), [0] * len(calls)
    now = 0.0
    while pending := [index for index in range(len(calls)) if index not in finish_times]:
        now = max(now, calls[pending[0]][0])
        running = [index for index in pending if calls[index][0] <= now][:max_num_seqs]
        budget_tokens = token_budget - sum(generated[index] > 0 for index in running)
        step_s = 0.008
        for index in running:
            prompt_tokens = calls[index][1]
            if generated[index]:
                cost_s = 100e-6 + 8.2e-9 * (prompt_tokens + generated[index])
            else:
                tokens = min(budget_tokens, prompt_tokens - prefilled[index])
                cost_s = 13e-6 * tokens + 0.31e-9 * tokens * (prefilled[index] + tokens / 2)
                prefilled[index] += tokens
                budget_tokens -= tokens
            generated[index] += prefilled[index] == prompt_tokens
            service_s[index] += cost_s
            step_s += cost_s
        now += step_s / speed
        finish_times |= {index: now for index in running if generated[index] == calls[index][2]}
    return finish_times, service_s


@settings(derandomize=True, deadline=None, max_examples=150)
@given(
    sizes=st.lists(
        st.tuples(st.integers(0, 3000), st.integers(1, 40_000), st.integers(1, 300)),
        min_size=1,
        max_size=12,
    ),
    token_budget=st.sampled_from([256, 2048, 8192]),
    max_num_seqs=st.sampled_from([1, 3, 128]),
    speed=st.sampled_from([0.5, 1.0]),
    poll_times=st.lists(st.floats(0, 10), max_size=8),
)
def test_closed_form_equals_step_loop(sizes, token_budget, max_num_seqs, speed, poll_times):
    calls = sorted((ticks * 0.00123456789, *rest) for ticks, *rest in sizes)
    driver = EngineDriver("fcfs", speed=speed, token_budget=token_budget, max_num_seqs=max_num_seqs)
    attempt_ids = [driver.submit(*call) for call in calls]
    for time_s in poll_times:
        driver.schedule(time_s, lambda: driver.engine.report_progress(driver.now, 0, False))
    driver.run()
    finish_times, service_s = run_step_loop(calls, token_budget, max_num_seqs, speed)
    for index, attempt_id in enumerate(attempt_ids):
        assert driver.finish_times[attempt_id] == pytest.approx(finish_times[index], abs=1e-7)
        assert driver.results[attempt_id].service_us == pytest.approx(
            service_s[index] * 1e6, abs=1.1
        )


@pytest.mark.parametrize(
    ("policy", "parameters"), [("plas", {}), ("fcfs", {}), ("autellix", {"token_budget": 8192})]
)
def test_call_on_idle_engine_takes_its_alone_time(policy, parameters):
    driver = EngineDriver(policy, **parameters)
    attempt_id = driver.submit(0, 40_000, 200)
    driver.run()
    assert driver.finish_times[attempt_id] == pytest.approx(compute_alone_s(40_000, 0, 200))


@settings(derandomize=True)
@given(context_tokens=st.integers(1, 300_000), budget_ps=st.integers(0, 10**13))
def test_count_decode_steps_inverts_the_cost(context_tokens, budget_ps):
    for model in (CostModel(), CostModel(decode_context_ps=0), CostModel(decode_context_ps=333)):
        step_count = model.count_decode_steps(context_tokens, budget_ps)
        assert model.compute_decode_ps(context_tokens, step_count) <= budget_ps
        assert model.compute_decode_ps(context_tokens, step_count + 1) > budget_ps


def run_figure_2(policy, **parameters):
    """Return the step in which each program of Autellix's Figure 2 finishes.

    A prompt of 8 tokens costs about as much as a decode step, 0.1 ms, which is the figure's unit.
    """
    lengths = {"A": [4, 3, 1, 1], "B": [3, 3, 4], "C": [1, 2], "D": [4]}
    driver = EngineDriver(policy, max_num_seqs=2, **parameters)
    service_us, programs, finish_steps = dict.fromkeys(lengths, 0), {}, {}

    def submit_next_call(name):
        if lengths[name]:
            programs[driver.submit(driver.now, 8, lengths[name].pop(0), service_us[name])] = name
        else:
            finish_steps[name] = driver.engine.scheduler.batch.step_index

    def handle_result(report):
        service_us[programs[report.attempt_id]] += report.service_us
        submit_next_call(programs[report.attempt_id])

    driver.on_finished = handle_result
    for name in lengths:
        submit_next_call(name)
    driver.run()
    return [finish_steps[name] for name in "ABCD"]


def test_figure_2_with_fcfs():
    assert run_figure_2("fcfs") == [12, 14, 10, 8]


def test_figure_2_with_least_attained_service():
    levels = {"level_count": 3, "first_boundary_s": 190e-6, "boundary_ratio": 1.5}
    assert run_figure_2("autellix", **levels) == [12, 14, 5, 7]
