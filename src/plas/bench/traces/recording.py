"""Builds workload programs from the calls that a running fleet has recorded."""

from bisect import bisect_right, insort
from collections import Counter
from collections.abc import Iterable, Iterator

from plas.bench.workload import PrefixPart, WorkloadCall, WorkloadProgram
from plas.protocol.segments import SEGMENT_BYTES, list_token_counts
from plas.protocol.statistics import RecordedCall


def _list_prefixes(segments: bytes) -> list[bytes]:
    return [segments[:end] for end in range(SEGMENT_BYTES, len(segments) + 1, SEGMENT_BYTES)]


def _find_common_segments(calls: list[RecordedCall]) -> bytes:
    """Return the segments with which all prompts of a program start."""
    prefixes = reversed(_list_prefixes(calls[0].leading_segments))
    prompts = {call.leading_segments for call in calls}
    return next((p for p in prefixes if all(prompt.startswith(p) for prompt in prompts)), b"")


def _convert_calls(calls: list[RecordedCall], prefix_tokens: int) -> Iterator[WorkloadCall]:
    """Convert the calls of one program, which are in the order of their submission.

    A client sends no dependency on a result that it has already received, so each call is also
    taken to depend on the last result before its submission.
    """
    indexes: dict[str, int] = {}
    completions: list[tuple[float, int]] = []
    for index, call in enumerate(calls):
        parent = indexes.get(call.parent or "")
        dependencies = {indexes[i] for i in (*call.depends_on, call.parent) if i and i in indexes}
        if completed_count := bisect_right(completions, (call.submitted_at, index)):
            dependencies.add(completions[completed_count - 1][1])
        ready_at = max((calls[i].completed_at for i in dependencies), default=calls[0].submitted_at)
        context_tokens = (
            prefix_tokens
            if parent is None
            else calls[parent].prompt_tokens + calls[parent].output_tokens
        )
        yield WorkloadCall(
            call_id=f"c{index}",
            depends_on=tuple(f"c{dependency}" for dependency in sorted(dependencies)),
            parent=None if parent is None else f"c{parent}",
            delay_s=round(max(0.0, call.submitted_at - ready_at), 3),
            new_tokens=max(0, call.prompt_tokens - context_tokens),
            output_tokens=max(1, call.output_tokens),
        )
        indexes[call.call_id] = index
        insort(completions, (call.completed_at, index))


def convert_recording(recorded_calls: Iterable[RecordedCall]) -> Iterator[WorkloadProgram]:
    """Yield the programs in the order of their arrival, with new program, call and prefix IDs.

    A program that began before the recording arrives with its first recorded call.
    """
    calls_by_program: dict[tuple[str, str], dict[int, RecordedCall]] = {}
    for call in recorded_calls:
        calls_by_program.setdefault((call.tenant, call.program_id), {})[call.index] = call
    programs = [[calls[index] for index in sorted(calls)] for calls in calls_by_program.values()]
    programs.sort(key=lambda calls: calls[0].submitted_at)
    program_prefixes = [_list_prefixes(_find_common_segments(calls)) for calls in programs]
    prefix_counts = Counter(prefix for prefixes in program_prefixes for prefix in prefixes)
    shared_parts = {
        prefix: PrefixPart(f"prefix-{number}", list_token_counts(prefix)[-1])
        for number, (prefix, count) in enumerate(prefix_counts.items())
        if count > 1 and list_token_counts(prefix)[-1]
    }
    for number, (calls, prefixes) in enumerate(zip(programs, program_prefixes, strict=True)):
        parts = [shared_parts[prefix] for prefix in prefixes if prefix in shared_parts]
        # Segment lengths are estimates, which can exceed a real server's count of a whole prompt.
        while sum(part.tokens for part in parts) > min(call.prompt_tokens for call in calls):
            parts.pop()
        yield WorkloadProgram(
            program_id=f"p{number}",
            tenant=calls[0].tenant,
            arrival_s=round(calls[0].submitted_at - programs[0][0].submitted_at, 3),
            prefix=tuple(parts),
            calls=list(_convert_calls(calls, sum(part.tokens for part in parts))),
        )
