"""Converts one conversation into programs, one per user request."""

from collections import Counter
from collections.abc import Iterator
from enum import Enum
from itertools import count

import msgspec

from plas.bench.traces.reader import Trace, TraceEntry
from plas.bench.workload import PrefixPart, WorkloadCall, WorkloadProgram

MIN_EXTENDED_SHARE = 0.9
"""A call extends an earlier one if it repeats this share of that call's prompt."""
PARENT_SEARCH_DEPTH = 8


class Adjustment(Enum):
    """What the import changes, and why."""

    REPEATED_TRACE = "conversations skipped, because an earlier one has the same ID"
    EMPTY_TRACE = "conversations skipped, because they have no request"
    SCALED_TRACE = "conversations with prompts scaled down to fit --max-context-tokens"
    CLIPPED_DELAY = "pauses clipped to --max-delay-s, because recorded ones last up to days"
    EMPTY_OUTPUT = "calls given one output token, because none was recorded"
    CLIPPED_OUTPUT = "calls with their output clipped to half of --max-context-tokens"
    SHORT_PROMPT = "calls given one new token, because the client dropped part of the last output"
    REWRITTEN_PROMPT = "calls restarted from the prefix, because they extend no earlier call"


class ImportLimits(msgspec.Struct, frozen=True):
    max_context_tokens: int = 250_000
    max_delay_s: float = 900.0


class _Request(msgspec.Struct):
    call_id: str
    start_s: float
    end_s: float
    prompt_tokens: int
    output_tokens: int
    hash_ids: list[int]
    dependencies: list["_Request"]
    parent: "_Request | None" = None
    context_tokens: int = 0
    """In the workload, where a prompt holds all of its parent's output."""


def _count_shared_blocks(first: list[int], second: list[int]) -> int:
    length = min(len(first), len(second))
    if first[:length] == second[:length]:
        return length
    return next(index for index in range(length) if first[index] != second[index])


def _flatten_entries(
    entries: list[TraceEntry], offset_s: float, chain: list[_Request], requests: list[_Request]
) -> list[_Request]:
    """Append a chain of entries that follows `chain` to `requests`, and return its last ones.

    A subagent branches off the preceding request, and the following request waits for it.
    """
    branch_ends: list[_Request] = []
    for entry in entries:
        start_s = offset_s + entry.start_s
        if entry.type == "subagent":
            ends = _flatten_entries(_sort_entries(entry.requests), start_s, chain, requests)
            branch_ends += ends if ends is not chain else []
            continue
        request = _Request(
            f"c{len(requests)}",
            start_s,
            start_s + (entry.api_time or 0.0),
            entry.prompt_tokens or 0,
            entry.output_tokens or 0,
            entry.hash_ids or [],
            chain + branch_ends,
        )
        requests.append(request)
        chain, branch_ends = [request], []
    return chain + branch_ends if branch_ends else chain


def _sort_entries(entries: list[TraceEntry]) -> list[TraceEntry]:
    return sorted(entries, key=lambda entry: entry.start_s)


def _split_turns(trace: Trace) -> list[list[_Request]]:
    groups: list[list[TraceEntry]] = [[]]
    for entry in _sort_entries(trace.requests):
        groups[-1].append(entry)
        if entry.stop == "end_turn":
            groups.append([])
    turns: list[list[_Request]] = [[] for _ in groups]
    for group, requests in zip(groups, turns, strict=True):
        _flatten_entries(group, 0.0, [], requests)
    return [requests for requests in turns if requests]


def _find_parent(request: _Request) -> _Request | None:
    ancestor = request
    for _ in range(PARENT_SEARCH_DEPTH):
        if not ancestor.dependencies:
            break
        ancestor = ancestor.dependencies[0]
        shared_count = _count_shared_blocks(ancestor.hash_ids, request.hash_ids)
        if shared_count >= MIN_EXTENDED_SHARE * len(ancestor.hash_ids) > 0:
            return ancestor
    return None


class TraceConverter:
    """A program's `arrival_s` counts from the start of its conversation.

    Its prefix is the tool definitions, the system prompt and the earlier user requests, as far as
    all of its calls share them. Tool definitions of equal length count as equal text.
    """

    def __init__(self, trace: Trace, limits: ImportLimits, counts: Counter[Adjustment]) -> None:
        self._trace = trace
        self._limits = limits
        self._counts = counts
        self._turns = _split_turns(trace)
        self._part_numbers = count()
        self._scale = self._fit_context_limit()
        tool_tokens = int(trace.tool_tokens * self._scale)
        self._history = [
            PrefixPart(f"tools-{tool_tokens}", tool_tokens),
            self._create_part(int(trace.system_tokens * self._scale)),
        ]

    def convert_turns(self) -> Iterator[WorkloadProgram]:
        arrival_s = 0.0
        previous: list[_Request] = []
        for index, requests in enumerate(self._turns):
            if previous:
                last = previous[-1]
                arrival_s += max(last.end_s - previous[0].start_s, 0)
                arrival_s += self._clip_delay(requests[0].start_s - last.end_s)
                self._resize_history(self._count_shared_tokens(last, requests[0]))
            for request in requests:
                request.parent = _find_parent(request)
            roots = [request for request in requests if request.parent is None]
            shared_tokens = min(self._count_shared_tokens(roots[0], root) for root in roots)
            prefix = tuple(part for part in self._cut_history(shared_tokens) if part.tokens)
            prefix_tokens = sum(part.tokens for part in prefix)
            calls = [self._convert_request(item, requests[0], prefix_tokens) for item in requests]
            trace_id = self._trace.id
            yield WorkloadProgram(f"{trace_id}-{index}", trace_id, arrival_s, prefix, calls)
            previous = requests

    def _fit_context_limit(self) -> float:
        """Return the factor for prompt lengths at which every call fits."""
        limit_tokens = self._limits.max_context_tokens
        scale = 1.0
        for requests in self._turns:
            for request in requests:
                self._counts[Adjustment.EMPTY_OUTPUT] += not request.output_tokens
                self._counts[Adjustment.CLIPPED_OUTPUT] += request.output_tokens > limit_tokens // 2
                request.output_tokens = max(min(request.output_tokens, limit_tokens // 2), 1)
                room_tokens = limit_tokens - request.output_tokens - 1
                scale = min(scale, room_tokens / max(request.prompt_tokens, 1))
        self._counts[Adjustment.SCALED_TRACE] += scale < 1
        return scale

    def _count_shared_tokens(self, first: _Request, second: _Request) -> int:
        tokens = _count_shared_blocks(first.hash_ids, second.hash_ids) * self._trace.block_size
        return int(min(tokens, second.prompt_tokens) * self._scale)

    def _create_part(self, tokens: int) -> PrefixPart:
        return PrefixPart(f"{self._trace.id}/{next(self._part_numbers)}", tokens)

    def _cut_history(self, max_tokens: int) -> list[PrefixPart]:
        parts = []
        for part in self._history:
            max_tokens -= part.tokens
            if max_tokens < 0:
                break
            parts.append(part)
        return parts

    def _resize_history(self, tokens: int) -> None:
        parts = self._cut_history(tokens)
        self._history = [*parts, self._create_part(tokens - sum(part.tokens for part in parts))]

    def _clip_delay(self, delay_s: float) -> float:
        self._counts[Adjustment.CLIPPED_DELAY] += delay_s > self._limits.max_delay_s
        return round(min(max(delay_s, 0.0), self._limits.max_delay_s), 3)

    def _convert_request(
        self, request: _Request, first: _Request, prefix_tokens: int
    ) -> WorkloadCall:
        parent = request.parent
        if parent and parent.context_tokens + request.output_tokens >= (
            self._limits.max_context_tokens
        ):
            parent = None
        cached_tokens = parent.context_tokens if parent else prefix_tokens
        new_tokens = int(request.prompt_tokens * self._scale) - cached_tokens
        self._counts[Adjustment.SHORT_PROMPT] += new_tokens < 1
        self._counts[Adjustment.REWRITTEN_PROMPT] += parent is None and request is not first
        new_tokens = max(new_tokens, 1)
        request.context_tokens = cached_tokens + new_tokens + request.output_tokens
        ready_s = max((item.end_s for item in request.dependencies), default=first.start_s)
        return WorkloadCall(
            request.call_id,
            tuple(item.call_id for item in request.dependencies),
            parent.call_id if parent else None,
            self._clip_delay(request.start_s - ready_s),
            new_tokens,
            request.output_tokens,
        )
