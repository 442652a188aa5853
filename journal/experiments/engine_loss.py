"""Lose a tenth of the engines for good in the middle of the scored peak of `swing`.

    python journal/experiments/engine_loss.py DIR --seed 1
    python journal/experiments/engine_loss.py CONTROL_DIR --seed 1 --control

Each run takes about 8 minutes, prints the replay's report, and checks the promises.
"""

import argparse
import subprocess
import sys
import time
from pathlib import Path

from plas.bench.chaos.nodes import Nodes
from plas.bench.history import HistoryWriter, Outage
from plas.deploy.local import LocalCluster

HOST_COUNT = 10
LOSS_AT_S = 2400 + 1440 + 240 + 240
START_DELAY_S = 10.0
FAILOVER_S = 3.0


def build_command(*arguments: object) -> list[str]:
    return [sys.executable, "-m", "plas", *map(str, arguments)]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--control", action="store_true", help="lose no engine")
    parser.add_argument("--engines", type=int, default=20)
    parser.add_argument("--time-scale", type=float, default=16.0)
    parser.add_argument("--periods", type=float, default=2.0, help="2.6 adds the next trough")
    arguments = parser.parse_args()
    directory = arguments.directory
    directory.mkdir(parents=True)
    workload, history, outages = (directory / f"{n}.jsonl" for n in ("swing", "history", "outages"))
    generate = build_command("workload", "generate", "swing", "--engines", arguments.engines)
    subprocess.run(
        [
            *generate,
            f"--periods={arguments.periods}",
            f"--seed={arguments.seed}",
            f"--output={workload}",
        ],
        check=True,
    )
    options = [
        "--engines",
        arguments.engines,
        "--engine-hosts",
        HOST_COUNT,
        "--time-scale",
        arguments.time_scale,
    ]
    with LocalCluster(directory / "cluster", *options, "--store=postgres", "--ledger") as cluster:
        nodes, start_at = Nodes(cluster), time.time() + START_DELAY_S
        replay = build_command("replay", workload, "--url", cluster.url, "--start-at", start_at)
        replay += [f"--history={history}", f"--report={directory / 'report.json'}"]
        replay += ["--score-until-s=4800", f"--programs-out={directory / 'programs.jsonl'}"]
        with subprocess.Popen(replay) as process, nodes.suspend_restarts():
            with HistoryWriter(outages) as writer:
                if not arguments.control:
                    time.sleep(start_at + LOSS_AT_S / arguments.time_scale - time.time())
                    host, now = nodes.list_nodes("engine")[0], time.time()
                    host.kill()
                    writer.write(
                        Outage("kill", host.name, now, now + FAILOVER_S, (f"{host.name}/",))
                    )
            process.wait()
        check = build_command("check", history, outages, "--url", cluster.url)
        result = subprocess.run([*check, f"--ledger={cluster.data_dir / 'ledger'}"], check=False)
    return process.returncode or result.returncode


if __name__ == "__main__":
    sys.exit(main())
