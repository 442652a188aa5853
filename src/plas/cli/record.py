"""Record a running fleet's traffic as a workload file, without any text.

The file has the tenants, times, dependencies, models and token counts of the completed calls, and
the engines' cost models. SIGINT or SIGTERM ends the recording early and writes the file.
"""

import argparse
import statistics
import sys
import time
from collections import Counter

import httpx
import msgspec

from plas.bench.files import STANDARD_OUTPUT
from plas.bench.metadata import EngineProfile, WorkloadMetadata
from plas.bench.traces.recording import convert_recording
from plas.bench.workload import write_workload
from plas.cli.gateway_options import add_gateway_arguments, connect_to_gateway
from plas.cli.options import parse_output_path, parse_positive_float
from plas.gateway.operations.recording import RECORDING_PATH, RecordingRequest, RecordingResponse
from plas.launcher.cluster import watch_for_stop
from plas.protocol.cost_model import HOST_TIER_PRESETS, CostModel
from plas.protocol.engines import EngineSpec
from plas.protocol.settings import Limits
from plas.protocol.slots import ShardAddress
from plas.protocol.statistics import RecordedCall, ShardStats
from plas.runtime.config import ConfigError

POLL_INTERVAL_S = 1.0


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_gateway_arguments(parser)
    parser.add_argument(
        "--duration-s",
        type=parse_positive_float,
        default=3600.0,
        metavar="S",
        help="wall seconds to record (default: %(default)s)",
    )
    parser.add_argument(
        "-o",
        "--output",
        type=parse_output_path,
        default=STANDARD_OUTPUT,
        metavar="FILE",
        help="the workload file to write (default: standard output)",
    )


class Recorder:
    def __init__(self, client: httpx.Client, url: str) -> None:
        self.calls: list[RecordedCall] = []
        self.engines: dict[str, list[EngineSpec]] = {}
        """By model, the engines of the last poll that found any."""
        self.gap_counts: Counter[str] = Counter()
        """By the description of each way in which the recording is incomplete."""
        self._client = client
        self._url = url + RECORDING_PATH
        self._offsets: dict[ShardAddress, int] = {}
        self._last_stats: dict[ShardAddress, ShardStats] = {}

    def poll_shards(self) -> None:
        """Fetch the calls that have completed since the last poll. Raises `httpx.HTTPError`."""
        request = msgspec.json.encode(RecordingRequest(list(self._offsets.items())))
        body = self._client.post(self._url, content=request).raise_for_status().content
        engines: dict[str, list[EngineSpec]] = {}
        for shard, stats in msgspec.msgpack.decode(body, type=RecordingResponse).shards:
            if stats is not None:
                self._add_calls(shard, stats)
                for engine in stats.engines:
                    if engine.state == "serving":
                        engines.setdefault(engine.spec.model, []).append(engine.spec)
        self.engines |= engines

    def _add_calls(self, shard: ShardAddress, stats: ShardStats) -> None:
        recorded, previous = stats.recorded_calls, self._last_stats.get(shard, stats)
        assert recorded is not None
        self.calls += recorded.calls
        self._offsets[shard], self._last_stats[shard] = recorded.next_offset, stats
        rejected_count = stats.load.rejected_program_count - previous.load.rejected_program_count
        self.gap_counts += Counter(
            {
                "calls are missing because a poll was late": recorded.dropped_call_count,
                "shard takeovers, each of which loses a few seconds of calls": stats.epoch
                - previous.epoch,
                "programs were rejected; those that never retried with success are missing": max(
                    0, rejected_count
                ),
            }
        )


def _interleave_speeds(speeds: list[float]) -> tuple[float, ...]:
    """Keep the mean of every start near that of all, because a smaller fleet gets only a start."""
    mean, excess, remaining, ordered = statistics.fmean(speeds), 0.0, sorted(speeds), []
    while remaining:
        distances = [abs(excess + speed - mean) for speed in remaining]
        ordered.append(remaining.pop(distances.index(min(distances))))
        excess += ordered[-1] - mean
    return tuple(ordered)


def _describe_engines(engines: list[EngineSpec]) -> EngineProfile:
    """Return the median of each property that the engines have reported."""
    coefficients = zip(*(msgspec.structs.astuple(spec.cost_model) for spec in engines), strict=True)
    speeds = _interleave_speeds([spec.speed for spec in engines])
    [(host_tier, _)] = Counter(spec.host_tier for spec in engines).most_common(1)
    presets = (name for name, tier in HOST_TIER_PRESETS.items() if tier == host_tier)
    return EngineProfile(
        engine_speeds=() if set(speeds) == {1.0} else speeds,
        cost_model=CostModel(*map(statistics.median_low, coefficients)),
        cache_tokens=statistics.median_low(spec.cache_tokens for spec in engines),
        max_num_seqs=statistics.median_low(spec.max_num_seqs for spec in engines),
        engine_preset=next(presets, None),
    )


def describe_fleet(
    engines: dict[str, list[EngineSpec]], calls: list[RecordedCall]
) -> WorkloadMetadata:
    """Describe the `engines` of each model that has calls."""
    context_tokens = max(call.prompt_tokens + max(1, call.output_tokens) for call in calls)
    models = [model for model, _ in Counter(call.model for call in calls).most_common()]
    # A model can have lost its engines between its last call and the next poll.
    counts = {model: len(engines.get(model, ())) or 1 for model in models}
    profiles = {model: _describe_engines(engines[model]) for model in models if model in engines}
    metadata = WorkloadMetadata(
        scenario="recorded",
        engine_count=sum(counts.values()),
        context_tokens=context_tokens if context_tokens > Limits().context_tokens else None,
    )
    if len(models) > 1:
        return msgspec.structs.replace(metadata, model_engine_counts=counts, model_engines=profiles)
    profile = profiles.get(models[0], EngineProfile())
    return msgspec.structs.replace(metadata, **msgspec.structs.asdict(profile))


def run(arguments: argparse.Namespace) -> int:
    with connect_to_gateway(arguments) as (client, url):
        recorder = Recorder(client, url)
        recorder.poll_shards()
        deadline = time.monotonic() + arguments.duration_s
        should_stop = watch_for_stop(parent_pid=None)
        print(f"recording {url} for {arguments.duration_s:g} s", file=sys.stderr, flush=True)
        while not should_stop() and (remaining_s := deadline - time.monotonic()) > 0:
            time.sleep(min(POLL_INTERVAL_S, remaining_s))
            _poll_or_warn(recorder)
    for description, count in recorder.gap_counts.items():
        print(f"warning: {count:,} {description}", file=sys.stderr)
    if not (recorder.calls and recorder.engines):
        raise ConfigError(f"no call completed on {url} during the recording")
    metadata = describe_fleet(recorder.engines, recorder.calls)
    summary = write_workload(arguments.output, convert_recording(recorder.calls), metadata)
    print(
        f"wrote {summary.program_count:,} programs and {summary.call_count:,} calls "
        f"to {arguments.output}",
        file=sys.stderr,
    )
    return 0


def _poll_or_warn(recorder: Recorder) -> None:
    """A failed poll loses nothing if a later one succeeds, because the shards buffer the calls."""
    try:
        recorder.poll_shards()
    except httpx.HTTPError as error:
        print(f"warning: a poll failed: {error}", file=sys.stderr)
