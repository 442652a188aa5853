"""Replay a workload through plas on servers with a tier, and simulate the same workload.

It prints what plas has learned of the tiers, and the scores of both runs.
"""

import argparse
import json
import subprocess
from pathlib import Path

import httpx
import numpy as np

from plas.bench.peers.engines import Fleet, deploy_engines
from plas.bench.workload import read_workload
from plas.deploy.local import LocalCluster
from plas.runtime.children import PLAS_COMMAND


def compare_outcomes(workload: Path, directory: Path, from_s: float, until_s: float) -> None:
    """Score the short programs that both runs have finished, because they stop early."""
    runs = {}
    short_ids = {
        program.program_id
        for program in read_workload(workload)
        if len(program.calls) <= 20 and from_s <= program.arrival_s < until_s
    }
    for name in ("replay", "simulate"):
        rows = map(json.loads, (directory / f"{name}.jsonl").read_text().splitlines())
        runs[name] = {
            row["program_id"]: (row["finish_s"] - row["arrival_s"]) / row["alone_s"]
            for row in rows
            if row["finish_s"] and row["program_id"] in short_ids
        }
    program_ids = runs["replay"].keys() & runs["simulate"].keys()
    for name, slowdowns in runs.items():
        values = np.array([slowdowns[program_id] for program_id in program_ids])
        report = json.loads((directory / f"{name}.json").read_text())
        print(
            f"{name}: {len(values)} of {len(slowdowns)} programs; p50, p90 and p99",
            np.percentile(values, (50, 90, 99)).round(2),
            f"{(values > 3).mean():.2%} above 3; prefill {report['prefill_over_minimum']:.3f};",
            f"longest wait {report['max_wait_s']:.0f} s",
        )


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
    add("--window-s", type=float, nargs=3, default=(600, 3000, 3600), help="from, until and stop")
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

    fleet = Fleet(arguments.engines, arguments.engine_preset, time_scale, 1, arguments.vllm)
    replay_options = ["--stream"] * arguments.stream
    if arguments.vllm:
        replay_options.append("--real-model")  # Its chat template omits the tools.
        fleet.vllm_arguments.extend(("--enable-auto-tool-choice", "--tool-call-parser=hermes"))
    with deploy_engines(fleet, directory) as engines:
        options = [f"--server-url={url}" for url in engines.urls]
        with LocalCluster(directory / "cluster", *options, f"--time-scale={time_scale}") as cluster:
            run_plas("replay", "--api=chat", f"--url={cluster.url}", *replay_options)
            print(httpx.get(f"{cluster.url}/v1/cluster").json()["models"][0]["tiers"])
    options = [f"--engines={arguments.engines}", f"--engine-preset={arguments.engine_preset}"]
    run_plas("simulate", "--stock-engines", *options)
    compare_outcomes(Path(arguments.workload), directory, *arguments.window_s[:2])


if __name__ == "__main__":
    main()
