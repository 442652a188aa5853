"""Builds workload programs from the calls that a running fleet has recorded."""

from bisect import bisect_right, insort
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

from plas.bench.traces.shared_text import Overlap, build_call_prefixes
from plas.bench.workload import PrefixPart, WorkloadCall, WorkloadProgram
from plas.gateway.identifiers import DERIVED_ID_PREFIX
from plas.protocol.call_keys import get_root
from plas.protocol.routing import get_session_hash
from plas.protocol.segments import SEGMENT_BYTES, list_token_counts
from plas.protocol.statistics import RecordedCall


def _list_prefixes(segments: bytes) -> list[bytes]:
    return [segments[:end] for end in range(SEGMENT_BYTES, len(segments) + 1, SEGMENT_BYTES)]


def _find_common_segments(calls: list[RecordedCall]) -> bytes:
    """Return the segments with which all prompts of a program start."""
    prefixes = reversed(_list_prefixes(calls[0].leading_segments))
    prompts = {call.leading_segments for call in calls}
    return next((p for p in prefixes if all(prompt.startswith(p) for prompt in prompts)), b"")


def _find_overlap(
    calls: list[RecordedCall], call: RecordedCall, parent: int | None, previous: int | None
) -> Overlap:
    """Without a parent, the cached tokens count as those of the model's `previous` result."""
    if parent is not None:
        source = calls[parent]
        is_extension = call.prompt_tokens >= source.prompt_tokens + source.output_tokens
        return Overlap(parent, min(call.prompt_tokens, source.prompt_tokens), is_extension)
    if previous is None:
        return Overlap(None, 0)
    return Overlap(previous, min(call.cached_tokens, calls[previous].prompt_tokens))


def _find_last_result(
    completions: list[tuple[float, int]], call: RecordedCall, index: int
) -> int | None:
    count = bisect_right(completions, (call.submitted_at, index))
    return completions[count - 1][1] if count else None


def _convert_calls(
    calls: list[RecordedCall], program_id: str, prefix: tuple[PrefixPart, ...], names_models: bool
) -> list[WorkloadCall]:
    """Convert the calls of one program, which are in the order of their submission.

    A client sends no dependency on a result that it has already received, so each call is also
    taken to depend on the last result before its submission.
    """
    indexes: dict[str, int] = {}
    completions: list[tuple[float, int]] = []
    model_completions: defaultdict[str, list[tuple[float, int]]] = defaultdict(list)
    overlaps, converted_calls = [], []
    for index, call in enumerate(calls):
        dependencies = {indexes[i] for i in (*call.depends_on, call.parent) if i and i in indexes}
        if (last_result := _find_last_result(completions, call, index)) is not None:
            dependencies.add(last_result)
        previous = _find_last_result(model_completions[call.model], call, index)
        ready_at = max((calls[i].completed_at for i in dependencies), default=calls[0].submitted_at)
        overlaps.append(_find_overlap(calls, call, indexes.get(call.parent or ""), previous))
        converted_calls.append(
            WorkloadCall(
                call_id=f"c{index}",
                depends_on=tuple(f"c{dependency}" for dependency in sorted(dependencies)),
                parent=None,
                delay_s=round(max(0.0, call.submitted_at - ready_at), 3),
                new_tokens=call.prompt_tokens,
                output_tokens=max(1, call.output_tokens),
                model=call.model if names_models else None,
            )
        )
        indexes[call.call_id] = index
        insort(completions, (call.completed_at, index))
        insort(model_completions[call.model], (call.completed_at, index))

    prefixes = build_call_prefixes(program_id, prefix, overlaps)
    for index, (converted, overlap) in enumerate(zip(converted_calls, overlaps, strict=True)):
        if overlap.source is not None and overlap.is_extension and index not in prefixes:
            converted.parent = f"c{overlap.source}"
            context_tokens = overlap.token_count + converted_calls[overlap.source].output_tokens
        else:
            converted.prefix = prefixes.get(index)
            context_tokens = sum(part.tokens for part in prefixes.get(index, prefix))
        converted.new_tokens = max(0, converted.new_tokens - context_tokens)
    return converted_calls


def _name_sessions(programs: list[list[RecordedCall]]) -> list[str | None]:
    """The turns of a session share a root. A derived root only means an equal opening."""
    ids = [(calls[0].tenant, calls[0].program_id) for calls in programs]
    roots = [(tenant, get_session_hash(name) or get_root(name)) for tenant, name in ids]
    names = {
        root: f"s{number}"
        for number, (root, count) in enumerate(Counter(roots).items())
        if count > 1 and not root[1].startswith(DERIVED_ID_PREFIX)
    }
    return [names.get(root) for root in roots]


def convert_recording(recorded_calls: Iterable[RecordedCall]) -> Iterator[WorkloadProgram]:
    """Yield the programs in the order of their arrival, with new program, call and prefix IDs.

    A program that began before the recording arrives with its first recorded call. Calls name
    their model if there are several.
    """
    calls_by_program: dict[tuple[str, str], dict[int, RecordedCall]] = {}
    models = set()
    for call in recorded_calls:
        calls_by_program.setdefault((call.tenant, call.program_id), {})[call.index] = call
        models.add(call.model)
    programs = [[calls[index] for index in sorted(calls)] for calls in calls_by_program.values()]
    programs.sort(key=lambda calls: calls[0].submitted_at)
    program_prefixes = [_list_prefixes(_find_common_segments(calls)) for calls in programs]
    prefix_counts = Counter(prefix for prefixes in program_prefixes for prefix in prefixes)
    shared_parts = {
        prefix: PrefixPart(f"prefix-{number}", list_token_counts(prefix)[-1])
        for number, (prefix, count) in enumerate(prefix_counts.items())
        if count > 1 and list_token_counts(prefix)[-1]
    }
    sessions = _name_sessions(programs)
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
            calls=_convert_calls(calls, f"p{number}", tuple(parts), len(models) > 1),
            session=sessions[number],
            service_class="batch" if calls[0].is_batch else "interactive",
        )
