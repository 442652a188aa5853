"""Converts a Mooncake trace, which names no programs, by inferring them from block hashes."""

from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import groupby, pairwise
from typing import Annotated

import msgspec

from plas.bench.traces.limits import Adjustment, ImportLimits
from plas.bench.workload import PrefixPart, TokenCount, WorkloadCall, WorkloadProgram
from plas.protocol.cost_model import DEFAULT_COST_MODEL
from plas.runtime.config import ConfigError

PUBLISHED_BLOCK_TOKENS = 512
INFERRED_BLOCK_TOKENS = [1 << exponent for exponent in range(15)]
TIMESTAMP_UNITS_PER_S = {"s": 1, "ms": 1000}
MAX_FIRST_TIMESTAMP = 1e9
"""Every Unix time is above this, in either unit."""


class MooncakeRequest(msgspec.Struct):
    timestamp: Annotated[float, msgspec.Meta(ge=0, le=1e15)]
    input_length: TokenCount
    output_length: TokenCount
    hash_ids: list[int]
    """One for each block of the prompt. The last block can be partial, or be left out."""

    def has_block_size(self, block_tokens: int, has_partial_block: bool) -> bool:
        rounding_tokens = block_tokens - 1 if has_partial_block else 0
        return len(self.hash_ids) == (self.input_length + rounding_tokens) // block_tokens


class _Request(msgspec.Struct):
    start_s: float
    input_length: int
    output_length: int
    blocks: list[int]
    """The full blocks. Each ID identifies one block together with all text before it."""


def _choose_block_tokens(requests: list[MooncakeRequest], stated_tokens: int | None) -> int:
    """Return the block size that explains the number of `hash_ids` of every request."""
    for has_partial_block in (True, False):
        sizes = [
            size
            for size in ([stated_tokens] if stated_tokens else INFERRED_BLOCK_TOKENS)
            if all(request.has_block_size(size, has_partial_block) for request in requests)
        ]
        if PUBLISHED_BLOCK_TOKENS in sizes:
            return PUBLISHED_BLOCK_TOKENS
        if len(sizes) == 1:
            return sizes[0]
        if sizes:
            raise ConfigError(f"its blocks can have {sizes} tokens; choose with --block-tokens")
    if stated_tokens:
        raise ConfigError(f"its `hash_ids` do not have one ID per {stated_tokens} input tokens")
    raise ConfigError(
        "no power of two is the number of input tokens per ID in the `hash_ids` of every request; "
        "state the block size with --block-tokens"
    )


def _choose_units_per_s(requests: list[MooncakeRequest], stated_unit: str | None) -> int:
    timestamps = [request.timestamp for request in requests]
    if min(timestamps) >= MAX_FIRST_TIMESTAMP:
        raise ConfigError(
            f"its first `timestamp` is {min(timestamps):.0f}; it counts from the start of the "
            "trace, and is not a Unix time"
        )
    fractional = next((value for value in timestamps if not value.is_integer()), None)
    if fractional is not None and stated_unit is None:
        raise ConfigError(
            f"`timestamp` {fractional} is not whole milliseconds; state its unit with "
            "--timestamp-unit s or --timestamp-unit ms"
        )
    return TIMESTAMP_UNITS_PER_S[stated_unit or "ms"]


def _chain_blocks(hash_ids: list[int], block_ids: dict[tuple[int, int], int]) -> Iterator[int]:
    """Some traces hash each block alone, so an ID counts as equal only after an equal prefix."""
    block_id = -1
    for hash_id in hash_ids:
        yield (block_id := block_ids.setdefault((block_id, hash_id), len(block_ids)))


def _link_chains(requests: Iterable[_Request]) -> list[list[_Request]]:
    """A request continues the chain that first used its deepest known block, if it extends it."""
    chains = []
    chains_by_block: dict[int, list[_Request]] = {}
    for request in sorted(requests, key=lambda request: request.start_s):
        blocks = request.blocks
        chain = next(filter(None, map(chains_by_block.get, reversed(blocks))), None)
        if chain is None or not _is_extension(request, chain[-1]):
            chain = []
            chains.append(chain)
        chain.append(request)
        for block in blocks:
            chains_by_block.setdefault(block, chain)
    return chains


def _is_extension(request: _Request, earlier: _Request) -> bool:
    blocks = earlier.blocks
    return request.input_length > earlier.input_length and request.blocks[: len(blocks)] == blocks


def _build_prefix(
    first: _Request, chain_counts: Counter[int], name: str, block_tokens: int
) -> Iterator[PrefixPart]:
    """Yield one part for each run of blocks with which the same chains begin."""
    for chain_count, group in groupby(first.blocks, chain_counts.__getitem__):
        blocks = list(group)
        if chain_count > 1:
            yield PrefixPart(f"{name}-blocks-{blocks[0]}+{len(blocks)}", len(blocks) * block_tokens)


def convert_requests(
    requests: list[MooncakeRequest],
    name: str,
    limits: ImportLimits,
    counts: Counter[Adjustment],
) -> Iterator[WorkloadProgram]:
    """Yield a program for each chain of `requests`. Its IDs and its tenant start with `name`."""
    block_tokens = _choose_block_tokens(requests, limits.block_tokens)
    units_per_s = _choose_units_per_s(requests, limits.timestamp_unit)
    block_ids: dict[tuple[int, int], int] = {}
    accepted = []
    for request in requests:
        counts[Adjustment.EMPTY_OUTPUT] += not request.output_length
        request.output_length = max(request.output_length, 1)
        if request.input_length + request.output_length < limits.max_context_tokens:
            full_hash_ids = request.hash_ids[: request.input_length // block_tokens]
            blocks = list(_chain_blocks(full_hash_ids, block_ids))
            start_s = request.timestamp / units_per_s
            accepted.append(_Request(start_s, request.input_length, request.output_length, blocks))
        else:
            counts[Adjustment.OVERSIZED_REQUEST] += 1
    chains = _link_chains(accepted)
    chain_counts = Counter(block for chain in chains for block in chain[0].blocks)
    for index, chain in enumerate(chains):
        first = chain[0]
        prefix = tuple(_build_prefix(first, chain_counts, name, block_tokens))
        new_tokens = max(first.input_length - sum(part.tokens for part in prefix), 1)
        calls = [WorkloadCall("c0", (), None, 0.0, new_tokens, first.output_length)]
        for previous, current in pairwise(chain):
            new_tokens = current.input_length - previous.input_length - previous.output_length
            counts[Adjustment.SHORT_PROMPT] += new_tokens < 1
            # The trace has no completion times, so the previous call counts as one step per token.
            previous_s = previous.output_length * DEFAULT_COST_MODEL.step_overhead_s
            gap_s = current.start_s - previous.start_s
            delay_s, parent = limits.clip_delay(gap_s - previous_s, counts), calls[-1].call_id
            token_counts = (max(new_tokens, 1), current.output_length)
            calls.append(WorkloadCall(f"c{len(calls)}", (parent,), parent, delay_s, *token_counts))
        program_id = f"{name}-{index}"
        yield WorkloadProgram(program_id, program_id, first.start_s, prefix, calls)
