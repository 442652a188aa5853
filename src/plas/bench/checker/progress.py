"""The check of P5: a runnable call gets a new output token within the progress bound."""

from collections.abc import Iterator
from itertools import groupby, pairwise

from plas.bench.checker.evidence import (
    LEDGER_INTERVAL_S,
    CallLog,
    Evidence,
    ProgramLog,
    Violation,
    build_violation,
)


def find_waits(
    evidence: Evidence, program: ProgramLog, call: CallLog
) -> Iterator[tuple[float, float]]:
    """Yield intervals in which the call provably was runnable and got no token.

    Clients' samples and the ledgers are independent sources, so their intervals can overlap.
    """
    runnable_at = _find_runnable_time(program, call)
    if runnable_at is not None:
        samples = [pending for pending in call.pendings if pending.at >= runnable_at]
        for output_tokens, group in groupby(samples, key=lambda pending: pending.output_tokens):
            times = [pending.at for pending in group]
            has_no_token_yet = output_tokens == 0 and times[0] == samples[0].at
            yield runnable_at if has_no_token_yet else times[0], times[-1]
    if any(outage.truncates_ledger for outage in evidence.outages):
        return
    token_times = [] if runnable_at is None else [runnable_at]
    for attempt in call.attempts:
        decode_tokens = 0
        for sample in attempt.samples:
            if sample.decode_tokens > decode_tokens:
                decode_tokens = sample.decode_tokens
                token_times.append(sample.at)
    for start, end in pairwise(sorted(token_times)):
        yield start, end - LEDGER_INTERVAL_S - evidence.max_clock_skew_s


def _find_runnable_time(program: ProgramLog, call: CallLog) -> float | None:
    if call.failures or call.submission is None:
        # A rejected call was admitted by a resubmission, whose time is not recorded.
        if not call.pendings:
            return None
        runnable_at = call.pendings[0].at
    else:
        runnable_at = call.submission.at
    for dependency in call.get_dependencies():
        final_at = program.calls.get(dependency, CallLog(dependency)).get_acknowledged_at()
        if final_at is None:
            return None
        runnable_at = max(runnable_at, final_at)
    return runnable_at


def check_progress(evidence: Evidence, program: ProgramLog) -> Iterator[Violation]:
    bounds = evidence.bounds
    bound_wall_s = bounds.progress_bound_s / bounds.time_scale
    for call in program.calls.values():
        for start, end in find_waits(evidence, program, call):
            if end - start <= bound_wall_s:
                continue
            wait_s = (end - start - evidence.measure_outage_s(start, end)) * bounds.time_scale
            if wait_s > bounds.progress_bound_s:
                message = (
                    f"no token from {start:.3f} to {end:.3f}: {wait_s:.1f} s outside outages, "
                    f"over progress_bound_s {bounds.progress_bound_s}"
                )
                yield build_violation("P5", program, call.call_id, message)
                break
