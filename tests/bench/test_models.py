"""A model per call, in workload files, simulations, plans, recordings, replays and checks."""

import json
from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from plas.bench.history import Outage, ProvedBounds, Submitted
from plas.bench.metadata import EngineProfile, WorkloadMetadata, divide_engines
from plas.bench.outcomes import ModelService, compute_program_cost
from plas.bench.scenarios.generator import GeneratedWorkload
from plas.bench.simulator.fleet import simulate_fleet
from plas.bench.simulator.settings import EngineFailure, build_default_settings
from plas.bench.simulator.shard import ShardSimulation
from plas.bench.traces.recording import convert_recording
from plas.bench.workload import (
    PrefixPart,
    WorkloadCall,
    WorkloadProgram,
    read_metadata,
    read_workload,
    write_workload,
)
from plas.cli.record import describe_fleet
from plas.deploy.local import LocalCluster
from plas.deploy.policies import POLICY_NAMES
from plas.protocol.cost_model import DEFAULT_COST_MODEL, CostModel
from plas.protocol.engines import EngineSpec
from tests.bench import test_checker, test_live_commands
from tests.bench.test_checker import KEY, Run, build_line, build_result
from tests.bench.test_planning import read_report, run_command
from tests.bench.test_recorded_fleets import build_call, list_prompt_sizes

COUNTS = {"large": 1, "small": 1}
PREFIX = (PrefixPart("system", 1000),)


def build_chain(*models, parents=None, new_tokens=10_000, program_id="p", arrival_s=0.0):
    """Each call depends on the one before it, which is also its parent by default."""
    calls = []
    for index, model in enumerate(models):
        depends_on = (f"c{index - 1}",) if index else ()
        parent = parents[index] if parents else next(iter(depends_on), None)
        calls.append(WorkloadCall(f"c{index}", depends_on, parent, 0, new_tokens, 50, model=model))
    return WorkloadProgram(program_id, "t", arrival_s, PREFIX, calls)


def write_programs(tmp_path, *programs, counts=COUNTS, **fields):
    path = tmp_path / "workload.jsonl"
    write_workload(path, programs, WorkloadMetadata(model_engine_counts=counts, **fields))
    return path


def compute_alone_s(*shapes):
    """Each shape is a call's prompt tokens and cached tokens."""
    return sum(
        DEFAULT_COST_MODEL.compute_service_s(*shape, 50)
        + DEFAULT_COST_MODEL.compute_overhead_s(*shape, 50)
        for shape in shapes
    )


@pytest.fixture
def mixed_path(tmp_path):
    path = tmp_path / "mixed.jsonl"
    options = ("--engines", 4, "--duration-s", 60, "--steady", "-o", path)
    assert run_command("workload", "generate", "mixed-models", *options) == 0
    return path


def test_context_and_prefix_are_cached_only_in_the_models_that_have_seen_them(tmp_path):
    first = build_chain("large", "small", None)
    second = build_chain("large", "small", program_id="q")
    first, second = read_workload(write_programs(tmp_path, first, second))
    assert [call.model for call in first.calls] == ["large", "small", "large"]
    expected_s = compute_alone_s((11_000, 0), (21_050, 0), (31_100, 11_050))
    assert compute_program_cost(first).alone_s == pytest.approx(expected_s)
    expected_s = compute_alone_s((11_000, 1000), (21_050, 1000))
    assert compute_program_cost(second).alone_s == pytest.approx(expected_s)


def test_concurrent_calls_do_not_find_each_others_copy_of_a_context():
    program = build_chain("large", "small", "small", parents=[None, "c0", "c0"])
    assert compute_program_cost(program).cold_tokens == 10_050
    program.calls[2].depends_on = ("c0",)
    assert compute_program_cost(program).cold_tokens == 2 * 10_050


@settings(derandomize=True, deadline=None, max_examples=40)
@given(st.data())
def test_program_on_idle_engines_takes_its_alone_time(tmp_path_factory, data):
    models = data.draw(st.lists(st.sampled_from(list(COUNTS)), min_size=1, max_size=6))
    parents = [
        data.draw(st.sampled_from([None, *(f"c{index}" for index in range(count))]))
        for count in range(len(models))
    ]
    profile = EngineProfile((2.0,), CostModel(step_overhead_s=0.004, prefill_token_ps=5_000_000))
    program = build_chain(*models, parents=parents)
    path = write_programs(tmp_path_factory.getbasetemp(), program, model_engines={"small": profile})
    defaults = build_default_settings(read_metadata(path), 2)
    fcfs = replace(defaults.policy, name="fcfs", parameters={"token_budget": 8192})
    [outcome] = simulate_fleet(path, replace(defaults, policy=fcfs)).outcomes
    assert outcome.finish_s == pytest.approx(outcome.alone_s, rel=0.001)
    assert outcome.prefill_tokens == pytest.approx(outcome.minimum_prefill_tokens, abs=6)


def test_skipped_programs_leave_the_same_cold_prefixes(mixed_path):
    programs = list(read_workload(mixed_path))
    selected = read_workload(mixed_path, lambda header: int(header.program_id[1:]) % 2)
    assert list(selected) == programs[1::2]


@given(st.lists(st.integers(1, 40), min_size=1, max_size=5), st.integers(0, 50))
def test_engines_are_divided_in_proportion(weights, added_count):
    counts = {f"m{index}": weight for index, weight in enumerate(weights)}
    assert divide_engines(sum(weights), counts) == counts
    smaller, larger = (divide_engines(len(weights) + added_count + n, counts) for n in (0, 1))
    assert sum(smaller.values()) == len(weights) + added_count
    assert all(1 <= smaller[model] <= larger[model] for model in counts)


def test_scenario_gives_the_small_model_its_share_of_calls_service_and_engines():
    workload = GeneratedWorkload("mixed-models", 16, seed=1, duration_s=2400)
    assert workload.metadata.model_engine_counts == {"large": 12, "small": 4}
    service, call_counts = ModelService(workload.metadata), Counter()
    for program in workload.generate_programs():
        service.add_program(program)
        call_counts.update(call.model for call in program.calls)
    totals_s = service.compute_totals_s()
    assert call_counts["small"] / call_counts.total() == pytest.approx(0.4, abs=0.02)
    assert totals_s["small"] / sum(totals_s.values()) == pytest.approx(0.25, abs=0.02)
    assert sum(totals_s.values()) / 16 / 2400 == pytest.approx(0.55, rel=0.05)


@pytest.mark.parametrize(
    "options",
    [
        *(("--policy", name) for name in POLICY_NAMES),
        ("--stock-engines", "--no-finish"),
        ("--engine-preset", "tiered-cache", "--takeover", 20, "--engine-failure", "30:10:0.5"),
        ("--engines", 8, "--shards", 2, "--workers", 1),
        ("--autoscale", 10),
    ],
    ids=str,
)
def test_simulation_completes_every_program(mixed_path, options):
    report = read_report("simulate", mixed_path, *options)
    call_count = sum(len(program.calls) for program in read_workload(mixed_path))
    assert (report["completed_call_count"], report["unfinished_count"]) == (call_count, 0)
    assert 0.99 <= report["slowdown"]["p50"] < 3


def test_calls_run_only_on_the_engines_of_their_model(tmp_path):
    programs = [build_chain("small", new_tokens=50_000, program_id=f"p{i}") for i in range(8)]
    path = write_programs(tmp_path, *programs)
    few, many = (
        read_report("simulate", path, "--model-engines", counts)
        for counts in ("large=8,small=1", "large=1,small=8")
    )
    assert many["model_engine_counts"] == {"large": 1, "small": 8}
    assert many["short_p99_slowdown"] < 1.5 < 4 < few["short_p99_slowdown"]


def test_baseline_counts_a_live_program_only_in_its_first_model(tmp_path):
    programs = [
        build_chain("large", "small", "large", program_id=f"p{i}", arrival_s=3 * i)
        for i in range(6)
    ]
    for program in programs:
        program.calls[-1].delay_s = 100
    path = write_programs(tmp_path, *programs, counts={"large": 3, "small": 1})
    defaults = build_default_settings(read_metadata(path), 4)
    limits = replace(defaults.limits, live_programs_per_engine=2)
    settings = replace(defaults, limits=limits, policy=replace(defaults.policy, name="fcfs"))
    assert not any(outcome.refusal_count for outcome in simulate_fleet(path, settings).outcomes)


def test_failure_takes_the_same_share_of_each_model():
    workload = GeneratedWorkload("mixed-models", 8, duration_s=10)
    settings = build_default_settings(workload.metadata, 8)
    failure, scoring = EngineFailure(0, 100, 0.5), replace(settings.scoring, stop_s=10)
    simulation = ShardSimulation(
        workload, replace(settings, engine_failures=(failure,), scoring=scoring), 0
    )
    simulation.run()
    models = Counter(engine.spec.model for engine in simulation.group.engines.values())
    assert models == {"large": 3, "small": 1}


def test_file_without_engine_counts_divides_the_engines_by_service(tmp_path):
    program = build_chain("a", "a", "a", "b", parents=[None] * 4)
    report = read_report("simulate", write_programs(tmp_path, program, counts={}), "--engines", 8)
    assert report["model_engine_counts"] == {"a": 6, "b": 2}


@pytest.mark.parametrize(
    ("metadata", "options", "message"),
    [
        (
            {"model_engine_counts": {"large": 1}},
            (),
            "line 1: the model 'small' of call 'c1' has no",
        ),
        ({"model_engine_counts": COUNTS | {"small": 0}}, (), "gives the model 'small' 0 engines"),
        (
            {"model_engine_counts": COUNTS, "engine_count": 3},
            (),
            "2 engines, but engine_count is 3",
        ),
        ({}, ("--engines", 1), "each of the models ['large', 'small'] needs an engine"),
        ({}, ("--model-engines", "large=2"), "gives the model 'small' no engines"),
        ({}, ("--model-engines", "large=1,small=1,tiny=1"), "unknown model 'tiny'"),
        ({}, ("--model-engines", "large=4,small=1", "--shards", 2), "the model 'small' (1)"),
    ],
)
def test_invalid_models_are_reported(tmp_path, capsys, metadata, options, message):
    path = write_programs(tmp_path, build_chain("large", "small"))
    path.write_text(json.dumps(json.loads(path.read_text()) | {"metadata": metadata}))
    assert run_command("simulate", path, *options) == 2
    assert message in capsys.readouterr().err


def test_sweep_scales_the_models_and_keeps_one_label_per_policy(mixed_path, tmp_path, capsys):
    options = ("--engines", 4, 8, "--policies", "plas", "--workers", 2)
    assert run_command("sweep", mixed_path, "--output-dir", tmp_path / "runs", *options) == 0
    reports = [json.loads(path.read_text()) for path in (tmp_path / "runs").iterdir()]
    assert sorted(report["model_engine_counts"]["small"] for report in reports) == [1, 2]
    assert "plas:" not in capsys.readouterr().out


def test_plan_sizes_each_model(mixed_path):
    plan = read_report("plan", mixed_path, "--slowdown", 1.4, "--workers", 2)
    counts = plan["model_engine_counts"]
    assert plan["engine_count"] == sum(counts.values())

    def simulate_p99(counts):
        option = ",".join(f"{model}={count}" for model, count in counts.items())
        return read_report("simulate", mixed_path, "--model-engines", option)["short_p99_slowdown"]

    assert simulate_p99(counts) <= 1.4
    assert simulate_p99(counts | {"large": counts["large"] - 1}) > 1.4


def test_plan_adds_engines_only_to_the_model_that_has_a_burst(tmp_path):
    steady = [build_chain("large", program_id=f"s{i}", arrival_s=i) for i in range(60)]
    burst = [build_chain("small", program_id=f"b{i}", arrival_s=60) for i in range(4)]
    path = write_programs(tmp_path, *steady, *burst)
    plan = read_report("plan", path, "--slowdown", 1.25, "--workers", 2)
    assert plan["model_engine_counts"] == {"large": 1, "small": 4}


def test_import_keeps_the_models(mixed_path, tmp_path):
    assert run_command("workload", "import", mixed_path, "--engines=8", "-o", tmp_path / "w") == 0
    assert read_metadata(tmp_path / "w").model_engine_counts == {"large": 6, "small": 2}
    assert read_report("simulate", tmp_path / "w")["unfinished_count"] == 0


def test_recording_keeps_one_program_and_the_engines_of_each_model(tmp_path):
    calls = [
        build_call(0, 5000, model="large"),
        build_call(1, 100, model="small"),
        build_call(2, 6000, model="large", cached_tokens=4900),
        build_call(3, 7000, parent=2, model="small"),
        build_call(4, 100, model="large"),
    ]
    small = EngineSpec(0, "s", 200_000, cost_model=CostModel(step_overhead_s=0.002))
    engines = {"small": [small], "large": [EngineSpec(1, "l", 900_000)] * 3, "idle": [small]}
    write_workload(tmp_path / "w", convert_recording(calls), describe_fleet(engines, calls))
    [program] = read_workload(tmp_path / "w")
    assert [call.model for call in program.calls] == [call.model for call in calls]
    assert list_prompt_sizes(program) == [call.prompt_tokens for call in calls]
    assert [call.new_tokens for call in program.calls[2:4]] == [1100, 990]
    metadata = read_metadata(tmp_path / "w")
    assert list(metadata.model_engine_counts.items()) == [("large", 3), ("small", 1)]
    assert metadata.get_engine_profile("small").cost_model == small.cost_model
    assert metadata.get_engine_profile("large").cache_tokens == 900_000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("models")
    (directory / "models.toml").write_text("[models.large]\n[models.small]\n")
    options = (
        "--engines",
        2,
        "--time-scale",
        40,
        "--ledger",
        *test_live_commands.PROCESS_ARGUMENTS,
    )
    with LocalCluster(
        directory / "data", "--config", directory / "models.toml", *options
    ) as cluster:
        yield cluster, directory / "data" / "ledger"


@pytest.mark.parametrize("options", [("--api", "native"), ("--api", "chat", "--model", "large")])
def test_replay_sends_each_call_to_its_model_and_passes_the_check(cluster, tmp_path, options):
    (cluster, ledger_path), run_process = cluster, test_live_commands.run_command
    path = write_programs(tmp_path, build_chain("small", None, "small", "large", new_tokens=500))
    history_path, reread_path = tmp_path / "history", tmp_path / "reread"
    process = run_process("replay", path, "--url", cluster.url, "--history", history_path, *options)
    assert process.returncode == 0, process.stderr
    options = ("--url", cluster.url, "--ledger", ledger_path, "--reread-out", reread_path)
    process = run_process("check", history_path, *options)
    assert process.returncode == 0, process.stdout + process.stderr
    records = map(json.loads, reread_path.read_text().splitlines())
    models = [record["model"] for record in records if record["type"] == "Result"]
    assert models == ["small", "large", "small", "large"]


def test_replay_rejects_an_unknown_model_before_it_starts(cluster, tmp_path):
    path = write_programs(tmp_path, build_chain("large", "tiny"), counts={})
    process = test_live_commands.run_command("replay", path, "--url", cluster[0].url)
    assert process.returncode == 2
    assert "cannot use the model 'tiny'" in process.stderr and "'small'" in process.stderr


def add_call(run, call_id, requested_model, model, engine):
    run.records.append(Submitted(20.0, *KEY, call_id, model=requested_model))
    run.records.append(replace(build_result(22.0, call_id, 0), model=model))
    run.ledger.append(build_line(21.0, call_id, 100, engine=engine))


@pytest.mark.parametrize(
    ("call", "expected"),
    [
        (("alias", "small", "host-1/0"), None),
        (("large", "small", "host-1/0"), "'small' has answered a call for the model 'large'"),
        (("small", "small", "host-0/0"), "engine host-0/0 has run it in the model 'small'"),
    ],
)
def test_checker_finds_a_call_in_another_model(call, expected):
    run = Run()
    for call_id in "cd":
        add_call(run, call_id, "large", "large", "host-0/0")
    add_call(run, "e", *call)
    messages = [violation.message for violation in run.check().violations]
    assert [expected in message for message in messages] == [True] * bool(expected)


def test_checker_finds_a_result_whose_model_has_changed():
    run = Run()
    run.records += [replace(build_result(11.0, "a", 1), model=model) for model in COUNTS]
    assert run.list_failed_checks() == ["model"]


@pytest.mark.parametrize(("second_model", "expected"), [("small", []), ("large", ["P5"])])
def test_configured_bound_rises_with_the_share_that_one_model_loses(second_model, expected):
    run = Run()
    for index in range(20):
        add_call(run, f"l{index}", "large", "large", f"host-0/{index}")
    add_call(run, "s0", "small", "small", "host-0/small")
    add_call(run, "s1", second_model, second_model, "host-1/0")
    evidence = test_checker.Evidence(run.records, run.ledger)
    bound_s = evidence.configured_bound.compute_bound_s(evidence.bounds, 1020, 1.0)
    test_checker.add_wait_seen_by_client(run, 1.25 * bound_s)
    for record in run.records:
        if getattr(record, "call_id", "")[:1] in ("l", "s"):
            record.program_id = "other"
    for line in run.ledger[4:]:
        line.program_id = "other"
    run.records.append(Outage("kill", "host-1", 30, 31, ("host-1/",)))
    sample = ProvedBounds(1.0, [(None, 43_000.0)])
    assert test_checker.list_violations_of_proved_bound(run, sample) == expected
