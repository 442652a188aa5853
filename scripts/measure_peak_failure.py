"""Run `swing` live, and lose a tenth of the engines and two schedulers in the scored peak.

The engines crash, and restart with empty caches after an eighth of a period (300 s). Meanwhile the
owner of the shard is killed twice. The exit code is 1 if a program fails or the checker
finds a violated promise. A run takes about 20 minutes on 8 cores.
"""

import argparse
import contextlib
import signal
import subprocess
import sys
import time
from collections.abc import Iterator

from live_swing import LiveRun, add_arguments, build_command

from plas.bench.chaos.nodes import Nodes, wait_until
from plas.bench.history import HistoryWriter, Outage
from plas.deploy.local import LocalCluster

HOST_COUNT = 10
# In periods. The scored peak lasts from 1.7 to 1.9.
ENGINES_STOP_AT, ENGINES_START_AT = 1.7375, 1.8625
SCHEDULER_KILL_TIMES = (1.7625, 1.8125)
ENGINE_FAILOVER_S = 3.0
"""Wall seconds after the engines' crash for which the checker excuses a wait."""


@contextlib.contextmanager
def stop_engine_host(nodes: Nodes, outages: HistoryWriter) -> Iterator[None]:
    """Kill a host, and pause the process that replaces it before it has connected."""
    host, now = nodes.list_nodes("engine")[0], time.time()
    outages.write(Outage("kill", host.name, now, now + ENGINE_FAILOVER_S, (f"{host.name}/",)))
    host.kill()
    wait_until(lambda: nodes.list_nodes("engine")[0].pid != host.pid, f"{host.name} is restarted")
    replacement = nodes.list_nodes("engine")[0]
    replacement.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        replacement.send_signal(signal.SIGCONT)


def kill_owner(nodes: Nodes, outages: HistoryWriter) -> None:
    def has_new_owner() -> bool:
        status = nodes.fetch_status()
        return not status["unavailable_shard_count"] and status["shards"][0]["epoch"] > epoch

    status = nodes.fetch_status()
    epoch, [owner] = status["shards"][0]["epoch"], nodes.list_targets("scheduler")
    started_at = time.time()
    owner.kill()
    wait_until(has_new_owner, "the shard has a new owner")
    outages.write(Outage("kill", owner.name, started_at, time.time()))
    print(
        f"killed {owner.name} with {status['engine_count']} engines and "
        f"{status['live_program_count']} live programs; "
        f"the takeover took {time.time() - started_at:.1f} wall s",
        flush=True,
    )


def inject_faults(run: LiveRun, nodes: Nodes, outages: HistoryWriter) -> None:
    period_s = run.arguments.period_s
    run.sleep_until(ENGINES_STOP_AT * period_s)
    with stop_engine_host(nodes, outages):
        for kill_at in SCHEDULER_KILL_TIMES:
            run.sleep_until(kill_at * period_s)
            kill_owner(nodes, outages)
        run.sleep_until(ENGINES_START_AT * period_s)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_arguments(parser, load=0.55, engine_count=20)
    run = LiveRun(parser.parse_args())
    run.write_workload()
    history_path, outages_path = run.directory / "history.jsonl", run.directory / "outages.jsonl"
    options = [f"--engines={run.arguments.engines}", f"--engine-hosts={HOST_COUNT}", "--ledger"]
    options += ["--gateways=1", "--schedulers=2", "--shards=1"]
    options += [f"--time-scale={run.arguments.time_scale}"]
    with LocalCluster(run.directory / "cluster", *options) as cluster:
        with (
            run.start_replay("plas", f"--url={cluster.url}", f"--history={history_path}") as replay,
            HistoryWriter(outages_path) as outages,
        ):
            inject_faults(run, Nodes(cluster), outages)
            replay_code = run.wait_for_replay(replay)
        run.print_summary("plas", cluster.url)
        command = build_command("check", history_path, outages_path, f"--url={cluster.url}")
        command += [f"--ledger={cluster.data_dir / 'ledger'}"]
        command += [f"--report={run.directory / 'verdict.json'}"]
        return subprocess.run(command, check=False).returncode or replay_code


if __name__ == "__main__":
    sys.exit(main())
