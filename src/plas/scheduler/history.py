"""A program's final calls, and the prompts that later calls build on them."""

from collections.abc import Iterator

import msgspec

from plas.scheduler.records import CallRecord, CallSummary
from plas.scheduler.state import Program

decode_summary = msgspec.msgpack.Decoder(CallSummary).decode


def iterate_newest_first(program: Program) -> Iterator[CallSummary]:
    return map(decode_summary, reversed(program.history.values()))


def iterate_ancestors(program: Program, record: CallRecord) -> Iterator[tuple[CallSummary, bool]]:
    """Yield the call's parent, its parent and so on, each with whether its output is included."""
    child: CallRecord | CallSummary = record
    while child.parent is not None:
        parent = decode_summary(program.history[child.parent])
        yield parent, child.includes_parent_output
        child = parent


def build_parent_context(program: Program, record: CallRecord) -> bytes:
    """Return the segments that precede `record.segments`. The parent must have completed."""
    if record.parent is None:
        return b""
    if program.last_context is not None and program.last_context[0] == record.parent:
        _, prompt, output_segment = program.last_context
        return prompt + output_segment if record.includes_parent_output else prompt
    parts = [
        ancestor.segments + ancestor.output_segment if includes_output else ancestor.segments
        for ancestor, includes_output in iterate_ancestors(program, record)
    ]
    return b"".join(reversed(parts))
