"""The reads that assemble the text of a call's whole prompt from the store."""

from collections.abc import Callable, Sequence
from typing import TypeVar

from msgspec.structs import replace

from plas.protocol.calls import PromptPart
from plas.scheduler.state.entities import Program
from plas.scheduler.state.history import decode_call, iterate_ancestors
from plas.scheduler.state.records import CallRecord, CallSummary
from plas.store.interface import Read, ReadPrompts, ReadResults

T = TypeVar("T")


def plan_prompt_reads(
    program: Program,
    call: CallRecord | CallSummary,
    on_parts: Callable[[list[PromptPart] | None], T],
    base_id: str | None = None,
) -> tuple[list[tuple[Read, int]], Callable[..., T]]:
    """Return the arguments of `ReadQueue.gather_values` that pass the prompt to `on_parts`.

    The output follows the prompt if `call` is a summary. `on_parts` receives None if the program
    has dropped the text in the meantime. The parts omit the prompt of the ancestor `base_id`.
    """
    chain = [(call, isinstance(call, CallSummary))]
    for ancestor in iterate_ancestors(program, call):
        chain.append(ancestor)
        if ancestor[0].call_id == base_id:
            break
    chain.reverse()
    base_contents = [] if base_id is None else [b"[]"]
    read_calls = chain[len(base_contents) :]
    references = [(program.key, item.index, *item.prompt_location) for item, _ in read_calls]
    outputs = [item for item, has_output in chain if has_output and isinstance(item, CallSummary)]

    def build_parts(contents: list[bytes], bodies: Sequence[bytes] = ()) -> T:
        if len(contents) < len(read_calls) or len(bodies) < len(outputs):
            return on_parts(None)
        results = (replace(decode_call(body), token_data=b"") for body in bodies)
        return on_parts(
            [
                PromptPart(content, next(results) if has_output else None)
                for content, (_, has_output) in zip(base_contents + contents, chain, strict=True)
            ]
        )

    sized_reads: list[tuple[Read, int]] = [
        (ReadPrompts(references), sum(reference[-1] for reference in references)),
        (ReadResults([o.result_id for o in outputs]), sum(o.result_bytes for o in outputs)),
    ]
    return sized_reads if outputs else sized_reads[:1], build_parts
