"""A gateway renews a program's part in a retired model while a client waits for its call."""

import asyncio
from types import SimpleNamespace

import pytest

from plas.gateway import retired_parts
from plas.protocol import calls
from plas.protocol.models import ModelEntry, ModelTable
from tests.scheduler.test_retention import RETENTION_S, advance_with_retention


@pytest.mark.parametrize("is_awaited", [False, True])
@pytest.mark.parametrize("lists_results", [False, True])
def test_part_outlasts_a_long_call_of_its_program(harness, monkeypatch, is_awaited, lists_results):
    harness.submit("c0")
    harness.host.complete_next()
    deadline = harness.now + 3 * RETENTION_S

    async def advance_time(duration_s):
        if harness.now > deadline:
            raise TimeoutError
        advance_with_retention(harness, int(duration_s))

    async def send_renewal(cell, request, _timeout_s):
        if (cell, request.program_id) == (0, harness.program_id):
            harness.send(calls.GetProgram, renews_retention=request.renews_retention)

    program_id = harness.program_id if is_awaited else "other"
    request = calls.GetCall(0, 0, "t", program_id, "c1", calls.Wait.ADMISSION_AND_FINAL)
    if lists_results:
        request = calls.GetResults(0, 0, "t", program_id, 0, 100, wait=True)
    table = ModelTable(1, (ModelEntry("old", is_retired=True), ModelEntry("new")))
    owners = SimpleNamespace(
        slot_map=SimpleNamespace(model_table=table),
        cells=SimpleNamespace(iterate_operations=lambda: [SimpleNamespace(request=request)]),
        settings=SimpleNamespace(outcome_timeout_s=1),
        locate=lambda _request, model_index: model_index,
        fetch=send_renewal,
    )
    gateway = SimpleNamespace(owners=owners, config=SimpleNamespace(retention_s=RETENTION_S))
    monkeypatch.setattr(retired_parts, "asyncio", SimpleNamespace(sleep=advance_time))
    with pytest.raises(TimeoutError):
        asyncio.run(retired_parts.renew_retired_parts(gateway))
    assert isinstance(harness.send(calls.GetCall, "c0")[0], calls.CallState) == is_awaited
    advance_with_retention(harness, RETENTION_S + 2)
    assert harness.send(calls.GetCall, "c0")[0].code == "program_deleted"
