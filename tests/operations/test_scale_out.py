"""The layout and the arithmetic of the scale-out benchmark."""

import json
from pathlib import Path

import msgspec
import pytest

from plas.bench.workload import WorkloadCall, WorkloadProgram, read_workload, write_workload
from scripts.scale_out.fleet import Fleet
from scripts.scale_out.load import HISTOGRAM_BINS_PER_OCTAVE, cut_workload
from scripts.scale_out.server import list_processes
from scripts.scale_out.summary import summarize_cpu, summarize_loads

SERVERS = [f"server{index}" for index in range(7)]
FLEET = Fleet("server1", SERVERS, ["a", "b", "c", "d"], 2, 2, 200, 1, 1.0)


def test_each_cell_has_one_store_whose_machine_runs_no_scheduler(monkeypatch):
    monkeypatch.setenv("PLAS_FLEET_SECRET", "secret")
    roles = {
        host: {
            process.role
            for process in list_processes(
                msgspec.structs.replace(FLEET, host=host), Path(), Path(), has_ledger=False
            )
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
    calls = [WorkloadCall("c0", (), None, 0.0, 1, 1)]
    programs = (WorkloadProgram(f"p{index}", "t", index, (), calls) for index in range(50))
    write_workload(tmp_path / "source.jsonl", programs)
    cut_workload(
        msgspec.structs.replace(FLEET, host="b"),
        tmp_path / "source.jsonl",
        tmp_path,
        start_s=10,
        end_s=40,
    )
    chat, native = (
        list(read_workload(tmp_path / f"workload-{api}.jsonl")) for api in ("chat", "native")
    )
    assert sorted(program.arrival_s for program in chat + native) == list(range(30))
    assert [(p.tenant, p.program_id) for p in chat] == [
        ("tenant-2", f"1.p{n}") for n in (10, 20, 30)
    ]


def test_cpu_per_call_counts_only_the_window(tmp_path):
    samples = [
        {
            "time_s": 10 * index,
            "cpu_s": {
                "gateway": 1 + index,
                "scheduler": 2 * index,
                "store": index,
                "engine": index,
            },
            "memory_mb": 1,
            "machine_cpu_percent": 50,
            "cell": {"engines": 200, "live_programs": index, "calls": 10_000 * index, "epochs": 4},
        }
        for index in range(5)
    ]
    (tmp_path / "samples.jsonl").write_text("\n".join(map(json.dumps, samples)))
    summary = summarize_cpu([tmp_path / "samples.jsonl"] * 2, start_at=10, end_at=35)
    assert (summary["calls"], summary["calls_per_s"], summary["takeovers"]) == (40_000, 2000, 0)
    assert summary["control_plane_cpu_us_per_call"] == pytest.approx(400)


def test_percentiles_are_those_of_all_clients_together():
    counts = dict.fromkeys(("calls", "programs", "failed_programs", "refused_programs"), 0)
    loads = [
        counts | {"max_lag_s": 0, "max_wait_s": 0, "short_slowdown_bins": bins}
        for bins in ({"0": 98}, {str(2 * HISTOGRAM_BINS_PER_OCTAVE): 2})
    ]
    summary = summarize_loads(loads)
    assert (summary["short_p50_slowdown"], summary["short_p99_slowdown"]) == (1, 4)
