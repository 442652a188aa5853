"""Erases the text of deleted calls. See journal/stored-responses.md."""

from msgspec.structs import replace

from plas.scheduler.state.commits import encode_record
from plas.scheduler.state.entities import Program
from plas.scheduler.state.history import iterate_newest_first
from plas.scheduler.state.lost_data import LOST_RESULT_ID
from plas.scheduler.state.records import NO_LOCATION, PACKED_LOCATION, CallSummary


def erase_summaries(program: Program) -> list[CallSummary]:
    """Detach from its text each deleted call that no remaining call has in its prompt.

    Return their former summaries, whose prompts and results the next commit must drop.
    """
    erased, needed_ids = [], {call.record.parent for call in program.open_calls.values()}
    for summary in list(iterate_newest_first(program)):  # A call is final after its parent.
        if summary.index not in program.record.deleted_indexes or summary.call_id in needed_ids:
            needed_ids.add(summary.parent)
        elif (remainder := _remove_text(summary)) != summary:
            erased.append(summary)
            _replace_summary(program, remainder)
    return erased


def _remove_text(summary: CallSummary) -> CallSummary:
    """Like a call that has never stored a prompt, and whose result is lost, it can still move."""
    return replace(
        summary,
        prompt_key=0,
        prompt_location=NO_LOCATION,
        is_volatile=True,
        result_id=LOST_RESULT_ID,
        result_bytes=0,
    )


def _replace_summary(program: Program, summary: CallSummary) -> None:
    encoded = encode_record(summary)
    program.history_bytes += len(encoded) - len(program.history[summary.call_id])
    program.history[summary.call_id] = encoded
    distance_bytes = (program.record.call_count - summary.index + 1) * PACKED_LOCATION.size
    if (offset := len(program.logged_prompts) - distance_bytes) >= 0:
        PACKED_LOCATION.pack_into(program.logged_prompts, offset, *NO_LOCATION)
    if program.last_completed and program.last_completed.call_id == summary.call_id:
        program.last_completed = None
