"""No number in a server's response stops its engine host."""

import asyncio
import json
from unittest.mock import AsyncMock

import msgspec
import pytest

from plas.engine.adapter.calibration import Calibration
from plas.engine.adapter.gauges import fetch_load
from plas.engine.adapter.server_info import ServerInfo
from plas.protocol.engines import EngineSpec

NUMBER_NAMES = ("context_tokens", "cache_tokens", "max_num_seqs", "prefill_token_s", "step_s")


@pytest.mark.parametrize("value", [10**30, -1, 0])
@pytest.mark.parametrize("name", NUMBER_NAMES)
def test_value_beyond_its_range_is_unknown(name, value):
    values = dict.fromkeys(NUMBER_NAMES, 8)
    info = ServerInfo(kind="generic", model="m", **values | {name: value})
    info.discard_invalid_values()
    assert info == ServerInfo(kind="generic", model="m", **values | {name: None})
    assert msgspec.msgpack.encode(info.build_spec(EngineSpec(0, "server", 100_000)))


@pytest.mark.parametrize("name", ["num_running_reqs", "num_waiting_reqs", "num_used_tokens"])
@pytest.mark.parametrize(("value", "is_valid"), [(8, True), (10**30, False)])
def test_load_report_beyond_its_range_is_ignored(name, value, is_valid):
    body = json.dumps({"loads": [{"num_running_reqs": 1, name: value}]}).encode()
    client = AsyncMock(fetch=AsyncMock(return_value=body))
    assert (asyncio.run(fetch_load(client, "sglang", 0)) is not None) == is_valid


def test_first_sample_of_a_fully_cached_prompt_keeps_the_speed():
    calibration = Calibration(spec := EngineSpec(0, "server", 100_000), 1.0)
    calibration.sample_prefill(
        cached_tokens=9000,
        new_tokens=0,
        output_tokens=1,
        batch_size=0,
        batch_tokens=0,
        duration_s=0.3,
        now=1.0,
    )
    assert calibration.speed == spec.speed
    assert spec.cost_model.step_overhead_s < calibration.timing_model.step_overhead_s <= 0.3
