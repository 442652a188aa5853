"""Gateways share a sample, but miss no rejection and get no reply twice."""

from types import SimpleNamespace

import msgspec
import pytest

from plas.protocol.statistics import GetStats, RejectionCursor
from plas.scheduler.server.sample_cache import MAX_AGE_S, SampleCache

BUILT_UNIX_S = 100.0


class Stats(msgspec.Struct):
    request_id: int
    epoch: int = 1
    load: object = None


def build_sample(unix_s=97.0, epoch=1, shard=0, **fields):
    return GetStats(2, shard, rejection_cursor=RejectionCursor(epoch, unix_s), **fields)


@pytest.mark.parametrize(
    ("second_request", "epoch", "age_s", "is_shared"),
    [
        (build_sample(), 1, 0.1, True),
        (build_sample(98.0), 1, 0.1, True),
        (build_sample(96.0), 1, 0.1, False),
        (build_sample(BUILT_UNIX_S), 1, 0.1, False),
        (build_sample(epoch=0), 1, 0.1, False),
        (build_sample(epoch=2), 2, 0.1, False),
        (build_sample(shard=1), 1, 0.1, False),
        (build_sample(include_engines=True), 1, 0.1, False),
        (build_sample(), 1, MAX_AGE_S, False),
        (GetStats(2, 0), 1, 0.0, False),
    ],
)
def test_second_request(monkeypatch, second_request, epoch, age_s, is_shared):
    load = SimpleNamespace(rejections=SimpleNamespace(unix_s=BUILT_UNIX_S))
    cache, clock = SampleCache(), SimpleNamespace(monotonic=iter([0.0, age_s]).__next__)
    monkeypatch.setattr("plas.scheduler.server.sample_cache.time", clock)
    cache.get_or_build(build_sample(), 1, lambda: Stats(1, load=load))
    reply = cache.get_or_build(second_request, epoch, lambda: Stats(2))
    assert (reply.request_id, reply.load is load) == (2, is_shared)
