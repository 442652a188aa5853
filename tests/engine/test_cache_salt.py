"""The test of `cache_salt` on a URL that balances over replicas."""

import asyncio
import json
import random
from types import SimpleNamespace

import pytest

from plas.engine.adapter.chunks import Chunk, Usage
from plas.engine.adapter.discovery import probe_cache_salt
from plas.engine.adapter.server_info import ServerInfo


def is_salt_trusted(replica_count, has_effect, seed=0):
    rng, cache_keys = random.Random(seed), set()

    async def stream_completion(body, on_chunk, *_arguments):
        key = rng.randrange(replica_count), has_effect and json.loads(body)["cache_salt"]
        on_chunk(Chunk(usage=Usage(200, 1, {"cached_tokens": 160 * (key in cache_keys)})))
        cache_keys.add(key)

    info = ServerInfo(kind="generic", model="m")
    asyncio.run(probe_cache_salt(SimpleNamespace(stream_completion=stream_completion), info))
    return not info.needs_tenant_marker


@pytest.mark.parametrize("replica_count", [2, 4, 16])
def test_miss_on_another_replica_is_no_effect_of_the_salt(replica_count):
    assert not any(is_salt_trusted(replica_count, False, seed) for seed in range(100))


def test_salt_that_separates_the_cache_is_trusted():
    assert is_salt_trusted(1, True)
