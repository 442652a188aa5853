"""Erases the text of deleted calls. See journal/stored-responses.md."""

from math import inf

from msgspec.structs import replace

from plas.scheduler.state.commits import encode_record
from plas.scheduler.state.entities import Program
from plas.scheduler.state.history import iterate_newest_first
from plas.scheduler.state.lost_data import LOST_RESULT_ID
from plas.scheduler.state.records import NO_LOCATION, PACKED_LOCATION, CallSummary


def erase_summaries(program: Program, is_deletion: bool) -> list[CallSummary]:
    """Drop the result of each deleted call, and each prompt that no later call can continue.

    A call keeps both while an open call or a continuable one has it in its prompt. Return the
    former summaries, whose prompts and results the next commit must drop. Without `is_deletion`,
    this repeats an erasure for the calls that were open at it.
    """
    erased, needed_ids = [], {call.record.parent for call in program.open_calls.values()}
    stored_ids: set[str | None] = set()  # Those that a continuable call needs.
    awaits_open_calls = is_deletion
    for summary in list(iterate_newest_first(program)):  # A call is final after its parent.
        is_deleted = summary.index in program.record.deleted_indexes
        if summary.call_id in stored_ids or (_is_continuable(summary) and not is_deleted):
            stored_ids.add(summary.parent)
        elif summary.call_id in needed_ids:
            needed_ids.add(summary.parent)
            awaits_open_calls = True  # An undeleted call can have a copy of deleted text.
        elif is_deleted and (remainder := _remove_result(_remove_prompt(summary))) != summary:
            erased.append(summary)
            _replace_summary(program, remainder)
        elif not summary.is_volatile:  # Its prompt can have a copy of a deleted call's text.
            erased.append(_remove_result(summary))
            _replace_summary(program, _remove_prompt(summary))
    program.erased_call_count = program.record.call_count if awaits_open_calls else 0
    return erased


def needs_erasure(program: Program, index: int) -> bool:
    """Return whether to erase now that the call `index` has become final.

    Each call that was open at a deletion can have kept text. One scan follows the last of them.
    """
    deleted_indexes = program.record.deleted_indexes
    if not deleted_indexes or index in deleted_indexes:
        return bool(deleted_indexes)
    if program.erased_call_count is None:
        program.erased_call_count = program.record.call_count
    oldest = next(iter(program.open_calls.values()), None)
    return index <= program.erased_call_count < (oldest.record.index if oldest else inf)


def _is_continuable(summary: CallSummary) -> bool:
    return summary.status == "completed" and summary.retains_prompt and not summary.is_volatile


def _remove_prompt(summary: CallSummary) -> CallSummary:
    """Like a call that has never stored a prompt, it can still move."""
    return replace(summary, prompt_key=0, prompt_location=NO_LOCATION, is_volatile=True)


def _remove_result(summary: CallSummary) -> CallSummary:
    """Like a call whose result is lost, it can still move."""
    return replace(summary, result_id=LOST_RESULT_ID, result_bytes=0)


def _replace_summary(program: Program, summary: CallSummary) -> None:
    encoded = encode_record(summary)
    program.history_bytes += len(encoded) - len(program.history[summary.call_id])
    program.history[summary.call_id] = encoded
    distance_bytes = (program.record.call_count - summary.index + 1) * PACKED_LOCATION.size
    if (offset := len(program.logged_prompts) - distance_bytes) >= 0:
        PACKED_LOCATION.pack_into(program.logged_prompts, offset, *NO_LOCATION)
    if program.last_completed and program.last_completed.call_id == summary.call_id:
        program.last_completed = None
