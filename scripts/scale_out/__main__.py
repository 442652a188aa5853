"""One step of a scale-out run on one machine. journal/scale-out.md gives the steps' order."""

import argparse
import json
import os
import resource
import sys
from pathlib import Path

from plas.deploy.data_directory import CONFIG_FILE, write_json
from plas.launcher.cluster import encode_config
from scripts.scale_out import check, load, records, server, summary
from scripts.scale_out.fleet import Fleet, load_fleet


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m scripts.scale_out", description=__doc__)
    parser.add_argument("--directory", type=Path, default=Path("scale-out"), help="of this run")
    steps = parser.add_subparsers(dest="step", required=True)

    add = steps.add_parser("configure", help="write the fleet's files (all machines)").add_argument
    add("--host", required=True, help="this machine, as the lists name it")
    add("--servers", nargs="+", required=True, metavar="HOST")
    add("--clients", nargs="+", required=True, metavar="HOST")
    add("--cells", type=int, required=True, dest="cell_count")
    add("--initial-cells", type=int, required=True, dest="initial_cell_count")
    add("--engines-per-server", type=int, default=8)
    add("--processes-per-role", type=int, default=1)
    add("--time-scale", type=float, default=2.0)
    add("--duration-s", type=float, default=600.0, help="of the arrivals, in model seconds")
    add("--fault-s", type=float, default=440.0, help="no fault comes before this model time")

    steps.add_parser("share", help="serve this machine's records (all machines)")
    add = steps.add_parser("serve", help="run this machine's roles (servers)").add_argument
    add("--store-directory", type=Path, required=True)
    steps.add_parser("generate", help="write this client's workload (clients)")
    steps.add_parser("wait", help="return once this machine's cell serves (clients)")

    add = steps.add_parser("load", help="replay the workload (clients)").add_argument
    add("--start-at", type=float, required=True, metavar="UNIX_TIME")
    add("--api", choices=load.APIS, required=True)
    steps.add_parser("check", help="check this client's programs (clients)")

    add = steps.add_parser("summarize", help="combine all machines' results (any)").add_argument
    add("--start-at", type=float, required=True, metavar="UNIX_TIME")
    add = steps.add_parser("simulate", help="print the slowdown of simulated cells").add_argument
    add("--cells", type=int, default=32, dest="cell_count")
    return parser


def configure_machine(arguments: argparse.Namespace) -> None:
    fleet = Fleet(**{field: getattr(arguments, field) for field in Fleet.__struct_fields__})
    (arguments.directory / "results").mkdir(parents=True, exist_ok=True)
    write_json(arguments.directory / "fleet.json", fleet)
    (arguments.directory / CONFIG_FILE).write_bytes(encode_config(fleet.build_config()))


def run_step(arguments: argparse.Namespace, fleet: Fleet, directory: Path) -> int:
    match arguments.step:
        case "share":
            records.serve_records(fleet, directory)
        case "serve":
            server.run_server(fleet, directory, arguments.store_directory)
        case "generate":
            load.write_client_workload(fleet, directory)
        case "wait":
            fleet.wait_for_cell()
        case "load":
            load.run_load(fleet, directory, arguments.api, arguments.start_at)
        case "check":
            return check.check_client(fleet, directory)
        case "summarize":
            results = records.fetch_results(fleet)
            write_json(directory / "all-results.json", results)
            print(json.dumps(summary.summarize_results(fleet, results, arguments.start_at)))
        case "simulate":
            bins = load.simulate_cells(fleet, arguments.cell_count)
            print(json.dumps(summary.summarize_slowdowns(bins)))
    return 0


def main() -> int:
    arguments = build_parser().parse_args()
    os.umask(0o077)
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    if arguments.step == "configure":
        configure_machine(arguments)
        return 0
    return run_step(arguments, load_fleet(arguments.directory), arguments.directory.absolute())


if __name__ == "__main__":
    sys.exit(main())
