"""The SDK uses an advertised gateway only if it belongs to the fleet that has advertised it."""

import asyncio

import pytest

from plas.client import AsyncClient
from plas.protocol import calls
from tests.client.test_many_cells import find_program_id
from tests.client.test_resubmission import CALL_REQUEST
from tests.http.background import TIMEOUT_S


def answer_submissions(scripted, text):
    for owner in scripted.owners:
        while owner.has_request():
            if isinstance(request := owner.receive(object), calls.Submit):
                owner.send_call(request, text=text)


@pytest.mark.parametrize(
    ("settings", "expected"),
    [({}, "advertised"), ({"fleet_id": "copy"}, "given"), ({"secret": "s" * 32}, "given")],
)
def test_gateway_of_another_fleet_gets_no_call(start_scripted, settings, expected):
    given, advertised = start_scripted(cell_count=2), start_scripted(cell_count=2, **settings)
    given.gateway.owners.slot_map.cells[1].gateways.append(advertised.url)

    async def run_call():
        async with AsyncClient(given.url) as client, asyncio.timeout(3 * TIMEOUT_S):
            call = asyncio.create_task(client.run_call(find_program_id(1, 2), "c", CALL_REQUEST))
            while not call.done():
                answer_submissions(given, "given")
                answer_submissions(advertised, "advertised")
                await asyncio.sleep(0.01)
            return call.result().text

    # A slow handshake also makes the client use the given gateway.
    attempt_count = 20 if expected == "advertised" else 1
    assert any(asyncio.run(run_call()) == expected for _ in range(attempt_count))
