"""Which parts a gateway renews, and when."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from plas.gateway import part_renewal
from plas.gateway.http.exchange import HttpError
from plas.gateway.owners import _is_named_call
from plas.protocol import calls
from plas.protocol.engines import Sampling

pytestmark = pytest.mark.anyio
INTERVAL_S = 10


class FakeOwners:
    """Has one shard per model, in the cell with the model's index."""

    def __init__(self, model_count=3, retention_s=4 * INTERVAL_S):
        table = SimpleNamespace(models=[None] * model_count, get_model_index=lambda cell: cell)
        self.slot_map = SimpleNamespace(model_table=table, locate_program=lambda *p: (p[2], 0))
        self.operations, self.open_calls, self.failed_cells = [], [], set()
        self.cells = SimpleNamespace(iterate_operations=lambda: self.operations)
        self.settings = SimpleNamespace(outcome_timeout_s=1)
        self.renewal_counts, self.now = Counter(), 0
        config = SimpleNamespace(retention_s=retention_s)
        gateway = SimpleNamespace(owners=self, config=config)
        self.renewer = part_renewal.PartRenewer(gateway, asyncio.Event())

    def locate(self, _request, model_index):
        return model_index

    async def fetch(self, cell, request, _timeout_s):
        if cell in self.failed_cells:
            raise HttpError(503, "outcome_unknown", "")
        if request.renews_retention:
            self.renewal_counts[cell] += 1
        return calls.ProgramState(0, "active", 1, 0, 0, 0, self.open_calls)

    def record_call(self):
        self.renewer.record_call(0, calls.GetProgram(0, 0, "t", "p"))

    async def advance_time(self, interval_count):
        for _ in range(interval_count):
            self.renewer.tick(self.now)
            self.now += INTERVAL_S
            for _ in range(20):  # The senders need only iterations of the event loop.
                await asyncio.sleep(0)


@pytest.mark.parametrize("options", [{}, {"model_count": 1}, {"retention_s": None}])
async def test_burst_of_calls_causes_one_renewal_at_its_start_and_one_after_its_end(options):
    owners = FakeOwners(**options)
    for _ in range(100):
        owners.record_call()
        await asyncio.sleep(0)
    await owners.advance_time(10)
    assert owners.renewal_counts == ({} if options else {1: 2, 2: 2})


@pytest.mark.parametrize("has_open_call", [False, True])
@pytest.mark.parametrize("lists_results", [False, True])
async def test_wait_causes_renewals_only_during_an_open_call(has_open_call, lists_results):
    owners = FakeOwners()
    request = calls.GetCall(0, 0, "t", "p", "c", calls.Wait.ADMISSION_AND_FINAL)
    if lists_results:
        request = calls.GetResults(0, 0, "t", "p", 0, 100, wait=True)
    queue = SimpleNamespace(cell=1)
    owners.operations = [SimpleNamespace(request=request, is_admitted=False, queue=queue)]
    owners.open_calls = ["c"] * has_open_call
    await owners.advance_time(10)
    assert owners.renewal_counts == ({0: 9, 2: 9} if has_open_call else {})


async def test_outage_delays_only_the_renewal_in_its_own_cell(monkeypatch):
    monkeypatch.setattr(part_renewal, "RETRY_DELAY_S", 0)
    owners = FakeOwners()
    owners.failed_cells.add(1)
    owners.record_call()
    await owners.advance_time(10)
    assert owners.renewal_counts == {2: 2}
    owners.failed_cells.clear()
    await owners.advance_time(10)
    assert owners.renewal_counts == {1: 1, 2: 2}


def build_submit(**fields):
    return calls.Submit(0, 0, "t", "p", "c", 0, b"", b"", Sampling(1), **fields)


@pytest.mark.parametrize("fields", [{}, {"is_inferred": True}, {"is_lookup": True}])
async def test_named_call_that_waits_for_a_failed_shard_causes_renewals(fields):
    owners, queue = FakeOwners(), SimpleNamespace(cell=1)
    request = build_submit(**fields)
    owners.operations = [SimpleNamespace(request=request, is_admitted=False, queue=queue)]
    await owners.advance_time(10)
    assert owners.renewal_counts == ({} if fields else {0: 9, 2: 9})


@pytest.mark.parametrize("code", ["program_rejected", "shard_at_capacity", "program_finished"])
def test_only_a_rejection_that_is_retried_counts_as_activity(code):
    assert _is_named_call(build_submit(), calls.Error(0, code, "")) == (code != "program_finished")
