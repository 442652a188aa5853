"""A program's final calls, and the prompts that later calls build on them."""

from collections.abc import Iterator
from itertools import islice

import msgspec

from plas.protocol.calls import Call
from plas.protocol.segments import count_tokens
from plas.scheduler.core.state import Program
from plas.scheduler.log.records import CallRecord, CallSummary

MAX_PAGE_BYTES = 1 << 20
RESULT_OVERHEAD_BYTES = 256

decode_call = msgspec.msgpack.Decoder(Call).decode
decode_summary = msgspec.msgpack.Decoder(CallSummary).decode


def measure_result(result: Call) -> int:
    """Return the approximate size of the encoded `result` in bytes."""
    return RESULT_OVERHEAD_BYTES + len(result.text) + len(result.tool_calls) + len(result.reasoning)


def iterate_newest_first(program: Program) -> Iterator[CallSummary]:
    return map(decode_summary, reversed(program.history.values()))


def select_page(program: Program, after_sequence: int, limit: int) -> tuple[list[int], int]:
    """Return the IDs and size of the results that fit a page. The first one always fits."""
    result_ids: list[int] = []
    total_bytes = 0
    summaries = islice(program.history.values(), after_sequence, after_sequence + limit)
    for summary in map(decode_summary, summaries):
        if result_ids and total_bytes + summary.result_bytes > MAX_PAGE_BYTES:
            break
        result_ids.append(summary.result_id)
        total_bytes += summary.result_bytes
    return result_ids, total_bytes


def iterate_ancestors(
    program: Program, record: CallRecord | CallSummary
) -> Iterator[tuple[CallSummary, bool]]:
    """Yield the call's parent, its parent and so on, each with whether its output is included."""
    child = record
    while child.parent is not None:
        parent = decode_summary(program.history[child.parent])
        yield parent, child.includes_parent_output
        child = parent


def build_parent_context(program: Program, record: CallRecord) -> tuple[bytes, int]:
    """Return the segments that precede `record.segments`, and their token count.

    The parent must have completed.
    """
    if record.parent is None:
        return b"", 0
    parent = program.last_completed
    if parent is not None and parent.call_id == record.parent:
        if not record.includes_parent_output:
            return parent.prompt, parent.prompt_tokens
        output = parent.output_segment
        return parent.prompt + output, parent.prompt_tokens + count_tokens(output)
    parts = [
        ancestor.segments + ancestor.output_segment if includes_output else ancestor.segments
        for ancestor, includes_output in iterate_ancestors(program, record)
    ]
    context = b"".join(reversed(parts))
    return context, count_tokens(context)
