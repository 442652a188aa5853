import json
from contextlib import suppress

import msgspec
import pytest

from plas.bench.metadata import ScoringWindow
from plas.bench.report import build_report
from plas.bench.scenarios.generator import GeneratedWorkload
from plas.bench.simulator.fleet import simulate_fleet
from plas.bench.simulator.settings import EngineFailure, SimulationSettings
from plas.bench.workload import WorkloadCall, WorkloadProgram, write_workload
from plas.cli.main import main
from plas.deploy.policies import POLICY_NAMES
from plas.protocol.settings import Limits, PolicySettings
from tests.engine.driver import compute_alone_s


@pytest.fixture(scope="module")
def workload_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("simulator") / "swing.jsonl"
    workload = GeneratedWorkload("swing", 4, seed=1, period_s=30)
    write_workload(path, workload.generate_programs(), workload.metadata)
    return path


def write_chains(path, arrival_times, new_tokens=500):
    calls = [
        WorkloadCall("a", (), None, 0.0, new_tokens, 100),
        WorkloadCall("b", ("a",), "a", 2.0, 100, 50),
    ]
    programs = [WorkloadProgram(f"p{i}", "t", at, (), calls) for i, at in enumerate(arrival_times)]
    write_workload(path, programs)
    return path


def run_command(*arguments):
    return main(list(map(str, arguments)))


@pytest.mark.parametrize("name", POLICY_NAMES)
def test_every_program_finishes_and_none_beats_its_time_alone(workload_path, name):
    settings = SimulationSettings(engine_count=4, policy=PolicySettings(name=name))
    result = simulate_fleet(workload_path, settings)
    assert all(o.finish_s - o.arrival_s >= o.alone_s - 1e-6 for o in result.outcomes)
    service_s = sum(outcome.service_s for outcome in result.outcomes)
    assert sum(sample.useful_service_s for sample in result.timeline) == pytest.approx(service_s)
    assert sum(sample.spent_service_s for sample in result.timeline) >= 0.999 * service_s


@pytest.mark.parametrize("speed", [1.0, 0.5])
def test_single_program_takes_its_time_alone(tmp_path, speed):
    settings = SimulationSettings(
        engine_count=1, engine_speeds=(speed,), policy=PolicySettings(name="fcfs")
    )
    path = write_chains(tmp_path / "w.jsonl", [100.0])
    [outcome] = simulate_fleet(path, settings).outcomes
    [at_speed_1] = simulate_fleet(path, SimulationSettings(engine_count=1)).outcomes
    assert outcome.finish_s - 102 == pytest.approx((at_speed_1.alone_s - 2) / speed)
    assert outcome.finish_s - 100 == pytest.approx(outcome.alone_s)
    assert outcome.prefill_tokens == outcome.minimum_prefill_tokens == 600


def test_parallel_shards_give_the_results_of_serial_ones(workload_path):
    settings = SimulationSettings(engine_count=4, shard_count=2)
    call_counts = []
    parallel = simulate_fleet(workload_path, settings, 2, call_counts.append)
    serial = simulate_fleet(workload_path, settings)
    assert (parallel.outcomes, parallel.timeline) == (serial.outcomes, serial.timeline)
    assert sum(call_counts) == sum(outcome.call_count for outcome in serial.outcomes)


def test_stopping_after_the_scored_programs_keeps_the_report(workload_path):
    settings = SimulationSettings(engine_count=4, scoring=ScoringWindow(10, 30))
    early = msgspec.structs.replace(settings, stops_when_scored=True)
    reports = [
        build_report(simulate_fleet(workload_path, item).outcomes, item.scoring)
        for item in (settings, early)
    ]
    assert reports[0] == reports[1]


@pytest.mark.parametrize("drops_refused", [False, True])
def test_rejected_program_retries_or_leaves(tmp_path, drops_refused):
    settings = SimulationSettings(
        engine_count=1,
        policy=PolicySettings(name="fcfs"),
        limits=Limits(live_programs_per_engine=1),
        drops_refused=drops_refused,
    )
    result = simulate_fleet(write_chains(tmp_path / "w.jsonl", [0.0, 1.0]), settings)
    rejected = result.outcomes[1]
    assert rejected.refusal_count == result.timeline[0].refusal_count == 1
    assert rejected.finish_s == (None if drops_refused else pytest.approx(11 + rejected.alone_s))


def test_stop_time_counts_open_waits_and_programs_that_never_started(tmp_path):
    settings = SimulationSettings(
        engine_count=1,
        policy=PolicySettings(name="fcfs", parameters={"max_num_seqs": 1}),
        scoring=ScoringWindow(stop_s=0.5),
    )
    outcomes = simulate_fleet(write_chains(tmp_path / "w.jsonl", [0, 0.1, 9]), settings).outcomes
    assert [outcome.finish_s for outcome in outcomes] == [None] * 3
    prefill_s = compute_alone_s(500, 0, 1)
    assert [outcome.max_wait_s for outcome in outcomes] == pytest.approx([prefill_s, 0.4, 0])
    assert outcomes[1].max_program_wait_s == pytest.approx(0.4)


def test_stop_time_counts_the_earlier_wait_of_a_decoding_call(tmp_path):
    policy = PolicySettings(name="fcfs", parameters={"max_num_seqs": 1})
    settings = SimulationSettings(engine_count=1, policy=policy, scoring=ScoringWindow(stop_s=1.2))
    outcomes = simulate_fleet(write_chains(tmp_path / "w.jsonl", [0, 0.1]), settings).outcomes
    assert outcomes[1].max_wait_s == outcomes[1].max_program_wait_s > 0.7


def test_program_waits_only_while_none_of_its_calls_gets_a_token(tmp_path):
    def build_call(call_id, delay_s, output_tokens):
        return WorkloadCall(call_id, (), None, delay_s, 100, output_tokens)

    # The calls run one at a time, in the order a, b, other, c.
    calls = [build_call("a", 0.0, 1000), build_call("b", 0.0, 1000), build_call("c", 2.0, 1000)]
    programs = [
        WorkloadProgram("p", "t", 0.0, (), calls),
        WorkloadProgram("other", "t", 1.0, (), [build_call("a", 0.0, 500)]),
    ]
    write_workload(tmp_path / "w.jsonl", programs)
    policy = PolicySettings(name="fcfs", parameters={"max_num_seqs": 1})
    settings = SimulationSettings(engine_count=1, policy=policy)
    outcome, other = outcomes = simulate_fleet(tmp_path / "w.jsonl", settings).outcomes
    assert outcome.max_wait_s > 18
    assert outcome.max_program_wait_s == pytest.approx(other.alone_s, abs=0.02)
    assert build_report(outcomes, ScoringWindow()).max_program_wait_s == other.max_wait_s


def test_simulate_command_takes_its_defaults_from_the_file(workload_path, tmp_path, capsys):
    outputs = ["--report", tmp_path / "report.json", "--programs-out", tmp_path / "programs.jsonl"]
    assert run_command("simulate", workload_path, *outputs) == 0
    assert "Policy plas on 4 small-cache engines" in capsys.readouterr().out
    report = json.loads((tmp_path / "report.json").read_text())
    rows = list(map(json.loads, (tmp_path / "programs.jsonl").read_text().splitlines()))
    assert len(rows) == len(workload_path.read_text().splitlines())
    assert report["program_count"] == sum(30 <= row["arrival_s"] < 90 for row in rows)


def test_closed_standard_output_loses_no_file(workload_path, tmp_path, monkeypatch):
    def fail_to_print(_text):
        raise BrokenPipeError

    monkeypatch.setattr("plas.cli.report_options.print", fail_to_print, raising=False)
    with suppress(BrokenPipeError):
        run_command("simulate", workload_path, "--report", tmp_path / "report.json")
    assert json.loads((tmp_path / "report.json").read_text())["program_count"]


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["--policy", "typo"], "unknown policy 'typo'"),
        (["--policy-parameter", "typo=1"], "has no parameter 'typo'"),
        (["--policy", "fcfs", "--policy-parameter", "max_num_seqs=0"], "max_num_seqs"),
        (["--engines", 1, "--shards", 2], "exceeds --engines"),
        (["--score-from-s", 5, "--score-until-s", 5], "must exceed"),
        ([], "call 'a' of program 'p0' failed: 300000 tokens > 262143 maximum"),
    ],
)
def test_bad_input_names_its_cause(tmp_path, capsys, arguments, cause):
    path = write_chains(tmp_path / "w.jsonl", [0.0], new_tokens=300_000)
    assert run_command("simulate", path, *arguments) == 2
    assert cause in capsys.readouterr().err


def test_sweep_runs_the_product_and_compare_plots_it(tmp_path, capsys):
    directory, page_path = tmp_path / "runs", tmp_path / "page.html"
    grid = ["--policies", "plas", "fcfs:max_num_seqs=8,16", "--seeds", 1, 2, "--loads", 0.3, 0.5]
    fleet = ["--engines", 2, "--periods", 0.02, "--workers", 2]
    assert run_command("sweep", "swing", *grid, *fleet, "--output-dir", directory) == 0
    _rankings, _, tables = capsys.readouterr().out.partition("swing on 2 small-cache engines")
    assert tables.count("fcfs:max_num_seqs=16  2 ") == 2
    reports = list(directory.glob("*.json"))
    assert len(reports) == 12

    live_report = json.loads(reports[0].read_text())
    del live_report["settings"], live_report["timeline"]
    (directory / "<script>$_$.json").write_text(json.dumps(live_report))
    outputs = ["--html", page_path, "--load-curve", tmp_path / "curve.svg"]
    assert run_command("compare", directory, *outputs) == 0
    page = page_path.read_text()
    assert "<script" not in page and "<td>&lt;script&gt;$_$</td>" in page
    assert page.count("<svg") >= 9
    assert ">fcfs:max_num_seqs=8<" in (tmp_path / "curve.svg").read_text()


@pytest.mark.parametrize("name", POLICY_NAMES)
def test_every_program_finishes_across_engine_failures_and_takeovers(workload_path, name):
    settings = SimulationSettings(
        engine_count=4,
        shard_count=2,
        policy=PolicySettings(name=name),
        engine_failures=(EngineFailure(20, 50, 0.25), EngineFailure(40, 40, 0.5)),
        takeover_times_s=(25, 50),
    )
    result = simulate_fleet(workload_path, settings)
    assert all(outcome.finish_s for outcome in result.outcomes)
    assert [sample.engine_count for sample in result.timeline[:3]] == [3, 1, 4]


@pytest.mark.parametrize(
    "text", ["10:20", "10:0:0.5", "10:20:1.5", "-1:20:0.5", "a:b:c", "1:2:nan"]
)
def test_malformed_engine_failure_is_rejected(workload_path, capsys, text):
    with pytest.raises(SystemExit):
        run_command("simulate", workload_path, f"--engine-failure={text}")
    assert "--engine-failure: expected" in capsys.readouterr().err
