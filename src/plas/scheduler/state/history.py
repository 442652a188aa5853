"""A program's final calls, and the prompts that later calls build on them."""

from collections.abc import Iterator
from itertools import islice

import msgspec

from plas.protocol.calls import Call
from plas.protocol.segments import count_tokens
from plas.scheduler.state.entities import DecodedChain, Program
from plas.scheduler.state.records import CallRecord, CallSummary

MAX_PAGE_BYTES = 1 << 20

decode_call = msgspec.msgpack.Decoder(Call).decode
decode_summary = msgspec.msgpack.Decoder(CallSummary).decode


def get_text_bytes(call: CallRecord | CallSummary) -> int:
    """A record of an earlier release has only the compressed size."""
    return call.text_bytes or call.prompt_location[-1]


def iterate_newest_first(program: Program) -> Iterator[CallSummary]:
    return map(decode_summary, reversed(program.history.values()))


def select_page(program: Program, after_sequence: int, limit: int) -> tuple[list[int], int]:
    """Return the IDs and size of the results that fit a page. The first one always fits."""
    result_ids: list[int] = []
    total_bytes = 0
    summaries = map(decode_summary, islice(program.history.values(), after_sequence, None))
    for summary in islice(
        (s for s in summaries if s.index not in program.record.deleted_indexes), limit
    ):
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


def build_parent_context(
    program: Program, record: CallRecord | CallSummary
) -> tuple[bytes, int, int]:
    """Return the segments before `record.segments`, their tokens, and their input's bytes.

    The parent must have completed.
    """
    if record.parent is None:
        return b"", 0, 0
    last = program.last_completed
    if last is not None and last.call_id == record.parent:
        if not program.open_calls:
            program.decoded_chain = None
        output = last.output_segment if record.includes_parent_output else b""
        return last.prompt + output, last.prompt_tokens + count_tokens(output), last.text_bytes
    chain = program.decoded_chain = program.decoded_chain or DecodedChain()
    if record.parent not in chain.sizes:
        _decode_chain(program, record, chain)
    length, text_bytes = chain.sizes[record.parent]
    context = bytes(chain.prompt[:length])
    if record.includes_parent_output:
        context += decode_summary(program.history[record.parent]).output_segment
    return context, count_tokens(context), text_bytes


def _decode_chain(program: Program, record: CallRecord | CallSummary, chain: DecodedChain) -> None:
    """Make the parent of `record` the last call of `chain`."""
    new_calls, base, sizes = [], None, chain.sizes
    for ancestor, _ in iterate_ancestors(program, record):
        if ancestor.call_id in sizes:
            base = ancestor
            break
        new_calls.append(ancestor)
    while sizes and (base is None or next(reversed(sizes)) != base.call_id):
        sizes.popitem()
    length, text_bytes = sizes[base.call_id] if base else (0, 0)
    del chain.prompt[length:]
    for call in reversed(new_calls):
        if base is not None and call.includes_parent_output:
            chain.prompt += base.output_segment
        chain.prompt += call.segments
        text_bytes += get_text_bytes(call)
        sizes[call.call_id] = (len(chain.prompt), text_bytes)
        base = call
