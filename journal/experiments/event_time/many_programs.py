"""Loads one shard with many programs and tenants, polls it, injects a fault, and deletes half.

Run it through `measure.py`. It prints each phase's duration, the answers to the polls and to
another tenant's calls, and how often a shard was acquired.
"""

import argparse
import asyncio
import json
import os
import resource
import signal
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import aiohttp

PLAS = str(Path(sys.executable).with_name("plas"))
CALL_BODY = {"messages": [{"role": "user", "content": "a"}], "simulation": {"output_tokens": 3}}
CONNECTION_COUNT = 64
KILLED_ROLES = {"takeover": "scheduler", "gateway": "gateway", "host": "engine"}
FAULT_DURATION_S = 15
POLL_INTERVALS_S = {
    "/dashboard/overview": 0.2,
    "/v1/usage?tenant=t0": 0.02,
    "/v1/usage": 10.0,
    "/metrics": 1.0,
}


class Load:
    def __init__(self, arguments, directory, session):
        self._arguments, self._directory, self._session = arguments, directory, session
        self._outcomes = Counter()
        self._max_probe_s = 0.0
        self._calls = []

    async def run(self):
        arguments = self._arguments
        async with asyncio.TaskGroup() as tasks:
            polls = [tasks.create_task(self._poll(*item)) for item in POLL_INTERVALS_S.items()]
            polls.append(tasks.create_task(self._probe()))
            await self._run_phase("create", self._map(self._create_program, arguments.programs))
            await self._run_phase("open", self._open_calls(tasks))
            await self._run_phase("poll", asyncio.sleep(FAULT_DURATION_S))
            deletions = self._map(self._delete_program, arguments.programs // 2)
            await self._run_phase("delete", asyncio.gather(deletions, self._inject_faults()))
            await self._run_phase("recover", asyncio.sleep(FAULT_DURATION_S))
            for task in polls + self._calls:
                task.cancel()

    async def _run_phase(self, name, work):
        started_at = time.monotonic()
        await work
        logs = "".join(path.read_text() for path in self._directory.glob("logs/scheduler*"))
        print(
            f"{time.strftime('%T')} {name}: {time.monotonic() - started_at:.0f} s, "
            f"{logs.count('acquired shard')} acquisitions, longest call {self._max_probe_s:.1f} s, "
            f"{dict(sorted(self._outcomes.items()))}",
            flush=True,
        )
        self._outcomes, self._max_probe_s = Counter(), 0.0

    async def _send_request(self, label, method, path, tenant="t0", body=None):
        headers = {"X-Tenant-Id": tenant}
        try:
            async with self._session.request(method, path, json=body, headers=headers) as response:
                await response.read()
            status = response.status
        except aiohttp.ClientError:
            status = 0
        self._outcomes[f"{label} {status}"] += 1
        return status

    async def _open_calls(self, tasks):
        """Start chat requests without IDs, whose outputs outlast the run."""
        for index in range(self._arguments.open_calls):
            body = {"messages": [{"role": "user", "content": f"question {index}"}]}
            body["simulation"] = {"output_tokens": 8000}
            request = self._send_request("open", "POST", "/v1/chat/completions", "chat", body)
            self._calls.append(tasks.create_task(request))
            await asyncio.sleep(0.001)

    async def _map(self, function, count):
        indexes = iter(range(count))

        async def run_worker():
            for index in indexes:
                while await function(index) not in (200, 410):
                    await asyncio.sleep(1)

        await asyncio.gather(*(run_worker() for _ in range(CONNECTION_COUNT)))

    async def _create_program(self, index):
        path, tenant = f"/v1/programs/p{index}/calls/c?wait_s=30", index % self._arguments.tenants
        return await self._send_request("create", "PUT", path, f"t{tenant}", CALL_BODY)

    async def _delete_program(self, index):
        path, tenant = f"/v1/programs/p{index}", index % self._arguments.tenants
        return await self._send_request("delete", "DELETE", path, f"t{tenant}")

    async def _poll(self, path, interval_s):
        async with asyncio.TaskGroup() as tasks:
            while True:
                tasks.create_task(self._send_request(path, "GET", path))
                await asyncio.sleep(interval_s)

    async def _probe(self):
        while True:
            path = f"/v1/programs/probe{(started_at := time.monotonic())}/calls/c?wait_s=60"
            await self._send_request("call", "PUT", path, "other", CALL_BODY)
            self._max_probe_s = max(self._max_probe_s, time.monotonic() - started_at)
            await asyncio.sleep(0.2)

    def _list_process_ids(self, role):
        processes = json.loads((self._directory / "cluster.json").read_text())["processes"]
        return [process["pid"] for process in processes if process["role"] == role]

    async def _inject_faults(self):
        for fault in self._arguments.faults:
            await asyncio.sleep(1)
            print(f"{time.strftime('%T')} fault: {fault}", flush=True)
            if fault in KILLED_ROLES:
                for process_id in self._list_process_ids(KILLED_ROLES[fault]):
                    os.kill(process_id, signal.SIGKILL)
                await asyncio.sleep(FAULT_DURATION_S)
            elif fault == "disconnect":
                for call in self._calls:
                    call.cancel()
                await asyncio.sleep(FAULT_DURATION_S)
            elif fault == "outage":
                [process_id] = self._list_process_ids("store")
                os.kill(process_id, signal.SIGSTOP)
                await asyncio.sleep(FAULT_DURATION_S)
                os.kill(process_id, signal.SIGCONT)
            else:
                options = "--data-dir", self._directory, "--shards", "2"
                await (await asyncio.create_subprocess_exec(PLAS, "resize", *options)).wait()


async def run_cluster(arguments, directory):
    options = ["--port=0", f"--data-dir={directory}", f"--parent-pid={os.getpid()}", "--shards=1"]
    options += ["--gateways=1", "--schedulers=2", "--engine-hosts=2", *arguments.up_options]
    options.append(f"--engines={max(arguments.programs // 360, arguments.open_calls // 40, 64)}")
    cluster = await asyncio.create_subprocess_exec(PLAS, "up", *options, stdout=-1)
    try:
        url = (await cluster.stdout.readline()).decode().split()[1]
        connector, timeout = aiohttp.TCPConnector(limit=0), aiohttp.ClientTimeout(total=None)
        async with aiohttp.ClientSession(url, connector=connector, timeout=timeout) as session:
            await Load(arguments, directory, session).run()
    finally:
        cluster.terminate()
        await cluster.wait()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--programs", type=int, default=40_000)
    parser.add_argument("--tenants", type=int, default=25_000)
    parser.add_argument("--open-calls", type=int, default=0)
    faults = (*KILLED_ROLES, "disconnect", "outage", "resize")
    parser.add_argument("--faults", nargs="*", choices=faults, default=[])
    arguments, arguments.up_options = parser.parse_known_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(run_cluster(arguments, Path(directory, "data")))


if __name__ == "__main__":
    main()
