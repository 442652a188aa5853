"""The parts of the peer benchmarks that need no peer router."""

import json
import os
import re
import socket
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest

from plas.bench.peers.conversations import generate_conversations
from plas.bench.peers.cpu import Measurement, format_measurements, measure_cpu
from plas.bench.peers.deployment import deploy_peer
from plas.bench.peers.engines import Fleet
from plas.bench.peers.routers import RouterSettings, build_router_command
from plas.bench.workload import validate_calls, write_workload
from plas.protocol.cost_model import DEFAULT_COST_MODEL
from plas.runtime.config import ConfigError

MISSING_ROUTER = RouterSettings("sglang-router", "/nonexistent/python")
FLEET = Fleet(2, "small-cache", 50.0, 1)


@pytest.mark.parametrize("prompt_tokens", [701, 2000, 60_000, 250_000])
def test_conversations_have_the_requested_mean_prompt(prompt_tokens: int):
    program = next(generate_conversations(prompt_tokens, 10.0, 1.0, seed=0))
    validate_calls(program)
    context_tokens = sum(part.tokens for part in program.prefix)
    prompt_sizes = []
    for call in program.calls:
        prompt_sizes.append(context_tokens + call.new_tokens)
        context_tokens += call.new_tokens + call.output_tokens
    assert sum(prompt_sizes) / len(prompt_sizes) == prompt_tokens


def test_vllm_router_gets_the_cost_model_in_wall_time():
    command = build_router_command(
        RouterSettings("vllm-router", "python"), ["http://127.0.0.1:1"], 2, 3, 1_000_000, 4.0
    )
    assert command[command.index("--host") + 1] == "127.0.0.1"
    scheduling = json.loads(command[command.index("--program-scheduling-config-json") + 1])
    model = scheduling["prefill_cost_model"]
    predicted_s = (
        model["intercept_seconds"]
        + model["linear_seconds_per_1k_tokens"] * 40
        + model["quadratic_seconds_per_1k_tokens_squared"] * 40**2
    )
    prefill_s = DEFAULT_COST_MODEL.compute_prefill_us(0, 40_000) / 1e6
    assert predicted_s * 4 == pytest.approx(DEFAULT_COST_MODEL.step_overhead_s + prefill_s)
    assert scheduling["metrics_interval_seconds"] == 0.25


def test_vllm_router_can_run_without_program_scheduling():
    router = RouterSettings("vllm-router", "python", ["--policy=least_load"], None)
    command = build_router_command(router, ["http://127.0.0.1:1"], 2, 3, 1_000_000, 4.0)
    assert not any("program-scheduling" in argument for argument in command)
    assert command.index("--policy=least_load") > command.index("--policy")


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces require root")
def test_router_comparison_scores_plas_live_and_simulated(tmp_path: Path):
    traces_path = tmp_path / "traces.jsonl"
    write_workload(traces_path, generate_conversations(2000, 1.0, 30.0, seed=0))
    script_path = Path(__file__).parents[2] / "scripts" / "compare_routers.py"
    command = [sys.executable, str(script_path), str(tmp_path / "run"), f"--traces={traces_path}"]
    command += ["--router=plas", "--seed=1", "--engines=2", "--load=0.2", "--period-s=40"]
    command += ["--time-scale=4", "--window", "0", "0.5", "1.2"]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    live_line, simulated_line = output.splitlines()
    assert "; 0 failed;" in live_line and "engine lag" in live_line
    live_counts, simulated_counts = re.findall(r"of ([1-9]\d*) \((\d+) unscored", output)
    assert live_counts == simulated_counts and simulated_line.startswith("plas simulated")


def test_missing_router_is_named(tmp_path: Path):
    with (
        pytest.raises(ConfigError, match=r"sglang-router did not start.*/nonexistent/python"),
        deploy_peer(MISSING_ROUTER, FLEET, tmp_path),
    ):
        pass


def test_cpu_of_plas_is_measured_by_role(tmp_path: Path):
    path = tmp_path / "small.jsonl"
    summary = write_workload(path, generate_conversations(2000, 2.0, 20.0, seed=0))
    measurement = measure_cpu(path, "chat", MISSING_ROUTER, FLEET, worker_count=1)
    assert measurement.call_count == summary.call_count
    assert measurement.cpu_us_per_call.keys() == {"gateway", "scheduler", "engine", "store"}


def test_ratio_leaves_out_the_store_and_matches_the_streaming_mode():
    plas_us = {"gateway": 100.0, "scheduler": 50.0, "store": 999.0, "engine": 999.0}
    table = format_measurements(
        [
            Measurement("w", "peer", 1, 1.0, {"router": 300.0, "engine": 999.0}),
            Measurement("w", "peer-stream", 1, 1.0, {"router": 600.0}),
            Measurement("w", "native", 1, 1.0, plas_us),
            Measurement("w", "chat-stream", 1, 1.0, plas_us),
        ]
    )
    *_, native_row, stream_row = table.splitlines()
    assert "0.50" in native_row
    assert "0.25" in stream_row


def test_dynamo_is_not_started_on_a_reachable_host(tmp_path: Path, monkeypatch):
    addresses = {"eth0": [SimpleNamespace(family=socket.AF_INET)]}
    monkeypatch.setattr("psutil.net_if_addrs", lambda: addresses)
    router = RouterSettings("dynamo-kv", "/nonexistent/python")
    with pytest.raises(ConfigError, match="listen on eth0"), deploy_peer(router, FLEET, tmp_path):
        pass
