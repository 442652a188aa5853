"""Checks against the engines' ledgers: P3, the charge, reruns and P5."""

import itertools
import math
from collections.abc import Iterator

from tests.acceptance.check_results import Violations
from tests.acceptance.evidence import FINAL_STATUSES, Environment, ProgramEvidence

Waits = Iterator[tuple[str, float, float]]
"""What waited, and the start and end of its wait in Unix seconds."""


def compute_cold_prefill_us(prompt_tokens: int) -> int:
    """The published cost model: 13 us per token, and 0.31 ns per pair of tokens."""
    return math.ceil(prompt_tokens * (13 + 0.00031 * prompt_tokens / 2))


def check_service(program: ProgramEvidence, environment: Environment) -> Violations:
    """P3: no total is below the work that was done before its request. The ledger is complete."""
    for exchange in program.select_exchanges("total", "finish"):
        total_us = exchange.body["attained_service"]["service_us"]
        work_us = program.sum_work_us(exchange.sent_at - environment.clock_skew_s)
        if total_us < work_us:
            yield f"the total is {total_us} us after {work_us} us of work"
    for call_id, call in program.collect_results().items():
        attempts = program.attempts.get(call_id, {}).values()
        decode_tokens = sum(lines[-1]["decode_tokens"] for lines in attempts)
        if decode_tokens < call["usage"]["output_tokens"]:
            yield f"the ledgers hold only {decode_tokens} output tokens of {call_id}"


def check_charge(program: ProgramEvidence, environment: Environment) -> Violations:
    """The settled total is the work, plus at most one grant and one prefill per lost attempt."""
    total = program.select_exchanges("total")[-1:]
    if not total or program.select_exchanges("total", statuses=(410,)):
        return
    views = reversed(list(program.iterate_call_views()))
    final_at = {call["call_id"]: exchange.ended_at for exchange, call in views if call["sequence"]}
    allowance_us = 0
    for call in program.collect_results().values():
        lost_count = call["attempt_count"] - 1
        if call["status"] == "cancelled" and call["attempt_count"]:
            # Its last attempt is lost if the engine failed before it reported the abort.
            start, end = program.exchanges[0].sent_at, final_at[call["call_id"]]
            lost_count += any(
                f["engine_hosts"] and f["started_at"] < end + 5 and f["ended_at"] > start - 5
                for f in environment.faults
            )
        usage = call["usage"]
        prefill_us = compute_cold_prefill_us(usage["prompt_tokens"] + usage["output_tokens"])
        allowance_us += max(0, lost_count) * (environment.bounds["grant_us"] + prefill_us)
    excess_us = total[0].body["attained_service"]["service_us"] - program.sum_work_us(math.inf)
    if not 0 <= excess_us <= allowance_us:
        yield f"the settled total exceeds the work by {excess_us} us; the limit is {allowance_us}"


def check_reruns(program: ProgramEvidence, environment: Environment) -> Violations:
    """An attempt runs once, after its dependencies. Only a fault or a promotion causes a retry."""
    admissions, results = program.collect_admissions(), program.collect_results()
    for call_id, attempts in program.attempts.items():
        ordered = [attempts[number] for number in sorted(attempts)]
        for lines in ordered:
            services = [line["service_us"] for line in lines]
            if len({line["engine"] for line in lines}) > 1 or services != sorted(services):
                yield f"attempt {lines[0]['attempt']} of {call_id} ran twice"
        for earlier, later in itertools.pairwise(ordered):
            engine, retried_at = earlier[-1]["engine"], later[0]["time_unix_s"]
            if earlier[-1]["time_unix_s"] > retried_at + environment.clock_skew_s:
                yield f"attempt {earlier[0]['attempt']} of {call_id} overlaps its retry"
            has_fault = environment.has_engine_fault(engine, earlier[-1]["time_unix_s"], retried_at)
            if not (has_fault or _is_promotion(program, call_id, retried_at, environment)):
                yield f"{call_id} was retried at {retried_at:.1f} with no fault of {engine}"
        if call_id in results and max(attempts) > results[call_id]["attempt_count"]:
            yield f"{call_id} ran again after its result"
        request = admissions[call_id].request if call_id in admissions else {}
        for dependency_id in request.get("dependencies", ()):
            ended_at = _get_end_time(program, dependency_id)
            if ordered[0][0]["time_unix_s"] < ended_at - environment.clock_skew_s:
                yield f"{call_id} ran before the end of {dependency_id}"


def _is_promotion(
    program: ProgramEvidence, call_id: str, retried_at: float, environment: Environment
) -> bool:
    """Return whether the call had had no token for the threshold.

    Ledger lines are 0.5 s apart. The tokens of a host that is paused or cut off are never reported.
    """
    submissions = [e for e in program.exchanges if e.call_id == call_id]
    dependencies = submissions[0].request.get("dependencies", ())
    times = [
        min(e.sent_at for e in submissions),
        *(_get_end_time(program, d) for d in dependencies),
    ]
    for lines in program.attempts[call_id].values():
        for earlier, later in itertools.pairwise([{"decode_tokens": 0}, *lines]):
            time = later["time_unix_s"]
            is_lost = environment.has_engine_fault(later["engine"], time, time + 0.5)
            if later["decode_tokens"] > earlier["decode_tokens"] and not is_lost:
                times.append(time)
    wait_s = retried_at - max(time for time in times if time < retried_at) + 0.6
    return wait_s * environment.bounds["time_scale"] >= environment.bounds["promotion_threshold_s"]


def iterate_waits(program: ProgramEvidence, statuses: tuple[str, ...] = ("completed",)) -> Waits:
    """Yield the runnable interval before each output token of the calls that end in `statuses`."""
    results = program.collect_results()
    for call_id, admission in program.collect_admissions().items():
        if results.get(call_id, {}).get("status") not in statuses:
            continue
        dependencies = admission.request.get("dependencies", ())
        start = max([admission.sent_at, *(_get_end_time(program, d) for d in dependencies)])
        for _, lines in sorted(program.attempts.get(call_id, {}).items()):
            decode_tokens = 0
            for line in lines:
                if line["decode_tokens"] > decode_tokens:
                    yield call_id, start, line["time_unix_s"]
                    start, decode_tokens = line["time_unix_s"], line["decode_tokens"]


def iterate_program_waits(program: ProgramEvidence) -> Waits:
    """Yield the intervals in which some call was runnable and no call got an output token."""
    waits = sorted((end, start) for _, start, end in iterate_waits(program, FINAL_STATUSES))
    runnable_at = math.inf
    for (end, start), (previous_end, _) in itertools.pairwise([*reversed(waits), (0.0, 0.0)]):
        runnable_at = min(runnable_at, start)
        yield "the program", max(runnable_at, previous_end), end


def check_progress(program: ProgramEvidence, environment: Environment) -> Violations:
    """P5 for each call."""
    return _check_waits(iterate_waits(program), environment)


def check_program_progress(program: ProgramEvidence, environment: Environment) -> Violations:
    """P5 for the whole program."""
    return _check_waits(iterate_program_waits(program), environment)


def _check_waits(waits: Waits, environment: Environment) -> Violations:
    """One wall second of slack covers the interval between ledger lines."""
    bounds = environment.bounds
    for name, start, end in waits:
        if (end - start) * bounds["time_scale"] > bounds["progress_bound_s"]:
            wall_s = end - start - environment.measure_outage_s(start, end) - 1
            if (wait_s := wall_s * bounds["time_scale"]) > bounds["progress_bound_s"]:
                yield f"{name} waited {wait_s:.0f} s outside outages, from {start:.1f}"


def _get_end_time(program: ProgramEvidence, call_id: str) -> float:
    attempts = program.attempts.get(call_id)
    return attempts[max(attempts)][-1]["time_unix_s"] if attempts else 0.0
