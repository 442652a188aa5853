"""Overload of the engines and of the control plane, without any fault."""

import asyncio

from plas.client import AsyncClient, CallRequest, ProgramRejectedError, Simulation

PROGRAM_COUNT = 3000
LARGE_PROGRAM_INTERVAL = 10


def test_overload_causes_rejections_but_no_failover_and_no_rerun(start_fleet):
    fleet = start_fleet("--time-scale", 50)
    epoch, pids = fleet.get_epoch(), [node.pid for node in fleet.nodes.list_nodes()]

    async def run_program(client, index):
        size_bytes = 240_000 if index % LARGE_PROGRAM_INTERVAL == 0 else 8000
        messages = [{"role": "user", "content": f"{index:08}" * (size_bytes // 8)}]
        request = CallRequest(messages, simulation=Simulation(100))
        try:
            first = await client.run_call(f"program-{index}", "a", request)
        except ProgramRejectedError:
            return None
        # An admitted program is never rejected, so this call raises no error.
        second = await client.run_call(f"program-{index}", "b", fleet.build_request(20, "a"))
        return [(call.status, call.attempt_count) for call in (first, second)]

    async def run_programs():
        async with AsyncClient(fleet.cluster.url) as client:
            return await asyncio.gather(*(run_program(client, i) for i in range(PROGRAM_COUNT)))

    outcomes = asyncio.run(run_programs())
    admitted = [outcome for outcome in outcomes if outcome is not None]
    assert 0 < len(admitted) < PROGRAM_COUNT
    assert admitted == [[("completed", 1)] * 2] * len(admitted)
    assert fleet.get_epoch() == epoch
    assert fleet.nodes.fetch_status()["counters"]["attempts_lost"] == 0
    assert [node.pid for node in fleet.nodes.list_nodes()] == pids
