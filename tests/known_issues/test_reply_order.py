"""An open bug in the order of a connection's replies."""

import asyncio
from unittest.mock import Mock

from plas.protocol import calls
from plas.scheduler.server.output import send_output
from tests.known_issues.marks import check_promise, parametrize_trigger
from tests.scheduler.test_backpressure import LARGE_TEXT, connect_paused_gateway


@parametrize_trigger("is_large", "small replies pass a large result")
def test_reply_of_a_call_precedes_that_of_its_dependent(harness, is_large):
    first_replies = harness.submit("c0", wait=calls.Wait.FINAL)
    dependent_replies = harness.submit("c1", wait=calls.Wait.FINAL, depends_on=("c0",))
    harness.host.complete_next(text=LARGE_TEXT if is_large else "x")
    harness.host.complete_next()

    async def receive_call_ids():
        async with connect_paused_gateway(Mock(), Mock()) as (gateway, connection, received):
            for reply in (*first_replies, *dependent_replies):
                send_output(connection, reply)
            gateway._transport.resume_reading()
            return [(await received.get()).call.call_id for _ in range(2)]

    call_ids = asyncio.run(receive_call_ids())
    assert sorted(call_ids) == ["c0", "c1"]
    with check_promise():
        assert call_ids == ["c0", "c1"]
