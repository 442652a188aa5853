"""The load of a chaos run: a workload replayed through both APIs, and the probes."""

import contextlib
import signal
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import uvloop

from plas.bench.chaos.probes import RETRY_TIMEOUT_S, Probes
from plas.bench.history import HistoryWriter
from plas.bench.workload import read_workload, write_workload
from plas.runtime.children import PLAS_COMMAND, spawn_child

STREAMING_PROGRAM_INTERVAL = 8
"""One program in this many streams its calls through the chat API."""
STOP_TIMEOUT_S = 60.0


class Replays(contextlib.ExitStack):
    """Two `plas replay` processes, which are interrupted on exit."""

    def __init__(self, workload_path: Path, directory: Path) -> None:
        super().__init__()
        self._directory = directory
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        for name, is_streaming in (("native", False), ("stream", True)):
            programs = (
                program
                for index, program in enumerate(read_workload(workload_path))
                if (index % STREAMING_PROGRAM_INTERVAL == 1) == is_streaming
            )
            write_workload(directory / f"workload-{name}.jsonl", programs)

    def start(self, urls: list[str], history_dir: Path) -> None:
        for name, options in (("native", []), ("stream", ["--api", "chat", "--stream"])):
            command = [*PLAS_COMMAND, "replay", *options]
            command += [str(self._directory / f"workload-{name}.jsonl")]
            command += ["--history", str(history_dir / f"{name}.jsonl")]
            command += ["--retry-timeout-s", str(RETRY_TIMEOUT_S)]
            command += [f"--url={url}" for url in urls]
            process = spawn_child(command, self._directory / f"replay-{name}.log")
            self._processes[name] = process
            self.callback(_interrupt_process, process)
            urls = urls[1:] + urls[:1]

    def is_running(self) -> bool:
        return any(process.poll() is None for process in self._processes.values())

    def list_errors(self) -> list[str]:
        return [
            f"the {name} replay exited with code {process.returncode}; see replay-{name}.log"
            for name, process in self._processes.items()
            if process.returncode not in (0, 128 + signal.SIGINT)
        ]


def _interrupt_process(process: subprocess.Popen[bytes]) -> None:
    process.send_signal(signal.SIGINT)
    try:
        process.wait(STOP_TIMEOUT_S)
    finally:
        process.kill()
        process.wait()


@contextlib.contextmanager
def run_probes(urls: list[str], history_path: Path) -> Iterator[Probes]:
    """Run probes in a thread. The exit abandons their open calls, which a re-read finds."""
    with HistoryWriter(history_path) as history, ThreadPoolExecutor(1) as executor:
        probes = Probes(urls, history)
        future = executor.submit(lambda: uvloop.run(probes.run()))
        future.add_done_callback(lambda _: probes.stop())
        try:
            yield probes
        finally:
            probes.stop()
        future.result()
