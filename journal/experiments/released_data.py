"""Opens the data and the backup that a release has made itself, and compares every result.

    git archive COMMIT src | tar -x -C RELEASE
    python journal/experiments/released_data.py RELEASE/src sqlite|postgres DIRECTORY

The release is killed with open calls. A backup of 0.1.0 is restored as its manual says.
"""

import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path
from unittest.mock import patch

import httpx

from plas.deploy.local import LocalCluster
from plas.runtime.children import PLAS_COMMAND

PROGRAM_COUNT = 24
OPEN_OUTPUT_TOKENS = 4000

source, store, directory = sys.argv[1], sys.argv[2], Path(sys.argv[3])
options = "--engines", 4, "--shards", 2, "--store", store
client = httpx.Client(timeout=120, trust_env=False)


def run_plas(*arguments):
    return subprocess.run([*PLAS_COMMAND, *map(str, arguments)], capture_output=True, text=True)


def submit_call(url, index, call, wait_s=100):
    token_count = OPEN_OUTPUT_TOKENS if call == 2 else 5
    body = {
        "messages": [{"role": "user", "content": f"{index} {call} " * 200}],
        "parent": f"c{call - 1}" if call else None,
        "max_tokens": token_count,
        "simulation": {"output_tokens": token_count},
    }
    return client.put(f"{url}/v1/programs/p{index}/calls/c{call}?wait_s={wait_s}", json=body)


def read_results(url):
    """Submit the first two calls of each program, and a chat completion with a call ID."""
    results = {}
    for index in range(PROGRAM_COUNT):
        for call in range(2):
            reply = submit_call(url, index, call)
            fields = map(reply.json().get, ("sequence", "attempt_count"))
            content = reply.json().get("output", {}).get("content")
            results[index, call] = reply.status_code, content, *fields
        body = {
            "model": "m",
            "messages": [{"role": "user", "content": f"{index}"}],
            "max_tokens": 9,
        }
        headers = {"X-Program-Id": f"chat{index}", "X-Call-Id": "c"}
        reply = client.post(f"{url}/v1/chat/completions", json=body, headers=headers)
        results[index, "chat"] = reply.raise_for_status().json()["choices"][0]["message"]["content"]
    return results


def check_directory(data_directory, expected):
    with LocalCluster(data_directory, *options) as cluster:
        assert read_results(cluster.url) == expected
        for index in range(2, PROGRAM_COUNT, 4):
            reply = client.get(f"{cluster.url}/v1/programs/p{index}/calls/c2?wait_s=100").json()
            assert reply["usage"]["output_tokens"] == OPEN_OUTPUT_TOKENS, reply
    print(
        f"{data_directory.name}: {len(expected)} results are equal, and the open calls have ended"
    )


data, backup, restored = (directory / name for name in ("data", "backup", "restored"))
with patch.dict(os.environ, PYTHONPATH=source), LocalCluster(data, *options) as released:
    read_results(released.url)
    for index in range(0, PROGRAM_COUNT, 4):
        client.delete(f"{released.url}/v1/programs/p{index}").raise_for_status()
        client.post(f"{released.url}/v1/programs/p{index + 1}/finish").raise_for_status()
        assert submit_call(released.url, index + 2, 2, wait_s=0).status_code == 202
    results = read_results(released.url)
    assert {results[index, 0][0] for index in range(PROGRAM_COUNT)} == {200, 410}
    name = min(path.name for path in data.glob("store-*"))
    if has_backup_command := run_plas("backup", "--help").returncode == 0:
        result = run_plas("backup", "--data-dir", data, backup)
    else:
        arguments = ["--config", released.config_path, "--data-dir", data / name]
        arguments += ["--member", name] * (store == "postgres")
        result = run_plas("store", *arguments, "--backup-to", backup)
    assert result.returncode == 0, result.stderr
    for pid in (released.pid, *(pid for _, pid in released.read_pids())):
        os.kill(pid, signal.SIGKILL)
if has_backup_command:
    result = run_plas("restore", "--data-dir", restored, backup)
    assert result.returncode == 0, result.stderr
else:
    restored.mkdir()
    shutil.copy(data / "identity.json", restored)
    subprocess.run(["cp", "-a", backup, restored / name], check=True)
check_directory(data, results)
check_directory(restored, results)
