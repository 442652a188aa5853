"""Where the time of batch programs and of engines goes, for journal/spare-capacity.md.

    python batch_time.py FILE [--stock] [--preset NAME] [--timeline] [--set MODULE.NAME=VALUE ...]

It simulates FILE in one shard. An evaluation is a batch program with one call.
"""

import argparse
import ast
import importlib
from collections import Counter, defaultdict
from pathlib import Path

import msgspec
import numpy as np

from plas.bench.simulator.settings import build_default_settings
from plas.bench.simulator.shard import ShardSimulation
from plas.bench.workload import scan_workload
from plas.policy.binding import CallBinder
from plas.policy.policy import PlasPolicy
from plas.runtime.garbage_collection import configure_garbage_collector

INTERVAL_S = 120
times_s = defaultdict(Counter)
"""By program ID and phase."""
service_s = defaultdict(Counter)
"""By interval and kind of work."""
events_at = {}


def observe_policy():
    enqueue_call, bind_call = PlasPolicy.enqueue_call, CallBinder._bind_call
    release_call = PlasPolicy.release_call

    def record_enqueue(policy, call, now):
        times_s[call.program.program_id].setdefault("admitted_at", now)
        events_at[call] = now
        enqueue_call(policy, call, now)

    def record_binding(policy, call, *arguments):
        times_s[call.program.program_id]["queue"] += arguments[-1] - events_at[call]
        events_at[call] = arguments[-1]
        bind_call(policy, call, *arguments)

    def record_release(policy, call, engine, report, now):
        times, bound_s = times_s[call.program.program_id], now - events_at.pop(call)
        if report is not None:
            kind = "batch" if call.program.record.is_batch else "interactive"
            new_tokens = call.prompt_tokens - call.parent_tokens
            tokens = max(report.prefill_tokens - new_tokens, 0)
            start_tokens = max(call.parent_tokens - tokens, 0)
            wasted_us = engine.spec.cost_model.compute_prefill_us(start_tokens, tokens)
            if report.outcome == "completed":
                held_s = min(max(report.first_token_s or 0, report.queue_s), bound_s)
            else:
                held_s, wasted_us = bound_s, report.service_us
            times["engine"] += held_s
            times["decode"] += bound_s - held_s
            times["recompute"] += wasted_us / 1e6
            interval = service_s[int(now // INTERVAL_S)]
            interval[kind + " wasted"] += wasted_us / 1e6
            interval[kind] += (report.service_us - wasted_us) / 1e6
        release_call(policy, call, engine, report, now)

    PlasPolicy.enqueue_call, CallBinder._bind_call = record_enqueue, record_binding
    PlasPolicy.release_call = record_release


def sample_engines(simulation):
    """Add one sample of the pinned cache, and of the step time that batch work could have used."""
    now, engines = simulation._now, simulation.group.engines.values()
    interval, queue = (
        service_s[int(now // INTERVAL_S)],
        next(iter(simulation.shard.pools)).policy._queue,
    )
    waiting_count = sum(map(len, queue._spare_queues.values())) + len(
        simulation._clients._unadmitted
    )
    interval.update(samples=1, waiting=waiting_count / len(engines), backlogged=waiting_count > 0)
    interval["queued"] += queue.call_count / len(engines)
    for engine in engines:
        scheduler = getattr(engine, "_backend", engine).scheduler
        pinned_tokens = scheduler.cache.pinned_tokens + scheduler.held_output_tokens
        interval["pinned"] += pinned_tokens / scheduler.capacity_tokens / len(engines)
        interval["decoding"] += scheduler.batch.decode_count / len(engines)


def compute_mean_s(outcomes, stop_s):
    return np.mean([(o.finish_s or stop_s) - o.arrival_s for o in outcomes] or [0])


def print_programs(name, outcomes, stop_s):
    if not outcomes:
        return
    rows = [times_s[outcome.program_id] for outcome in outcomes]
    total_s = compute_mean_s(outcomes, stop_s)
    admission_s = [
        row.get("admitted_at", stop_s) - outcome.arrival_s
        for row, outcome in zip(rows, outcomes, strict=True)
    ]
    phases = ("queue", "engine", "decode", "recompute")
    print(
        f"  {name:11} {total_s:4.0f} s: admission {np.mean(admission_s):.0f}",
        f"(after a 429 {np.mean(np.maximum(np.array(admission_s) - 50, 0)):.0f}),",
        ", ".join(f"{phase} {np.mean([row[phase] for row in rows]):.1f}" for phase in phases),
        f"| {len(outcomes)} programs, {sum(o.finish_s is None for o in outcomes)} unfinished",
    )


def print_engines(name, intervals, engine_count):
    total = sum(intervals, Counter())
    kinds = ("interactive", "interactive wasted", "batch", "batch wasted")
    shares = [total[kind] / len(intervals) / INTERVAL_S / engine_count for kind in kinds]
    gauges = ("pinned", "decoding", "waiting", "queued", "backlogged")
    print(
        f"  {name:>11} u {sum(shares):.3f} = interactive {shares[0]:.3f}+{shares[1]:.3f}",
        f"batch {shares[2]:.3f}+{shares[3]:.3f}",
        *(f"{gauge} {total[gauge] / max(total['samples'], 1):.2f}" for gauge in gauges),
    )


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("file", type=Path)
    parser.add_argument("--stock", action="store_true")
    parser.add_argument("--timeline", action="store_true")
    parser.add_argument("--preset")
    parser.add_argument("--window", type=float, nargs=3, metavar=("START_S", "END_S", "STOP_S"))
    parser.add_argument("--set", nargs="*", default=[])
    arguments = parser.parse_args()
    for assignment in arguments.set:
        path, value = assignment.split("=")
        module, name = path.rsplit(".", 1)
        module = importlib.import_module("plas." + module)
        getattr(module, name)
        setattr(module, name, ast.literal_eval(value))
    metadata = scan_workload(arguments.file).metadata
    engine_count = metadata.get_engine_count()
    scoring = metadata.scoring
    if arguments.window:
        scoring = type(scoring)(*arguments.window)
    settings = msgspec.structs.replace(
        build_default_settings(metadata, engine_count, arguments.preset),
        shard_count=1,
        scoring=scoring,
        has_stock_engines=arguments.stock,
        sends_finish=not arguments.stock,
        stops_when_scored=True,
    )
    configure_garbage_collector()
    observe_policy()
    simulation = ShardSimulation(arguments.file, settings, 0)
    result = simulation.run(lambda _: sample_engines(simulation))
    scored = [outcome for outcome in result.outcomes if scoring.contains(outcome.arrival_s)]
    interactive = [o for o in scored if not o.is_batch and o.tenant != metadata.probe_tenant]
    short = [o for o in interactive if o.call_count <= 20]
    slowdowns = [((o.finish_s or scoring.stop_s) - o.arrival_s) / o.alone_s for o in short] or [0]
    batch = [outcome for outcome in scored if outcome.is_batch]
    mean_s = compute_mean_s(batch, scoring.stop_s)
    print(
        f"batch {mean_s:.1f} s, short p50 {np.median(slowdowns):.2f}",
        f"p99 {np.quantile(slowdowns, 0.99):.2f}, {sum(o.refusal_count > 0 for o in interactive)}",
        f"rejected, longest wait {max(o.max_wait_s for o in scored):.0f} s,",
        f"interactive mean {compute_mean_s(interactive, scoring.stop_s):.0f} s,",
        f"{result.cpu_s:.0f} CPU s",
    )
    print_programs("evaluations", [o for o in batch if o.call_count == 1], scoring.stop_s)
    print_programs("rollouts", [o for o in batch if o.call_count > 1], scoring.stop_s)
    indexes = range(int(scoring.start_s // INTERVAL_S), int(scoring.end_s // INTERVAL_S))
    print_engines("engines", [service_s[index] for index in indexes], engine_count)
    backlogged = [i for i in map(service_s.get, indexes) if i["backlogged"] > 0.9 * i["samples"]]
    if backlogged:
        print_engines("backlogged", backlogged, engine_count)
    for index in indexes if arguments.timeline else ():
        print_engines(str(index * INTERVAL_S), [service_s[index]], engine_count)


if __name__ == "__main__":
    main()
