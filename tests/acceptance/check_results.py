"""Checks of what clients saw: P1, P2, P4, streams, cancellation, deletion and tenants."""

import math
from collections.abc import Iterator

from tests.acceptance.evidence import (
    COMPATIBLE_OPERATIONS,
    FINAL_STATUSES,
    SUBMISSIONS,
    Environment,
    ProgramEvidence,
)
from tests.acceptance.recorder import UNKNOWN_STATUSES, extract_text, measure_output_bytes

Violations = Iterator[str]


def check_durability(program: ProgramEvidence, environment: Environment) -> Violations:
    """P1: a final call never changes, reopens or disappears."""
    results, final_at = program.collect_results(), {}
    for exchange in program.select_exchanges(*COMPATIBLE_OPERATIONS):
        if exchange.body.get("ending", "final") == "final":
            final_at.setdefault(exchange.call_id, exchange.ended_at)
    for exchange, call in program.iterate_call_views():
        call_id = call["call_id"]
        if call["status"] in FINAL_STATUSES:
            final_at[call_id] = min(final_at.get(call_id, math.inf), exchange.ended_at)
            expected = results[call_id]
            if environment.is_upgrade and "model" not in call:  # A release before 0.3.0 sent it.
                expected = {name: expected[name] for name in expected.keys() - {"model"}}
            if call != expected:
                yield f"{call_id} has two results"
        elif exchange.sent_at > final_at.get(call_id, math.inf):
            yield f"{call_id} is open after its result"
        if exchange.body is call and (exchange.status == 200) != (call["status"] in FINAL_STATUSES):
            yield f"{call_id} is {call['status']} with HTTP status {exchange.status}"
    for page in program.select_exchanges("results"):
        known = [results[c]["sequence"] for c in results if final_at[c] < page.sent_at]
        expected_count = min(max(known, default=0) - page.request["after"], page.request["limit"])
        if len(page.body["results"]) < expected_count:
            yield f"the page after {page.request['after']} omits an acknowledged result"


def check_order(program: ProgramEvidence, _: Environment) -> Violations:
    """P2: sequence numbers have no gap or repeat, and follow the dependencies."""
    results = program.collect_results()
    sequences = [call["sequence"] for call in results.values()]
    if len(set(sequences)) != len(sequences):
        yield "a sequence number repeats"
    for page in program.select_exchanges("results"):
        numbers = [call["sequence"] - page.request["after"] for call in page.body["results"]]
        if numbers != list(range(1, len(numbers) + 1)) or len(numbers) > page.request["limit"]:
            yield f"the page after {page.request['after']} has the offsets {numbers}"
    for call_id, admission in program.collect_admissions().items():
        call = results.get(call_id)
        for dependency_id in admission.request.get("dependencies", ()) if call else ():
            dependency = results.get(dependency_id)
            if dependency and dependency["sequence"] >= call["sequence"]:
                yield f"{call_id} precedes its dependency {dependency_id}"
            if dependency and dependency["status"] != "completed" and call_id in program.attempts:
                yield f"{call_id} ran although {dependency_id} is {dependency['status']}"


def check_outputs(program: ProgramEvidence, _: Environment) -> Violations:
    """Each result belongs to its request, and a call is cancelled exactly when it should be."""
    results = program.collect_results()
    cancellations = [e for e in program.exchanges if e.operation == "cancel"]
    for call_id, admission in program.collect_admissions().items():
        if (call := results.get(call_id)) is None:
            continue
        request, usage = admission.request, call["usage"]
        dependencies = [results.get(d) for d in request.get("dependencies", ())]
        has_cancelled_dependency = any(d and d["status"] != "completed" for d in dependencies)
        own_cancellations = [e for e in cancellations if e.call_id == call_id]
        if call["status"] != "completed":
            if call["status"] == "failed" or not (own_cancellations or has_cancelled_dependency):
                yield f"{call_id} is {call['status']} without a cause: {call['error']}"
            continue
        if has_cancelled_dependency or any(e.status == 202 for e in own_cancellations):
            yield f"{call_id} completed after its cancellation"
        expected_tokens = request.get("prompt_tokens") or request["new_tokens"]
        if parent := results.get(request.get("parent")):
            expected_tokens += parent["usage"]["prompt_tokens"] + parent["usage"]["output_tokens"]
        if usage["prompt_tokens"] != expected_tokens and (parent or not request.get("parent")):
            yield f"{call_id} has {usage['prompt_tokens']} prompt tokens, not {expected_tokens}"
        lengths = (usage["output_tokens"], measure_output_bytes(call["output"]["content"]) / 4)
        if lengths != (request["output_tokens"],) * 2:
            yield f"{call_id} has the output lengths {lengths}, not {request['output_tokens']}"


def check_streams(program: ProgramEvidence, _: Environment) -> Violations:
    """A compatible API delivers the text of the native result, or ends in an error."""
    results, texts = program.collect_results(), {}
    for exchange in program.select_exchanges(*COMPATIBLE_OPERATIONS):
        call_id, ending = exchange.call_id, exchange.body.get("ending", "final")
        if exchange.headers.get("X-Call-Id") != call_id:
            yield f"the response to {call_id} has the headers {exchange.headers}"
        if ending == "truncated":
            yield f"a stream of {call_id} ended without a final event or an error"
        if ending == "final":
            text = extract_text(exchange)
            expected = results[call_id]["output"]["content"] if call_id in results else text
            if not text == expected == texts.setdefault(call_id, text):
                yield f"{exchange.operation} delivered another text for {call_id}"


def check_statuses(program: ProgramEvidence, environment: Environment) -> Violations:
    """P4, deletion and retention: each HTTP status has a cause, and admitted calls become final."""
    admissions, results = program.collect_admissions(), program.collect_results()
    admitted_at = min((e.ended_at for e in admissions.values()), default=math.inf)
    active_at = max((e.sent_at for e in admissions.values()), default=0)
    deletions = [e for e in program.exchanges if e.operation == "delete"]
    deletion_sent_at = min((e.sent_at for e in deletions), default=math.inf)
    deleted_at = min(
        (
            e.ended_at
            for e in program.exchanges
            if e.status == 410 or (e in deletions and e.status == 200)
        ),
        default=math.inf,
    )
    expires_at = active_at + (environment.retention_s or math.inf) - 1
    for exchange in program.exchanges:
        status = exchange.status
        if status in (429, 503) and not (
            0 <= int(exchange.headers.get("Retry-After", -1)) <= 60
            and "retry-after-ms" in exchange.headers
        ):
            yield f"status {status} has the headers {exchange.headers}"
        if status in UNKNOWN_STATUSES:
            continue
        if status == 410:
            is_valid = exchange.ended_at > min(deletion_sent_at, expires_at)
        elif exchange.sent_at > deleted_at:
            is_valid = False
        elif status in (404, 429):
            is_submission = exchange.operation in SUBMISSIONS
            is_valid = exchange.sent_at < admitted_at and is_submission == (status == 429)
        elif "expected_status" in exchange.request:
            is_valid = status == exchange.request["expected_status"]
        else:
            is_valid = status in (200, 202)
        if not is_valid:
            yield f"{exchange.operation} {exchange.call_id} got {status}: {exchange.body!s:.200}"
    if deleted_at == math.inf and admissions:
        for call_id in admissions.keys() - results.keys():
            yield f"admitted call {call_id} has no result"
        totals = program.select_exchanges("total")
        if not totals or totals[-1].body["call_count"] != len(results):
            yield f"`call_count` differs from the {len(results)} results"
    unknown = program.select_exchanges(*SUBMISSIONS, statuses=UNKNOWN_STATUSES)
    possible_ids = admissions.keys() | {exchange.call_id for exchange in unknown}
    for call_id in (program.attempts.keys() | results.keys()) - possible_ids:
        yield f"{call_id} exists although it was refused or never sent"


def check_private_cache(program: ProgramEvidence, _: Environment) -> Violations:
    """Only the other tenant has sent a root call's prompt, so its first attempt finds no cache."""
    results = program.collect_results()
    for call_id, admission in program.collect_admissions().items():
        call = results.get(call_id)
        is_root = admission.request.get("parent", call_id != "c0") in (None, False)
        if call and is_root and call["attempt_count"] == 1 and call["usage"]["cached_tokens"]:
            yield f"{call_id} has {call['usage']['cached_tokens']} cached tokens"
