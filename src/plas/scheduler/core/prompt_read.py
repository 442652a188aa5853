"""Reads the text of a call's whole prompt from the store."""

from collections.abc import Callable

from plas.protocol.calls import PromptPart
from plas.scheduler.core.history import decode_call, iterate_ancestors
from plas.scheduler.core.reads import PendingRead, ReadQueue
from plas.scheduler.core.state import Program
from plas.scheduler.log.records import CallRecord, CallSummary
from plas.store.interface import ReadPrompts, ReadResult, ReadResults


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
    contents: list[bytes] = []

    def receive_contents(result: ReadResult, now: float) -> None:
        contents.extend(result.values)
        if not outputs:
            receive_outputs(ReadResult(), now)

    def receive_outputs(result: ReadResult, _now: float) -> None:
        if len(contents) < len(chain) or len(result.values) < len(outputs):
            on_parts(None)
            return
        results = map(decode_call, result.values)
        on_parts(
            [
                PromptPart(content, next(results) if has_output else None)
                for content, (_, has_output) in zip(contents, chain, strict=True)
            ]
        )

    # The reads of one program complete in order.
    owner = (program.tenant, program.program_id)
    content_bytes = sum(reference[-1] for reference in references)
    reads.add(PendingRead(*owner, ReadPrompts(references), receive_contents, content_bytes))
    if outputs:
        read = ReadResults([output.result_id for output in outputs])
        output_bytes = sum(output.result_bytes for output in outputs)
        reads.add(PendingRead(*owner, read, receive_outputs, output_bytes))
