"""One step of a scale-out run on one machine. docs/scaling.md gives the order of the steps."""

import argparse
import json
import os
import sys
from pathlib import Path

from plas.deploy.data_directory import CONFIG_FILE, write_json
from plas.deploy.launcher import encode_config
from scripts.scale_out import check, load, server, summary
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
    add("--engines-per-server", type=int, default=200)
    add("--processes-per-role", type=int, default=1)
    add("--time-scale", type=float, default=1.0)
    add("--initial-cells", type=int, required=True, dest="initial_cell_count")

    add = steps.add_parser("serve", help="run this machine's roles (servers)").add_argument
    add("--store-directory", type=Path, required=True)
    add("--ledger", action="store_true")

    add = steps.add_parser("cut", help="take the load from a workload file (clients)").add_argument
    add("workload", type=Path)
    add("--start-s", type=float, default=0.0)
    add("--end-s", type=float, required=True)

    add = steps.add_parser("load", help="replay the load (clients)").add_argument
    add("--start-at", type=float, required=True, metavar="UNIX_TIME")
    add("--stop-s", type=float, required=True, help="on the workload's clock")
    add("--api", choices=load.APIS, required=True)
    add("--history", action="store_true")

    steps.add_parser("export", help="split the ledger by client (servers)")
    steps.add_parser("share", help="serve what `export` wrote (servers)")

    add = steps.add_parser("check", help="check this client's programs (clients)").add_argument
    add("--outage", nargs="+", action="append", default=[], metavar="START END HOST")

    add = steps.add_parser("summarize", help="combine copies of DIRECTORY/results").add_argument
    add("results", type=Path, nargs="+")
    add("--window", type=float, nargs=2, required=True, metavar="UNIX_TIME", help="for CPU time")
    return parser


def configure_machine(arguments: argparse.Namespace) -> None:
    fleet = Fleet(**{field: getattr(arguments, field) for field in Fleet.__struct_fields__})
    (arguments.directory / "results").mkdir(parents=True, exist_ok=True)
    write_json(arguments.directory / "fleet.json", fleet)
    (arguments.directory / CONFIG_FILE).write_bytes(encode_config(fleet.build_config()))


def run_step(arguments: argparse.Namespace, fleet: Fleet, directory: Path) -> int:
    match arguments.step:
        case "serve":
            server.run_server(fleet, directory, arguments.store_directory, arguments.ledger)
        case "cut":
            load.cut_workload(
                fleet, arguments.workload, directory, arguments.start_s, arguments.end_s
            )
        case "load":
            timing = arguments.start_at, arguments.stop_s
            load.run_load(fleet, directory, arguments.api, *timing, arguments.history)
        case "export":
            check.export_evidence(fleet, directory)
        case "share":
            check.serve_evidence(fleet, directory)
        case "check":
            return check.check_client(fleet, directory, arguments.outage)
    return 0


def main() -> int:
    arguments = build_parser().parse_args()
    os.umask(0o077)
    if arguments.step == "configure":
        configure_machine(arguments)
    elif arguments.step == "summarize":
        print(json.dumps(summary.summarize_results(arguments.results, *arguments.window), indent=2))
    else:
        return run_step(arguments, load_fleet(arguments.directory), arguments.directory.absolute())
    return 0


if __name__ == "__main__":
    sys.exit(main())
