"""Checks of program totals and attempts against the work in the engines' ledgers."""

import math
from collections.abc import Iterator
from itertools import pairwise

from plas.bench.checker.evidence import (
    LEDGER_INTERVAL_S,
    AttemptLog,
    CallLog,
    Evidence,
    ProgramLog,
    Violation,
    WorkSample,
    build_violation,
)
from plas.bench.history import Total
from plas.engine.host.group import PROGRESS_INTERVAL_S
from plas.protocol.cost_model import DEFAULT_COST_MODEL

MAX_UNREPORTED_S = PROGRESS_INTERVAL_S + 1
"""Wall seconds. A host looks for due progress reports once a second."""
TOKEN_TIME_MARGIN_S = 2.0
"""Model seconds by which a ledger line can misstate the time of the last token."""


def check_service_floor(evidence: Evidence, program: ProgramLog) -> Iterator[Violation]:
    """P3: a total covers all work that was done before it was requested."""
    for total in program.totals:
        work_us = 0
        for call in program.calls.values():
            # The work of an acknowledged call precedes the request, whatever the engine's clock.
            is_final = bool(call.results) and call.results[0].at <= total.sent_at
            until = float("inf") if is_final else total.sent_at - evidence.max_clock_skew_s
            work_us += sum(attempt.get_service_us(until) for attempt in call.attempts)
        if total.service_us < work_us:
            message = (
                f"service_us {total.service_us}, requested at {total.sent_at:.3f}, "
                f"is below the {work_us} in the ledgers"
            )
            yield build_violation("P3", program, "", message)


def find_settled_total(evidence: Evidence, program: ProgramLog) -> Total | None:
    """Return the last total, if every call was over before it and the ledgers hold all work."""
    if not program.totals or program.totals[-1].open_call_count or not evidence.has_ledger:
        return None
    total = program.totals[-1]
    for call in program.calls.values():
        replies = call.results[:1] or call.failures[-1:]
        if not replies or replies[0].at > total.sent_at:
            return None
        submitted_at = call.find_earliest_admission()
        if any(
            outage.truncates_ledger and submitted_at <= outage.ended_at
            for outage in evidence.outages
        ):
            return None
    return total


def _find_returned_attempts(evidence: Evidence, call: CallLog) -> dict[int, tuple[float, float]]:
    """Return the attempts after which the call can have waited `promotion_threshold_s`, by number.

    An engine returns such an attempt to the shard for promotion. A value is the wait's interval.
    """
    returned = {}
    skew_s, bounds = evidence.max_clock_skew_s, evidence.bounds
    waiting_since = call.find_earliest_admission() - skew_s
    earlier_number = 1
    for attempt in call.attempts:
        started_at = attempt.samples[0].at
        wait_s = (started_at - waiting_since) * bounds.time_scale
        # One wait explains one return. Further attempts without work need a fault.
        is_explained = attempt.number == earlier_number + 1 or (
            attempt.number > earlier_number
            and evidence.find_engine_losses(waiting_since, started_at)
        )
        if is_explained and wait_s >= bounds.promotion_threshold_s:
            returned[earlier_number] = (waiting_since, started_at + skew_s)
        samples = _list_reported_samples(evidence, attempt)
        if decode_tokens := samples and samples[-1].decode_tokens:
            last_token = next(item for item in samples if item.decode_tokens == decode_tokens)
            waited_s = last_token.waited_s + TOKEN_TIME_MARGIN_S
            waiting_since = last_token.at - waited_s / bounds.time_scale - skew_s
        earlier_number = attempt.number
    return returned


def _list_reported_samples(evidence: Evidence, attempt: AttemptLog) -> list[WorkSample]:
    """Leave out the work that a lost engine may not have reported. It restarts no wait clock."""
    ended_at, margin_s = attempt.samples[-1].at, LEDGER_INTERVAL_S + evidence.max_clock_skew_s
    outages = evidence.find_outages(ended_at - margin_s, ended_at + MAX_UNREPORTED_S)
    if any(attempt.engine.startswith(outage.lost_engine_prefixes) for outage in outages):
        return [sample for sample in attempt.samples if sample.at < ended_at - MAX_UNREPORTED_S]
    return attempt.samples


def find_lost_attempts(evidence: Evidence, call: CallLog) -> set[int]:
    """An attempt that was lost before any work is visible only as a gap in the numbers."""
    if (attempt_count := call.count_attempts()) <= 1:
        return set()
    waits = _find_returned_attempts(evidence, call).items()
    returned = {number for number, wait in waits if not evidence.find_engine_losses(*wait)}
    numbers = set(range(1, attempt_count)).difference(returned, call.returned_numbers)
    if call.attempts and call.attempts[-1].number == attempt_count:
        return numbers  # `check_reruns` requires a fault for each.
    ended_at = call.results[0].at if call.results else math.inf
    has_loss = evidence.find_engine_losses(call.find_earliest_admission(), ended_at)
    return numbers if has_loss else set()


def _compute_unused_grant_us(evidence: Evidence, call: CallLog, number: int) -> int:
    """Return the most by which the charge of the lost attempt `number` can exceed its work."""
    work_us = sum(item.get_service_us() for item in call.attempts if item.number == number)
    # An attempt without a line can have had the ceiling of any other on a real server.
    unknown_us = 0 if call.attempts else evidence.max_ceiling_us
    default_us = 0 if work_us else max(call.ceilings_us.values(), default=unknown_us)
    if ceiling_us := call.ceilings_us.get(number, default_us):
        return evidence.bounds.grant_us + ceiling_us - work_us
    context_tokens = max(
        (result.prompt_tokens + result.output_tokens for result in call.results), default=0
    )
    return evidence.bounds.grant_us + DEFAULT_COST_MODEL.compute_prefill_us(0, context_tokens)


def measure_work_us(program: ProgramLog) -> int:
    return sum(
        attempt.get_service_us() for call in program.calls.values() for attempt in call.attempts
    )


def check_service_ceiling(evidence: Evidence, program: ProgramLog) -> Iterator[Violation]:
    """A settled total is the program's work, plus at most one unused grant per lost attempt."""
    total = find_settled_total(evidence, program)
    if total is None:
        return
    allowance_us = 0
    for call in program.calls.values():
        numbers = find_lost_attempts(evidence, call)
        if call.results and call.results[0].status != "completed":
            if (last_number := call.count_attempts()) in call.ceilings_us:
                numbers |= {last_number} - set(call.returned_numbers)  # An interrupted request.
            elif evidence.find_engine_losses(call.find_earliest_admission(), call.results[0].at):
                allowance_us += evidence.max_ceiling_us  # A lost host has written no line.
        allowance_us += sum(
            us for number, us in call.unreported_us.items() if number not in numbers
        )
        for number in numbers:
            # The bound of a server's recomputes can exceed the ceiling of the ledger's last line.
            unreported_us = call.unreported_us.get(number, 0)
            allowance_us += max(unreported_us, _compute_unused_grant_us(evidence, call, number))
    work_us = measure_work_us(program)
    if total.service_us > work_us + allowance_us:
        message = (
            f"service_us {total.service_us} exceeds the {work_us} in the ledgers "
            f"plus {allowance_us} for lost attempts"
        )
        yield build_violation("overcharge", program, "", message)


def check_reruns(evidence: Evidence, program: ProgramLog) -> Iterator[Violation]:
    """An attempt runs once, and another follows only a fault, a wait timeout or a return."""
    for call in program.calls.values():
        messages = [
            f"engine {attempt.engine} ran attempt {attempt.number} again: its totals did not grow"
            for attempt in call.attempts
            if any(
                after.service_us <= before.service_us for before, after in pairwise(attempt.samples)
            )
        ]
        returned = _find_returned_attempts(evidence, call).keys() | call.returned_numbers
        if call.attempts and (numbers := set(range(1, call.attempts[0].number)) - returned):
            submitted_at = call.find_earliest_admission()
            started_at = call.attempts[0].samples[0].at + evidence.max_clock_skew_s
            if not evidence.find_engine_losses(submitted_at, started_at):
                messages.append(f"attempt {min(numbers)} was lost without a fault")
        for earlier, later in pairwise(call.attempts):
            if message := _explain_illegal_rerun(
                evidence, earlier, later, earlier.number in returned
            ):
                messages.append(message)
        for message in messages:
            yield build_violation("rerun", program, call.call_id, message)


def _explain_illegal_rerun(
    evidence: Evidence, earlier: AttemptLog, later: AttemptLog, was_returned: bool
) -> str | None:
    if earlier.number == later.number:
        return f"attempt {earlier.number} ran on both {earlier.engine} and {later.engine}"
    if not was_returned and not evidence.find_engine_outages(earlier, later):
        return (
            f"attempt {later.number} started at {later.samples[0].at:.3f}, but no fault hit engine "
            f"{earlier.engine} of attempt {earlier.number}"
        )
    retried_at = later.samples[0].at + evidence.max_clock_skew_s
    # One late line can record work from before a pause. Growth between two late lines cannot.
    if len({sample.service_us for sample in earlier.samples if sample.at > retried_at}) > 1:
        return f"attempt {earlier.number} kept running after attempt {later.number} had started"
    return None
