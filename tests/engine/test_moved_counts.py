"""A token count is answered even if its engine changes shards while the server counts."""

import asyncio
from unittest.mock import Mock

import pytest

from plas.engine.adapter.enrolment import Enrolment
from plas.protocol.engines import CountPrompt
from plas.protocol.settings import Limits
from tests.engine.server_harness import PROMPT_PARTS, Harness

DROPS_REPORT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the report would reach the engine's new shard"
)


@pytest.mark.parametrize("final_shard", [0, pytest.param(1, marks=DROPS_REPORT)])
def test_open_count_is_reported(final_shard):
    async def fetch_count(*_arguments):
        host.get_engine_shard = lambda _: final_shard
        return b'{"count": 7}'

    async def count_prompt():
        enrolment = Enrolment(host, config, Mock(fetch=fetch_count), **fields, stall_timeout_s=1.0)
        async with enrolment._task_group:
            enrolment.count_prompt(CountPrompt(0, 1, "t", PROMPT_PARTS[0].content, b""))
        return enrolment.engine.reports

    harness = Harness()
    host = Mock(get_engine_shard=lambda _: 0, update_engine=lambda _, update: update(0.0))
    config = Mock(limits=Limits(), time_scale=1.0, auth=Mock(api_keys={}))
    fields = {"spec": harness.engine.spec, "info": harness.info, "model": None}
    assert [report.token_count for report in asyncio.run(count_prompt())] == [7]
