"""Converts a Mooncake trace, which names no programs, by inferring them from block hashes."""

from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import groupby, pairwise

import msgspec

from plas.bench.traces.limits import Adjustment, ImportLimits
from plas.bench.workload import PrefixPart, Seconds, TokenCount, WorkloadCall, WorkloadProgram
from plas.protocol.cost_model import DEFAULT_COST_MODEL

BLOCK_TOKENS = 512


class MooncakeRequest(msgspec.Struct, rename={"timestamp_ms": "timestamp"}):
    timestamp_ms: Seconds
    input_length: TokenCount
    output_length: TokenCount
    hash_ids: list[int]
    """Each ID identifies one block of the prompt together with all text before it."""

    def get_full_blocks(self) -> list[int]:
        return self.hash_ids[: self.input_length // BLOCK_TOKENS]


def _link_chains(requests: Iterable[MooncakeRequest]) -> list[list[MooncakeRequest]]:
    """A request continues the chain that first used its deepest known block, if it extends it."""
    chains = []
    chains_by_block: dict[int, list[MooncakeRequest]] = {}
    for request in sorted(requests, key=lambda request: request.timestamp_ms):
        blocks = request.get_full_blocks()
        chain = next(filter(None, map(chains_by_block.get, reversed(blocks))), None)
        if chain is None or not _is_extension(request, chain[-1]):
            chain = []
            chains.append(chain)
        chain.append(request)
        for block in blocks:
            chains_by_block.setdefault(block, chain)
    return chains


def _is_extension(request: MooncakeRequest, earlier: MooncakeRequest) -> bool:
    blocks = earlier.get_full_blocks()
    return request.input_length > earlier.input_length and request.hash_ids[: len(blocks)] == blocks


def _build_prefix(first: MooncakeRequest, chain_counts: Counter[int]) -> Iterator[PrefixPart]:
    """Yield one part for each run of blocks with which the same chains begin."""
    for chain_count, group in groupby(first.get_full_blocks(), chain_counts.__getitem__):
        blocks = list(group)
        if chain_count > 1:
            yield PrefixPart(f"blocks-{blocks[0]}+{len(blocks)}", len(blocks) * BLOCK_TOKENS)


def convert_requests(
    requests: Iterable[MooncakeRequest],
    name: str,
    limits: ImportLimits,
    counts: Counter[Adjustment],
) -> Iterator[WorkloadProgram]:
    """Yield a program for each chain of `requests`. Its ID and its tenant start with `name`."""
    accepted = []
    for request in requests:
        counts[Adjustment.EMPTY_OUTPUT] += not request.output_length
        request.output_length = max(request.output_length, 1)
        if request.input_length + request.output_length < limits.max_context_tokens:
            accepted.append(request)
        else:
            counts[Adjustment.OVERSIZED_REQUEST] += 1
    chains = _link_chains(accepted)
    chain_counts = Counter(block for chain in chains for block in chain[0].get_full_blocks())
    for index, chain in enumerate(chains):
        first = chain[0]
        prefix = tuple(_build_prefix(first, chain_counts))
        new_tokens = max(first.input_length - sum(part.tokens for part in prefix), 1)
        calls = [WorkloadCall("c0", (), None, 0.0, new_tokens, first.output_length)]
        for previous, request in pairwise(chain):
            new_tokens = request.input_length - previous.input_length - previous.output_length
            counts[Adjustment.SHORT_PROMPT] += new_tokens < 1
            # The trace has no completion times, so the previous call counts as one step per token.
            previous_s = previous.output_length * DEFAULT_COST_MODEL.step_overhead_s
            gap_s = (request.timestamp_ms - previous.timestamp_ms) / 1000
            delay_s, parent = limits.clip_delay(gap_s - previous_s, counts), calls[-1].call_id
            token_counts = (max(new_tokens, 1), request.output_length)
            calls.append(WorkloadCall(f"c{len(calls)}", (parent,), parent, delay_s, *token_counts))
        program_id = f"{name}-{index}"
        yield WorkloadProgram(program_id, program_id, first.timestamp_ms / 1000, prefix, calls)
