"""Seeded simulations of both classes on stock servers whose stores, engines and policy change.

`python -m tests.policy.mixed_traffic FIRST_SEED SEED_COUNT` runs many seeds.
"""

import random
import sys
import tempfile
import traceback
from collections import Counter
from pathlib import Path
from unittest.mock import patch

from plas.bench.metadata import ScoringWindow
from plas.bench.simulator.settings import EngineFailure, SimulationSettings
from plas.bench.simulator.shard import ShardSimulation
from plas.bench.simulator.stock_engine import StockEngine
from plas.bench.workload import WorkloadCall, WorkloadProgram, write_workload
from plas.engine.simulated.context_store import ContextStore
from plas.protocol.calls import Submit, Wait
from plas.protocol.engines import Finished
from plas.protocol.settings import PolicySettings, TenantSettings
from plas.scheduler.pools.attempts import Attempts

ARRIVAL_S = 400.0
STOP_S = 40_000.0
TENANTS = ("a", "b", "c")
SHAPES = {
    # The range of the first prompt, the most output tokens, the calls in a chain, the subagents
    "one-call": ((50, 3000), 300, 1, 0),
    "chat": ((500, 20_000), 400, 6, 0),
    "history": ((60_000, 150_000), 300, 6, 0),
    "huge": ((200_000, 250_000), 200, 2, 0),
    "long-output": ((200, 30_000), 32_000, 1, 0),
    "subagents": ((5000, 40_000), 100, 1, 100),
}
PROGRAM_COUNTS = {"one-call": 600, "chat": 60, "history": 20, "huge": 8, "long-output": 12}


def build_calls(shape, rng):
    prompt_range, max_output_tokens, chain_length, subagent_count = SHAPES[shape]

    def draw_output_tokens():
        return rng.randint(max_output_tokens // 4, max_output_tokens)

    calls = [WorkloadCall("c0", (), None, 0.0, rng.randint(*prompt_range), draw_output_tokens())]
    for index in range(1, chain_length + subagent_count):
        parent = "c0" if subagent_count else f"c{index - 1}"
        delay_s = 0.0 if subagent_count else rng.expovariate(1 / 15)
        calls.append(
            WorkloadCall(f"c{index}", (parent,), parent, delay_s, 500, draw_output_tokens())
        )
    return calls


def generate_programs(rng, engine_count, tenants):
    """Yield groups of programs, each with one shape, tenant and class."""
    for group in range(rng.randint(2, 5)):
        shape, tenant = rng.choice(list(SHAPES)), rng.choice(tenants)
        service_class = rng.choice(["interactive", "interactive", "batch"])
        start_s, duration_s = rng.uniform(0, ARRIVAL_S / 2), rng.choice([1, 30, ARRIVAL_S / 2])
        for index in range(rng.randint(1, PROGRAM_COUNTS.get(shape, 2) * min(engine_count, 3))):
            arrival_s = start_s + rng.uniform(0, duration_s)
            name, calls = f"{shape}.{group}-{index}", build_calls(shape, rng)
            yield WorkloadProgram(name, tenant, arrival_s, (), calls, service_class=service_class)


def draw_settings(rng):
    engine_count = rng.choice([1, 2, 3, 9])
    return SimulationSettings(
        engine_count=engine_count,
        engine_preset=rng.choice(["small-cache", "shared-cache", "shared-cache-ssd"]),
        has_stock_engines=rng.random() < 0.85,
        cache_tokens=rng.choice([270_000, 400_000, None]),
        max_num_seqs=rng.choice([4, 32, 128]),
        policy=PolicySettings(promotion_threshold_s=rng.choice([60.0, 450.0])),
        sends_finish=rng.random() < 0.5,
        scoring=ScoringWindow(stop_s=STOP_S),
        takeover_times_s=tuple(rng.uniform(0, 2 * ARRIVAL_S) for _ in range(rng.randint(0, 2))),
        engine_failures=tuple(
            EngineFailure(rng.uniform(0, ARRIVAL_S), rng.uniform(5, 200), 1 / 3)
            for _ in range(rng.randint(0, engine_count > 1))
        ),
    )


class MixedTraffic(ShardSimulation):
    def __init__(self, seed, directory):
        self.rng = rng = random.Random(seed)
        self.settings = settings = draw_settings(rng)
        self.tenants = TENANTS[: rng.randint(1, len(TENANTS))]
        programs = generate_programs(rng, settings.engine_count, self.tenants)
        write_workload(path := directory / "w", sorted(programs, key=lambda item: item.arrival_s))
        super().__init__(path, settings, 0)
        weights = {name: TenantSettings(weight=rng.choice([1, 1, 20])) for name in self.tenants}
        self.shard.set_tenants(weights, 1.0, 0.0)
        self._stream_share = rng.choice([0.0, 0.0, 0.5, 1.0])
        self._clients._send_request = self._send_request
        self._load_ratio = 1.0
        """It multiplies the store's load times. With None, the store has no context."""
        self._store_rng = random.Random(rng.random())
        """Separate, so that the store's faults do not depend on the order of the requests."""
        self._work_us, self._charges_us = Counter(), Counter()
        self._published_bound_s = None
        self._admission_bounds_s = {}
        """By program, the lowest bound that was published when it submitted a call."""
        self._outage_bound_s = 0.0
        """The highest bound while engines were missing."""
        self.counts = Counter()

    def check_promises(self):
        """Run to the end, and return how often each situation has occurred."""
        list_loads, settle = ContextStore.list_loads, Attempts.settle
        deliver_output = StockEngine._deliver_output

        def list_scaled_loads(*arguments):
            loads = list_loads(*arguments) if self._load_ratio else []
            return [(position, self._load_ratio * load_s) for position, load_s in loads]

        def record_charge(attempts, attempt, charge_us):
            self._charges_us[attempt.record.attempt_id] = charge_us
            settle(attempts, attempt, charge_us)

        def record_work(engine, now):
            for report in engine._backend.reports:
                if type(report) is Finished:
                    self.counts[report.outcome] += 1
                    self._work_us[report.attempt_id] += report.service_us
            deliver_output(engine, now)

        with (
            patch.object(ContextStore, "list_loads", list_scaled_loads),
            patch.object(Attempts, "settle", record_charge),
            patch.object(StockEngine, "_deliver_output", record_work),
        ):
            outcomes = self.run(self._handle_sample).outcomes
        self._check_outcomes(outcomes)
        for attempt_id, work_us in self._work_us.items():
            charge_us = self._charges_us[attempt_id]
            assert charge_us >= work_us, f"P3: {charge_us=} is below {work_us=}"
        self._check_totals()
        return self.counts

    def _get_policy(self):
        return self.shard.pools.first.policy

    def _send_request(self, peer, request, now):
        if type(request) is Submit and self.rng.random() < self._stream_share:
            request.wait = Wait.STREAM
        if type(request) is Submit:
            bound_s = self._published_bound_s or self._get_policy().get_worst_case_bound_s()
            earlier_s = self._admission_bounds_s.get(request.program_id, bound_s)
            self._admission_bounds_s[request.program_id] = min(earlier_s, bound_s)
        self.shard.handle_request(peer, request, now)

    def _run_until(self, end):
        super()._run_until(end)
        if end % 2 == 0:
            policy = self._get_policy()
            self._published_bound_s = policy.get_worst_case_bound_s()
            if len(policy._pool.loads) < self.settings.engine_count:
                self._outage_bound_s = max(self._outage_bound_s, self._published_bound_s)

    def _handle_sample(self, _):
        if self._store_rng.random() < 0.1:
            self._load_ratio = self._store_rng.choice([None, 1.0, 1.0, 100.0])
        policy = self._get_policy()
        self.counts["store" if policy._placement.has_store else "no_store"] += 1
        if len(self.tenants) == 1:
            tenants = policy._tenants.by_name.values()
            assert not any(map(policy._tenants.floods_others, tenants)), "a single tenant floods"

    def _check_outcomes(self, outcomes):
        for outcome in outcomes:
            assert outcome.finish_s, f"P4: {outcome} has not finished"
            wait_s = outcome.max_program_wait_s or 0.0
            if not outcome.program_id.startswith("subagents"):  # It has one call at a time.
                wait_s = max(wait_s, outcome.max_wait_s)
            bound_s = max(self._admission_bounds_s[outcome.program_id], self._outage_bound_s)
            assert wait_s <= bound_s, f"P5: {outcome} exceeds {bound_s=}"
            self.counts["promoted"] += outcome.promoted_call_count

    def _check_totals(self):
        policy = self._get_policy()
        policy._contexts.expire_idle(float("inf"))
        for load in policy._pool.loads:
            assert not (load.call_count or load.spare_call_count or load.foreground_call_count)
            assert not (load.context_tokens or load.spare_tokens or load.foreground_tokens)
            assert abs(load.deadline_weight) < 1e-6
        for tenants in (policy._tenants, policy._monitor.batch_tenants):
            for tenant in tenants.by_name.values():
                assert not (tenant.waiting_us or tenant.queued_count or tenant.queued_young_count)
        assert not (policy._queue.call_count or policy._slots.used_count)


def main(first_seed, seed_count):
    counts = Counter()
    for seed in range(first_seed, first_seed + seed_count):
        with tempfile.TemporaryDirectory() as directory:
            try:
                counts += MixedTraffic(seed, Path(directory)).check_promises()
            except Exception:
                print(f"seed {seed} failed:\n{traceback.format_exc(limit=-3)}", flush=True)
                counts["failed_seeds"] += 1
    print(dict(counts))
    return bool(counts["failed_seeds"])


if __name__ == "__main__":
    sys.exit(main(*map(int, sys.argv[1:])))
