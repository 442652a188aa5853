"""Tries inputs that once gave wrong answers, leaks or false rejections, with default settings.

python -m tests.acceptance.edge_cases DIRECTORY [CHECK_NAME...]
"""

import asyncio
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections import Counter
from collections.abc import AsyncIterator, Iterator
from contextlib import AsyncExitStack, asynccontextmanager, contextmanager, suppress
from pathlib import Path
from typing import Any

import aiohttp
import httpx
import psutil

from tests.acceptance.digest_server import DigestServer, Json
from tests.acceptance.expectations import BODY, expect, failures
from tests.acceptance.local import Cluster

CHAT, RESPONSES, MESSAGES = "/v1/chat/completions", "/v1/responses", "/v1/messages"


def build_body(word_count: int = 1, text: str = "", **fields: Any) -> Json:
    content = f"{text} words={word_count} tools=0 reasoning=0"
    return {"messages": [{"role": "user", "content": content}], **fields}


class Client:
    def __init__(self, cluster: Cluster, session: aiohttp.ClientSession) -> None:
        self.cluster, self._session = cluster, session

    async def send(self, path: str, body: Any = None, method: str = "", **headers: str) -> Json:
        """Return the body, with the HTTP status as `http` and `X-Program-Id` as `program`."""
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        method = method or ("GET" if body is None else "PUT" if "/calls/" in path else "POST")
        async with self._session.request(method, path, json=body, headers=headers) as response:
            program_id = response.headers.get("X-Program-Id")
            return {"http": response.status, "program": program_id, **await response.json()}


@asynccontextmanager
async def open_cluster(directory: Path, *options: str) -> AsyncIterator[Client]:
    async with (
        Cluster(directory, "", *options) as cluster,
        aiohttp.ClientSession(cluster.url, connector=aiohttp.TCPConnector(limit=0)) as session,
    ):
        yield Client(cluster, session)


@contextmanager
def pause_process(cluster: Cluster, role: str) -> Iterator[None]:
    os.kill(pid := cluster.list_processes(role)[0]["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


async def check_translation(directory: Path) -> None:
    server = DigestServer()
    server.word_interval_s = 0
    async with server.serve_ports() as [url], open_cluster(directory, "--server-url", url) as api:
        replies = [
            await api.send(CHAT, build_body(), x_stainless_retry_count=str(min(index, 1)))
            for index in range(8)
        ]
        expect("eight answers", len({str(reply["choices"]) for reply in replies}), 8)
        [model] = (await api.send("/v1/models"))["data"]
        expect("true model", (replies[0]["model"], model["max_model_len"]), ("digest", 200_000))
        reply = await api.send(RESPONSES, {"input": build_body(6000)["messages"]})
        expect("no output limit", reply["usage"]["output_tokens"], 6000)
        schema = {"type": "object", "properties": {"reasoning": {}, "answer": {}}}
        typed = {"type": "json_schema", "name": "n", "schema": schema}
        for path, body in (
            (CHAT, build_body(response_format={"type": "json_schema", "json_schema": typed})),
            (RESPONSES, {"input": "a", "text": {"format": typed}}),
            (MESSAGES, build_body(max_tokens=9, output_config={"format": typed})),
        ):
            await api.send(path, {**body, "structured_outputs": {"z": 1, "a": 2}})
            sent = [server.last_body["response_format"]["json_schema"]["schema"]]
            sent.append(server.last_body.pop("structured_outputs"))
            expect(f"{path} key order", str(sent), str([schema, {"z": 1, "a": 2}]))
        await api.send(MESSAGES, build_body(max_tokens=9, thinking={"type": "disabled"}))
        expect("thinking", server.last_body["chat_template_kwargs"]["enable_thinking"], False)
        items = [{"role": "developer", "content": "d"}, {"role": "user", "content": "u"}]
        tools = [{"type": "custom", "name": "patch"}]
        reply = await api.send(RESPONSES, {"instructions": "i", "input": items, "tools": tools})
        expect("developer item", (reply["http"], "tools" in server.last_body), (200, True))
        await api.send(RESPONSES, {"input": "u", "tools": [], "previous_response_id": reply["id"]})
        expect("withdrawn tools", "tools" in server.last_body, False)
        reply = await api.send(CHAT, {"messages": [items[1], {"role": "system", "content": "s"}]})
        expect("a server's 400", (reply["http"], "System message" in str(reply)), (400, True))
        expect("encoding", (await api.send(CHAT, {}, Content_Encoding="zstd"))["http"], 415)
        for header in ({"Origin": "https://example.com"}, {"Host": "example.com"}):
            expect(f"foreign {header}", (await api.send(CHAT, build_body(), **header))["http"], 403)
        for headers in ({}, {"session_id": "s"}):
            first = await api.send(CHAT, build_body(), Idempotency_Key="old", **headers)
            await api.send(f"/v1/programs/{first['program']}", method="DELETE")
            for key, status in (("old", 410), ("new", 200)):
                reply = await api.send(CHAT, build_body(), Idempotency_Key=key, **headers)
                expect(f"{key} key after a deletion, {headers}", reply["http"], status)


async def check_inferred_programs(directory: Path) -> None:
    async with open_cluster(directory, "--engines=1") as api:
        statuses: Counter[int] = Counter()
        for start in range(0, 2000, 50):
            bodies = [build_body(1, str(start + index), max_tokens=3) for index in range(50)]
            replies = await asyncio.gather(*(api.send(CHAT, body) for body in bodies))
            statuses.update(reply["http"] for reply in replies)
        expect("one-call conversations", statuses, {200: 2000})
    shutil.rmtree(directory / "data")
    examples = [{"role": "user", "content": "2 + 2"}, {"role": "assistant", "content": "4"}]
    async with open_cluster(directory) as api:
        bodies = [build_body(1, str(index), prompt_cache_key="k") for index in range(1500)]
        replies = await asyncio.gather(
            *(api.send(CHAT, {**body, "messages": examples + body["messages"]}) for body in bodies)
        )
        expect("few-shot requests", Counter(reply["http"] for reply in replies), {200: 1500})
        expect("few-shot programs", len({reply["program"] for reply in replies}), 1500)


async def check_one_model(directory: Path) -> None:
    """A host with another model is running while the fleet's only server restarts."""
    right, wrong = DigestServer("right"), DigestServer("wrong")
    async with wrong.serve_ports() as [wrong_url], AsyncExitStack() as stack:
        [url] = await stack.enter_async_context(right.serve_ports())
        async with open_cluster(directory, "--server-url", url, "--server-model=right") as api:
            config = api.cluster.data_directory / "cluster.toml"
            command = [sys.executable, "-m", "plas", "engine", f"--config={config}", "--name=stray"]
            await api.send("/v1/programs/p/calls/c", build_body(300))
            await stack.aclose()
            await asyncio.sleep(3)
            with subprocess.Popen([*command, "--server-url", wrong_url]) as host:
                await asyncio.sleep(10)
                async with right.serve_ports(first_port=int(url.rpartition(":")[2])):
                    await asyncio.sleep(10)
                    call = await api.send("/v1/programs/p/calls/c?wait_s=10")
                    reply = await api.send(CHAT, build_body(model="right"))
                host.terminate()
            expect("the admitted call", (call["status"], call["error"]), ("completed", None))
            expect("the model after a server's restart", reply.get("model"), "right")


async def check_health(directory: Path) -> None:
    async with open_cluster(directory, "--engines=2") as api:
        for role in ("engine", "store", "scheduler"):
            with pause_process(api.cluster, role):
                await asyncio.sleep(5)
                engine_count = (await api.send("/v1/cluster"))["engine_count"]
                status = api.cluster.run_command("status").returncode
            expect(f"paused {role}", (status, engine_count), (1, 0))
            await asyncio.sleep(4)
            expect(f"resumed {role}", api.cluster.run_command("status").returncode, 0)


async def check_rollback(directory: Path) -> None:
    async with open_cluster(directory, "--engines=1") as api:
        cluster, backup = api.cluster, directory / "backup"
        await api.send("/v1/programs/before/calls/c?wait_s=9", build_body())
        cluster.run_command("backup", str(backup)).check_returncode()
        await api.send("/v1/programs/after/calls/c?wait_s=9", build_body())
        [store] = cluster.list_processes("store")
        cluster.process.send_signal(signal.SIGSTOP)
        os.kill(store["pid"], signal.SIGKILL)
        shutil.rmtree(store["data_dir"])
        shutil.copytree(backup / "store-0", store["data_dir"])
        cluster.process.send_signal(signal.SIGCONT)
        await asyncio.sleep(8)
        reply = {"http": 503}
        with suppress(aiohttp.ClientError):
            reply = await api.send("/v1/programs/after/calls/c?wait_s=9", build_body())
        expect("no rerun after a rollback", reply["http"], 503)
    shutil.rmtree(cluster.data_directory)
    backup.rename(cluster.data_directory)
    async with open_cluster(directory) as api:
        expect("`up` on a backup", (await api.send("/v1/programs/before/calls/c"))["http"], 200)


async def check_greedy_client(directory: Path) -> None:
    """One client leaves pipelined replies unread, and holds 9,000 long polls."""
    async with open_cluster(directory, "--engines=1") as api, AsyncExitStack() as stack:
        tool_calls = [{"name": "write", "arguments": {"text": "x" * 250_000}}]
        body = build_body(simulation={"output_tokens": 1, "tool_calls": tool_calls})
        await api.send("/v1/programs/p/calls/c?wait_s=60", body)
        address = ("127.0.0.1", int(api.cluster.url.rpartition(":")[2]))
        request = b"GET /v1/programs/p/%b HTTP/1.1\r\nHost: localhost\r\n\r\n"
        reads, poll = request % b"calls/c" * 3000, request % b"results?after=1&wait_s=60"
        for data in [reads] * 10 + [poll] * 9000:
            stack.enter_context(socket.create_connection(address)).sendall(data)
        await asyncio.sleep(3)
        started_at = time.monotonic()
        await api.send("/v1/programs/p/calls/d?wait_s=60", body)
        gateway, peak_bytes = psutil.Process(api.cluster.list_processes("gateway")[0]["pid"]), 0
        for _ in range(100):
            await api.send(CHAT, build_body(max_tokens=5), X_Tenant_Id="other")
            peak_bytes = max(peak_bytes, gateway.memory_info().rss)
        print(f"100 calls of another tenant took {time.monotonic() - started_at:.1f} s")
        expect(f"gateway memory of {peak_bytes >> 20} MiB", peak_bytes < 600 << 20, True)


async def send_burst(url: str, program_count: int, prompt_tokens: int) -> None:
    """New programs that arrive together are refused, or make progress within the bound."""

    async def measure_wait_s(number: int) -> float | None:
        content = f"{number:08}" * (prompt_tokens // 2)
        body = {**BODY, "messages": [{"role": "user", "content": content}]}
        path = f"/v1/programs/burst-{prompt_tokens}-{number}/calls/c?wait_s=600"
        reader, writer = await asyncio.open_connection(*url.removeprefix("http://").split(":"))
        data = json.dumps(body).encode()
        head = f"PUT {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n"
        head += f"Content-Length: {len(data)}"
        writer.write(head.encode() + b"\r\n\r\n" + data[:-1])
        await barrier.wait()
        await asyncio.sleep(2)
        writer.write(data[-1:])
        call = json.loads((await reader.read()).partition(b"\r\n\r\n")[2])
        writer.close()
        return call["timing"]["max_wait_s"] if "timing" in call else None

    barrier = asyncio.Barrier(program_count)
    waits_s = await asyncio.gather(*map(measure_wait_s, range(program_count)))
    admitted = [wait_s for wait_s in waits_s if wait_s is not None]
    name = (
        f"burst of {prompt_tokens} tokens: {len(admitted)} admitted, waited {max(admitted):.0f} s"
    )
    expect(name, max(admitted) <= httpx.get(f"{url}/v1/cluster").json()["progress_bound_s"], True)


async def check_burst(directory: Path) -> None:
    async with Cluster(directory, "", "--engines=1", "--time-scale=10") as cluster:
        await send_burst(cluster.url, 350, 60_000)


async def main(directory: str, *names: str) -> None:
    for name in names or [name for name in globals() if name.startswith("check_")]:
        (path := Path(directory, name)).mkdir(parents=True)
        await globals()[name](path)


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
    sys.exit(1 if failures else 0)
