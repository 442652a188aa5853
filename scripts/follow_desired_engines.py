"""Resize a running `plas up` as `plas simulate --autoscale` resizes a simulated fleet.

It prints the model time, the desired engines, and the engines that are paid for and that serve.
"""

import argparse
import itertools
import math
import re
import subprocess
import time
from collections import deque
from pathlib import Path

from plas.bench.simulator.engines import Autoscaler
from plas.bench.simulator.timeline import SAMPLE_INTERVAL_S
from plas.deploy.status_client import create_status_client, fetch_cluster_status
from plas.runtime.children import PLAS_COMMAND


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", default="http://127.0.0.1:8000")
    parser.add_argument("--data-dir", type=Path, default=Path("plas-data"))
    parser.add_argument("--start-s", type=float, default=60.0, help="start time of an engine")
    arguments = parser.parse_args()
    client = create_status_client(None, None)
    cluster = fetch_cluster_status(client, arguments.url)
    serving_count, time_scale = cluster["engine_count"], cluster["time_scale"]
    window_length = math.ceil(arguments.start_s / SAMPLE_INTERVAL_S) + 1
    # An engine serves once every target of the last `start_s` has included it.
    targets = deque([serving_count] * window_length, maxlen=window_length)
    autoscaler, started_at = Autoscaler(), time.monotonic()
    for time_s in itertools.count(SAMPLE_INTERVAL_S, SAMPLE_INTERVAL_S):
        time.sleep(max(started_at + time_s / time_scale - time.monotonic(), 0.0))
        metrics = client.get(f"{arguments.url}/metrics").raise_for_status().text
        match = re.search(r"^plas_desired_engines\S* (\S+)$", metrics, re.MULTILINE)
        desired_count = float(match[1]) if match else serving_count
        targets.append(autoscaler.update_target(desired_count))
        if min(targets) != serving_count:
            serving_count = min(targets)
            options = [f"--data-dir={arguments.data_dir}", f"--engines={serving_count}"]
            subprocess.run(
                [*PLAS_COMMAND, "resize", *options], check=True, stdout=subprocess.DEVNULL
            )
        print(f"{time_s:.0f} {desired_count:.0f} {targets[-1]} {serving_count}", flush=True)


if __name__ == "__main__":
    main()
