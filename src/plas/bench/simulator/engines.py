"""The engines of one simulated shard: their creation, their failures and an autoscaler."""

import math
import random
from collections import deque
from collections.abc import Callable

from plas.bench.simulator.settings import SimulationSettings
from plas.bench.simulator.stock_engine import StockEngine
from plas.bench.simulator.timeline import SAMPLE_INTERVAL_S
from plas.engine.host.group import EngineGroup
from plas.engine.simulated.engine import SimulatedEngine
from plas.engine.simulated.sequence import Sequence
from plas.protocol.cost_model import ENGINE_PRESETS, HOST_TIER_PRESETS
from plas.protocol.engines import EngineSpec

SCALE_DOWN_WINDOW_S = 300.0
"""The default stabilization window of Kubernetes' HorizontalPodAutoscaler."""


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
        self._created_count = 0
        self._autoscaler = Autoscaler()
        self._ready_times: deque[float] = deque()
        """When each engine that is starting joins the shard."""
        self._failure_times = deque(sorted(settings.engine_failure_times_s))
        for _ in range(group.shard, settings.engine_count, settings.shard_count):
            self._add_engine(0.0)

    def count_engines(self) -> int:
        """Return the number of engines that are starting, serving or draining."""
        return len(self._group.engines) + len(self._ready_times)

    def advance(self, now: float) -> None:
        """Add the engines that have started by `now`, and remove those that have failed."""
        while self._ready_times and self._ready_times[0] <= now:
            self._ready_times.popleft()
            self._add_engine(now)
        while self._failure_times and self._failure_times[0] <= now:
            self._failure_times.popleft()
            self._group.fail_engine(min(self._group.engines), "simulated failure")
        self._group.flush(now)

    def follow_demand(self, desired_count: float, start_s: float, now: float) -> None:
        """Start or drain engines. A new engine serves after `start_s`."""
        serving = sorted(self._group.engines.keys() - self._group.draining)
        excess = (
            len(serving) + len(self._ready_times) - self._autoscaler.update_target(desired_count)
        )
        self._ready_times += [now + start_s] * -excess
        for _ in range(excess):
            if self._ready_times:
                self._ready_times.pop()
            else:
                self._group.drain_engine(serving.pop())

    def _add_engine(self, now: float) -> None:
        settings = self._settings
        index = self._group.shard + self._created_count * settings.shard_count
        speeds = settings.engine_speeds or (1.0,)
        spec = EngineSpec(
            index,
            f"engine-{index}",
            cache_tokens=settings.cache_tokens or ENGINE_PRESETS[settings.engine_preset],
            speed=speeds[self._created_count % len(speeds)],
            cost_model=settings.policy_cost_model or settings.cost_model,
            host_tier=HOST_TIER_PRESETS.get(settings.engine_preset),
            max_num_seqs=settings.max_num_seqs,
        )
        self._created_count += 1
        rng = random.Random(index)
        if settings.has_stock_engines:
            self._group.add_engine(StockEngine(spec, settings.policy, settings.limits, rng), now)
        else:
            engine = SimulatedEngine(spec, settings.policy, rng, settings.cost_model)
            engine.scheduler.on_wait_end = self._on_wait_end
            self._group.add_engine(engine, now)
