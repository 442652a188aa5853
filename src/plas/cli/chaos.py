"""Inject faults into a local cluster under load, and check the promises.

Faults come one at a time, in an order that --seed fixes. Afterwards every call is read again. The
report has the longest stall for each kind of fault, and the exit code is 1 after a violation.
Network and disk faults require root, and stay in namespaces and cgroups that this command creates.
"""

import argparse
import contextlib
import shutil
import signal
import tempfile
import time
from pathlib import Path

from plas.bench.chaos.faults import FAULTS, select_faults
from plas.bench.chaos.load import run_probes
from plas.bench.chaos.run import ChaosSettings, run_chaos
from plas.bench.checker.verdict import publish_verdict
from plas.bench.scenarios.generator import GeneratedWorkload
from plas.bench.workload import scan_workload, write_workload
from plas.cli.options import (
    parse_non_negative_float,
    parse_non_negative_int,
    parse_output_path,
    parse_positive_float,
    parse_positive_int,
    parse_url,
)
from plas.client import PlasError
from plas.runtime.config import ConfigError

PROCESS_COUNTS = {"--gateways": 2, "--schedulers": 2, "--shards": 2, "--engine-hosts": 4}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--store", choices=("sqlite", "postgres"), default="sqlite", help="default: %(default)s")
    add(
        "--faults",
        type=lambda text: text.split(","),
        default=["*"],
        metavar="PATTERN,...",
        help=f"kinds of fault, with * as a wildcard (default: all): {', '.join(FAULTS)}",
    )
    add(
        "--fault-count",
        type=parse_positive_int,
        metavar="N",
        help="default: one of each selected kind",
    )
    add("--seed", type=parse_non_negative_int, default=0, help="default: %(default)s")
    add(
        "--workload",
        type=Path,
        metavar="FILE",
        help="the load; the faults end with it (default: `swing` at its reference load)",
    )
    for option, default in {"--engines": 16, **PROCESS_COUNTS}.items():
        add(
            option,
            type=parse_positive_int,
            default=default,
            metavar="N",
            help="default: %(default)s",
        )
    add("--time-scale", type=parse_positive_float, default=4.0, metavar="X", help="default: 4")
    for option, default_s, description in (
        ("--warmup-s", 10.0, "wall time before the first fault"),
        ("--gap-s", 2.0, "mean wall time from a recovery to the next fault"),
    ):
        add(
            option,
            type=parse_non_negative_float,
            default=default_s,
            metavar="S",
            help=f"{description} (default: %(default)s)",
        )
    add(
        "--data-dir",
        type=Path,
        metavar="DIR",
        help="new or empty directory that keeps the cluster, its logs, the ledgers and the "
        "histories (default: a temporary one, which is kept only after a violation)",
    )
    add("--report", type=parse_output_path, metavar="FILE", help="write the verdict as JSON")
    probing = parser.add_argument_group(
        "probing a cluster whose faults you inject yourself",
        "Only run the probes, until SIGINT or SIGTERM. `plas check` reports their stalls.",
    )
    probing.add_argument(
        "--probe", type=parse_url, action="append", metavar="URL", help="a gateway; can be repeated"
    )
    probing.add_argument("--history", type=parse_output_path, metavar="FILE", help="their history")


def _probe_cluster(urls: list[str], history_path: Path) -> int:
    try:
        with run_probes(urls, history_path) as probes, contextlib.suppress(KeyboardInterrupt):
            while not probes.is_stopping:
                time.sleep(0.1)
    except* PlasError as errors:
        raise ConfigError(f"cannot probe {urls[0]}: {errors.exceptions[0]}") from None
    return 0


def _create_directory(requested: Path | None) -> Path:
    if requested is None:
        return Path(tempfile.mkdtemp(prefix="plas-chaos-"))
    try:
        requested.mkdir(parents=True, exist_ok=True)
        if any(requested.iterdir()):
            raise ConfigError(f"--data-dir {requested} is not empty, and faults destroy its data")
    except OSError as error:
        raise ConfigError(f"cannot use --data-dir {requested}: {error}") from error
    return requested.absolute()


def _generate_swing(arguments: argparse.Namespace, directory: Path) -> Path:
    workload = GeneratedWorkload("swing", arguments.engines, seed=arguments.seed)
    path = directory / "workload.jsonl"
    write_workload(path, workload.generate_programs(), workload.metadata)
    return path


def run(arguments: argparse.Namespace) -> int:
    # Unwinding undoes the active fault, which could otherwise leave processes stopped for good.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if bool(arguments.probe) != bool(arguments.history):
        raise ConfigError("--probe requires --history, and --history requires --probe")
    if arguments.probe:
        return _probe_cluster(arguments.probe, arguments.history)
    faults = select_faults(arguments.faults, arguments.store == "postgres")
    if arguments.workload and scan_workload(arguments.workload).program_count < 2:
        raise ConfigError(f"--workload {arguments.workload} needs a program for each of two APIs")
    directory = _create_directory(arguments.data_dir)
    up_arguments: list[object] = []
    for option in ("--store", "--engines", "--time-scale", *PROCESS_COUNTS):
        up_arguments += [option, getattr(arguments, option[2:].replace("-", "_"))]
    settings = ChaosSettings(
        directory=directory,
        workload_path=arguments.workload or _generate_swing(arguments, directory),
        up_arguments=up_arguments,
        faults=faults,
        fault_count=arguments.fault_count or len(faults),
        seed=arguments.seed,
        warmup_s=arguments.warmup_s,
        gap_s=arguments.gap_s,
    )
    print(f"running in {directory}", flush=True)
    verdict = run_chaos(settings)
    publish_verdict(verdict, arguments.report)
    if arguments.data_dir is None and not verdict.violations:
        shutil.rmtree(directory)
    return int(bool(verdict.violations))
