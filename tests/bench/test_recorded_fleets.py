"""A workload keeps the engines and the prompts of its recording in every tool."""

import json
import signal
import subprocess

import psutil
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.bench.comparison.ranking import rank_policies
from plas.bench.comparison.runs import read_comparison
from plas.bench.traces.recording import convert_recording
from plas.bench.workload import read_metadata, read_workload, write_workload
from plas.cli.main import main
from plas.cli.record import describe_fleet
from plas.protocol.cost_model import HOST_TIER_PRESETS
from plas.protocol.engines import EngineSpec
from plas.protocol.statistics import RecordedCall
from tests.bench.test_comparison import count_runs, generate_workload, run_command
from tests.engine.helpers import wait_until
from tests.operations.helpers import AUTH_TABLE, PLAS, run_plas, write_settings


def write_programs(path, metadata, *program_keys, new_tokens=400):
    call = {"call_id": "c0", "depends_on": [], "parent": None, "delay_s": 0, "output_tokens": 40}
    programs = [
        {"program_id": program_id, "tenant": tenant, "arrival_s": 5 * index, "prefix": []}
        | {"calls": [call | {"new_tokens": new_tokens + index}], "metadata": metadata}
        for index, (tenant, program_id) in enumerate(program_keys or [("t", "p")])
    ]
    path.write_text("".join(json.dumps(program) + "\n" for program in programs))
    return path


def build_call(index, prompt_tokens, output_tokens=10, parent=None, **fields):
    times = (10.0 * index, 10.0 * index + 1)
    parent_id = None if parent is None else str(parent)
    shape = (prompt_tokens, output_tokens, b"")
    return RecordedCall("t", "p", str(index), index + 1, parent_id, (), *times, *shape, **fields)


def list_prompt_sizes(program):
    contexts, sizes = {}, []
    for call in program.calls:
        prefix_tokens = sum(part.tokens for part in program.get_call_prefix(call))
        sizes.append(contexts.get(call.parent, prefix_tokens) + call.new_tokens)
        contexts[call.call_id] = sizes[-1] + call.output_tokens
    return sizes


@pytest.mark.parametrize("speed", [0.25, 4])
def test_idle_fleet_has_a_slowdown_of_one_at_any_speed(tmp_path, speed):
    path = write_programs(tmp_path / "w", {"engine_speeds": [speed]})
    run_command("simulate", path, "--engines=1", "--report", tmp_path / "r")
    report = json.loads((tmp_path / "r").read_text())
    assert report["short_p99_slowdown"] == pytest.approx(1, rel=0.1)


@settings(derandomize=True, deadline=None, max_examples=200)
@given(st.data())
def test_converted_prompts_have_the_recorded_sizes(tmp_path_factory, data):
    calls = []
    for index in range(data.draw(st.integers(1, 8))):
        prompt_tokens, output_tokens = data.draw(st.integers(1, 60)), data.draw(st.integers(1, 20))
        parent = data.draw(st.sampled_from([None, *range(index)]))
        cached_tokens = data.draw(st.integers(0, prompt_tokens))
        calls.append(
            build_call(index, prompt_tokens, output_tokens, parent, cached_tokens=cached_tokens)
        )
    path = tmp_path_factory.getbasetemp() / "converted.jsonl"
    write_workload(path, convert_recording(calls))
    [program] = read_workload(path)
    assert list_prompt_sizes(program) == [call.prompt_tokens for call in calls]


@pytest.mark.parametrize("dropped_text", ["reasoning", "reminder"])
def test_prompt_that_drops_earlier_text_stays_cached(tmp_path, dropped_text):
    calls = [
        build_call(index, 1000 * (index + 1), 1500, parent=index - 1 if index else None)
        if dropped_text == "reasoning"
        else build_call(index, 1000 * (index + 1) + 8, cached_tokens=1000 * index)
        for index in range(10)
    ]
    write_workload(tmp_path / "w", convert_recording(calls))
    [program] = read_workload(tmp_path / "w")
    assert list_prompt_sizes(program) == [call.prompt_tokens for call in calls]
    prefill_tokens = sum(call.new_tokens + call.cold_prefix_tokens for call in program.calls)
    assert prefill_tokens == pytest.approx(10_000, rel=0.01)


def test_recording_keeps_a_long_context_and_a_tiered_cache(tmp_path):
    calls = [build_call(0, 300_000)]
    engine = EngineSpec(0, "e", 1_200_000, host_tier=HOST_TIER_PRESETS["tiered-cache-slow"])
    write_workload(tmp_path / "w", convert_recording(calls), describe_fleet({"": [engine]}, calls))
    run_command("simulate", tmp_path / "w", "--report", tmp_path / "r")
    report = json.loads((tmp_path / "r").read_text())
    assert report["unfinished_count"] == 0
    assert report["settings"]["engine_preset"] == "tiered-cache-slow"


def test_sweep_uses_the_recorded_cache_unless_it_gets_presets(tmp_path):
    path = write_programs(tmp_path / "w", {"cache_tokens": 200_000})
    for name, options, expected in (
        ("a", (), 200_000),
        ("b", ("--engine-presets=small-cache",), None),
    ):
        run_command("sweep", path, "--policies=plas", "--output-dir", tmp_path / name, *options)
        [report] = (tmp_path / name).glob("*.json")
        assert json.loads(report.read_text())["settings"]["cache_tokens"] == expected


@pytest.mark.parametrize("option", ["--loads=0.3", "--seeds=1", "--periods=1"])
def test_sweep_of_files_rejects_the_options_of_scenarios(tmp_path, option):
    path = write_programs(tmp_path / "w", {})
    assert main(["sweep", str(path), "--output-dir", str(tmp_path), option]) == 2


def test_workers_end_with_their_sweep(tmp_path):
    def list_workers():
        children = psutil.Process(sweep.pid).children()
        return [child for child in children if "spawn_main" in " ".join(child.cmdline())]

    def is_running(process):
        try:
            return process.status() != psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return False

    options = ("--policies=plas", "--workers=1", "--output-dir", tmp_path)
    with subprocess.Popen([*PLAS, "sweep", "swing", *options]) as sweep:
        try:
            wait_until(list_workers)
            [worker] = list_workers()
            wait_until(lambda: sum(worker.cpu_times()[:2]) > 1)
        finally:
            sweep.send_signal(signal.SIGTERM)
    try:
        wait_until(lambda: not is_running(worker))
    finally:
        if is_running(worker):
            worker.kill()


@pytest.mark.parametrize("is_imported", [False, True])
def test_different_workloads_are_not_seeds_of_one_row(tmp_path, is_imported):
    for seed, options in enumerate((("--steady",), (), ())):
        path, common = tmp_path / f"{seed}" / "traces.jsonl", ("--engines=1", "--seed", seed)
        scenario = ("swing", "--period-s=5", *options)
        if is_imported:
            run_command("workload", "generate", *scenario, "--engines=4", "-o", path)
            run_command("workload", "import", path, *common, "-o", path.with_name("w"))
        else:
            run_command(
                "workload", "generate", *scenario, "--load=2", *common, "-o", path.with_name("w")
            )
        run_command("simulate", path.with_name("w"), "--report", tmp_path / f"{seed}.json")
    assert count_runs(tmp_path) == [{"plas": 1}, {"plas": 2}]


def test_ranking_keeps_other_settings_apart_across_fleet_sizes(tmp_path):
    path = generate_workload(tmp_path / "w")
    for count, options in ((1, ("--engine-speeds=4",)), (2, ()), (3, ())):
        report = ("--report", tmp_path / f"{count}.json")
        run_command("simulate", path, "--engines", count, *options, *report)
    [ranking] = rank_policies(read_comparison([tmp_path]), 3)
    counts = {label: list(points) for label, points in ranking.slowdowns.items()}
    assert counts == {"plas:engine_speeds=[4.0]": [1], "plas": [2, 3]}


def test_import_keeps_the_engine_speeds(tmp_path):
    path = write_programs(tmp_path / "w.jsonl", {"engine_speeds": [0.3, 0.5]})
    run_command("workload", "import", path, "-o", tmp_path / "imported")
    assert read_metadata(tmp_path / "imported").engine_speeds == (0.3, 0.5)


def test_import_keeps_the_order_of_turns_or_reports_it(tmp_path, capsys):
    requests = [
        {"t": 600 * index, "in": 640 * (index + 1), "out": 9, "stop": "end_turn"}
        | {"hash_ids": list(range(10 * (index + 1)))}
        for index in range(10)
    ]
    path = tmp_path / "trace.json"
    path.write_text(json.dumps({"id": "trace", "block_size": 64, "requests": requests}))
    run_command("workload", "import", path, "-o", tmp_path / "w")
    turns = [int(item.program_id.rpartition("-")[2]) for item in read_workload(tmp_path / "w")]
    assert turns == sorted(turns)
    run_command("workload", "import", path, "--load=1e-5", "-o", tmp_path / "w")
    assert "conversations wrapped" in capsys.readouterr().err


def test_replay_reports_what_simulate_reports(start_cluster, tmp_path):
    """The key's tenant runs two programs of one ID, on the engines of a recording."""
    metadata = {"cost_model": {"step_overhead_s": 0.024}, "engine_speeds": [2], "probe_tenant": "a"}
    path = write_programs(tmp_path / "w", metadata, ("a", "p"), ("b", "p"))
    config = write_settings(tmp_path, AUTH_TABLE)
    cluster = start_cluster("--engines", 1, "--time-scale", 10, "--config", config)
    results = []
    for command in (("simulate",), ("replay", "--url", cluster.url, "--api-key", "tenant-key")):
        outputs = ("--report", tmp_path / "r", "--programs-out", tmp_path / "p")
        result = run_plas(*command, path, *outputs)
        assert result.returncode == 0, result.stderr
        programs = map(json.loads, (tmp_path / "p").read_text().splitlines())
        has_probe = json.loads((tmp_path / "r").read_text())["probe"] is not None
        results.append(([program["alone_s"] for program in programs], has_probe))
    assert results[0] == results[1]


def test_smaller_fleet_has_the_recorded_mix_of_speeds():
    engines = [EngineSpec(0, "e", 1000, speed=speed) for speed in [1.5] * 4 + [0.5] * 4]
    speeds = describe_fleet({"": engines}, [build_call(0, 10)]).engine_speeds
    assert [sum(speeds[:count]) for count in (2, 4, 6, 8)] == [2, 4, 6, 8]
