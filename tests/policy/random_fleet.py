"""Seeded runs of `plas` under floods, weights, batch work, tiers, adapters and mixed contexts.

Programs share prefixes. Engines join and leave, return calls that have timed out, and their links,
tiers and reserved slots change.
`python -m tests.policy.random_fleet FIRST_SEED SEED_COUNT` runs many seeds.
"""

import heapq
import random
import sys
import traceback
from collections import Counter
from itertools import count

from msgspec.structs import replace

from plas.policy.deadlines import RESERVE_IDLE_S
from plas.protocol.cost_model import DEFAULT_COST_MODEL
from plas.protocol.engines import EngineStatus, Finished
from plas.protocol.priority import WAIT_TIMEOUT_CAUSE
from plas.protocol.sampling import Sampling
from plas.protocol.settings import Limits, TenantSettings
from tests.policy.policy_harness import THRESHOLD_S, PlasFleet
from tests.policy.test_deadlines import ABSENT, LOCAL, SHARED

STEP_S = 0.5
ARRIVAL_S = 300.0
STOP_S = 20_000.0
MAX_IDLE_WAIT_S = 2.0
"""A call can wait this long beside an idle engine, until the next passes."""
TENANTS = ("flood", "heavy", "light")
CONTEXT_LENGTHS = (8192, 32_768, 262_144)
VARIANT_SETS = ((), (), ("sql",), ("sql", "code"))


def list_capable_engines(call, engines):
    """Return the engines that have the call's adapter and capability, and hold its whole output."""
    tokens, variant = call.prompt_tokens + call.record.sampling.max_tokens, call.record.variant
    return [
        engine
        for engine in engines
        if variant in ("", *engine.spec.variants) and tokens <= engine.spec.context_tokens
        if not (call.record.sampling.offers_tools and "tools" in engine.spec.missing_capabilities)
    ]


class RandomFleet(PlasFleet):
    def __init__(self, seed, is_extended=False):
        """`is_extended` adds shared prefixes, timeouts, and in some seeds a low limit on slots."""
        self._is_extended = is_extended
        self.rng, self.counts = None, Counter()
        has_low_limit = is_extended and seed % 3 == 0
        super().__init__(0, Limits(active_programs_per_engine=8) if has_low_limit else None)
        self.rng = rng = random.Random(seed)
        self.bound_engines.clear()
        self._tiers = rng.choice([ABSENT, LOCAL, SHARED])
        self._slot_count = rng.choice([2, 8, 64])
        self._ids = count()
        self._events = []
        self._queued_calls = {}
        """Since when an idle engine could have run each, or None."""
        for _ in range(rng.choice([2, 4, 9, 20])):
            self._add_server()
        weights = {name: TenantSettings(weight=rng.choice([1, 1, 8])) for name in TENANTS}
        self.policy.set_tenants(weights)

    def run(self):
        """Run until every admitted call has ended, and return how often each case has occurred."""
        while self.now < ARRIVAL_S or self._events or self._queued_calls:
            assert self.now < STOP_S, f"{len(self._queued_calls)} calls have not started"
            self.now += STEP_S
            while self._events and self._events[0][0] <= self.now:
                _, _, handle_event, arguments = heapq.heappop(self._events)
                handle_event(*arguments)
            if self.now < ARRIVAL_S:
                self._start_programs()
                self._change_engines()
            self.run_pass(self.now)
            self._check_idle_engines()
        self._check_totals()
        return self.counts

    def start_attempt(self, call, engine, now, prefill_us=0, priority=None):
        super().start_attempt(call, engine, now, prefill_us, priority)
        if self.rng is None:
            return
        capable = list_capable_engines(call, self.engines)
        assert engine in capable or (not capable and engine in self.engines)
        self._queued_calls.pop(call, None)
        self.counts[priority.get_class().name] += 1
        self.counts["promoted"] += now - call.wait_started_at >= THRESHOLD_S
        self.counts["restricted"] += len(capable) < len(self.engines)
        self.counts["on_reserved"] += engine.policy_state.is_reserved
        self.counts["on_slow_link"] += engine.has_slow_link
        times_out = self._is_extended and self.rng.random() < 0.05
        handle_end = self._time_out_call if times_out else self._complete_call
        self._schedule(self.rng.uniform(1, 12), handle_end, call, engine)

    def is_admitted(self, call):
        """An idle engine that a queued call can use is about to get that call."""
        if super().is_admitted(call):
            # A shard adds a program after its admission, and this harness before.
            self.policy._batch_admission.record_arrival(call.program.tenant)
            return True
        idle_engines = self._list_idle_engines(call)
        for other in self._queued_calls:
            idle_engines -= set(list_capable_engines(other, self.engines) or self.engines)
        assert not idle_engines, f"a call is rejected beside an idle engine at {self.now}"
        return False

    def _list_idle_engines(self, call):
        engines = set(list_capable_engines(call, self.engines)) - set(self.bound_engines.values())
        return {engine for engine in engines if not engine.policy_state.excludes_call(call)}

    def _schedule(self, delay_s, handle_event, *arguments):
        heapq.heappush(self._events, (self.now + delay_s, next(self._ids), handle_event, arguments))

    def _add_server(self):
        rng = self.rng
        engine = self.add_engine(
            next(self._ids),
            600_000,
            max_num_seqs=self._slot_count,
            context_tokens=rng.choice(CONTEXT_LENGTHS),
            is_server=True,
            can_preempt=False,
            variants=rng.choice(VARIANT_SETS),
            tiers=self._tiers,
        )
        self.engines.append(engine)

    def _change_engines(self):
        rng, engine = self.rng, self.rng.choice(self.engines)
        draw, status = rng.random(), EngineStatus(engine.spec.engine, 0, 0, 0)
        if draw < 0.01:
            self._add_server()
        elif draw < 0.02 and len(self.engines) > 1:
            self._remove_server(engine)
        elif draw < 0.03:
            engine.has_slow_link = not engine.has_slow_link
        elif draw < 0.04:
            engine.spec = replace(engine.spec, variants=rng.choice(VARIANT_SETS))
            self.policy.update_engine(engine, status, self.now)
        elif draw < 0.045:
            self._tiers = rng.choice([ABSENT, LOCAL, SHARED])
            for engine in self.engines:
                engine.spec = replace(engine.spec, tiers=self._tiers)
                self.policy.update_engine(engine, status, self.now)
        elif draw < 0.15 and engine in self.bound_engines.values():
            excluding = replace(status, excluded_tenants=(rng.choice(TENANTS),))
            self.policy.update_engine(engine, excluding, self.now)
            self._schedule(STEP_S, lambda: self.policy.update_engine(engine, status, self.now))

    def _remove_server(self, engine):
        self.engines.remove(engine)
        self.policy.remove_engine(engine, self.now)
        for call in [call for call, item in self.bound_engines.items() if item is engine]:
            self.policy.release_call(call, self.bound_engines.pop(call), None, self.now)
            self._queued_calls[call] = None
            self.policy.enqueue_call(call, self.now)

    def _start_programs(self):
        rng = self.rng
        tenants = [rng.choice(TENANTS)] * (rng.random() < 0.3)
        tenants += ["flood"] * (3 * (60 < self.now < 150))
        for tenant in tenants:
            program = self.add_program(f"p{next(self._ids)}", tenant, is_batch=rng.random() < 0.15)
            variant = rng.choice(["", "", "sql", "code"])
            self._submit_call(program, rng.choice([100, 7000, 30_000, 120_000]), None, variant)

    def _submit_call(self, program, token_count, parent, variant):
        sampling = Sampling(self.rng.choice([100, 4000]))
        call = self.submit_call(
            program.program_id,
            token_count,
            parent,
            prefix_tokens=self.rng.choice([0, 0, 1000, 20_000]) if self._is_extended else 0,
            is_long_stream=sampling.max_tokens > 100,
            sampling=sampling,
            variant=variant,
            is_checked=True,
        )
        if call is None:
            self.counts["rejected"] += 1
            self._remove_if_idle(program)
        elif call not in self.bound_engines:
            self._queued_calls[call] = None

    def _time_out_call(self, call, engine):
        if self.bound_engines.get(call) is engine:
            report = Finished(0, 0, 0, 0, 0, "aborted", "", b"", WAIT_TIMEOUT_CAUSE, 0, 0, 0, 0)
            self.policy.release_call(call, self.bound_engines.pop(call), report, self.now)
            self.counts["timed_out"] += 1
            self._queued_calls[call] = None
            self.policy.enqueue_call(call, self.now)

    def _complete_call(self, call, engine):
        if self.bound_engines.get(call) is not engine:
            return
        rng, service_us = self.rng, self.rng.randint(100_000, 3_000_000)
        self.add_service(call.program, service_us)
        self.finish_call(
            call, Finished(0, 0, service_us, 0, 0, "completed", "", b"", "", 0, 0, 0, 0)
        )
        del self.bound_engines[call]
        call.program.last_active_at = self.now
        if self.now < ARRIVAL_S and rng.random() < 0.5:
            self._schedule(rng.expovariate(1 / 20), self._continue_program, call)
        else:
            self._remove_if_idle(call.program)

    def _continue_program(self, parent):
        for _ in range(self.rng.choice([1, 1, 1, 4])):
            if parent.program.program_id in self.programs:
                self._submit_call(parent.program, 500, parent, parent.record.variant)

    def _remove_if_idle(self, program):
        if not program.open_calls:
            self.remove_program(self.programs.pop(program.program_id))

    def _check_idle_engines(self):
        """With a tier, a call can wait for its context for as long as a recompute takes.

        A reserved engine counts as idle from `RESERVE_IDLE_S` after its last call.
        """
        has_store = self.policy._placement.has_store
        for call, idle_since in self._queued_calls.items():
            recompute_s = DEFAULT_COST_MODEL.compute_prefill_us(0, call.prompt_tokens) / 1e6
            awaits_context = has_store and self.now - call.wait_started_at < recompute_s
            loads = (engine.policy_state for engine in self._list_idle_engines(call))
            if awaits_context or all(
                load.is_reserved and self.now < load.released_at + RESERVE_IDLE_S for load in loads
            ):
                self._queued_calls[call] = None
            elif idle_since is None:
                self._queued_calls[call] = self.now
            else:
                assert self.now - idle_since <= MAX_IDLE_WAIT_S, (
                    f"{call.policy_state} waits beside an idle engine at {self.now}"
                )

    def _check_totals(self):
        policy = self.policy
        policy._contexts.expire_idle(float("inf"))
        for load in policy._pool.loads:
            assert not (load.calls or load.call_count or load.spare_call_count)
            assert not (load.context_tokens or load.spare_tokens or load.idle_prefix_counts)
        assert not (policy._queue.call_count or policy._slots.used_count or policy._promotions)
        assert not policy._restricted_slots._used_counts


def main(first_seed, seed_count):
    counts = Counter()
    for seed in range(first_seed, first_seed + seed_count):
        try:
            counts += RandomFleet(seed, is_extended=True).run()
        except Exception:
            print(f"seed {seed} failed:\n{traceback.format_exc(limit=-1)}", flush=True)
            counts["failed_seeds"] += 1
    print(dict(counts))
    return bool(counts["failed_seeds"])


if __name__ == "__main__":
    sys.exit(main(*map(int, sys.argv[1:])))
