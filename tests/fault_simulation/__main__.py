"""Run many seeds on all cores: `python -m tests.fault_simulation --seeds 20000`."""

import argparse
import sys
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from tests.fault_simulation.cluster import Cluster
from tests.fault_simulation.resizing_cluster import ResizingCluster


def run_seed(cluster_type, policy, seed):
    try:
        return cluster_type(seed, policy).run()
    except Exception:
        print(f"seed {seed} failed:\n{traceback.format_exc(limit=-3)}", flush=True)
        return Counter(failed_seeds=1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=1000)
    parser.add_argument("--workers", type=int)
    parser.add_argument("--policy", default="plas")
    parser.add_argument("--resize", action="store_true", help="resize twice during each run")
    arguments = parser.parse_args()
    cluster_type = ResizingCluster if arguments.resize else Cluster
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    with ProcessPoolExecutor(arguments.workers) as pool:
        counts = sum(
            pool.map(partial(run_seed, cluster_type, arguments.policy), seeds, chunksize=10),
            Counter(),
        )
    failure_count = counts.pop("failed_seeds", 0)
    print(f"{len(seeds)} seeds, {counts.total()} faults, {failure_count} failures: {dict(counts)}")
    return bool(failure_count)


if __name__ == "__main__":
    sys.exit(main())
