"""Run `swing` live through plas and through vllm-router, each on its own standalone engines.

Both get the same chat completions, without `finish`, at the same time. vllm-router 0.2.0 must be
importable, and has the settings of docs/peer-benchmarks.md. A run takes 19 minutes on 8 cores.
"""

import argparse
import contextlib
import sys

from live_swing import LiveRun, parse_arguments

from plas.bench.peers.deployment import deploy_peer
from plas.bench.peers.engines import Fleet, deploy_engines
from plas.bench.peers.routers import RouterSettings
from plas.deploy.local import LocalCluster

PROGRAM_SCHEDULING = {
    "global_queue": False,
    "paused_retention_ttl_seconds": 60,
    "token_capacity_per_dp_rank": 840_000,
}


def start_plas(run: LiveRun, stack: contextlib.ExitStack) -> list[str]:
    fleet = Fleet(run.arguments.engines, time_scale=run.arguments.time_scale, engine_host_count=2)
    engines = stack.enter_context(deploy_engines(fleet, run.directory / "engines"))
    options = [f"--server-url={url}" for url in engines.urls]
    options += ["--gateways=1", f"--time-scale={fleet.time_scale}"]
    return [stack.enter_context(LocalCluster(run.directory / "cluster", *options)).url]


def start_vllm_routers(run: LiveRun, stack: contextlib.ExitStack) -> list[str]:
    """One router for all engines runs out of CPU, so each engine gets its own."""
    router = RouterSettings("vllm-router", sys.executable, program_scheduling=PROGRAM_SCHEDULING)
    fleet = Fleet(1, time_scale=run.arguments.time_scale)
    return [
        stack.enter_context(deploy_peer(router, fleet, run.directory / f"vllm-router-{index}")).url
        for index in range(run.arguments.engines)
    ]


ROUTERS = {"plas": start_plas, "vllm-router": start_vllm_routers}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--router", choices=ROUTERS, help="run only this one")
    run = parse_arguments(parser, load=0.62, engine_count=8)
    names = [run.arguments.router] if run.arguments.router else list(ROUTERS)
    with contextlib.ExitStack() as stack:
        urls_by_name = {name: ROUTERS[name](run, stack) for name in names}
        replays = []
        for name, urls in urls_by_name.items():
            options = ["--api=chat", "--no-finish", f"--workers={len(urls)}"]
            options += [f"--url={url}" for url in urls]
            replays.append(stack.enter_context(run.start_replay(name, *options)))
        exit_codes = [run.wait_for_replay(replay) for replay in replays]
        for name, urls in urls_by_name.items():
            run.print_summary(name, urls[0] if name == "plas" else None)
    return max(exit_codes)


if __name__ == "__main__":
    sys.exit(main())
