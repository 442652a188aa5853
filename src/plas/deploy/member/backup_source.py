"""Finds the primary that a backup may copy, and ends the copy if that primary is lost."""

import asyncio
import time
from collections.abc import Coroutine
from contextlib import suppress
from typing import Any, TypeVar
from urllib.parse import urlencode

from plas.deploy.member.context import TICK_S
from plas.deploy.member.processes import LIBPQ_TIMEOUTS
from plas.store.interface import StoreUnavailableError
from plas.store.postgres.pool import PrimaryPool

T = TypeVar("T")

PRIMARY_TIMEOUT_S = 30.0
COMMIT_TIMEOUT_S = 10.0


async def confirm_primary(pool: PrimaryPool) -> int:
    """Return the index of a host that holds every commit acknowledged before this call.

    A commit proves that, because no standby acknowledges one for a deposed primary.
    """
    deadline = time.monotonic() + PRIMARY_TIMEOUT_S
    while True:
        try:
            async with pool.use_connection(COMMIT_TIMEOUT_S) as connection:
                index = await pool.wait_for_primary()
                await connection.execute("SELECT pg_logical_emit_message(true, 'plas', '')")
            return index
        except StoreUnavailableError as error:
            if time.monotonic() > deadline:
                raise StoreUnavailableError(
                    f"no primary that this machine reaches has completed a commit within "
                    f"{PRIMARY_TIMEOUT_S:.0f} s, so a copy could lack results: {error}"
                ) from error
        await asyncio.sleep(TICK_S)


def build_source_url(pool: PrimaryPool, index: int) -> str:
    parameters = {"target_session_attrs": "primary", **LIBPQ_TIMEOUTS}
    return f"{pool.host_urls[index]}&{urlencode(parameters)}"


def build_standby_urls(pool: PrimaryPool, primary_index: int) -> list[str]:
    urls = (url for index, url in enumerate(pool.host_urls) if index != primary_index)
    return [f"{url}&{urlencode(LIBPQ_TIMEOUTS)}" for url in urls]


async def run_while_primary(pool: PrimaryPool, index: int, copy: Coroutine[Any, Any, T]) -> T:
    """Cancel `copy` once the host `index` has not answered as the primary for a long time.

    TCP keepalives do not detect a paused server, because its kernel answers them.
    """
    task = asyncio.create_task(copy)
    try:
        seen_at = time.monotonic()
        while not task.done():
            with suppress(StoreUnavailableError):
                if await pool.wait_for_primary() == index:
                    seen_at = time.monotonic()
            if time.monotonic() - seen_at > PRIMARY_TIMEOUT_S:
                raise StoreUnavailableError("the primary was lost during the copy")
            await asyncio.wait([task], timeout=TICK_S)
        return task.result()
    finally:
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)
