"""Runs stock clients whose calls wait for a long time, directly and through deploy/nginx.conf.

    npm install --prefix DIR @anthropic-ai/claude-code @anthropic-ai/sdk openai ai @ai-sdk/openai
    unshare --net sh -c 'ip link set lo up; python -m journal.experiments.long_wait DIR 550'

`codex` and `nginx` must be on PATH. The server has one slot, which a slow stream occupies until
the wait has passed, so the calls wait in the queue of plas.
"""

import itertools
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import httpx

from plas.deploy.local import LocalCluster
from tests.gateway import model_server
from tests.operations.agents import write_codex_config
from tests.operations.test_production import start_nginx

SOURCE_DIRECTORY = Path(__file__).parent
PROXY_PORT = 8443
MODES = ("streamed", "unstreamed")


class SlowGate(threading.Event):
    def wait(self, _timeout_s):
        """Delay each token by 1 s until the gate is set."""
        return super().wait(1)


def list_commands(node_directory):
    """Yield each client's name and its command, which lacks the URL and the prompt."""
    script = shutil.copy(SOURCE_DIRECTORY / "client.mjs", node_directory)
    for package, mode in itertools.product(("openai", "anthropic", "ai"), MODES):
        yield f"node-{package}-{mode}", ["node", script, package, mode, "{url}"]
        if package != "ai":
            command = [sys.executable, SOURCE_DIRECTORY / "client.py", package, mode, "{url}"]
            yield f"python-{package}-{mode}", command
    yield "claude-code", [node_directory / "node_modules/.bin/claude", "--print"]
    yield "codex", ["codex", "exec", "--skip-git-repo-check"]


def run_client(directory, marker, command, url):
    (home := directory / marker / "home").mkdir(parents=True)
    write_codex_config(home.parent, url)
    environment = {"PATH": os.environ["PATH"], "HOME": str(home), "ANTHROPIC_BASE_URL": url}
    environment |= {"ANTHROPIC_API_KEY": "unused", "PLAS_API_KEY": "unused"}
    environment["CLAUDE_CODE_DISABLE_NONESSENTIAL_TRAFFIC"] = "1"
    command = [*(str(word).format(url=url) for word in command), f"<{marker}>"]
    started_at = time.monotonic()
    result = subprocess.run(
        command, env=environment, cwd=home, stdin=subprocess.DEVNULL, capture_output=True, text=True
    )
    outcome = "answered" if "Answer." in result.stdout else f"FAILED {result.stderr[-300:]!r}"
    return f"{outcome} after {time.monotonic() - started_at:.0f} s"


def start_proxy(directory, url, processes):
    site = Path("deploy/nginx.conf").read_text().replace("127.0.0.1:8000", url.split("//")[1])
    site = re.sub(r"ssl_certificate.*", "", site).replace("443 ssl", f"127.0.0.1:{PROXY_PORT}")

    def start_process(*command):
        processes.append(subprocess.Popen(command))
        return processes[-1]

    start_nginx(start_process, directory, site, PROXY_PORT)


def run_clients(node_directory, wait_s, directory, server, cluster):
    gate = SlowGate()
    server.scripts = [[gate, {"content": "."}] * 2000, *[[{"content": "Answer."}]] * 1000]
    body = {"messages": [{"role": "user", "content": "Occupy the slot."}], "stream": True}
    url = f"{cluster.url}/v1/chat/completions"
    threading.Thread(target=partial(httpx.post, url, json=body, timeout=None)).start()
    time.sleep(2)
    urls = {"direct": cluster.url, "nginx": f"http://127.0.0.1:{PROXY_PORT}"}
    with ThreadPoolExecutor(64) as pool:
        futures = {
            f"{name}-{path}": pool.submit(run_client, directory, f"{name}-{path}", command, url)
            for name, command in list_commands(node_directory)
            for path, url in urls.items()
        }
        while count_admitted_calls(cluster) <= len(futures):
            if any(future.done() for future in futures.values()):
                break  # A client has failed.
            time.sleep(0.5)
        time.sleep(wait_s)
        gate.set()
    bodies = list(map(json.dumps, server.requests))
    for marker, future in futures.items():
        request_count = sum(f"<{marker}>" in body for body in bodies)
        print(f"{marker}: {future.result()}; {request_count} server requests")
    print(f"{len(futures)} clients, {count_admitted_calls(cluster) - 1} admitted calls")


def count_admitted_calls(cluster):
    return httpx.get(f"{cluster.url}/v1/cluster").json()["counters"]["calls_admitted"]


def main():
    node_directory, wait_s = Path(sys.argv[1]).resolve(), float(sys.argv[2])
    processes = []
    with tempfile.TemporaryDirectory() as name, model_server.run_model_server() as server:
        directory = Path(name)
        arguments = ("--server-url", server.url, "--policy", "fcfs")  # It rejects no program.
        with LocalCluster(directory / "data", *arguments, "--server-concurrency", 1) as cluster:
            try:
                start_proxy(directory, cluster.url, processes)
                run_clients(node_directory, wait_s, directory, server, cluster)
            finally:
                for process in processes:
                    process.terminate()
                    process.wait()


main()
