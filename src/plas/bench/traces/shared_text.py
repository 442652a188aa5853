"""Expresses prompts that keep only the start of an earlier one, as lists of prefix parts.

A call with a `parent` extends that call's whole prompt and output. An agent that drops the model's
reasoning, or its own last message, sends less.
"""

from bisect import bisect_right
from typing import NamedTuple

from plas.bench.workload import PrefixPart


class Overlap(NamedTuple):
    """A call's prompt starts with `token_count` tokens of the prompt of the call `source`."""

    source: int | None
    token_count: int
    is_extension: bool = False
    """Whether the prompt also has the output of `source`, so that a `parent` can express it."""


def build_call_prefixes(
    program_id: str, prefix: tuple[PrefixPart, ...], overlaps: list[Overlap]
) -> dict[int, tuple[PrefixPart, ...]]:
    """Return the prefix of each call that needs its own, by index. Every prompt has `prefix`."""
    prefix_tokens = sum(part.tokens for part in prefix)
    origins: list[Overlap] = []
    """Each overlap with the call that added the last token of it."""
    for source, token_count, _ in overlaps:
        while source is not None and token_count <= origins[source].token_count:
            source = origins[source].source
        origins.append(Overlap(source, prefix_tokens if source is None else token_count))

    part_ends: dict[int, set[int]] = {}
    for index in reversed(range(len(overlaps))):
        source, token_count, _ = origins[index]
        if index in part_ends or (source is not None and not overlaps[index].is_extension):
            part_ends.setdefault(index, set())
            if source is not None:
                part_ends.setdefault(source, set()).add(token_count)

    prefixes: dict[int, tuple[PrefixPart, ...]] = {}
    for index in sorted(part_ends):
        source, start, _ = origins[index]
        parts = list(prefix)
        if source is not None:
            later_count = len(part_ends[source]) - bisect_right(sorted(part_ends[source]), start)
            parts = list(prefixes[source][: len(prefixes[source]) - later_count])
        for end in sorted(part_ends[index]):
            parts.append(PrefixPart(f"{program_id}/{index}-{end}", end - start))
            start = end
        prefixes[index] = tuple(parts)
    return prefixes
