"""CPU per call of one gateway alone, behind a stub scheduler that completes every call.

    python journal/experiments/gateway_cpu.py [--seconds 3] [--rate CALLS_PER_S] [CASE...]

A case is API:PROMPT_TOKENS[:stream][:stock], where `stock` sends no IDs.
Prompts are source code of the standard library, in turns of
200 assistant and 900 user tokens. The API `health` measures the HTTP server alone.
"""

import argparse
import asyncio
import json
import multiprocessing
import random
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from plas.protocol import calls, rpc
from plas.protocol.wire import Announcement, Ping, ToScheduler
from plas.runtime.config import load_config
from plas.runtime.security import build_credentials

CASES = [
    "health:0",
    "native:900",
    *(f"chat:{tokens}{mode}" for tokens in (2000, 60000, 250000) for mode in ("", ":stream")),
    "messages:60000",
    "responses:60000",
]
CONNECTION_COUNT = 128
DELTA_COUNT = 10
TEXT = "".join(
    p.read_text() for p in sorted(Path(asyncio.__file__).parent.parent.glob("*.py"))[:80]
)


async def run_scheduler(config, address):
    def send_batch(connection, submits, step):
        for submit in submits:
            call = calls.Call(submit.call_id, "running", 0, 9, 9, 200, 9, 1, calls.Timing())
            if step == DELTA_COUNT:
                call.status, call.text, call.finish_reason = "completed", TEXT[:800], "stop"
                call.sequence = 1
            if step == 0:
                connection.send(calls.Admitted(submit.request_id, submit.call_id, 9))
            elif step == DELTA_COUNT:
                connection.send(calls.CallState(submit.request_id, call))
            elif submit.wait == calls.Wait.STREAM:
                offset = (step - 1) * 80
                connection.send(
                    calls.TextDelta(submit.request_id, offset, TEXT[offset : offset + 80])
                )
        if step < DELTA_COUNT:
            asyncio.get_running_loop().call_later(0.001, send_batch, connection, submits, step + 1)

    def receive(connection, messages):
        if any(isinstance(message, Ping) for message in messages):
            connection.send(Announcement({0: 1}, []))
        send_batch(connection, [m for m in messages if isinstance(m, calls.Submit)], 0)

    await rpc.serve(address, build_credentials(config, 0), ToScheduler, receive, lambda _: None)
    await asyncio.Event().wait()


def build_request(api, prompt_tokens, modes, index):
    if api == "health":
        return b"GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n"
    start, messages = index * 5000, []
    first_tokens = (prompt_tokens - 1) % 1100 + 1
    turns = [("assistant", 200), ("user", 900)] * ((prompt_tokens - 1) // 1100)
    for role, tokens in [("user", first_tokens), *turns]:
        messages.append({"role": role, "content": TEXT[start : start + 4 * tokens]})
        start += 4 * tokens
    body = {"input" if api == "responses" else "messages": messages, "max_tokens": 200}
    body = json.dumps(body | ({"stream": True} if "stream" in modes else {})).encode()
    start_line = {
        "native": f"PUT /v1/programs/p{index}/calls/c?wait_s=60",
        "chat": "POST /v1/chat/completions",
    }.get(api, f"POST /v1/{api}")
    ids = "" if "stock" in modes else f"X-Program-Id: p{index}\r\nX-Call-Id: c\r\n"
    return (
        f"{start_line} HTTP/1.1\r\nHost: localhost\r\nAccept: */*\r\nUser-Agent: benchmark\r\n"
        f"Content-Type: application/json\r\n{ids}"
        f"Content-Length: {len(body)}\r\n\r\n"
    ).encode() + body


async def measure_case(case, port, process, seconds, rate):
    api, tokens, *mode = case.split(":")
    requests = [build_request(api, int(tokens), mode, i) for i in range(CONNECTION_COUNT)]
    deadline = time.monotonic() + seconds

    async def run_client(request):
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        call_count = 0
        while time.monotonic() < deadline:
            if rate:
                await asyncio.sleep(random.expovariate(rate / CONNECTION_COUNT))
            writer.write(request)
            head = await reader.readuntil(b"\r\n\r\n")
            assert head.startswith(b"HTTP/1.1 200"), head
            if "stream" in mode:
                await reader.readuntil(b"\r\n0\r\n\r\n")
            else:
                await reader.readexactly(int(head.split(b"Content-Length: ")[1].split()[0]))
            call_count += 1
        writer.close()
        return call_count

    before = process.cpu_times()
    call_count = sum(await asyncio.gather(*map(run_client, requests)))
    after = process.cpu_times()
    user_us, system_us = ((after[i] - before[i]) / call_count * 1e6 for i in range(2))
    print(
        f"{case:22} {user_us + system_us:7.0f} us = {user_us:5.0f} user + {system_us:4.0f} system,"
        f" {call_count / seconds:6.0f} calls/s, {process.memory_info().rss >> 20} MB"
    )


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=CASES)
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--rate", type=float, help="upper bound; default: no pause between calls")
    arguments = parser.parse_args()
    address, port = f"127.0.0.1:{find_free_port()}", find_free_port()
    with tempfile.NamedTemporaryFile("w") as file:
        print('secret = "benchmark"\n[[cells]]\nstore = "sqlite://127.0.0.1:1"', file=file)
        print(f'schedulers = ["{address}"]', file=file, flush=True)
        config = load_config(Path(file.name))
        multiprocessing.Process(
            target=lambda: uvloop.run(run_scheduler(config, address)), daemon=True
        ).start()
        command = [sys.executable, "-m", "plas", "gateway", "--config", file.name]
        command += ["--listen", f"127.0.0.1:{port}", "--log-level", "warning"]
        with subprocess.Popen(command) as gateway:
            try:
                time.sleep(2)
                for case in arguments.cases:
                    process = psutil.Process(gateway.pid)
                    uvloop.run(measure_case(case, port, process, arguments.seconds, arguments.rate))
            finally:
                gateway.kill()


if __name__ == "__main__":
    main()
