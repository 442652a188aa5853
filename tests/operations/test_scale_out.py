"""The layout and the arithmetic of the scale-out benchmark."""

import json
from pathlib import Path

import msgspec
import pytest

from plas.bench.outcomes import ProgramOutcome
from plas.bench.workload import read_workload
from scripts.scale_out.fleet import Fleet
from scripts.scale_out.load import count_short_slowdowns, write_client_workload
from scripts.scale_out.records import LedgerIndex
from scripts.scale_out.server import list_processes
from scripts.scale_out.summary import summarize_cpu, summarize_slowdowns

SERVERS = [f"server{index}" for index in range(7)]
FLEET = Fleet("server1", SERVERS, ["a", "b", "c", "d"], 2, 2, 200, 1, 1.0, 30.0, 20.0)


def test_each_cell_has_one_store_whose_machine_runs_no_scheduler(monkeypatch):
    monkeypatch.setenv("PLAS_FLEET_SECRET", "secret")
    roles = {
        host: {
            process.role
            for process in list_processes(msgspec.structs.replace(FLEET, host=host), Path(), Path())
        }
        for host in SERVERS
    }
    assert [roles[host] for host in SERVERS[:2]] == [{"store", "engine"}] * 2
    assert [roles[host] for host in SERVERS[2:]] == [{"engine", "scheduler", "gateway"}] * 5
    config = FLEET.build_config()
    assert (config.shard_count, config.cells[1].schedulers) == (
        12,
        ["server3:7100", "server5:7100"],
    )


def test_a_client_keeps_its_interval_and_sends_a_tenth_as_chat(tmp_path):
    write_client_workload(msgspec.structs.replace(FLEET, host="b", engines_per_server=8), tmp_path)
    chat, native = (
        list(read_workload(tmp_path / f"workload-{api}.jsonl")) for api in ("chat", "native")
    )
    programs = sorted(chat + native, key=lambda program: program.arrival_s)
    assert len(programs) > 20
    assert 0 <= programs[0].arrival_s < programs[-1].arrival_s <= FLEET.duration_s
    assert chat == programs[::10]
    assert {(p.tenant, p.program_id.partition(".")[0]) for p in programs} == {("tenant-2", "1")}


def test_cpu_per_call_counts_only_the_window_and_skips_a_reset():
    samples = [
        {
            "time_s": 10 * index,
            "cpu_s": {"gateway": 1 + index, "scheduler": 2 * index, "store": index, "engine": 0},
            "machine_cpu_percent": 50,
            "cell": {"engines": 200, "live_programs": index, "calls": calls, "epochs": 4},
        }
        for index, calls in enumerate((0, 100, 10_100, 50, 10_050, 99_000))
    ]
    summary = summarize_cpu([samples] * 2, start_at=10, end_at=45)
    assert (summary["calls_per_s"], summary["takeovers"]) == (2000, 0)
    assert summary["control_plane_cpu_us_per_call"] == pytest.approx(400)


def test_percentiles_are_those_of_all_clients_together():
    def build_outcome(arrival_s, finish_s):
        return ProgramOutcome("p", "t", arrival_s, 1.0, 1.0, 3, finish_s)

    clients = [
        [build_outcome(0, 1)] * 98,
        [build_outcome(15, 19)] * 2,
        [build_outcome(16, None)] * 2,
    ]
    histograms = [json.loads(json.dumps(count_short_slowdowns(FLEET, item))) for item in clients]
    assert summarize_slowdowns(histograms) == {
        "before_faults": {"programs": 100, "unfinished": 0, "p50": 1, "p99": 4},
        "whole_run": {"programs": 102, "unfinished": 2, "p50": 1, "p99": None},
    }


def test_ledger_index_returns_each_complete_line_of_a_client_once(tmp_path):
    def build_line(program_id):
        fields = dict.fromkeys(("attempt", "time_unix_s", "decode_tokens", "service_us"), 1)
        fields |= dict.fromkeys(("tenant", "call_id", "engine"), "x")
        return json.dumps(fields | {"program_id": program_id}) + "\n"

    first, other, last = map(build_line, ("1.a", "10.a", "1.b"))
    index, path = LedgerIndex(tmp_path), tmp_path / "host.jsonl"
    path.write_text(first + other + last[:10])
    assert index.read_lines("1") == first
    path.write_text(first + other + last)
    assert (index.read_lines("1"), index.read_lines("10")) == (first + last, other)
