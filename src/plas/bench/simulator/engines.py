"""The engines of one simulated shard: their creation, their failures and an autoscaler."""

import heapq
import math
import random
from collections import deque
from collections.abc import Callable
from operator import attrgetter

import msgspec

from plas.bench.metadata import EngineProfile
from plas.bench.simulator.settings import EngineFailure, SimulationSettings
from plas.bench.simulator.stock_engine import StockEngine
from plas.bench.simulator.timeline import SAMPLE_INTERVAL_S
from plas.engine.host.group import EngineGroup
from plas.engine.simulated.context_store import create_shared_store
from plas.engine.simulated.engine import SimulatedEngine
from plas.engine.simulated.sequence import Sequence
from plas.protocol.cost_model import ENGINE_PRESETS, HOST_TIER_PRESETS, MAX_NUM_SEQS
from plas.protocol.engines import EngineSpec

SCALE_DOWN_WINDOW_S = 300.0
"""The default stabilization window of Kubernetes' HorizontalPodAutoscaler."""


def count_failed_engines(failure: EngineFailure, settings: SimulationSettings, shard: int) -> int:
    """Return the part of the failure's engines in `shard`. They are spread over all shards."""
    fleet_count = max(round(failure.share * settings.engine_count), 1)
    return len(range(shard, fleet_count, settings.shard_count))


class Autoscaler:
    """Follows `plas_desired_engines`, which it must receive once per `SAMPLE_INTERVAL_S`."""

    def __init__(self) -> None:
        self._desired_counts: deque[float] = deque(
            maxlen=int(SCALE_DOWN_WINDOW_S / SAMPLE_INTERVAL_S)
        )

    def update_target(self, desired_count: float) -> int:
        """Return the engine count to run: the highest desired one of `SCALE_DOWN_WINDOW_S`."""
        self._desired_counts.append(desired_count)
        return max(math.ceil(max(self._desired_counts)), 1)


class _ModelEngines:
    def __init__(self, profile: EngineProfile, default_preset: str) -> None:
        self.profile = profile
        self.preset = profile.engine_preset or default_preset
        self.shared_store = create_shared_store(HOST_TIER_PRESETS.get(self.preset))
        self.created_count = 0
        self.autoscaler = Autoscaler()
        self.ready_times: deque[float] = deque()
        """When each engine that is starting joins the shard."""


class ShardEngines:
    def __init__(
        self,
        group: EngineGroup,
        settings: SimulationSettings,
        on_wait_end: Callable[[Sequence, float], None],
    ) -> None:
        self._group = group
        self._settings = settings
        self._on_wait_end = on_wait_end
        counts = settings.count_model_engines(group.shard, settings.shard_count)
        self._models = {
            model: _ModelEngines(settings.get_engine_profile(model), settings.engine_preset)
            for model in counts
        }
        self._specs: dict[int, EngineSpec] = {}
        self._running: set[int] = set()
        """The indexes of the engines that are part of their model's store."""
        self._failures = deque(sorted(settings.engine_failures, key=attrgetter("start_s")))
        self._restarts: list[tuple[float, int]] = []
        """A heap of the restart time and the index of each failed engine."""
        # The models alternate, so that a failure takes about the same share of each.
        for _, model in sorted(
            ((index + 0.5) / count, model)
            for model, count in counts.items()
            for index in range(count)
        ):
            self._add_engine(model, 0.0)

    def count_engines(self) -> int:
        """Return the number of engines that are starting, serving or draining."""
        starting_count = sum(len(engines.ready_times) for engines in self._models.values())
        return len(self._group.engines) + starting_count

    def advance(self, now: float) -> None:
        """Add the engines that have started by `now`, and remove those that have failed."""
        for model, engines in self._models.items():
            while engines.ready_times and engines.ready_times[0] <= now:
                engines.ready_times.popleft()
                self._add_engine(model, now)
        while self._restarts and self._restarts[0][0] <= now:
            self._start_engine(self._specs[heapq.heappop(self._restarts)[1]], now)
        while self._failures and self._failures[0].start_s <= now:
            self._fail_engines(self._failures.popleft(), now)
        for index in sorted(self._running - self._group.engines.keys()):
            self._running.remove(index)
            if (store := self._models[self._specs[index].model].shared_store) is not None:
                store.remove_engine()
        self._group.flush(now)

    def follow_demand(self, model: str, desired_count: float, start_s: float, now: float) -> None:
        """Start or drain engines of `model`. A new engine serves after `start_s`."""
        engines, indexes = self._models[model], self._group.engines.keys() - self._group.draining
        serving = sorted(index for index in indexes if self._specs[index].model == model)
        ready_times = engines.ready_times
        excess = len(serving) + len(ready_times) - engines.autoscaler.update_target(desired_count)
        ready_times += [now + start_s] * -excess
        for _ in range(excess):
            if ready_times:
                ready_times.pop()
            else:
                self._group.drain_engine(serving.pop())

    def _fail_engines(self, failure: EngineFailure, now: float) -> None:
        group = self._group
        failed_count = count_failed_engines(failure, self._settings, group.shard)
        for index in sorted(group.engines)[:failed_count]:
            if isinstance(engine := group.engines[index], SimulatedEngine):
                for sequence in engine.sequences.values():
                    if sequence.decode_event:  # `ProgramWaits` reads these two fields.
                        sequence.decode_event, sequence.wait_started_at = 0, now
            group.fail_engine(index, "simulated failure")
            heapq.heappush(self._restarts, (now + failure.duration_s, index))

    def _add_engine(self, model: str, now: float) -> None:
        settings, engines = self._settings, self._models[model]
        profile, preset = engines.profile, engines.preset
        speeds = profile.engine_speeds or (1.0,)
        index = self._group.shard + len(self._specs) * settings.shard_count
        self._specs[index] = spec = EngineSpec(
            index,
            f"engine-{index}",
            cache_tokens=profile.cache_tokens or ENGINE_PRESETS[preset],
            speed=speeds[engines.created_count % len(speeds)],
            cost_model=profile.cost_model,
            host_tier=HOST_TIER_PRESETS.get(preset),
            max_num_seqs=profile.max_num_seqs or MAX_NUM_SEQS,
            model=model,
        )
        engines.created_count += 1
        self._start_engine(spec, now)

    def _start_engine(self, true_spec: EngineSpec, now: float) -> None:
        settings, rng = self._settings, random.Random(true_spec.engine)
        cost_model = settings.policy_cost_model or true_spec.cost_model
        spec = msgspec.structs.replace(true_spec, cost_model=cost_model)
        self._running.add(spec.engine)
        store = self._models[spec.model].shared_store
        if settings.has_stock_engines:
            self._group.add_engine(
                StockEngine(spec, settings.policy, settings.limits, rng, store), now
            )
        else:
            engine = SimulatedEngine(spec, settings.policy, rng, true_spec.cost_model, store)
            engine.scheduler.on_wait_end = self._on_wait_end
            self._group.add_engine(engine, now)
