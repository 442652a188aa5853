"""Approximate encoded sizes of the messages that can be large, without encoding them."""

from plas.protocol.calls import Call, CallState, Prompt, Results, TextDelta, TextDeltas
from plas.protocol.engines import Dispatch, Finished, Progress
from plas.protocol.frames import CommandFrame, ReportFrame
from plas.protocol.moves import ProgramPage

MIN_BULK_BYTES = 64 << 10
"""From this size on, a final reply waits for its peer, and lets smaller messages pass."""
RESULT_OVERHEAD_BYTES = 256


def measure_finished(result: Call | Finished) -> int:
    output_bytes = len(result.text) + len(result.tool_calls) + len(result.reasoning)
    return RESULT_OVERHEAD_BYTES + output_bytes + len(result.token_data)


def measure_result(result: Call) -> int:
    return measure_finished(result) + len(result.response_id)


def measure_deltas(message: object) -> int:
    """Return the size of a host's streamed output. Its results have their own flow control."""
    reports = message.reports if type(message) is ReportFrame else ()
    delta_lists = (report.deltas or () for report in reports if type(report) is Progress)
    return sum(len(delta.text) for deltas in delta_lists for delta in deltas)


def measure_output(message: object) -> int:
    """Return the size of a scheduler's message, or 0 for a type that is always small."""
    if type(message) is CallState:
        return measure_result(message.call)
    if type(message) is TextDeltas:
        return sum(map(len, message.batches))
    if type(message) is CommandFrame:
        dispatches = (command for command in message.commands if type(command) is Dispatch)
        return sum([len(item.prompt) + len(item.prompt_parts) for item in dispatches])
    if type(message) is TextDelta:
        return len(message.text)
    if type(message) is Results:
        return sum(map(measure_result, message.calls))
    if type(message) is Prompt:
        outputs = (part.output for part in message.parts if part.output)
        return sum(len(part.content) for part in message.parts) + sum(map(measure_result, outputs))
    if type(message) is ProgramPage:
        values = message.snapshot, *message.prompts.values(), *message.results
        return sum(len(value or b"") for value in values)
    return 0
