import asyncio

import uvloop

from plas.gateway.timers import RESOLUTION_S, TimerWheel
from plas.runtime.budget import BUDGET_S
from tests.store.servers import wait_until


def test_items_expire_in_order_despite_a_cancellation_and_a_failure():
    expired_items, errors = [], []

    async def run_timers():
        asyncio.get_running_loop().set_exception_handler(lambda _, error: errors.append(error))
        is_done = asyncio.Event()

        def expire_item(item):
            expired_items.append(6 // item)
            if item == 3:
                is_done.set()

        timers = TimerWheel(expire_item)
        slots = [timers.add(item, 0) for item in (0, 1, 2)]
        timers.add(3, 2 * RESOLUTION_S)
        slots[2].discard(2)
        await is_done.wait()

    uvloop.run(run_timers())
    assert expired_items == [6, 2]
    assert [type(error["exception"]) for error in errors] == [ZeroDivisionError]


def test_items_beyond_the_budget_expire_in_later_events(monkeypatch):
    async def expire_items():
        events, clock = [], [0.0]

        def expire_item(_item):
            clock[0] += 2 * BUDGET_S
            events.append("item")
            asyncio.get_running_loop().call_soon(events.append, "other")

        monkeypatch.setattr("time.thread_time", lambda: clock[0])
        wheel = TimerWheel(expire_item)
        wheel.add(0, 0.0).update((1, 2))
        await wait_until(lambda: len(events) == 6)
        assert events == ["item", "other"] * 3

    asyncio.run(expire_items())
