"""Reads the text of a call's whole prompt from the store."""

from collections.abc import Callable

from plas.protocol.calls import PromptPart
from plas.scheduler.core.history import decode_call, iterate_ancestors
from plas.scheduler.core.reads import ReadQueue
from plas.scheduler.core.state import Program
from plas.scheduler.log.records import CallRecord, CallSummary
from plas.store.interface import Read, ReadPrompts, ReadResults


def read_prompt(
    reads: ReadQueue,
    program: Program,
    call: CallRecord | CallSummary,
    on_parts: Callable[[list[PromptPart] | None], None],
) -> None:
    """Pass the prompt of `call` to `on_parts`, followed by the output if `call` is a summary.

    `on_parts` receives None if the program has dropped the text in the meantime.
    """
    chain = [(call, isinstance(call, CallSummary)), *iterate_ancestors(program, call)][::-1]
    references = [(program.key, item.index, *item.prompt_location) for item, _ in chain]
    outputs = [item for item, has_output in chain if has_output and isinstance(item, CallSummary)]

    def build_parts(contents: list[bytes], bodies: list[bytes]) -> None:
        if len(contents) < len(chain) or len(bodies) < len(outputs):
            on_parts(None)
            return
        results = map(decode_call, bodies)
        on_parts(
            [
                PromptPart(content, next(results) if has_output else None)
                for content, (_, has_output) in zip(contents, chain, strict=True)
            ]
        )

    sized_reads: list[tuple[Read, int]] = [
        (ReadPrompts(references), sum(reference[-1] for reference in references)),
        (ReadResults([o.result_id for o in outputs]), sum(o.result_bytes for o in outputs)),
    ]
    reads.gather_values(program.tenant, program.program_id, sized_reads, build_parts)
