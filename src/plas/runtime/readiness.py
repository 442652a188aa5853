"""The HTTP route by which an orchestrator asks whether a process is ready."""

import asyncio
from collections.abc import Callable

from aiohttp import web

from plas.runtime.config import ConfigError
from plas.runtime.ports import join_address


async def serve_readiness(address: tuple[str, int], is_ready: Callable[[], bool]) -> None:
    """Answer `GET /ready` with 200 or 503 until cancelled. It reveals nothing, so needs no key."""

    async def handle_request(_request: web.Request) -> web.Response:
        return web.Response(status=200 if is_ready() else 503)

    application = web.Application()
    application.router.add_get("/ready", handle_request)
    runner = web.AppRunner(application, access_log=None)
    await runner.setup()
    try:
        await web.TCPSite(runner, *address).start()
        await asyncio.Future()
    except OSError as error:
        raise ConfigError(f"cannot listen on {join_address(*address)}: {error}") from error
    finally:
        await runner.cleanup()
