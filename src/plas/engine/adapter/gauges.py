"""Reads the load that each kind of server reports."""

import contextlib
import re

import msgspec

from plas.engine.adapter.client import ServerClient, ServerError
from plas.engine.adapter.server_info import ServerKind
from plas.engine.adapter.server_load import ServerLoad

VLLM_METRIC_NAMES = (
    "vllm:num_requests_running",
    "vllm:num_requests_waiting",
    "vllm:generation_tokens_total",
)
VLLM_CACHE_USAGE = "vllm:kv_cache_usage_perc"
VLLM_PREEMPTIONS = "vllm:num_preemptions_total"
VLLM_WAITING_BY_REASON = "vllm:num_requests_waiting_by_reason"

_VLLM_PREFIXES = "|".join((*VLLM_METRIC_NAMES, VLLM_CACHE_USAGE, VLLM_PREEMPTIONS))
_find_vllm_samples = re.compile(rf"\n((?:{_VLLM_PREFIXES})\w*)(.*}}|) +(\S+)".encode()).findall
"""Returns names, labels and values. A general parser takes longer than the request does."""
_search_deferred_label = re.compile(rb'[{,] *reason="deferred"').search


class _SglangRank(msgspec.Struct):
    num_running_reqs: int
    num_waiting_reqs: int = 0
    num_unreceived_reqs: int = 0
    num_used_tokens: int = 0
    total_prefill_uncached_tokens: int = 0
    decode_moments: list[float] | None = None
    """The number of decode steps, the sum of their batch sizes, and further sums."""


class _SglangLoads(msgspec.Struct):
    loads: list[_SglangRank]


class _LlamaOutput(msgspec.Struct):
    n_decoded: int = 0


class _LlamaSlot(msgspec.Struct):
    is_processing: bool
    id_task: int = 0
    n_prompt_tokens_processed: int = 0
    next_token: list[_LlamaOutput] | _LlamaOutput = []

    def count_output_tokens(self) -> int:
        outputs = self.next_token if isinstance(self.next_token, list) else [self.next_token]
        return sum(output.n_decoded for output in outputs)


async def fetch_load(client: ServerClient, kind: ServerKind, open_count: int) -> ServerLoad | None:
    """Return None if the server reports no load. `open_count` requests have been sent to it."""
    with contextlib.suppress(ServerError, LookupError, ValueError, OverflowError, RecursionError):
        if kind == "vllm":
            return _parse_vllm_metrics(await client.fetch("/metrics"))
        if kind == "sglang":
            return _parse_sglang_loads(await client.fetch("/v1/loads?include=core"))
        if kind == "llama.cpp":
            return _parse_llama_slots(await client.fetch("/slots"), open_count)
    return None


def _parse_vllm_metrics(body: bytes) -> ServerLoad:
    totals: dict[str, float] = {}
    for encoded_name, labels, value in _find_vllm_samples(b"\n" + body):
        name = encoded_name.decode()
        if name != VLLM_WAITING_BY_REASON or _search_deferred_label(labels):
            totals[name] = totals.get(name, 0) + float(value)
    running_count, waiting_count, output_tokens = (int(totals[name]) for name in VLLM_METRIC_NAMES)
    used_cache_ppm = min(round(1e6 * totals.get(VLLM_CACHE_USAGE, 0)), 1 << 40)
    return ServerLoad(
        running_count,
        waiting_count,
        output_tokens,
        deferred_count=int(totals.get(VLLM_WAITING_BY_REASON, 0)),
        used_cache_ppm=max(used_cache_ppm, 0),
        preemption_count=int(totals[VLLM_PREEMPTIONS]) if VLLM_PREEMPTIONS in totals else None,
    )


def _parse_sglang_loads(body: bytes) -> ServerLoad | None:
    if not (ranks := msgspec.json.decode(body, type=_SglangLoads).loads):
        return None
    return ServerLoad(
        sum(rank.num_running_reqs for rank in ranks),
        sum(rank.num_waiting_reqs + rank.num_unreceived_reqs for rank in ranks),
        sum(int(rank.decode_moments[1]) for rank in ranks if rank.decode_moments),
        used_tokens=sum(rank.num_used_tokens for rank in ranks),
        prefill_tokens=sum(rank.total_prefill_uncached_tokens for rank in ranks),
    )


def _parse_llama_slots(body: bytes, open_count: int) -> ServerLoad | None:
    slots = msgspec.json.decode(body, type=list[_LlamaSlot])
    busy_slots = [slot for slot in slots if slot.is_processing]
    if not slots or not all(slot.next_token for slot in busy_slots):
        return None
    return ServerLoad(
        len(busy_slots),
        max(0, open_count - len(slots)),
        sum(slot.count_output_tokens() for slot in busy_slots),
        tuple(slot.id_task for slot in busy_slots),
        prefill_tokens=sum(slot.n_prompt_tokens_processed for slot in busy_slots),
    )
