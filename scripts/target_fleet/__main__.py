"""One step of a run of the target fleet on one machine. docs/scaling.md gives their order."""

import argparse
import json
import multiprocessing
import os
import resource
import sys
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import httpx
import msgspec

from plas.deploy.data_directory import CONFIG_FILE, write_json
from plas.launcher.cluster import encode_config
from scripts.scale_out.fleet import derive_key
from scripts.target_fleet import check, load, machine, summary
from scripts.target_fleet.layout import FILE_PORT, MODEL_SHARES, Layout, load_layout
from scripts.target_fleet.workload import Run

STATUS_TIMEOUT_S = 30.0


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m scripts.target_fleet", description=__doc__)
    parser.add_argument("--directory", type=Path, default=Path("target-fleet"))
    parser.add_argument("--run", default="peak", dest="name", help="the name of the load")
    steps = parser.add_subparsers(dest="step", required=True)

    add = steps.add_parser("configure", help="write the fleet's files (all machines)").add_argument
    add("--host", required=True, help="this machine, as the lists name it")
    for role in ("stores", "schedulers", "gateways", "servers", "clients"):
        add(f"--{role}", nargs="+", required=True, metavar="HOST")
    add("--server-count", type=int, default=4000)
    add("--cell-count", type=int, default=3)
    add("--shards-per-cell", type=int, default=12)
    add("--schedulers-per-cell", type=int, default=12)
    add("--gateway-count", type=int, default=36)
    add("--engine-host-count", type=int, default=54)
    add("--engines-per-shard", type=int, default=37, help="of each engine host")
    add("--workers-per-client", type=int, default=4)
    add("--server-speed", type=float, default=1.0, help="a load is relative to it")

    steps.add_parser("share", help="serve this machine's results, read-only (all machines)")
    add = steps.add_parser("serve", help="run this machine's processes (all machines)").add_argument
    add("--store-directory", type=Path, required=True)
    steps.add_parser("wait", help="return once all servers are enrolled (any machine)")

    add = steps.add_parser("measure", help="print the latest use of CPU (any machine)").add_argument
    add("--duration-s", type=float, default=30.0)

    add = steps.add_parser("plan", help="describe a load (all machines)").add_argument
    add("--conversations", required=True, dest="conversations_path", metavar="FILE")
    add("--start-at", type=float, required=True, metavar="UNIX_TIME")
    add("--load", type=float, default=0.5)
    add("--seed", type=int, default=1)
    add("--phase-s", type=float, default=1320.0, help="the swing's ramp starts at 1,440 s")
    add("--duration-s", type=float, default=1080.0)
    add("--warmup-s", type=float, default=120.0)
    add("--loss-s", type=float, help="when you will cut off the first zone")

    steps.add_parser("load", help="replay the load (clients)")
    steps.add_parser("reread", help="read every result and total again (clients)")
    steps.add_parser("split-ledgers", help="share the load's ledger lines (servers)")
    steps.add_parser("check", help="check the promises (clients)")
    add = steps.add_parser("summarize", help="combine the measurements (any machine)").add_argument
    add("--window-s", type=float, nargs=2, required=True, metavar=("START", "END"))
    steps.add_parser("summarize-checks", help="combine the verdicts (any machine)")
    add = steps.add_parser("simulate", help="print the simulated slowdowns").add_argument
    add("--shards", type=int, nargs="+", required=True, metavar="INDEX")
    return parser


def wait_for_servers(layout: Layout) -> None:
    url, engine_count = f"{layout.list_gateway_urls()[0]}/v1/cluster", 0
    headers = {"Authorization": f"Bearer {derive_key('operator')}"}
    while engine_count < layout.server_count:
        time.sleep(1.0)
        try:
            response = httpx.get(url, headers=headers, trust_env=False, timeout=STATUS_TIMEOUT_S)
            engine_count = response.raise_for_status().json()["engine_count"]
        except httpx.HTTPError as error:
            print(f"cannot read {url}: {error}", file=sys.stderr)


def run_workers(
    function: Callable[[Layout, Run, int, Path], None], layout: Layout, run: Run, directory: Path
) -> int:
    processes = []
    for index in layout.list_local_workers():
        processes.append(
            multiprocessing.Process(target=function, args=(layout, run, index, directory))
        )
        processes[-1].start()
        (directory / "pids" / f"client-{index}").write_text(str(processes[-1].pid))
    for process in processes:
        process.join()
    return any(process.exitcode for process in processes)


def run_load_step(arguments: argparse.Namespace, layout: Layout, run: Run, directory: Path) -> int:
    match arguments.step:
        case "load":
            return run_workers(load.run_worker, layout, run, directory)
        case "reread":
            return run_workers(check.reread_worker, layout, run, directory)
        case "split-ledgers":
            check.split_ledgers(layout, run, directory)
        case "check":
            return run_workers(check.check_worker, layout, run, directory)
        case "summarize":
            print(json.dumps(summary.summarize_run(layout, run, *arguments.window_s)))
        case "summarize-checks":
            files = summary.fetch_worker_files(layout, f"check-{run.name}-{{}}.json")
            print(json.dumps(summary.summarize_checks([*map(json.loads, files)])))
            files = summary.fetch_worker_files(layout, f"evidence-{run.name}-{{}}.txt")
            (directory / f"evidence-{run.name}.txt").write_bytes(b"".join(files))
        case "simulate":
            jobs = [(shard, model) for model in MODEL_SHARES for shard in arguments.shards]
            with ProcessPoolExecutor() as executor:
                simulate_pool = partial(load.simulate_pool, layout, run)
                pools = list(executor.map(simulate_pool, *zip(*jobs, strict=True)))
            write_json(directory / f"simulation-{run.name}.json", pools)
            print(json.dumps(summary.summarize_simulation(layout, pools)))
    return 0


def main() -> int:
    arguments = build_parser().parse_args()
    os.umask(0o077)
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    directory = arguments.directory.absolute()
    run_path = directory / f"run-{arguments.name}.json"
    match arguments.step:
        case "configure":
            layout = msgspec.convert(vars(arguments), Layout)
            for name in ("shared", "logs", "pids"):
                (directory / name).mkdir(parents=True, exist_ok=True)
            write_json(directory / "layout.json", layout)
            (directory / CONFIG_FILE).write_bytes(encode_config(layout.build_config()))
        case "share":
            handler = partial(SimpleHTTPRequestHandler, directory=directory / "shared")
            ThreadingHTTPServer.request_queue_size = 1024
            ThreadingHTTPServer((load_layout(directory).host, FILE_PORT), handler).serve_forever()
        case "serve":
            machine.run_machine(load_layout(directory), directory, arguments.store_directory)
        case "wait":
            wait_for_servers(load_layout(directory))
        case "measure":
            samples, now = summary.fetch_samples(load_layout(directory)), time.time()
            print(json.dumps(summary.summarize_resources(samples, now - arguments.duration_s, now)))
        case "plan":
            write_json(run_path, msgspec.convert(vars(arguments), Run))
        case _:
            run = msgspec.json.decode(run_path.read_bytes(), type=Run)
            return run_load_step(arguments, load_layout(directory), run, directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
