"""What the tests of operating a cluster share."""

import subprocess
import sys
from pathlib import Path
from typing import Any

import httpx
import psutil

from plas.client import Call, CallRequest, Client
from plas.deploy.local import LocalCluster
from tests.engine.helpers import TIMEOUT_S

PLAS = [sys.executable, "-m", "plas"]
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
