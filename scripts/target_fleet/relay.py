"""A plain relay over a call's hops, which shows what the machines and the network alone take.

Each machine runs one: `python -m scripts.target_fleet.relay DIRECTORY`. It also measures the
difference between its machine's clock and that of the first client.
"""

import asyncio
import json
import random
import sys
import time
from contextlib import suppress
from pathlib import Path

import aiohttp
import uvloop
from aiohttp import web

from scripts.target_fleet.layout import RELAY_PORT, Layout, load_layout

CLOCK_FILE = "clock.jsonl"
CLOCK_INTERVAL_S = 0.5
CLOCK_PROBE_COUNT = 30
FOLLOW_UP_BYTES = 2048
"""Beyond the gateway, a follow-up carries only its new messages."""
MAX_BODY_BYTES = 16 << 20
KEEPALIVE_S = 3600.0
TIMEOUT_S = 30.0


def build_application(layout: Layout, http: aiohttp.ClientSession) -> web.Application:
    async def relay_body(request: web.Request) -> web.Response:
        """Respond with the time for which each hop has waited for the next one."""
        body, durations_s = await request.read(), []
        kind, hop = request.match_info["kind"], int(request.match_info["hop"])
        if hosts := (layout.schedulers, layout.servers, [])[hop]:
            url = f"http://{random.choice(hosts)}:{RELAY_PORT}/relay/{kind}/{hop + 1}"
            data, started_at = body if kind == "whole" else body[:FOLLOW_UP_BYTES], time.monotonic()
            async with http.post(url, data=data) as response:
                durations_s = await response.json()
            durations_s.insert(0, time.monotonic() - started_at)
        return web.json_response(durations_s)

    async def get_time(_request: web.Request) -> web.Response:
        return web.json_response(time.time())

    application = web.Application(client_max_size=MAX_BODY_BYTES)
    application.add_routes([web.post("/relay/{kind}/{hop:[012]}", relay_body)])
    application.add_routes([web.get("/time", get_time)])
    return application


async def measure_clock_offset(http: aiohttp.ClientSession, url: str) -> tuple[float, ...]:
    """Return the shortest round trip, its time, and how far this clock was ahead in it."""
    probes = []
    while len(probes) < CLOCK_PROBE_COUNT:
        await asyncio.sleep(CLOCK_INTERVAL_S)
        sent_at = time.time()
        with suppress(aiohttp.ClientError, OSError):
            async with http.get(url) as response:
                reference_time, now = await response.json(), time.time()
            probes.append((now - sent_at, now, (sent_at + now) / 2 - reference_time))
    return min(probes)


async def run_relay(directory: Path) -> None:
    layout = load_layout(directory)
    connector = aiohttp.TCPConnector(limit=0, keepalive_timeout=KEEPALIVE_S)
    timeout = aiohttp.ClientTimeout(TIMEOUT_S)
    async with aiohttp.ClientSession(connector=connector, timeout=timeout) as http:
        runner = web.AppRunner(build_application(layout, http), keepalive_timeout=KEEPALIVE_S)
        await runner.setup()
        await web.TCPSite(runner, layout.host, RELAY_PORT).start()
        url = f"http://{layout.clients[0]}:{RELAY_PORT}/time"
        with (directory / "shared" / CLOCK_FILE).open("w", buffering=1) as file:
            while True:
                print(json.dumps(await measure_clock_offset(http, url)), file=file)


if __name__ == "__main__":
    uvloop.run(run_relay(Path(sys.argv[1])))
