"""Record a fleet under load and faults, check the record, and check the checker. It needs root.

`unshare --net python -m journal.experiments.promise_check DIRECTORY --old-plas PATH`
"""

import argparse
import asyncio
import contextlib
import ctypes
import gc
import os
import shutil
import signal
import socket
import sys
from pathlib import Path

import psutil

from .check import Checker
from .planted_defects import find_undetected_rules
from .record import load_record
from .scenario import record_history

PR_SET_CHILD_SUBREAPER = 36
FAULT_TARGETS = ("db,db,db,zone,cell", "sch,sch,sch,gw", "host,host,gw,mock")
STEPS = (
    "run_load,upgrade_fleet,add_models,resize_fleet,run_load,start_surge,run_load,"
    "recover_cell,run_load,resize_fleet"
)


def run_fleet(options):
    if [name for _, name in socket.if_nameindex() if name.startswith(("eth", "en", "br"))]:
        sys.exit("run this command in a new network namespace, with `unshare --net`")
    for name in ("servers", "ledger"):
        (options.directory / name).mkdir(parents=True)
    os.chdir(options.directory)
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        asyncio.run(record_history(options))
    finally:
        while descendants := psutil.Process().children(recursive=True):
            for process in descendants:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()
            psutil.wait_procs(descendants, 1)
        for path in (*Path().glob("db*"), *Path().glob("backup*")):
            if path.is_dir():
                for log_path in path.rglob("*.log"):
                    shutil.copy(log_path, f"{path.name}-{log_path.name}")
                shutil.rmtree(path)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=lambda text: Path(text).absolute())
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--old-plas", help="the `plas` command of 0.4.0, with which the fleet starts"
    )
    parser.add_argument("--steps", default=STEPS)
    parser.add_argument(
        "--fault-targets", nargs="*", default=FAULT_TARGETS, help="one list per concurrent loop"
    )
    parser.add_argument("--retention-s", type=int, help="let programs expire")
    parser.add_argument("--step-s", type=float, default=35, help="the duration of `run_load`")
    parser.add_argument("--check-only", action="store_true", help="check an existing record")
    parser.add_argument("--plant", action="store_true", help="also plant one defect per rule")
    options = parser.parse_args()
    if not options.check_only:
        run_fleet(options)
    gc.disable()
    record = load_record(options.directory)
    checker = Checker(record)
    checker.print_report()
    undetected_rules = find_undetected_rules(record, checker) if options.plant else []
    return bool(checker.violations or undetected_rules)


sys.exit(main())
