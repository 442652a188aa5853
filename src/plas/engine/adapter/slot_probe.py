"""Measures how many requests a vLLM server runs at once, which it does not report.

A long stream that turns out to have taken the last slot cannot be aborted. Probes therefore take
the further slots first, and the server's load report shows how many of them run.
"""

import asyncio
import contextlib
import math
from functools import partial

from plas.engine.adapter.canary import CANARY_RANK, CANARY_TIMEOUT_S, build_probe_conversation
from plas.engine.adapter.chunks import Chunk
from plas.engine.adapter.client import ServerClient, ServerError
from plas.engine.adapter.engine import ServerEngine
from plas.engine.adapter.gauges import fetch_load
from plas.engine.adapter.requests import Request, encode_request
from plas.engine.adapter.reserve import Measurement, count_reserved_slots
from plas.engine.adapter.server_info import ServerInfo
from plas.engine.adapter.server_load import ServerLoad
from plas.engine.host.server import EngineHost

HEADROOM_RATIO = 1.5
"""A round measures this multiple of the slots that are needed, so that few streams wait for one."""
MAX_PROBE_COUNT = 64
PROBE_TOKENS = 4096
"""The output limit of a probe, which is aborted at the end of its round."""
POLL_INTERVAL_S = 0.25
QUEUED_S = 1.0
"""Wall seconds without a prefill or a probe's start, after which a queue shows a full server."""
MAX_QUEUED_S = 30.0
"""The same limit beside prefills, so that held streams can move and the bound includes them."""
MAX_USED_CACHE_PPM = 900_000
"""With more in use, probes can wait for cache space, or make the server preempt a call."""
MIN_REPORTED_SHARE = 0.75
"""A load report with a smaller share of the started streams is late, or of one replica."""
MIN_RETRY_DELAY_S, MAX_RETRY_DELAY_S = 1.0, 60.0
MAX_FAILED_ROUND_COUNT = 3
"""A measured server keeps its reserve through this many rounds in a row without a result."""


def _is_congested(load: ServerLoad, queued_probe_count: int) -> bool:
    """Return whether other requests or a full cache can keep a probe from a free slot."""
    return load.waiting_count > queued_probe_count or load.used_cache_ppm > MAX_USED_CACHE_PPM


class _Round:
    """Concurrent probes. At the lowest priority, they would wait as long as any prefill does."""

    def __init__(
        self, client: ServerClient, info: ServerInfo, probe_count: int, load: ServerLoad
    ) -> None:
        self.load = load
        """The latest report."""
        self.unstarted_count = probe_count
        self.running_count = 0
        self.measured_count = 0
        """The most running requests in a load report."""
        self.is_rejected = self.has_failed = False
        self.is_underreported = False
        """The load reports have omitted started requests for `QUEUED_S`."""
        self.changed_at = asyncio.get_running_loop().time()
        self.is_started = asyncio.Event()
        self._was_congested = _is_congested(load, 0)
        self._client = client
        conversation = build_probe_conversation(info)
        max_tokens = min(PROBE_TOKENS, (info.context_tokens or 2 * PROBE_TOKENS) // 2)
        rank = CANARY_RANK if load.used_cache_ppm > MAX_USED_CACHE_PPM else 0
        request = Request(conversation, max_tokens, ignore_eos=True, rank=rank)
        self._body = encode_request(request, info, None)
        self._is_text_completion = conversation.text_prompt is not None

    async def send_probe(self) -> None:
        has_started = False

        def record_chunk(_chunk: Chunk) -> None:
            nonlocal has_started
            if not has_started:
                has_started = True
                self.running_count += 1
                self._remove_unstarted_probe()

        try:
            await self._client.stream_completion(
                self._body, record_chunk, None, self._is_text_completion
            )
        except ServerError as error:
            if error.is_overload() and not has_started:
                self.is_rejected = True
                self._remove_unstarted_probe()
                return
        self.has_failed = True  # It has ended before the load report could count it.
        self.is_started.set()

    def is_congested(self) -> bool:
        """A queue that began in the round can consist of the calls that its probes have passed."""
        return self._was_congested and _is_congested(self.load, self.unstarted_count)

    def _remove_unstarted_probe(self) -> None:
        self.unstarted_count -= 1
        self.changed_at = asyncio.get_running_loop().time()
        if not self.unstarted_count:
            self.is_started.set()


class SlotProbe:
    def __init__(
        self, host: EngineHost, engine: ServerEngine, client: ServerClient, info: ServerInfo
    ) -> None:
        self._host, self._engine, self._client, self._info = host, engine, client, info
        self._reserve = engine.reserve
        self._is_requested = asyncio.Event()
        self._is_limit_in_doubt = False
        """All probes of the latest round started, but no more requests ran than before."""
        if info.kind == "vllm" and info.max_num_seqs is None:
            self._reserve.measurement = "partial"
            self._reserve.request_measurement = self._is_requested.set

    async def measure_on_demand(self) -> None:
        """A complete measurement is repeated, because a prefill or a full cache queues too."""
        engine, reserve, delay_s = self._engine, self._reserve, MIN_RETRY_DELAY_S
        failed_count = 0
        while True:
            while not reserve.needs_measurement():
                self._is_requested.clear()
                await self._is_requested.wait()
            self._is_requested.clear()
            await self._wait_for_usable_server()
            earlier_count = reserve.measured_count
            measurement, probes = await self._run_round()
            failed_count = failed_count + 1 if measurement == "none" else 0
            is_kept = earlier_count and 0 < failed_count <= MAX_FAILED_ROUND_COUNT
            # Behind a load balancer, a partial measurement would hold streams for further rounds.
            if probes and probes.is_underreported and reserve.measurement != "complete":
                is_kept = False
            slot_count = probes.measured_count if probes else 0
            # A probe can take the slot of a call that has ended, which refutes no limit.
            self._is_limit_in_doubt = measurement == "partial" and slot_count <= earlier_count
            if not (is_kept or (self._is_limit_in_doubt and reserve.measurement == "complete")):
                update = partial(self._apply_measurement, measurement, slot_count)
                self._host.update_engine(engine, update)
            has_risen = reserve.measured_count > earlier_count
            if has_risen:
                delay_s = MIN_RETRY_DELAY_S
            if measurement == "partial" and has_risen:
                continue
            if measurement == "partial":  # It can miss requests in transit, and streams wait.
                await asyncio.sleep(delay_s / 10)
            elif measurement == "complete" and probes and probes.is_congested():
                await self._wait_for_congestion_end(delay_s)
            else:
                await asyncio.sleep(delay_s)
            delay_s = min(2 * delay_s, MAX_RETRY_DELAY_S)

    async def _wait_for_congestion_end(self, timeout_s: float) -> None:
        for _ in range(int(timeout_s / MIN_RETRY_DELAY_S)):
            await asyncio.sleep(MIN_RETRY_DELAY_S)
            load = await fetch_load(self._client, "vllm", 0)
            if load is not None and not _is_congested(load, 0):
                return

    async def _wait_for_usable_server(self) -> None:
        engine, clock = self._engine, self._host.clock
        while engine.is_suspected or clock.get_time() < engine.backs_off_until:
            await asyncio.sleep(POLL_INTERVAL_S)

    def _apply_measurement(self, measurement: Measurement, slot_count: int, now: float) -> None:
        self._reserve.measured_count = max(self._reserve.measured_count, slot_count)
        self._reserve.measurement = measurement
        self._engine.advance(now)

    def _count_probes(self) -> int:
        reserve, open_count = self._reserve, len(self._engine.requests.by_attempt)
        slot_count = reserve.measured_count + 1
        if reserve.measurement == "partial" or self._is_limit_in_doubt:
            slot_count = math.ceil(HEADROOM_RATIO * self._count_needed_slots())
        if self._is_limit_in_doubt:  # Further requests can wait, and a probe passes them.
            open_count = min(open_count, reserve.measured_count)
        return min(max(slot_count - open_count, 1), MAX_PROBE_COUNT)

    def _count_needed_slots(self) -> int:
        stream_count = min(self._reserve.count_streams(), self._engine.requests.slots.count)
        slot_count = stream_count + max(count_reserved_slots(stream_count), 1)
        return max(slot_count, self._reserve.measured_count + 1)

    def _count_started_streams(self) -> int:
        requests = self._engine.requests.by_attempt.values()
        return sum(not item.is_opaque and item.first_step is not None for item in requests)

    async def _run_round(self) -> tuple[Measurement, _Round | None]:
        if (load := await fetch_load(self._client, "vllm", 0)) is None:
            return "none", None
        probes = _Round(self._client, self._info, probe_count := self._count_probes(), load)
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(probes.send_probe()) for _ in range(probe_count)]
            measurement = await self._follow_round(probes)
            for task in tasks:
                task.cancel()
        return measurement, probes

    async def _follow_round(self, probes: _Round) -> Measurement:
        """Poll the load until enough probes run or the others are queued."""
        loop, requests = asyncio.get_running_loop(), self._engine.requests
        prefilled_at = reported_at = loop.time()
        while True:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(probes.is_started.wait(), POLL_INTERVAL_S)
            running_count, unstarted_count = probes.running_count, probes.unstarted_count
            started_count = running_count + self._count_started_streams()
            polled_at, changed_at = loop.time(), probes.changed_at
            load = await fetch_load(self._client, "vllm", 0)
            if load is None or probes.has_failed:
                return "none"
            if load.count_prefill_tokens(probes.load, requests.cache_tokens):
                prefilled_at = polled_at
            queued_s = polled_at - max(changed_at, prefilled_at)
            probes.load = load
            probes.measured_count = max(probes.measured_count, load.running_count)
            # A stream that the server has preempted counts as waiting.
            reported_count = load.running_count + max(load.waiting_count - unstarted_count, 0)
            is_underreported = reported_count < MIN_REPORTED_SHARE * started_count
            if is_underreported or load.running_count < running_count:
                if polled_at - reported_at >= QUEUED_S:
                    probes.is_underreported = True
                    return "none"
                await asyncio.sleep(POLL_INTERVAL_S)
                continue
            reported_at = loop.time()
            if probes.measured_count >= self._count_needed_slots():
                return "partial"
            if not unstarted_count:
                return "complete" if probes.is_rejected else "partial"
            if queued_s >= CANARY_TIMEOUT_S or polled_at - changed_at >= MAX_QUEUED_S:
                return "complete" if load.waiting_count else "none"
            can_follow_prefill = not running_count and requests.prefilling
            is_queued = queued_s >= QUEUED_S and load.waiting_count >= unstarted_count
            if is_queued and not can_follow_prefill:
                return "complete"
