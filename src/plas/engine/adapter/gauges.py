"""The load that servers report. It shows what unstreamed requests hide: tokens, and a queue."""

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import Callable

import msgspec
from prometheus_client.parser import text_string_to_metric_families

from plas.engine.adapter.client import ServerClient, ServerError
from plas.engine.adapter.open_requests import QUEUE_TIMEOUT_S, OpenRequests, SlotProgress
from plas.engine.adapter.server_info import ServerInfo
from plas.engine.adapter.slots import QUEUED_DELAY_S

POLL_INTERVAL_S = 1.0
SLOT_POLL_INTERVAL_S = 5.0
CONFIRMATION_INTERVAL_S = 5.0
"""Model seconds between the polls that show that open requests are still running."""
METRIC_NAMES = (
    "vllm:num_requests_running",
    "vllm:num_requests_waiting",
    "vllm:generation_tokens_total",
)


class ServerLoad(msgspec.Struct, frozen=True):
    running_count: int
    waiting_count: int
    output_tokens: int
    """The total since the server's start."""


async def fetch_load(client: ServerClient, info: ServerInfo) -> ServerLoad | None:
    """Return None if the server does not report its load."""
    if info.kind == "vllm":
        with contextlib.suppress(ServerError, KeyError, ValueError, OverflowError):
            lines = (await client.fetch("/metrics")).decode().splitlines()
            text = "\n".join(line for line in lines if line.startswith(METRIC_NAMES))
            totals: dict[str, int] = {}
            for family in text_string_to_metric_families(text):
                for sample in family.samples:
                    totals[sample.name] = totals.get(sample.name, 0) + int(sample.value)
            return ServerLoad(*(totals[name] for name in METRIC_NAMES))
    return None


class _LlamaOutput(msgspec.Struct):
    n_decoded: int = 0


class _LlamaSlot(msgspec.Struct):
    is_processing: bool
    id_task: int = 0
    n_prompt_tokens_processed: int = 0
    next_token: list[_LlamaOutput] | _LlamaOutput = []

    def count_tokens(self) -> int:
        outputs = self.next_token if isinstance(self.next_token, list) else [self.next_token]
        return sum(output.n_decoded for output in outputs)


async def _fetch_llama_slots(client: ServerClient) -> list[_LlamaSlot]:
    with contextlib.suppress(ServerError, msgspec.DecodeError, UnicodeError, RecursionError):
        return msgspec.json.decode(await client.fetch("/slots"), type=list[_LlamaSlot])
    return []


def _get_progress(slots: list[_LlamaSlot]) -> SlotProgress:
    return {
        slot.id_task: (slot.n_prompt_tokens_processed, slot.count_tokens())
        for slot in slots
        if slot.is_processing
    }


async def fetch_llama_progress(client: ServerClient) -> SlotProgress | None:
    """Return None with `--no-slots`, or if a long step delays the answer."""
    slots = await _fetch_llama_slots(client)
    return _get_progress(slots) if slots else None


async def poll_llama_slots(
    client: ServerClient, requests: OpenRequests, get_time: Callable[[], float]
) -> None:
    """Confirm the requests in busy slots, unless the slots show token counts that are constant."""
    if slots := await _fetch_llama_slots(client):
        requests.polled_at = get_time()
        previous, requests.slot_progress = requests.slot_progress, _get_progress(slots)
        if requests.slot_progress == previous and any(slot.next_token for slot in slots):
            return
        if requests.slot_progress:
            requests.busy_at = requests.polled_at
        if sum(slot.is_processing for slot in slots) >= min(len(requests.by_attempt), len(slots)):
            requests.confirm_requests(requests.polled_at)


class _Sample(msgspec.Struct):
    time: float
    total_prefill_s: float
    load: ServerLoad


class QueueDetector:
    """Sets the slots of `requests` from the loads of consecutive polls."""

    def __init__(self, requests: OpenRequests) -> None:
        self._requests = requests
        self._queued: deque[_Sample] = deque(maxlen=int(QUEUE_TIMEOUT_S / POLL_INTERVAL_S))
        """The latest samples, all with waiting requests."""
        self._largest_batch = self._output_tokens = 0
        self._confirmed_at = -math.inf
        """When the metrics last showed new tokens and all open requests."""
        self._counted_at = -math.inf
        """When they last showed all open requests."""
        self._suspect_ids: set[int] | None = None
        """The requests that were sent between that poll and the next one."""
        self._changed_at = math.inf
        """The time of the first poll that showed `_output_tokens`."""
        self._expects_tokens = False
        """A canary was sent after `_changed_at`, and had tokens before the latest poll."""

    def needs_load(self, now: float) -> bool:
        requests = self._requests
        if requests.by_attempt and now - self._confirmed_at >= CONFIRMATION_INTERVAL_S:
            return True
        is_untested = len(requests.by_attempt) > self._largest_batch or not requests.has_free_slot()
        return is_untested or bool(self._queued)

    def record_load(self, load: ServerLoad | None, now: float) -> None:
        slots, queued = self._requests.slots, self._queued
        if load is not None:
            self._confirm_requests(load, now)
            self._record_activity(load, now)
        if load is None or not load.waiting_count:
            queued.clear()
            if load is not None:
                self._largest_batch = max(self._largest_batch, load.running_count)
                slots.increase(load.running_count, now, is_observed=True)
            return
        queued.append(_Sample(now, self._requests.total_prefill_s, load))
        first, last = queued[0], queued[-1]
        # Requests also wait behind prefills, or in a server that hangs.
        is_decoding = (
            2 * (last.total_prefill_s - first.total_prefill_s) < now - first.time
            and load.output_tokens > first.load.output_tokens
        )
        batch_sizes = [sample.load.running_count for sample in queued]
        is_growing = max(batch_sizes[-2:]) > max(batch_sizes[:-2], default=0)
        if len(queued) == queued.maxlen and is_decoding and not is_growing:
            self._largest_batch = max(batch_sizes)
            slots.decrease(self._largest_batch, QUEUED_DELAY_S, now)

    def _confirm_requests(self, load: ServerLoad, now: float) -> None:
        """Attribute a deficit in the count to the requests that were new when it appeared."""
        by_attempt = self._requests.by_attempt
        missing_count = len(by_attempt) - load.running_count - load.waiting_count
        if missing_count <= 0:
            self._counted_at, self._suspect_ids = now, None
        elif self._suspect_ids is None:
            self._suspect_ids = {
                attempt_id
                for attempt_id, request in by_attempt.items()
                if request.sent_at >= self._counted_at
            }
        suspect_ids = by_attempt.keys() & (self._suspect_ids or ())
        if missing_count <= len(suspect_ids) and load.output_tokens > self._output_tokens:
            self._requests.confirm_requests(now, suspect_ids)
            if not suspect_ids:
                self._confirmed_at = now

    def _record_activity(self, load: ServerLoad, now: float) -> None:
        """Metrics that omit a canary, or whose counter falls, show only one of several replicas."""
        requests, new_tokens = self._requests, load.output_tokens - self._output_tokens
        is_partial = new_tokens < 0 or (self._expects_tokens and not new_tokens)
        if is_partial or (new_tokens and load.running_count):
            requests.busy_at = now
        self._changed_at = now if new_tokens else min(self._changed_at, now)
        self._expects_tokens = requests.canary_sent_at > self._changed_at
        self._output_tokens, requests.polled_at = load.output_tokens, now


async def follow_load(
    client: ServerClient, info: ServerInfo, requests: OpenRequests, get_time: Callable[[], float]
) -> None:
    """Adjust the slots of `requests`, and confirm that they run, until cancelled."""
    while info.kind == "llama.cpp":
        await asyncio.sleep(SLOT_POLL_INTERVAL_S)
        if requests.by_attempt:
            await poll_llama_slots(client, requests, get_time)
    detector = QueueDetector(requests)
    while True:
        await asyncio.sleep(POLL_INTERVAL_S)
        if detector.needs_load(get_time()):
            detector.record_load(await fetch_load(client, info), get_time())
