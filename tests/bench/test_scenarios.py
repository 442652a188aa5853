from collections import Counter

import msgspec
import numpy as np
import pytest

from plas.bench.metadata import ScoringWindow
from plas.bench.outcomes import compute_program_cost
from plas.bench.scenarios.catalog import SCENARIOS
from plas.bench.scenarios.generator import GeneratedWorkload
from plas.bench.simulator.settings import build_default_settings
from plas.bench.simulator.shard import ShardSimulation
from plas.bench.workload import read_workload, write_workload
from plas.protocol.settings import PolicySettings
from plas.runtime.config import ConfigError


@pytest.fixture(scope="module")
def swing_programs():
    return list(GeneratedWorkload("swing", 32, seed=7, duration_s=2400).generate_programs())


def test_swing_offers_its_load_with_a_threefold_peak(swing_programs):
    service_s = sum(compute_program_cost(program).service_s for program in swing_programs)
    assert service_s / len(swing_programs) == pytest.approx(2.1, rel=0.05)
    assert service_s / (32 * 2400) == pytest.approx(0.55, rel=0.05)
    edges = [0, 1440, 1680, 2160, 2400]
    rates = np.histogram([p.arrival_s for p in swing_programs], edges)[0] / np.diff(edges)
    assert rates / rates[0] == pytest.approx([1, 2, 3, 2], rel=0.08)


def test_swing_has_the_frozen_distributions(swing_programs):
    call_counts = [len(program.calls) for program in swing_programs]
    assert (min(call_counts), max(call_counts)) == (3, 300)
    assert np.median(call_counts) in (6, 7)
    later_calls = [call for p in swing_programs for call in p.calls[1:] if call.parent]
    first_tokens = [program.calls[0].new_tokens for program in swing_programs]
    assert np.median(first_tokens) == pytest.approx(2000, rel=0.03)
    assert np.median([call.new_tokens for call in later_calls]) == pytest.approx(700, rel=0.05)
    assert np.median([call.output_tokens for call in later_calls]) == pytest.approx(200, rel=0.02)
    assert np.mean([call.delay_s > 30 for call in later_calls]) == pytest.approx(0.025, rel=0.1)
    assert {len(call.depends_on) for call in later_calls} == {1, 2, 3, 4}
    tenant_counts = Counter(program.tenant for program in swing_programs)
    assert tenant_counts["tenant-0"] / tenant_counts["tenant-1"] == pytest.approx(2**1.1, rel=0.1)


def test_swing_compacts_prompts_at_60000_tokens(swing_programs):
    prompt_tokens, restart_tokens = [], set()
    for program in swing_programs:
        context_tokens = {None: 2000}
        for call in program.calls:
            prompt_tokens.append(context_tokens[call.parent] + call.new_tokens)
            context_tokens[call.call_id] = prompt_tokens[-1] + call.output_tokens
            if call.depends_on and call.parent is None:
                restart_tokens.add(call.new_tokens)
    assert 59_900 < max(prompt_tokens) <= 60_000
    assert restart_tokens == {10_000}


def test_scoring_window_follows_the_duration():
    assert GeneratedWorkload("swing", 1).metadata.scoring == ScoringWindow(2400, 7200, 14_400)
    short_run = GeneratedWorkload("swing", 1, duration_s=4800)
    assert short_run.metadata.scoring == ScoringWindow(2400, 4800, 9600)


@pytest.mark.parametrize("name", SCENARIOS)
def test_scenario_is_valid_and_depends_only_on_its_seed(tmp_path, name):
    workload = GeneratedWorkload(name, 4, seed=1, period_s=100)
    write_workload(tmp_path / "workload.jsonl", workload.generate_programs())
    assert list(read_workload(tmp_path / "workload.jsonl")) == list(workload.generate_programs())


def test_oversized_workload_is_rejected_at_once():
    with pytest.raises(ConfigError, match="limit of 50,000,000 programs"):
        GeneratedWorkload("swing", 1_000_000)


def test_renamed_programs_send_the_same_prompts_under_new_ids():
    prefill_tokens, program_counts = [], []
    for name in ("long-program-tenant", "renaming-tenant"):
        workload = GeneratedWorkload(name, 1, load=0.3, seed=1, duration_s=400)
        settings = build_default_settings(workload.metadata, 1)
        settings = msgspec.structs.replace(
            settings, policy=PolicySettings(name="fcfs"), engine_preset="large-cache"
        )
        simulation = ShardSimulation(workload, settings, 0)
        prefill_tokens.append([outcome.prefill_tokens for outcome in simulation.run().outcomes])
        program_counts.append(simulation.shard.counters.programs_admitted)
    assert prefill_tokens[0] == prefill_tokens[1]
    assert program_counts[1] >= program_counts[0] + 4
