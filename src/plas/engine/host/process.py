"""Runs an engine host, or standalone engines, as the main job of a process."""

import asyncio
import logging
import signal
import socket
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from typing import Any

from plas.protocol.failures import record_failure
from plas.runtime.garbage_collection import run_collections
from plas.runtime.tuning import tune_interpreter

logger = logging.getLogger(__name__)


async def run_until_stopped(
    services: Sequence[Coroutine[Any, Any, None]], drain: Callable[[], Awaitable[None]]
) -> None:
    """Run `services` until SIGINT, or until SIGTERM and the end of `drain`.

    An exception in a service or in any callback is raised here. The state of the engines is then
    unknown, and a restarted process is safer than one that goes on.
    """
    loop = asyncio.get_running_loop()
    terminated, interrupted = asyncio.Event(), asyncio.Event()
    callback_failure: asyncio.Future[None] = loop.create_future()

    async def drain_on_request() -> None:
        await terminated.wait()
        logger.info("draining")
        await drain()

    def handle_exception(_loop: object, context: dict[str, Any]) -> None:
        error = context.get("exception")
        if isinstance(error, socket.gaierror):
            # uvloop does not cancel the lookup of a `create_connection` that has timed out.
            logger.debug("an abandoned DNS lookup has failed: %s", error)
        elif error is None or callback_failure.done():
            loop.default_exception_handler(context)
        elif "future" in context:  # It is a server's probe or lookup, whose callers have left.
            record_failure("task", "a task whose result nobody has read", error)
        else:
            callback_failure.set_exception(error)

    loop.add_signal_handler(signal.SIGTERM, terminated.set)
    loop.add_signal_handler(signal.SIGINT, interrupted.set)
    loop.set_exception_handler(handle_exception)
    tune_interpreter()
    futures: list[asyncio.Future[Any]] = [
        *map(asyncio.create_task, (*services, drain_on_request(), interrupted.wait())),
        asyncio.create_task(run_collections()),
        callback_failure,
    ]
    done, pending = await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
    for future in pending:
        future.cancel()
    await asyncio.wait(pending)
    for future in done:
        future.result()
