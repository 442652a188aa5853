"""The rows of the call index, on both back ends."""

import pytest

from plas.store.interface import ReadCallKeys, ReadProgram
from tests.store.test_contract import store  # noqa: F401
from tests.store.writer import build_batch

pytestmark = pytest.mark.anyio


async def test_entry_keeps_its_first_program_and_leaves_with_it(store):  # noqa: F811
    first, second, third = (bytes([index]) * 16 for index in range(3))
    reads = [ReadProgram("none", [first, second, third]), ReadCallKeys("é")]
    await store.commit([build_batch(1, call_keys=[("é", first + second)])])
    [outcome] = await store.commit([build_batch(2, call_keys=[("q", second + third)], reads=reads)])
    entries, call_keys = (sorted(read.values) for read in outcome.reads)
    assert entries == [first + "é".encode(), second + "é".encode(), third + b"q"]
    assert call_keys == [first, second]
    [outcome] = await store.commit([build_batch(3, dropped_programs=["é"], reads=reads)])
    assert [read.values for read in outcome.reads] == [[third + b"q"], []]
