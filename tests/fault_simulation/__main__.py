"""Run many seeds on all cores: `python -m tests.fault_simulation --seeds 20000`."""

import argparse
import logging
import sys
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from tests.fault_simulation.cluster import Cluster
from tests.fault_simulation.fleet.bursts import BurstScenario, ServerBurstScenario
from tests.fault_simulation.fleet.classes import ModelClassScenario
from tests.fault_simulation.fleet.containment import ContainmentScenario
from tests.fault_simulation.fleet.erasure import ModelErasureScenario, ServerErasureScenario
from tests.fault_simulation.fleet.models import ModelFleetScenario
from tests.fault_simulation.fleet.outages import OutageScenario
from tests.fault_simulation.fleet.recovery import RecoveryScenario
from tests.fault_simulation.fleet.scenario import FleetScenario
from tests.fault_simulation.fleet.servers import ServerFleetScenario
from tests.fault_simulation.fleet.session_recovery import SessionRecoveryScenario
from tests.fault_simulation.fleet.shared_store import SharedStoreScenario
from tests.fault_simulation.fleet.sharing import SharingScenario, SharingServerScenario
from tests.fault_simulation.fleet.subagents import SubagentScenario
from tests.fault_simulation.resizing_cluster import ResizingCluster


def run_seed(scenario_type, policy, seed):
    scenario = scenario_type(seed, policy)

    def add_process(record):
        record.node = scenario.simulation.running_process or "operator"
        record.now = time.monotonic()
        return True

    for handler in logging.root.handlers:
        handler.filters = [add_process]
    try:
        return scenario.run()
    except Exception:
        print(f"seed {seed} failed:\n{traceback.format_exc(limit=-3)}", flush=True)
        return Counter(failed_seeds=1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=1000)
    parser.add_argument("--workers", type=int)
    parser.add_argument("--policy", default="plas")
    parser.add_argument("--verbose", action="store_true", help="with --fleet, print all logs")
    scenarios = parser.add_mutually_exclusive_group()
    for option, scenario_type, description in (
        ("--resize", ResizingCluster, "resize twice during each run"),
        ("--fleet", FleetScenario, "run whole processes, with retention, resizes and backups"),
        ("--bursts", BurstScenario, "like --fleet, with a burst, and a ceiling on each event"),
        ("--server-bursts", ServerBurstScenario, "like --bursts, with hosts of servers too"),
        ("--subagents", SubagentScenario, "like --fleet, with sessions that have long subagents"),
        ("--recovery", RecoveryScenario, "replace stores of a fleet, and crash its recoveries"),
        ("--session-recovery", SessionRecoveryScenario, "like --recovery, with sessions"),
        ("--server-fleet", ServerFleetScenario, "like --fleet, with servers behind the adapter"),
        ("--model-fleet", ModelFleetScenario, "like --fleet, with three models and a rollout"),
        ("--classes", ModelClassScenario, "like --model-fleet, with batch programs too"),
        ("--model-erasure", ModelErasureScenario, "like --model-fleet, with deleted responses"),
        ("--server-erasure", ServerErasureScenario, "like --server-fleet, with deleted responses"),
        ("--outage-fleet", OutageScenario, "like --fleet, with outages of whole cells"),
        ("--exceptions", ContainmentScenario, "inject exceptions into a fleet of servers"),
        ("--sharing", SharingScenario, "like --fleet, with engines that serve several cells"),
        ("--server-sharing", SharingServerScenario, "like --sharing, with servers"),
        ("--shared-store", SharedStoreScenario, "--server-sharing and --classes, with a KV store"),
    ):
        scenarios.add_argument(
            option, dest="scenario", action="store_const", const=scenario_type, help=description
        )
    arguments = parser.parse_args()
    if arguments.verbose:
        logging.basicConfig(level=logging.DEBUG, format="%(now)8.3f %(node)-12s %(message)s")
    else:
        logging.disable(logging.WARNING)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    run = partial(run_seed, arguments.scenario or Cluster, arguments.policy)
    with ProcessPoolExecutor(arguments.workers) as pool:
        counts = sum(pool.map(run, seeds), Counter())
    failure_count = counts.pop("failed_seeds", 0)
    print(f"{len(seeds)} seeds, {counts.total()} faults, {failure_count} failures: {dict(counts)}")
    return bool(failure_count)


if __name__ == "__main__":
    sys.exit(main())
