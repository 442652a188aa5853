"""`plas replay`, `plas bench` and `plas demo` against real clusters."""

import itertools
import json
import signal
import socket
import subprocess
import sys
from collections import Counter

import pytest

from plas.bench.history import Result, read_history
from plas.bench.scenarios.programs import sample_programs
from plas.bench.workload import write_workload
from plas.deploy.local import LocalCluster

PROGRAM_COUNT = 24
PROCESS_ARGUMENTS = ("--gateways", 1, "--schedulers", 1, "--engine-hosts", 1)


def build_command(*arguments) -> list[str]:
    return [sys.executable, "-m", "plas", *map(str, arguments)]


def run_command(*arguments) -> subprocess.CompletedProcess[str]:
    return subprocess.run(build_command(*arguments), capture_output=True, text=True, check=False)


@pytest.fixture(scope="module")
def programs():
    short_programs = (program for program in sample_programs(3) if len(program.calls) <= 15)
    programs = list(itertools.islice(short_programs, PROGRAM_COUNT))
    for call in (call for program in programs for call in program.calls):
        call.delay_s = min(call.delay_s, 1.0)
    return programs


@pytest.fixture
def workload_path(programs, tmp_path):
    write_workload(tmp_path / "workload.jsonl", programs)
    return tmp_path / "workload.jsonl"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    data_dir = tmp_path_factory.mktemp("cluster")
    with LocalCluster(data_dir, "--engines", 4, "--time-scale", 40, *PROCESS_ARGUMENTS) as cluster:
        yield cluster


@pytest.mark.parametrize("api_arguments", [["native"], ["chat"], ["chat", "--stream"]])
def test_replay_completes_every_program(cluster, programs, workload_path, tmp_path, api_arguments):
    paths = {name: tmp_path / name for name in ("--report", "--programs-out", "--history")}
    process = run_command(
        *("replay", workload_path, "--url", cluster.url, "--workers", 2, "--api", *api_arguments),
        *itertools.chain.from_iterable(paths.items()),
    )
    assert process.returncode == 0, process.stderr
    call_count = sum(len(program.calls) for program in programs)
    report = json.loads(paths["--report"].read_text())
    assert (report["completed_call_count"], report["unfinished_count"]) == (call_count, 0)
    assert report["time_scale"] == 40
    assert report["slowdown"]["p50"] >= 1
    assert len(paths["--programs-out"].read_text().splitlines()) == PROGRAM_COUNT
    assert Counter(map(type, read_history(paths["--history"])))[Result] == call_count


def test_partitions_cover_the_file_once(cluster, programs, workload_path, tmp_path):
    program_ids = []
    for partition in ("0/2", "1/2"):
        path = tmp_path / "programs.jsonl"
        run_command(
            *("replay", workload_path, "--url", cluster.url, "--partition", partition),
            *("--workers", 2, "--programs-out", path, "--id-suffix", ".partitioned"),
        )
        program_ids += [json.loads(line)["program_id"] for line in path.read_text().splitlines()]
    assert sorted(program_ids) == sorted(program.program_id for program in programs)


def test_an_interrupted_replay_writes_its_report(cluster, workload_path, tmp_path):
    command = build_command(
        *("replay", workload_path, "--url", cluster.url, "--report", tmp_path / "report.json"),
        *("--time-scale", 0.001, "--id-suffix", ".interrupted"),
    )
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as process:
        output = b""
        while b"live programs" not in output and process.poll() is None:
            output += process.stderr.read1()
        process.send_signal(signal.SIGINT)
        process.communicate()
    assert process.returncode == 128 + signal.SIGINT
    assert json.loads((tmp_path / "report.json").read_text())["unfinished_count"] == PROGRAM_COUNT


def test_replay_reports_a_rejected_call_and_fails(cluster, programs, tmp_path):
    path = tmp_path / "oversized.jsonl"
    call = {"call_id": "c0", "depends_on": [], "parent": None, "delay_s": 0}
    calls = [call | {"new_tokens": 300_000, "output_tokens": 1}]
    program = {"program_id": "big", "tenant": "t", "arrival_s": 0, "prefix": [], "calls": calls}
    path.write_text(json.dumps(program))
    process = run_command("replay", path, "--url", cluster.url)
    assert process.returncode == 1
    assert "context_limit_exceeded" in process.stderr


def test_replay_names_an_unreachable_url(workload_path):
    with socket.socket() as bound_socket:
        bound_socket.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{bound_socket.getsockname()[1]}"
        process = run_command("replay", workload_path, "--url", url)
    assert process.returncode == 2
    assert url in process.stderr
    assert "Traceback" not in process.stderr


def test_bench_reports_every_role(tmp_path):
    process = run_command(
        *("bench", "--rate", 100, "--warmup-s", 1, "--duration-s", 5, "--workers", 1),
        *(*PROCESS_ARGUMENTS, "--report", tmp_path / "report.json"),
    )
    assert process.returncode == 0, process.stderr
    report = json.loads((tmp_path / "report.json").read_text())
    assert set(report["roles"]) == {"store", "scheduler", "engine", "gateway", "client"}
    assert report["call_count"] > 0
    assert process.stdout.splitlines()[-1].startswith("cluster CPU")


def test_bench_reports_both_apis(tmp_path):
    process = run_command(
        *("bench", "--rate", 100, "--warmup-s", 1, "--duration-s", 3, "--workers", 1),
        *(*PROCESS_ARGUMENTS, "--api", "both", "--no-finish", "--data-dir", tmp_path / "data"),
        *("--report", tmp_path / "report.json"),
    )
    assert process.returncode == 0, process.stderr
    report = json.loads((tmp_path / "report.json").read_text())
    assert [api for api, result in report.items() if result["call_count"]] == ["native", "chat"]
    assert {"API: native", "API: chat"} < set(process.stdout.splitlines())


@pytest.mark.parametrize("api", ["chat", "messages", "responses"])
def test_bench_checks_streams_of_whole_histories(tmp_path, api):
    process = run_command(
        *("bench", "--mock-servers", "--api", api, "--rate", 10, "--programs", 8),
        *("--output-tokens", 10, "--history-bytes", 30_000, "--warmup-s", 1, "--duration-s", 3),
        *("--engine-hosts", 2, "--report", tmp_path / "report.json"),
    )
    assert process.returncode == 0, process.stderr
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["call_count"] > 0 and report["roles"]["engine"]["process_count"] == 2


def test_demo_prints_a_report():
    process = run_command("demo", "--engines", 2, "--period-s", 90)
    assert process.returncode == 0, process.stderr
    assert "p99 slowdown" in process.stdout
    assert " 0 unfinished" in process.stdout
