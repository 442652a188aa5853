import asyncio
import gc

import pytest

from plas.store.postgres.pool import PrimaryPool

pytestmark = pytest.mark.anyio


async def test_close_during_a_connection_attempt_leaves_no_unretrieved_exception(
    postgres, monkeypatch
):
    monkeypatch.setattr("plas.store.postgres.pool.CLOSE_TIMEOUT_S", 60)
    loop, messages = asyncio.get_running_loop(), []
    previous_handler = loop.get_exception_handler()
    gc.collect()
    loop.set_exception_handler(lambda _loop, context: messages.append(context["message"]))
    try:
        for iteration_count in range(2, 14):
            pool = PrimaryPool(postgres.url, "public", None)
            waiter = asyncio.create_task(pool.wait_for_primary())
            for _ in range(iteration_count):
                await asyncio.sleep(0)
            waiter.cancel()
            await pool.close()
            await asyncio.gather(waiter, return_exceptions=True)
        gc.collect()
    finally:
        loop.set_exception_handler(previous_handler)
    assert messages == []
