"""Which engines have recently seen a long prefix, whatever program sent it.

A client that starts a program per user request continues the same conversation in the next one.
"""

from bisect import bisect_left
from collections import OrderedDict
from itertools import accumulate

from xxhash import xxh3_64_intdigest

from plas.policy.engines import CANDIDATE_COUNT, EngineLoad
from plas.protocol.segments import SEGMENT_BYTES, list_token_counts

MIN_PREFIX_TOKENS = 4096
"""A shorter prefix is too cheap to influence placement."""
PREFIX_GROWTH = 1.25
"""A prompt is indexed at a few message boundaries, each at least this much deeper than the last."""
ENTRIES_PER_ENGINE = 256


def _list_prefixes(prompt: bytes) -> list[tuple[int, int]]:
    """Return the hash and the tokens of each indexed prefix, shortest first."""
    totals = list(accumulate(list_token_counts(prompt)))
    prefixes = []
    index = bisect_left(totals, MIN_PREFIX_TOKENS)
    while index < len(totals):
        prefixes.append((xxh3_64_intdigest(prompt[: (index + 1) * SEGMENT_BYTES]), totals[index]))
        index = bisect_left(totals, totals[index] * PREFIX_GROWTH)
    return prefixes


class PrefixIndex:
    def __init__(self) -> None:
        self._loads_by_hash: OrderedDict[int, list[EngineLoad]] = OrderedDict()

    def add_prompt(self, prompt: bytes, load: EngineLoad, engine_count: int) -> None:
        entries = self._loads_by_hash
        for prefix_hash, _ in _list_prefixes(prompt):
            others = [other for other in entries.pop(prefix_hash, ()) if other is not load]
            entries[prefix_hash] = [load, *others[: CANDIDATE_COUNT - 1]]
        while len(entries) > ENTRIES_PER_ENGINE * engine_count:
            entries.popitem(last=False)

    def match_prompt(self, prompt: bytes) -> dict[EngineLoad, int]:
        """Return the tokens of `prompt` that each engine has seen. It may have evicted them."""
        matches: dict[EngineLoad, int] = {}
        for prefix_hash, tokens in _list_prefixes(prompt):
            matches.update(dict.fromkeys(self._loads_by_hash.get(prefix_hash, ()), tokens))
        return matches
