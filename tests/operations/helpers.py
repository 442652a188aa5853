"""What the tests of operating a cluster share."""

import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import httpx
import psutil
from prometheus_client.parser import text_string_to_metric_families

from plas.client import Call, CallRequest, Client
from plas.deploy.local import LocalCluster
from tests.engine.helpers import TIMEOUT_S

PLAS = [sys.executable, "-m", "plas"]
DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"
AUTH_TABLE = """
[auth]
operator_keys = ["operator-key"]
api_keys = { "tenant-key" = "tenant-a" }
"""


def run_plas(*arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
    command = [*PLAS, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S, **options)


def get_response(url: str, key: str | None = None, **options: Any) -> httpx.Response:
    headers = {"Authorization": f"Bearer {key}"} if key else {}
    return httpx.get(url, headers=headers, timeout=TIMEOUT_S, trust_env=False, **options)


def get_status(url: str, key: str | None = None) -> dict[str, Any]:
    return get_response(f"{url}/v1/cluster", key).raise_for_status().json()


def read_metrics(url: str) -> dict[tuple[str, ...], float]:
    """Return each sample by its name, its cell and shard, and its other labels' values."""
    text = get_response(f"{url}/metrics", "operator-key").text
    return {
        (
            sample.name,
            *(sample.labels.pop(name) for name in ("cell", "shard") if name in sample.labels),
            *sample.labels.values(),
        ): sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
    }


def submit_call(url, program_id, call_id="c0", output_tokens=1, key="none", **fields):
    """Submit a native call once, without waiting for its result."""
    body = {
        "messages": [{"role": "user", "content": f"{program_id} {call_id}"}],
        "max_tokens": output_tokens,
        "simulation": {"output_tokens": output_tokens},
        **fields,
    }
    return httpx.put(
        f"{url}/v1/programs/{program_id}/calls/{call_id}",
        json=body,
        headers={"Authorization": f"Bearer {key}"},
        timeout=TIMEOUT_S,
        trust_env=False,
    )


def signal_process(cluster: LocalCluster, role: str, signal_number: int, index: int = 0) -> None:
    os.kill(cluster.read_processes(role)[index]["pid"], signal_number)


@contextmanager
def suspend_restarts(cluster: LocalCluster) -> Iterator[None]:
    os.kill(cluster.pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(cluster.pid, signal.SIGCONT)


def run_chain(client: Client, program_id: str, call_count: int, text: str = "step") -> list[Call]:
    return [
        client.run_call(
            program_id,
            f"c{index}",
            CallRequest(
                [{"role": "user", "content": f"{text} {index} " * 50}],
                parent=f"c{index - 1}" if index else None,
                max_tokens=20,
            ),
        )
        for index in range(call_count)
    ]


def read_deploy_file(name, replacements):
    text = (DEPLOY_DIRECTORY / name).read_text()
    for old, new in replacements.items():
        assert old in text
        text = text.replace(old, str(new))
    return text


def write_settings(directory: Path, text: str) -> Path:
    path = directory / "settings.toml"
    path.write_text(text)
    return path


def list_descendants(cluster: LocalCluster) -> list[psutil.Process]:
    return psutil.Process(cluster.pid).children(recursive=True)


def has_ended(process: psutil.Process) -> bool:
    try:
        return not process.is_running() or process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True
