"""The mock servers of a run, in child processes."""

import contextlib
import math
import sys
from collections.abc import Iterator
from pathlib import Path

from plas.bench.peers.children import Child
from plas.launcher.topology import split_evenly

SERVERS_PER_PROCESS = 16
"""At 7.5 calls/s per server, a process then uses about half a core."""


@contextlib.contextmanager
def deploy_mock_servers(server_count: int, log_directory: Path) -> Iterator[list[str]]:
    """Yield the servers' URLs. Raises `ConfigError` if a process does not start."""
    process_count, children = math.ceil(server_count / SERVERS_PER_PROCESS), []
    with contextlib.ExitStack() as stack:
        for index in range(process_count):
            count = split_evenly(server_count, process_count, index)
            command = [sys.executable, "-P", "-m", "plas.bench.streams.server", str(count)]
            children.append(Child(stack, command, log_directory / f"servers-{index}.log"))
        yield [url for child in children for url in child.wait_until_ready(child.read_ready_urls)]
