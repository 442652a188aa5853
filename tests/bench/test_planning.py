import json

import pytest

from plas.bench.planning import search, trials
from plas.bench.planning.search import choose_next_multiples, choose_next_sizes
from plas.bench.simulator.fleet import simulate_fleet
from plas.bench.simulator.settings import EngineFailure, SimulationSettings
from plas.cli.main import main


def run_command(*arguments):
    return main(list(map(str, arguments)))


@pytest.fixture
def workload_path(tmp_path):
    path = tmp_path / "workload.jsonl"
    options = ("--engines", 3, "--duration-s", 60, "-o", path)
    assert run_command("workload", "generate", "steady", *options) == 0
    return path


def read_report(command, workload_path, *options, exit_code=0):
    path = workload_path.with_name("report.json")
    assert run_command(command, workload_path, "--report", path, *options) == exit_code
    return json.loads(path.read_text())


def test_plan_finds_the_smallest_fleet_that_simulate_confirms(workload_path, tmp_path):
    plan = read_report("plan", workload_path, "--slowdown", 1.25, "--plot", tmp_path / "plot.svg")
    engine_count = plan["engine_count"]
    planned, smaller = (
        read_report("simulate", workload_path, "--engines", count)["short_p99_slowdown"]
        for count in (engine_count, engine_count - 1)
    )
    assert planned <= 1.25 < smaller
    assert "Engines" in (tmp_path / "plot.svg").read_text()


def test_plan_of_a_large_workload_samples_it_and_stops_fleets_that_miss(
    tmp_path, monkeypatch, capsys
):
    monkeypatch.setattr(search, "MAX_CALLS_PER_SHARD", 1000)
    monkeypatch.setattr(search, "LARGE_CALL_COUNT", 1000)
    monkeypatch.setattr(search, "LARGE_ENGINE_COUNT", 2)
    monkeypatch.setattr(search, "MIN_ENGINES_PER_SHARD", 1)
    monkeypatch.setattr(search, "SAMPLE_ENGINE_COUNTS", [2])
    monkeypatch.setattr(search, "SAMPLE_LOADS", [2.0, 1.0, 0.5])
    monkeypatch.setattr(trials, "PROGRESS_INTERVAL_S", 0.05)
    options = ("--engines", 8, "--duration-s", 40, "-o", path := tmp_path / "workload.jsonl")
    assert run_command("workload", "generate", "steady", *options) == 0
    plan = read_report("plan", path, "--slowdown", 1.3, "--workers", 2)
    progress = capsys.readouterr().err
    assert "the samples suggest" in progress and "% done" in progress
    fleets = {fleet["engine_count"]: fleet for fleet in plan["fleets"]}
    best, smaller = fleets[plan["engine_count"]], fleets[plan["engine_count"] - 1]
    assert best["shard_count"] > 1 and smaller["is_stopped_early"]
    best_p99, smaller_p99 = (
        read_report(
            "simulate",
            path,
            "--engines",
            fleet["engine_count"],
            "--shards",
            fleet["shard_count"],
            "--workers",
            1,
        )["short_p99_slowdown"]
        for fleet in (best, smaller)
    )
    assert best["p99_slowdown"] == best_p99 <= 1.3 < smaller_p99


def test_search_from_an_estimate_is_exact_and_simulates_two_rounds_if_that_is_within_14_percent():
    for expected_count in range(1, 1100):
        results, sizes, simulated_sizes, round_count = {}, [170, 180], set(), 0
        while sizes:
            shard_sizes = {size // 10 for size in sizes} | {-(-size // 10) for size in sizes}
            round_count += not shard_sizes <= simulated_sizes
            simulated_sizes |= shard_sizes
            results |= {size: size >= expected_count for size in sizes}
            sizes = choose_next_multiples(results, 1000, shard_count=10)
        answer = min((size for size, is_met in results.items() if is_met), default=None)
        assert answer == (max(expected_count, 10) if expected_count <= 1000 else None)
        if 150 < expected_count <= 200:
            assert round_count == (1 if 170 < expected_count <= 180 else 2)


@pytest.mark.parametrize("failures", [(), (EngineFailure(5.0, 20.0, 0.3),)])
def test_fleet_from_reused_shards_equals_its_own_simulation(workload_path, failures):
    def build_trial(engine_count):
        settings = SimulationSettings(
            engine_count=engine_count, shard_count=2, engine_failures=failures
        )
        return trials.Trial(settings, 2, 1000, 2.0)

    keys = [set(build_trial(count).list_shard_keys()) for count in (4, 5, 6)]
    assert (keys[1] <= keys[0] | keys[2]) == (not failures)
    runner = trials.TrialRunner(workload_path, 2, print)
    list(runner.run_trials([build_trial(4), build_trial(6)]))
    [outcomes] = runner.run_trials([build_trial(5)])
    assert outcomes == simulate_fleet(workload_path, build_trial(5).settings).outcomes


def test_plan_reports_an_unreachable_target(workload_path):
    options = ("--slowdown", 1.0001)
    assert read_report("plan", workload_path, *options, exit_code=1)["engine_count"] is None


def test_simulation_uses_the_recorded_cost_model(tmp_path):
    call = {"call_id": "c", "depends_on": [], "parent": None, "delay_s": 0}
    program = {"program_id": "p", "tenant": "t", "arrival_s": 0, "prefix": []}
    program["calls"] = [call | {"new_tokens": 10, "output_tokens": 100}]
    program["metadata"] = {"cost_model": {"step_overhead_s": 0.05}}
    (path := tmp_path / "recorded.jsonl").write_text(json.dumps(program))
    plan = read_report("plan", path, "--slowdown", 1.01)
    assert plan["engine_count"] == 1
    assert plan["fleets"][0]["mean_completion_s"] == pytest.approx(5, rel=0.01)


@pytest.mark.parametrize("expected_count", [1, 2, 7, 20, 21, 333, 1000])
def test_search_ends_at_the_boundary(expected_count):
    results, sizes = {}, [10, 20]
    while sizes:
        results |= {size: size >= expected_count for size in sizes}
        sizes = choose_next_sizes(results, 1000)
    assert min(size for size, is_met in results.items() if is_met) == expected_count
    assert len(results) < 25


def test_sweep_gives_every_fleet_the_same_demand_and_labels_its_load(tmp_path, capsys):
    options = ("--engines", 2, 4, "--periods", 0.02, "--policies", "plas", "--workers", 2)
    assert run_command("sweep", "steady", "--output-dir", tmp_path, *options) == 0
    output = capsys.readouterr().out
    assert "2 small-cache engines, load 0.55" in output
    assert "4 small-cache engines, load 0.275" in output
    first, second = (json.loads(path.read_text()) for path in tmp_path.glob("*.json"))
    assert first["completed_call_count"] == second["completed_call_count"]


def test_stock_engines_complete_every_program(workload_path):
    report = read_report("simulate", workload_path, "--stock-engines", "--no-finish")
    assert report["unfinished_count"] == 0
    assert 1 < report["short_p99_slowdown"] < 3
    assert report["prefill_over_minimum"] < 1.1


@pytest.mark.parametrize("initial_count", [1, 12])
def test_autoscaled_fleet_converges_on_the_demand(tmp_path, initial_count):
    path = tmp_path / "steady.jsonl"
    options = ("--engines", 2, "--duration-s", 900, "-o", path)
    assert run_command("workload", "generate", "steady", *options) == 0
    report = read_report("simulate", path, "--engines", initial_count, "--autoscale", 60)
    engine_counts = [sample["engine_count"] for sample in report["timeline"]]
    assert set(engine_counts[22:30]) <= {2, 3}
    assert engine_counts[-1] == 1
    assert report["engine_hours"] == pytest.approx(sum(engine_counts[:30]) / 120)
    assert report["unfinished_count"] == 0
    assert report["short_p99_slowdown"] < 3
