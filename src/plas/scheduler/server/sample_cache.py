"""Lets the gateways share one `ShardStats`, because all take their samples at the same instant."""

import time
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from plas.protocol.statistics import GetStats, ShardStats

MAX_AGE_S = 0.25


class _Sample(NamedTuple):
    stats: ShardStats
    built_at: float
    rejections_from: float


class SampleCache:
    def __init__(self) -> None:
        self._samples: dict[int, _Sample] = {}
        """By shard."""

    def get_or_build(
        self, request: GetStats, epoch: int, build_stats: Callable[[], ShardStats]
    ) -> ShardStats:
        """Only a sample gets an earlier reply, which is newer than its gateway's previous one."""
        cursor, now = request.rejection_cursor, time.monotonic()
        plain_request = GetStats(request.request_id, request.shard, rejection_cursor=cursor)
        if cursor is None or request != plain_request:
            return build_stats()
        start = cursor.unix_s if cursor.epoch == epoch else 0.0
        if (
            (sample := self._samples.get(request.shard))
            and now - sample.built_at < MAX_AGE_S
            and sample.stats.epoch == epoch
            and (report := sample.stats.load.rejections)
            and sample.rejections_from <= start < report.unix_s
        ):
            return replace(sample.stats, request_id=request.request_id)
        self._samples[request.shard] = _Sample(stats := build_stats(), now, start)
        return stats
