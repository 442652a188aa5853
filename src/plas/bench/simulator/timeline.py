"""The time series of a simulation."""

from collections.abc import Iterable

import msgspec

SAMPLE_INTERVAL_S = 30.0


class Sample(msgspec.Struct, gc=False):
    """Totals of one interval. Service is engine time with a perfect cache, unless stated."""

    arrival_count: int = 0
    refusal_count: int = 0
    completed_call_count: int = 0
    offered_service_s: float = 0.0
    """Of the programs that arrived."""
    useful_service_s: float = 0.0
    """Of the calls that completed."""
    spent_service_s: float = 0.0
    """What the engines reported, recomputes included."""
    live_program_count: int = 0
    engine_count: int = 0
    """Both counts are taken at the end of the interval. Engines that start or drain count too."""


def merge_timelines(timelines: Iterable[list[Sample]]) -> list[Sample]:
    merged: list[Sample] = []
    for timeline in timelines:
        merged += [Sample() for _ in range(len(timeline) - len(merged))]
        for total, sample in zip(merged, timeline, strict=False):
            for field in Sample.__struct_fields__:
                setattr(total, field, getattr(total, field) + getattr(sample, field))
    return merged
