"""Batch programs in scenarios, reports, simulations, plans, replays, recordings and checks."""

import json
from collections import Counter

import httpx
import pytest

from plas.bench.history import Submitted, read_history
from plas.bench.metadata import ScoringWindow
from plas.bench.outcomes import compute_program_cost
from plas.bench.report import build_report
from plas.bench.report_text import format_report
from plas.bench.scenarios.generator import GeneratedWorkload
from plas.bench.simulator.clients import ADMISSION_TIMEOUT_S
from plas.bench.simulator.settings import SimulationSettings
from plas.bench.simulator.shard import ShardSimulation
from plas.bench.traces.recording import convert_recording
from plas.bench.workload import WorkloadCall, WorkloadProgram, read_workload, write_workload
from plas.cli.main import main
from plas.deploy.local import LocalCluster
from plas.protocol.settings import TenantSettings
from tests.bench.test_checker import BOUND_S, KEY, Run, build_line, build_result
from tests.bench.test_recorded_fleets import build_call
from tests.bench.test_report import build_outcome
from tests.operations.helpers import run_plas


def run_command(*arguments):
    return main(list(map(str, arguments)))


def build_program(index, service_class, arrival_s=0.0, output_tokens=100):
    calls = [WorkloadCall("c", (), None, 0.0, 500, output_tokens)]
    tenant = service_class
    return WorkloadProgram(f"p{index}", tenant, arrival_s, (), calls, service_class=service_class)


def test_rollouts_offers_half_of_its_load_in_groups_of_batch_programs():
    programs = list(GeneratedWorkload("rollouts", 32, 0.6, 1, duration_s=2400).generate_programs())
    batch = [program for program in programs if program.is_batch]
    for selected in (batch, [program for program in programs if not program.is_batch]):
        service_s = sum(compute_program_cost(program).service_s for program in selected)
        assert service_s / (32 * 2400) == pytest.approx(0.3, rel=0.1)
    assert len({program.tenant for program in batch}) == 1
    groups = Counter((program.prefix, len(program.calls) == 1) for program in batch)
    sizes = {(is_evaluation, size) for (_, is_evaluation), size in groups.items()}
    assert sizes == {(False, 16), (True, 3200)}
    assert programs == sorted(programs, key=lambda program: program.arrival_s)


@pytest.mark.parametrize("action", ["generate", "import"])
def test_batch_load_adds_programs_and_keeps_the_others(tmp_path, action):
    write_workload(trace := tmp_path / "trace.jsonl", [build_program(0, "interactive")])
    workloads = []
    for batch_load in (0, 0.3):
        source, path = "swing" if action == "generate" else trace, tmp_path / "workload.jsonl"
        options = ("--engines", 4, "--duration-s", 600, "--batch-load", batch_load, "-o", path)
        assert run_command("workload", action, source, *options) == 0
        workloads.append(list(read_workload(path)))
    plain, mixed = ([(p.arrival_s, p.calls) for p in item if not p.is_batch] for item in workloads)
    assert plain == mixed and len(workloads[1]) > len(mixed)
    assert workloads[0][0].metadata.source_digest != workloads[1][0].metadata.source_digest


def test_report_scores_the_classes_apart():
    batch = [build_outcome(0, slowdown, is_batch=True, refusal_count=1) for slowdown in (4, 30)]
    report = build_report([build_outcome(0, 2), *batch], ScoringWindow(0, 100))
    assert (report.program_count, report.short_p99_slowdown, report.refused_share) == (1, 2, 0)
    assert (report.batch.mean_completion_s, report.batch.refused_share) == (170, 1)
    assert (report.programs_per_hour, report.batch.programs_per_hour) == (36, 36)
    assert (report.useful_service_rate, report.batch.useful_service_rate) == (0.1, 0.05)
    assert "Batch programs" in format_report(report)
    assert build_report([build_outcome(0, 2)], ScoringWindow()).batch is None
    assert build_report(batch, ScoringWindow()).program_count == 2


def test_simulated_program_waits_for_admission_and_is_rejected_at_the_deadline(tmp_path):
    programs = [build_program(index, "batch", output_tokens=3700) for index in range(3)]
    write_workload(path := tmp_path / "workload.jsonl", programs)
    simulation = ShardSimulation(path, SimulationSettings(engine_count=1), 0)
    simulation.shard.set_tenants({"batch": TenantSettings(concurrent_programs=1)}, 1.0, 0.0)
    first, second, third = simulation.run().outcomes
    assert first.finish_s < ADMISSION_TIMEOUT_S < second.finish_s < third.finish_s
    assert second.finish_s == pytest.approx(2 * first.finish_s, abs=0.5)
    assert [item.refusal_count for item in (first, second, third)] == [0, 0, 1]
    assert second.max_program_wait_s < 1


def test_plan_sizes_the_fleet_for_interactive_programs(tmp_path, capsys):
    programs = [build_program(index, "interactive", 10.0 * index) for index in range(20)]
    programs += [build_program(index, "batch", 300.0, output_tokens=500) for index in range(300)]
    write_workload(path := tmp_path / "workload.jsonl", programs)
    options = ("--slowdown", 1.5, "--workers", 1, "--report", report := tmp_path / "plan.json")
    assert run_command("plan", path, *options) == 0
    plan = json.loads(report.read_text())
    assert (plan["engine_count"], plan["fleets"][0]["batch"]["program_count"]) == (1, 300)
    assert "Batch mean completion" in capsys.readouterr().out


@pytest.mark.parametrize("service_class", ["interactive", "batch"])
def test_only_an_interactive_backlog_scales_the_fleet_up(tmp_path, service_class):
    programs = [build_program(index, service_class, output_tokens=2000) for index in range(400)]
    write_workload(path := tmp_path / "workload.jsonl", programs)
    settings = SimulationSettings(engine_count=1, engine_start_s=1.0)
    timeline = ShardSimulation(path, settings, 0).run().timeline
    assert (max(sample.engine_count for sample in timeline) > 1) == (service_class != "batch")


@pytest.mark.parametrize(
    ("is_batch", "admission_s", "expected"),
    [(False, 270, ["P5"]), (True, 270, []), (True, 290 + BOUND_S, ["P5"])],
)
def test_checker_does_not_count_the_wait_for_admission(is_batch, admission_s, expected):
    run = Run()
    submitted = Submitted(0.0, *KEY, "a", is_batch=is_batch)
    run.records[1:] = [submitted, build_result(admission_s + 1, "a", 1)]
    run.ledger[:] = [build_line(admission_s, "a", 1000)]
    assert run.list_failed_checks() == expected


@pytest.mark.parametrize("api", ["native", "chat"])
def test_replay_sends_the_class(tmp_path, api):
    programs = [build_program(0, "interactive"), build_program(1, "batch")]
    write_workload(path := tmp_path / "workload.jsonl", programs)
    with LocalCluster(tmp_path / "data", "--engines", 1, "--time-scale", 20) as cluster:
        options = ("--url", cluster.url, "--api", api, "--history", history := tmp_path / "history")
        assert run_plas("replay", path, "--workers", 1, *options).returncode == 0
        tenants = httpx.get(f"{cluster.url}/v1/usage", trust_env=False).json()["tenants"]
    assert {item["tenant"]: "batch" in item for item in tenants} == {
        "batch": True,
        "interactive": False,
    }
    submissions = [item for item in read_history(history) if isinstance(item, Submitted)]
    assert all(item.is_batch == (item.tenant == "batch") for item in submissions)


@pytest.mark.parametrize("is_batch", [False, True])
def test_recording_keeps_the_class(is_batch):
    [program] = convert_recording([build_call(0, 100, is_batch=is_batch)])
    assert program.is_batch == is_batch
