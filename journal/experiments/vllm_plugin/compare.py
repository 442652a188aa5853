"""Replay a workload through plas 0.2.0 and real vLLM, stock or with the plugin."""

import argparse
import subprocess
from pathlib import Path
from unittest import mock

from plas.bench.peers import engines
from plas.bench.simulated_vllm.server import write_server_files
from plas.deploy.local import LocalCluster
from plas.runtime.children import PLAS_COMMAND


def write_files_with_plugin(directory: Path) -> None:
    """`directory` is the server's `PYTHONPATH`."""
    write_server_files(directory)
    (directory / "vllm_plugin").symlink_to(Path(__file__).resolve().parent)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--plugin", action="store_true")
    parser.add_argument("--step-time-ratio", type=float, default=1.0, help="1.3 is 30%% slower")
    parser.add_argument("--engines", type=int, default=2)
    parser.add_argument("--time-scale", type=float, default=3.0)
    parser.add_argument("--vllm", default=".tools/vllm/bin/vllm")
    arguments, replay_options = parser.parse_known_args()
    fleet = engines.Fleet(
        arguments.engines,
        time_scale=arguments.time_scale / arguments.step_time_ratio,
        vllm_program=arguments.vllm,
        vllm_arguments=["--scheduler-cls=vllm_plugin.scheduler.PlasScheduler"] * arguments.plugin,
    )
    with (
        mock.patch.object(engines, "write_server_files", write_files_with_plugin),
        engines.deploy_engines(fleet, arguments.directory) as servers,
    ):
        options = [f"--server-url={url}" for url in servers.urls]
        options.append(f"--time-scale={arguments.time_scale}")
        with LocalCluster(arguments.directory / "cluster", *options) as cluster:
            command = [*PLAS_COMMAND, "replay", str(arguments.workload), f"--url={cluster.url}"]
            subprocess.run([*command, "--api=chat", "--no-finish", *replay_options], check=True)


if __name__ == "__main__":
    main()
