"""Simulates one shard, and prints where the time of its engines and of its short programs goes.

Usage: python time_breakdown.py WORKLOAD [--periods 4] [--preset shared-cache-ssd] [--details]
The first and the last period are not scored. journal/session-time.md has the results.
"""

import argparse
import json
import math
from collections import Counter, defaultdict
from pathlib import Path

import msgspec
import numpy as np

from plas.bench.metadata import ScoringWindow
from plas.bench.report import SHORT_PROGRAM_MAX_CALLS, build_report
from plas.bench.simulator.clients import SimulatedClients
from plas.bench.simulator.settings import (
    EngineFailure,
    build_default_settings,
    find_model_weights,
)
from plas.bench.simulator.shard import ShardSimulation
from plas.bench.workload import scan_workload
from plas.engine.simulated.batch_scheduler import BatchScheduler
from plas.engine.simulated.engine import SimulatedEngine
from plas.protocol.cost_model import PS_PER_S
from plas.protocol.settings import PolicySettings
from plas.runtime.garbage_collection import configure_garbage_collector

PERIOD_S = 2400
PHASES = ("rejection", "shard queue", "server queue", "load", "prefill", "decode", "tools")


def wrap_method(owner, name, observe):
    """Call `observe` with the arguments of each call of the method, before it runs."""
    method = getattr(owner, name)

    def wrapper(*arguments):
        observe(*arguments)
        return method(*arguments)

    setattr(owner, name, wrapper)


class Recorder:
    def __init__(self, simulation, scoring):
        self.engine_s = Counter()
        self.calls = defaultdict(dict)
        """By program and call ID, the call's end, its dependencies and its phases."""
        self.queue_lengths = []
        self._simulation, self._scoring = simulation, scoring
        self._loaded_at, self._finished, self._schedulers = {}, {}, {}
        wrap_method(BatchScheduler, "run_steps", self._record_steps)
        wrap_method(BatchScheduler, "continue_sequence", self._record_load)
        wrap_method(SimulatedEngine, "_finish", self._record_attempt)
        wrap_method(SimulatedClients, "handle_result", self._record_call)
        wrap_method(ShardSimulation, "_end_interval", self._sample_queue)

    def _count_queued_calls(self):
        queues = (getattr(pool.policy, "_queue", None) for pool in self._simulation.shard.pools)
        return sum(getattr(queue, "call_count", 0) for queue in queues)

    def _sample_queue(self, simulation):
        if self._scoring.contains(simulation._now):
            self.queue_lengths.append(self._count_queued_calls())
            for scheduler in self._schedulers:
                if not (scheduler.batch.decode_count or scheduler.batch.chunks):
                    cause = "with a queue" if self.queue_lengths[-1] else "without calls"
                    self.engine_s["idle samples", "loading" if scheduler.running else cause] += 1

    def _record_steps(self, scheduler, step_count):
        self._schedulers[scheduler] = None
        if not step_count or not self._scoring.contains(self._simulation._now):
            return
        batch, totals = scheduler.batch, self.engine_s
        model = batch._cost_model
        overhead_s = step_count * model.step_overhead_s
        decode_ps = model.compute_decode_ps(batch.context_tokens, step_count, batch.decode_count)
        totals["decode"] += decode_ps / PS_PER_S
        totals["prefill"] += batch.compute_duration_s(step_count) - overhead_s
        totals["prefill"] -= decode_ps / PS_PER_S
        totals["overhead"] += overhead_s
        pinned_tokens = scheduler.cache.pinned_tokens + scheduler.held_output_tokens
        fill = pinned_tokens / scheduler.capacity_tokens
        totals["overhead by fill", min(int(5 * fill), 4)] += overhead_s

    def _record_load(self, scheduler, sequence, now):
        self._loaded_at.setdefault(sequence, now)

    def _record_attempt(self, engine, sequence, outcome, reason, now, *_):
        dispatch, loaded_at = sequence.dispatch, self._loaded_at.pop(sequence, now)
        if outcome == "completed":
            key = dispatch.tenant, dispatch.program_id, dispatch.call_id
            self._finished[key] = sequence, loaded_at

    def _record_call(self, clients, reply, now):
        run, call, request, submitted_at = clients._submitted[reply.request_id]
        key = request.tenant, request.program_id, request.call_id
        if (finished := self._finished.pop(key, None)) is None:
            return
        sequence, loaded_at = finished
        dispatch, arrived_at = sequence.dispatch, sequence.arrived_at
        first_token_at = arrived_at + sequence.first_token_s
        queue_s = min(sequence.queue_s, loaded_at - arrived_at)
        if self._scoring.contains(now):
            service_s = sequence.service_ps / PS_PER_S
            self.engine_s["beyond the minimum"] += service_s - run.call_services_s[call.call_id]
        calls = self.calls[run.program.program_id]
        ready_at = max((calls[x][0] for x in call.depends_on), default=run.program.arrival_s)
        phases = (
            submitted_at - ready_at - call.delay_s,
            arrived_at - submitted_at,
            queue_s,
            loaded_at - arrived_at - queue_s,
            first_token_at - loaded_at,
            now - first_token_at,
            call.delay_s,
        )
        details = (
            dispatch.engine,
            dispatch.prompt_tokens,
            sequence.prefill_tokens,
            call.output_tokens,
            min(dispatch.priority.slack_s, 1e6),
            dispatch.stored.age_s,
        )
        calls[call.call_id] = now, call.depends_on, phases, details

    def list_critical_calls(self, program_id):
        calls, path = self.calls[program_id], []
        call_ids = list(calls)
        while call_ids:
            path.append(calls[max(call_ids, key=lambda call_id: calls[call_id][0])])
            call_ids = path[-1][1]
        return path[::-1]


def print_details(recorder, short, engine_s):
    totals = recorder.engine_s
    shares = {name: totals[name] / engine_s for name in ("decode", "prefill", "overhead")}
    shares["idle"] = 1 - sum(shares.values())
    shares["prefill beyond the minimum"] = totals["beyond the minimum"] / engine_s
    print("engine time:", {name: round(share, 3) for name, share in shares.items()})
    fills = [round(totals["overhead by fill", index] / engine_s, 3) for index in range(5)]
    print("overhead by fifth of the cache in use:", fills)
    print("idle samples:", {key[1]: count for key, count in totals.items() if "idle" in key[0]})
    print("queued calls p50, p90, max:", np.percentile(recorder.queue_lengths, [50, 90, 100]))
    short = [item for item in short if item.finish_s is not None]
    short.sort(key=lambda item: (item.finish_s - item.arrival_s) / item.alone_s)
    count = len(short)
    groups = {"middle 10%": short[count * 45 // 100 : count * 55 // 100]}
    groups["slowest 1%"] = short[-count // 100 :]
    for name, group in groups.items():
        paths = [recorder.list_critical_calls(item.program_id) for item in group]
        ratios = [
            np.sum([call[2] for call in path], axis=0) / item.alone_s
            for path, item in zip(paths, group, strict=True)
        ]
        means = dict(zip(PHASES, np.mean(ratios, axis=0).round(2).tolist(), strict=True))
        alone_s = np.median([item.alone_s for item in group])
        print(f"{name}: median alone_s {alone_s:.2f}; mean multiples of it: {means}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--periods", type=int, default=4)
    parser.add_argument("--engines", type=int, default=16)
    parser.add_argument("--preset", default="shared-cache-ssd")
    parser.add_argument("--policy", default="plas")
    parser.add_argument("--built-in", action="store_true", help="do not use stock engines")
    parser.add_argument("--finish", action="store_true", help="report the ends of programs")
    parser.add_argument("--threshold-s", type=float, default=450)
    parser.add_argument("--parameter", action="append", default=[])
    parser.add_argument("--outage", action="store_true", help="lose a third of the engines")
    parser.add_argument("--drain-s", type=float, default=20_400)
    parser.add_argument("--details", action="store_true")
    parser.add_argument("--programs-out", type=Path, help="write each short program's phases")
    arguments = parser.parse_args()
    configure_garbage_collector()
    end_s = arguments.periods * PERIOD_S
    scoring = ScoringWindow(
        PERIOD_S * (arguments.periods > 1), end_s - PERIOD_S * (arguments.periods > 2)
    )
    if arguments.outage:
        scoring = ScoringWindow(6600, 8400)
    scoring = msgspec.structs.replace(scoring, stop_s=end_s + arguments.drain_s)
    summary = scan_workload(arguments.workload)
    weights = find_model_weights(arguments.workload, summary)
    parameters = dict(item.split("=") for item in arguments.parameter)
    settings = msgspec.structs.replace(
        build_default_settings(summary.metadata, arguments.engines, arguments.preset, weights),
        shard_count=1,
        policy=PolicySettings(arguments.policy, arguments.threshold_s, parameters=parameters),
        scoring=scoring,
        stops_when_scored=True,
        has_stock_engines=arguments.policy == "plas" and not arguments.built_in,
        sends_finish=arguments.finish,
        engine_failures=(EngineFailure(6600, 1800, 0.33),) * arguments.outage,
    )
    simulation = ShardSimulation(arguments.workload, settings, 0)
    recorder = Recorder(simulation, scoring)
    result = simulation.run()
    report = build_report(result.outcomes, scoring)
    scored = [item for item in result.outcomes if scoring.contains(item.arrival_s)]
    short = [item for item in scored if item.call_count <= SHORT_PROGRAM_MAX_CALLS]
    floored = [((x.finish_s or math.inf) - x.arrival_s) / max(x.alone_s, 2) for x in short]
    slowdown = report.short_slowdown
    print(
        f"p99 {slowdown.p99:.2f} p50 {slowdown.p50:.2f} p99.9 {slowdown.p999:.1f}",
        f"floored {np.quantile(floored, 0.99, method='inverted_cdf'):.2f}",
        f"goodput {report.goodput:.4f} rejected {report.refused_share:.4f}",
        f"wait {report.max_wait_s:.0f} mean {report.mean_completion_s:.0f}",
        f"all-p99 {report.slowdown.p99:.1f} prefill {report.prefill_over_minimum:.2f}",
        f"useful {report.useful_service_rate / arguments.engines:.3f} cpu {result.cpu_s:.0f}",
    )
    if arguments.details:
        print_details(recorder, short, arguments.engines * (scoring.end_s - scoring.start_s))
    if arguments.programs_out:
        rows = [
            (x.arrival_s, x.finish_s, x.alone_s, recorder.list_critical_calls(x.program_id))
            for x in short
        ]
        arguments.programs_out.write_text(json.dumps(rows))


if __name__ == "__main__":
    main()
