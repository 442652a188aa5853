"""A server pod: a `DigestServer` that prints each event as a line of JSON."""

import asyncio
import json
import time

from aiohttp import web

from tests.acceptance.digest_server import DigestServer

PORT = 8000
PROBE_PORT = 8001
WORD_INTERVAL_S = 0.05
PRE_STOP_S = 20.0
"""Covers the client's longest call, as docs/kubernetes.md requires."""


def print_event(event: str, **fields: object) -> None:
    print(json.dumps({"event": event, "time": time.time(), **fields}), flush=True)


class LoggingServer(DigestServer):
    async def complete_chat(self, request: web.Request) -> web.StreamResponse:
        if "words=" not in await request.text():  # An engine host's probe.
            return await super().complete_chat(request)
        print_event("call_started")
        try:
            return await super().complete_chat(request)
        finally:
            print_event("call_ended")


async def main() -> None:
    is_ready = False

    async def report_ready(_: web.Request) -> web.Response:
        nonlocal is_ready
        if not is_ready:
            is_ready = True
            print_event("ready")
        return web.Response()

    async def delay_stop(_: web.Request) -> web.Response:
        print_event("terminating")
        await asyncio.sleep(PRE_STOP_S)
        return web.Response()

    server, application = LoggingServer(), web.Application()
    server.word_interval_s = WORD_INTERVAL_S
    application.add_routes([web.get("/ready", report_ready), web.get("/stop", delay_stop)])
    runner = web.AppRunner(application)
    await runner.setup()
    async with server.serve_ports(1, "0.0.0.0", PORT):
        await web.TCPSite(runner, "0.0.0.0", PROBE_PORT).start()
        await asyncio.Event().wait()


if __name__ == "__main__":
    asyncio.run(main())
