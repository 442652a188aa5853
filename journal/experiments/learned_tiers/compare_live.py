"""Replay a workload through plas on servers with a tier, and simulate the same workload.

It prints what plas has learned of the tiers, and the scores of both runs.
"""

import argparse
import json
import subprocess
from pathlib import Path

import httpx

from plas.bench.peers.engines import Fleet, deploy_engines
from plas.deploy.local import LocalCluster
from plas.runtime.children import PLAS_COMMAND


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("workload")
    add("directory", type=Path)
    add("--engines", type=int, default=8)
    add("--engine-preset", default="shared-cache-ssd")
    add("--time-scale", type=float, default=4.0)
    add("--vllm", help="the `vllm` executable, in place of standalone engines")
    add("--stream", action="store_true")
    add("--window-s", type=float, nargs=3, default=(1200, 2400, 3000), help="from, until and stop")
    arguments = parser.parse_args()
    directory, time_scale = arguments.directory, arguments.time_scale
    names = ("score-from-s", "score-until-s", "stop-s")
    common = [f"--{name}={value}" for name, value in zip(names, arguments.window_s, strict=True)]
    common += [arguments.workload, "--no-finish"]

    def run_plas(name: str, *options: str) -> None:
        outputs = (f"--report={directory / name}.json", f"--programs-out={directory / name}.jsonl")
        with (directory / f"{name}.log").open("w") as log:
            command = [*PLAS_COMMAND, name, *common, *outputs, *options]
            subprocess.run(command, stdout=log, stderr=log, check=False)
        report = json.loads((directory / f"{name}.json").read_text())
        fields = ("short_slowdown", "goodput", "prefill_over_minimum", "max_wait_s", "max_lag_s")
        print(name, {field: report.get(field) for field in fields}, flush=True)

    fleet = Fleet(arguments.engines, arguments.engine_preset, time_scale, 1, arguments.vllm)
    if arguments.vllm:
        fleet.vllm_arguments.extend(("--enable-auto-tool-choice", "--tool-call-parser=hermes"))
    with deploy_engines(fleet, directory) as engines:
        options = [f"--server-url={url}" for url in engines.urls]
        with LocalCluster(directory / "cluster", *options, f"--time-scale={time_scale}") as cluster:
            run_plas(
                "replay", "--api=chat", f"--url={cluster.url}", *["--stream"] * arguments.stream
            )
            print(httpx.get(f"{cluster.url}/v1/cluster").json()["models"][0]["tiers"])
    options = [f"--engines={arguments.engines}", f"--engine-preset={arguments.engine_preset}"]
    run_plas("simulate", "--stock-engines", *options)


if __name__ == "__main__":
    main()
