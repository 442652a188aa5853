"""Checks of what clients were told: durability, order, admission and streams."""

from collections.abc import Iterator
from http import HTTPStatus

from plas.bench.checker.evidence import CallLog, Evidence, ProgramLog, Violation, build_violation


def check_durability(evidence: Evidence, program: ProgramLog) -> Iterator[Violation]:
    """P1: every later read of an acknowledged result returns that result."""
    for call in program.calls.values():
        versions = {(result.status, result.digest, result.output_tokens) for result in call.results}
        sequences = {result.sequence for result in call.results if result.sequence}
        if len(versions) > 1 or len(sequences) > 1:
            message = f"the result changed: {sorted(versions)}, sequence {sorted(sequences)}"
            yield build_violation("P1", program, call.call_id, message)
        acknowledged_at = call.get_acknowledged_at()
        if acknowledged_at is None:
            continue
        if call.failures and call.failures[-1].at > acknowledged_at:
            message = f"HTTP {call.failures[-1].http_status} after the result was acknowledged"
            yield build_violation("P1", program, call.call_id, message)
        if call.pendings and call.pendings[-1].at > acknowledged_at:
            message = "the call was open again after its result was acknowledged"
            yield build_violation("P1", program, call.call_id, message)


def check_order(evidence: Evidence, program: ProgramLog) -> Iterator[Violation]:
    """P2: sequence numbers count from 1 without gaps, and follow the dependencies."""
    sequences = {call.call_id: call.get_sequence() for call in program.calls.values()}
    for call in program.calls.values():
        for dependency in call.get_dependencies():
            if 0 < sequences[call.call_id] <= sequences.get(dependency, 0):
                message = (
                    f"sequence {sequences[call.call_id]} does not exceed "
                    f"{sequences[dependency]} of dependency {dependency}"
                )
                yield build_violation("P2", program, call.call_id, message)
    known = sorted(sequence for sequence in sequences.values() if sequence)
    # A call whose sequence was never reported can fill one gap, unless it was not admitted.
    unknown_count = sum(
        not sequences[call.call_id] and call.can_be_admitted() for call in program.calls.values()
    )
    if len(set(known)) < len(known):
        yield build_violation("P2", program, "", f"sequence numbers repeat: {known}")
    elif known and known[-1] > len(known) + unknown_count:
        yield build_violation("P2", program, "", f"sequence numbers have gaps: {known}")


def _is_dropped_before_abandonment(evidence: Evidence, program: ProgramLog, call: CallLog) -> bool:
    """Return whether nothing shows an admission, although the client waited beyond the target."""
    start, end = call.submissions[-1].at if call.submissions else 0.0, call.abandoned_at
    if end is None or call.pendings or call.streams or call.attempts:
        return False
    if evidence.has_ledger and call.is_abandoned():
        return False  # It can still be waiting, which the checks of P5 judge.
    start = min(program.find_latest_admission(start), end)
    wait_s = (end - start - evidence.measure_outage_s(start, end)) * evidence.bounds.time_scale
    return wait_s > evidence.bounds.progress_bound_s


def check_admission(evidence: Evidence, program: ProgramLog) -> Iterator[Violation]:
    """P4: a call gets a result or a rejection, and an admitted program is never rejected."""
    admitted_at = min(
        (
            events[0].at
            for call in program.calls.values()
            for events in (call.pendings, call.results)
            if events
        ),
        default=float("inf"),
    )
    for call in program.calls.values():
        message = None
        last_failure = call.failures[-1] if call.failures else None
        is_dropped = _is_dropped_before_abandonment(evidence, program, call)
        if is_dropped and call.is_abandoned():
            reason = "the call was either dropped or still running; pass --ledger or --url"
            yield build_violation("evidence", program, call.call_id, reason)
        elif call.get_acknowledged_at() is None and (is_dropped or not call.is_abandoned()):
            if call.pendings:
                message = "the call was admitted and has no result"
            elif is_dropped or call.find_submitted_at() is not None:
                message = "the call has neither a result nor a rejection"
            elif last_failure is not None and call.attempts:
                message = f"the call got HTTP {last_failure.http_status}, but an engine ran it"
        elif call.pendings and any(
            call.pendings[0].at < failure.at < call.results[0].at
            for failure in call.failures
            if call.results
        ):
            message = "the call got an error between its admission and its result"
        if message is not None:
            yield build_violation("P4", program, call.call_id, message)
        # A call submitted before the program was admitted can have been rejected before that too.
        if (
            call.submissions
            and call.submissions[0].at > admitted_at
            and any(
                failure.http_status == HTTPStatus.TOO_MANY_REQUESTS for failure in call.failures
            )
        ):
            message = "HTTP 429 for a program that was already admitted"
            yield build_violation("P4", program, call.call_id, message)


def check_models(evidence: Evidence, program: ProgramLog) -> Iterator[Violation]:
    """A call has one model, which is the requested one and that of the engines that have run it."""
    for call in program.calls.values():
        if not (model := call.get_model()):
            continue
        messages = []
        if len(models := {result.model for result in call.results if result.model}) > 1:
            messages.append(f"the results report the models {sorted(models)}")
        # Any other name can be an alias.
        if (name := call.get_requested_model()) != model and name in evidence.model_names:
            messages.append(f"the model {model!r} has answered a call for the model {name!r}")
        for attempt in call.attempts:
            counts = evidence.engine_models[attempt.engine]
            usual_model = max(
                sorted(evidence.model_names & counts.keys()), key=counts.__getitem__, default=model
            )
            if usual_model != model:
                messages.append(
                    f"engine {attempt.engine} has run it in the model {model!r}, "
                    f"and {counts[usual_model]} attempts in the model {usual_model!r}"
                )
        for message in messages:
            yield build_violation("model", program, call.call_id, message)


def check_streams(evidence: Evidence, program: ProgramLog) -> Iterator[Violation]:
    """A stream that reached its final event has delivered exactly the text of the result."""
    for call in program.calls.values():
        digests = {stream.digest for stream in call.streams if stream.is_complete}
        if digests and len(digests | {result.digest for result in call.results[:1]}) > 1:
            message = "a complete stream differs from the result or from another complete stream"
            yield build_violation("stream", program, call.call_id, message)
