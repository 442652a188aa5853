"""Run one swing live through plas and other routers, side by side, and simulate it for plas.

Each router has its own standalone engines and network namespace, and gets the same chat
completions without `finish`. docs/peer-benchmarks.md says how to install the routers. The exit
code is 1 if a program fails or gets a wrong answer.
"""

import argparse
import contextlib
import json
import multiprocessing
import shlex
import statistics
import subprocess
import sys
from pathlib import Path

from live_swing import LiveRun, add_arguments
from msgspec.structs import replace

from plas.bench.chaos.sandbox import enter_namespaces
from plas.bench.live.resources import measure_roles
from plas.bench.peers.deployment import Deployment, deploy_peer
from plas.bench.peers.engines import Fleet, deploy_engines
from plas.bench.peers.routers import RouterSettings
from plas.deploy.local import LocalCluster

IMPORTED_PERIODS = 12
"""The run uses only their start. A shorter import would wrap long conversations around."""
SYNTHETIC_PEERS = [
    RouterSettings(
        "vllm-router",
        "",
        program_scheduling={
            "global_queue": False,
            "paused_retention_ttl_seconds": 60,
            "token_capacity_per_dp_rank": 840_000,
        },
    )
]
RECORDED_PEERS = [
    RouterSettings("vllm-router", "", ["--policy=least_load"], program_scheduling=None),
    RouterSettings(
        "dynamo-kv",
        "",
        [
            "--router-prefill-load-scale=30",
            "--router-queue-policy=wspt",
            "--router-queue-threshold=0.5",
        ],
    ),
]


def start_plas(fleet: Fleet, directory: Path, stack: contextlib.ExitStack) -> Deployment:
    engines = stack.enter_context(deploy_engines(fleet, directory))
    options = [f"--server-url={url}" for url in engines.urls]
    options += ["--gateways=1", f"--time-scale={fleet.time_scale}"]
    cluster = stack.enter_context(LocalCluster(directory / "cluster", *options))
    processes = [("router", cluster.pid), *(("engine", child.pid) for child in engines.children)]
    return Deployment(cluster.url, processes)


def format_engine_lag(directory: Path) -> str:
    """The engines log the mean and the maximum of their event loop's lag every 10 s."""
    lines = (line for path in directory.rglob("engine-*.log") for line in path.open())
    samples = [json.loads(line) for line in lines if "mean_lag_ms" in line]
    mean_ms = statistics.fmean(sample["mean_lag_ms"] for sample in samples)
    return f"engine lag {mean_ms:.1f} ms, at most {max(item['max_lag_ms'] for item in samples):.0f}"


def measure_router(run: LiveRun, fleet: Fleet, peer: RouterSettings | None) -> None:
    """Exit with the replay's code. Without `peer`, the router is plas."""
    name = peer.name if peer else "plas"
    directory, options = run.directory / name, ["--api=chat", "--no-finish"]
    enter_namespaces("each router gets its own network")
    with contextlib.ExitStack() as stack:
        if peer is None:
            deployments = [start_plas(fleet, directory, stack)]
        elif run.arguments.traces:
            deployments = [stack.enter_context(deploy_peer(peer, fleet, directory))]
        else:  # One vllm-router runs out of CPU with that many programs.
            part = replace(fleet, engine_count=1)
            deployments = [
                stack.enter_context(deploy_peer(peer, part, directory / str(index)))
                for index in range(fleet.engine_count)
            ]
        options += [f"--url={deployment.url}" for deployment in deployments]
        options.append("--stream" if run.arguments.traces else f"--workers={len(deployments)}")
        exit_code = run.wait_for_replay(stack.enter_context(run.start_replay(name, *options)))
        usages = measure_roles(pair for item in deployments for pair in item.processes)
        figures = [f"{role} CPU {usage.cpu_s:.0f} s" for role, usage in usages.items()]
        gateway_url = None if peer else deployments[0].url
        run.print_summary(name, gateway_url, format_engine_lag(directory), *figures)
    sys.exit(exit_code)


def simulate_plas(run: LiveRun, fleet: Fleet) -> None:
    options = (f"--engines={fleet.engine_count}", f"--engine-preset={fleet.engine_preset}")
    command = run.build_run_command(
        "simulate", "simulated", "--stock-engines", "--no-finish", *options
    )
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
    print(f"plas simulated, seed {run.arguments.seed}: {run.format_score('simulated')}")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_arguments(parser, load=0.62, engine_count=8)
    add = parser.add_argument
    add(
        "--traces",
        type=Path,
        help="stream these recorded conversations on engines with a shared KV store "
        "(default: the scenario swing, without streams or a store)",
    )
    add("--python", default=sys.executable, help="interpreter that has the routers installed")
    add("--router", choices=["plas", *(peer.name for peer in RECORDED_PEERS)], help="run only this")
    add("--router-arguments", type=shlex.split, help="replaces the options of --router")
    add("--program-scheduling", type=json.loads, help="with --router-arguments, for vllm-router")
    arguments = parser.parse_args()
    has_options = arguments.router_arguments is not None
    if has_options and arguments.router in (None, "plas"):
        parser.error("--router-arguments requires --router with a router other than plas")
    if arguments.program_scheduling is not None and not has_options:
        parser.error("--program-scheduling requires --router-arguments, which can be empty")
    if arguments.router == "dynamo-kv" and not arguments.traces:
        parser.error("--router dynamo-kv requires --traces")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    run = LiveRun(arguments)
    fleet = Fleet(arguments.engines, time_scale=arguments.time_scale, engine_host_count=2)
    if arguments.traces:
        duration_option = f"--duration-s={IMPORTED_PERIODS * arguments.period_s}"
        run.write_workload("import", arguments.traces, "--swing", duration_option)
        fleet = replace(fleet, engine_preset="shared-cache-ssd")
    else:
        run.write_workload()
    peers: dict[str, RouterSettings | None] = {"plas": None}
    for peer in RECORDED_PEERS if arguments.traces else SYNTHETIC_PEERS:
        peers[peer.name] = replace(peer, python=arguments.python)
    if arguments.router_arguments is not None:
        options = (arguments.router_arguments, arguments.program_scheduling)
        peers[arguments.router] = RouterSettings(arguments.router, arguments.python, *options)
    names = [arguments.router] if arguments.router else list(peers)
    context = multiprocessing.get_context("fork")
    children = [
        context.Process(target=measure_router, args=(run, fleet, peers[name])) for name in names
    ]
    for child in children:
        child.start()
    for child in children:
        child.join()
    if "plas" in names:
        simulate_plas(run, fleet)
    return int(any(child.exitcode for child in children))


if __name__ == "__main__":
    sys.exit(main())
