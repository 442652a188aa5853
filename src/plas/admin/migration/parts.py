"""Merges the parts of one program. It has no I/O."""

import heapq
from collections.abc import Container, Sequence
from dataclasses import dataclass, field
from operator import attrgetter, itemgetter

from plas.protocol.call_keys import DIGEST_BYTES, split_bytes
from plas.protocol.calls import Call
from plas.scheduler.core.merged_programs import hash_deleted_model
from plas.scheduler.core.programs import add_first_member
from plas.scheduler.core.submission import build_duplicate_id
from plas.scheduler.state.history import decode_summary
from plas.scheduler.state.records import CallRecord, CallSummary, ProgramRecord, ProgramSnapshot

MAX_CLOCK_DIFFERENCE_S = 1.0
"""Between a gateway and a scheduler. A larger one is the shift of a takeover after an outage."""


@dataclass(eq=False)
class Part:
    """A program's calls in one model."""

    model: str
    record: ProgramRecord
    summaries: list[CallSummary]
    time_scale: float
    results: list[Call | None] = field(default_factory=list)
    """That of each summary, or None if the store has lost it."""

    @classmethod
    def from_snapshot(cls, model: str, snapshot: ProgramSnapshot, time_scale: float) -> "Part":
        return cls(
            model, snapshot.record, list(map(decode_summary, snapshot.summaries)), time_scale
        )

    def list_calls(self) -> list[CallSummary | CallRecord]:
        return [*self.summaries, *self.record.calls]

    def has_text(self, call: CallSummary | CallRecord) -> bool:
        """A finished program keeps its text only for its open calls."""
        record = self.record
        is_dropped = call.index <= record.dropped_prompt_count or call.is_volatile
        return not is_dropped and bool(record.calls or not record.is_finished)


def order_results(parts: Sequence[Part]) -> list[tuple[CallSummary, Call | None]]:
    """Return the final calls of all parts by the time of their results.

    Each part keeps its own order. A call that continues one of another model has started after
    that call's result, so every call follows its dependencies.
    """
    timed_parts = (
        [
            (_estimate_result_time(part, result), summary, result)
            for summary, result in zip(part.summaries, part.results, strict=True)
        ]
        for part in parts
    )
    return [item[1:] for item in heapq.merge(*timed_parts, key=itemgetter(0))]


def _estimate_result_time(part: Part, result: Call | None) -> float:
    """Return Unix seconds."""
    if result is None:
        return 0.0
    admitted_at = (part.record.admitted_at + result.timing.admitted_s) / part.time_scale
    created_at = result.created_unix_s + 0.5  # It is rounded down, and 0 in release 0.3.0.
    if result.created_unix_s and abs(admitted_at - created_at) > 0.5 + MAX_CLOCK_DIFFERENCE_S:
        admitted_at = created_at
    return admitted_at + result.timing.elapsed_s / part.time_scale


def renumber_calls(parts: Sequence[Part]) -> None:
    """Give each call its model, and an index and an ID that are unique among `parts`.

    The calls of the first part keep both. A call without stored text becomes volatile.
    """
    keeps_text = any(part.record.calls or not part.record.is_finished for part in parts)
    dropped_count, index_offset = parts[0].record.dropped_prompt_count, 0
    used_ids: set[str] = set()
    for part in parts:
        calls = part.list_calls()
        ids = {
            call.call_id: build_duplicate_id(call.call_id, part.model)
            for call in calls
            if call.call_id in used_ids
        }
        for call in calls:
            has_text = part.has_text(call)
            used_ids.add(call.call_id)
            call.model, call.index = part.model, call.index + index_offset
            call.is_volatile |= keeps_text and not has_text and call.index > dropped_count
            call.call_id = ids.get(call.call_id, call.call_id)
            call.parent = call.parent and ids.get(call.parent, call.parent)
            if isinstance(call, CallRecord):
                call.depends_on = tuple(ids.get(call_id, call_id) for call_id in call.depends_on)
        index_offset += len(calls)


def merge_records(
    parts: Sequence[Part], tombstones: dict[str, bytes], retired_models: Container[str]
) -> ProgramRecord:
    """Return the program of `parts`. `tombstones` has the state of each deleted one, by model."""
    records = [part.record for part in parts]
    for part in parts:
        if not part.record.members:
            add_first_member(part.record, part.model)
    alias_models: dict[str, str] = {}
    for part in sorted(parts, key=lambda part: part.model in retired_models):
        alias_models = part.record.alias_models | alias_models
    earliest = min(records, key=attrgetter("admitted_at"))
    id_hashes = {hash_deleted_model(model, bool(state)) for model, state in tombstones.items()}
    id_hashes.update(*(split_bytes(state, DIGEST_BYTES) for state in tombstones.values()))
    return ProgramRecord(
        earliest.admitted_at,
        call_count=sum(record.call_count for record in records),
        attained_service_us=sum(record.attained_service_us for record in records),
        settled_service_us=sum(record.settled_service_us for record in records),
        prefill_tokens=sum(record.prefill_tokens for record in records),
        decode_tokens=sum(record.decode_tokens for record in records),
        delay_s=sum(record.delay_s for record in records),
        last_engine="",
        is_finished=all(record.is_finished for record in records),
        calls=[call for record in records for call in record.calls],
        attempts=[attempt for record in records for attempt in record.attempts],
        rejection_count=sum(record.rejection_count for record in records),
        rejected_s=earliest.rejected_s,
        retains_prompts=any(record.retains_prompts for record in records),
        dropped_prompt_count=records[0].dropped_prompt_count,
        is_inferred=all(record.is_inferred for record in records),
        has_ended=all(record.has_ended for record in records),
        session_alias=max(record.session_alias for record in records),
        abandonments=[item for record in records for item in record.abandonments],
        claimants={key: value for record in records for key, value in record.claimants.items()},
        members=[member for record in records for member in record.members],
        alias_models={name: model for name, model in alias_models.items() if name != model},
        deleted_part_hashes=b"".join(sorted(id_hashes)),
    )
