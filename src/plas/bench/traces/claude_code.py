"""Converts a Claude Code trace of kv-cache-tester into programs, one per user request."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

import msgspec

from plas.bench.metadata import Identifier, Seconds
from plas.bench.traces.limits import Adjustment, ImportLimits
from plas.bench.workload import (
    PrefixPart,
    TokenCount,
    WorkloadCall,
    WorkloadProgram,
)
from plas.protocol.settings import PositiveInt

MIN_EXTENDED_SHARE = 0.9
"""A call extends an earlier one if it repeats this share of that call's prompt."""


class TraceEntry(
    msgspec.Struct, rename={"start_s": "t", "prompt_tokens": "in", "output_tokens": "out"}
):
    """A model request, or a subagent whose `requests` are timed from its own `start_s`."""

    start_s: Seconds
    type: str = ""
    prompt_tokens: TokenCount | None = None
    output_tokens: TokenCount | None = None
    hash_ids: list[int] | None = None
    """One per block of the prompt. Equal leading IDs mean equal text."""
    stop: str | None = None
    api_time: Seconds | None = None
    requests: list["TraceEntry"] = []

    def __post_init__(self) -> None:
        if self.type != "subagent" and None in (
            self.prompt_tokens,
            self.output_tokens,
            self.hash_ids,
        ):
            raise ValueError("a request needs the fields `in`, `out` and `hash_ids`")


class Trace(msgspec.Struct):
    id: Identifier
    block_size: PositiveInt
    requests: list[TraceEntry]
    tool_tokens: TokenCount = 0
    system_tokens: TokenCount = 0


class _Request(msgspec.Struct, eq=False):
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
    """Return the nearest ancestor whose prompt `request` extends."""
    ancestor = request
    while ancestor.dependencies:
        ancestor = ancestor.dependencies[0]
        shared_count = _count_shared_blocks(ancestor.hash_ids, request.hash_ids)
        if shared_count >= MIN_EXTENDED_SHARE * len(ancestor.hash_ids) > 0:
            return ancestor
    return None


class TraceConverter:
    """Converts one trace. A program's `arrival_s` counts from the start of its conversation.

    A root is a call without a parent. Its prefix is the text that it shares with other roots and
    with the previous user request. Tool definitions of equal length count as equal text.
    """

    def __init__(self, trace: Trace, limits: ImportLimits, counts: Counter[Adjustment]) -> None:
        self._trace = trace
        self._limits = limits
        self._counts = counts
        self._turns = _split_turns(trace)
        self._scale = self._fit_context_limit()
        self._tool_tokens = int(trace.tool_tokens * self._scale)
        self._prefix_tokens: dict[_Request, int] = {}
        """The length of each root's prefix, in the order of the conversation."""

    def convert_turns(self) -> Iterator[WorkloadProgram]:
        for previous, requests in pairwise([[], *self._turns]):
            self._find_roots(previous, requests)
        arrival_s = 0.0
        for index, (previous, requests) in enumerate(pairwise([[], *self._turns])):
            if previous:
                arrival_s += max(previous[-1].end_s - previous[0].start_s, 0)
                pause_s = requests[0].start_s - previous[-1].end_s
                arrival_s += self._limits.clip_delay(pause_s, self._counts)
            prefix = self._build_prefix(requests[0])
            calls = [self._convert_request(item, requests[0], prefix) for item in requests]
            trace_id = self._trace.id
            yield WorkloadProgram(
                f"{trace_id}-{index}", trace_id, arrival_s, prefix, calls, session=trace_id
            )

    def _find_roots(self, previous: list[_Request], requests: list[_Request]) -> None:
        """Set the parents of one turn's `requests`, and the prefix lengths of its roots."""
        for request in requests:
            request.parent = _find_parent(request)
        roots = [request for request in requests if request.parent is None]
        others = [*self._prefix_tokens, *previous[-1:], *roots]
        for root in roots:
            lengths = [self._count_shared_tokens(item, root) for item in others if item is not root]
            if not self._prefix_tokens:
                lengths.append(self._tool_tokens + int(self._trace.system_tokens * self._scale))
            max_tokens = max(int(root.prompt_tokens * self._scale) - 1, 0)
            self._prefix_tokens[root] = min(max(lengths, default=0), max_tokens)

    def _build_prefix(self, root: _Request) -> tuple[PrefixPart, ...]:
        """Split the prefix of `root` wherever another root's prefix ends or diverges from it."""
        own_tokens = self._prefix_tokens[root]
        common_lengths = [
            tokens
            if other is root
            else min(self._count_shared_tokens(other, root), tokens, own_tokens)
            for other, tokens in self._prefix_tokens.items()
        ]
        ends = {0, *common_lengths, min(self._tool_tokens, common_lengths[0])}
        parts = []
        for start, end in pairwise(sorted(ends)):
            first_user = next(index for index, length in enumerate(common_lengths) if length >= end)
            is_tools = first_user == 0 and end <= self._tool_tokens
            source = f"tools-{self._tool_tokens}" if is_tools else f"{self._trace.id}/{first_user}"
            parts.append(PrefixPart(f"{source}:{start}-{end}", end - start))
        return tuple(parts)

    def _fit_context_limit(self) -> float:
        """Return the factor for prompt lengths at which every call fits."""
        limit_tokens = self._limits.max_context_tokens
        scale = 1.0
        for requests in self._turns:
            for request in requests:
                self._counts[Adjustment.EMPTY_OUTPUT] += not request.output_tokens
                self._counts[Adjustment.CLIPPED_OUTPUT] += request.output_tokens > limit_tokens // 2
                request.output_tokens = max(min(request.output_tokens, limit_tokens // 2), 1)
                free_tokens = limit_tokens - request.output_tokens - 1
                scale = min(scale, free_tokens / max(request.prompt_tokens, 1))
        self._counts[Adjustment.SCALED_TRACE] += scale < 1
        return scale

    def _count_shared_tokens(self, first: _Request, second: _Request) -> int:
        tokens = _count_shared_blocks(first.hash_ids, second.hash_ids) * self._trace.block_size
        return int(min(tokens, first.prompt_tokens, second.prompt_tokens) * self._scale)

    def _convert_request(
        self, request: _Request, first: _Request, program_prefix: tuple[PrefixPart, ...]
    ) -> WorkloadCall:
        parent, root = request.parent, request
        if parent and parent.context_tokens + request.output_tokens >= (
            self._limits.max_context_tokens
        ):
            parent = None
            while root.parent is not None:
                root = root.parent
        prefix = program_prefix if parent else self._build_prefix(root)
        prompt_tokens = int(request.prompt_tokens * self._scale)
        while parent is None and sum(part.tokens for part in prefix) > prompt_tokens:
            prefix = prefix[:-1]
        cached_tokens = parent.context_tokens if parent else sum(part.tokens for part in prefix)
        new_tokens = prompt_tokens - cached_tokens
        self._counts[Adjustment.SHORT_PROMPT] += new_tokens < 1
        self._counts[Adjustment.REWRITTEN_PROMPT] += parent is None and request is not first
        new_tokens = max(new_tokens, 1)
        request.context_tokens = cached_tokens + new_tokens + request.output_tokens
        ready_s = max((item.end_s for item in request.dependencies), default=first.start_s)
        return WorkloadCall(
            request.call_id,
            tuple(item.call_id for item in request.dependencies),
            parent.call_id if parent else None,
            self._limits.clip_delay(request.start_s - ready_s, self._counts),
            new_tokens,
            request.output_tokens,
            None if prefix == program_prefix else prefix,
        )
