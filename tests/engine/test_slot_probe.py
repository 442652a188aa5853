"""On vLLM without a stated limit, long streams take only slots that probes have measured."""

import asyncio
import json
from contextlib import closing

import pytest

from plas.engine.adapter.canary import CANARY_RANK
from plas.engine.adapter.chunks import Choice, Chunk, Delta, Usage
from plas.engine.adapter.client import ServerError
from plas.engine.adapter.slot_probe import MAX_RETRY_DELAY_S, PROBE_TOKENS
from plas.engine.adapter.timeouts import QUEUE_TIMEOUT_S
from plas.protocol.engines import EngineStatus
from tests.engine.virtual_server import TICK_S, VirtualServer

LONG_TOKENS = 50_000


class SlottedServer(VirtualServer):
    """Runs `slot_count` requests, and queues or rejects further ones."""

    def __init__(self, slot_count, rejects_requests=False, **fields):
        self.slot_count, self.rejects_requests = slot_count, rejects_requests
        self.running_limits, self.sent_limits = [], []
        """The `max_tokens` of each request."""
        self.waiting_limits = []
        self.token_count = 0
        self.short_ids = set()
        self.probe_priorities = set()
        self.is_delayed = lambda _priority: False
        """Whether a request waits although a slot is free."""
        self.get_cache_usage = lambda: 0.0
        self.replica_count = 1
        """A load report covers one of them."""
        super().__init__("vllm", **{"max_num_seqs": None} | fields)
        self.report_load = lambda: (
            f"vllm:num_requests_running {len(self.running_limits) // self.replica_count}\n"
            f"vllm:num_requests_waiting {len(self.waiting_limits)}\n"
            f"vllm:generation_tokens_total {self.token_count}\n"
            f"vllm:kv_cache_usage_perc {self.get_cache_usage()}\n"
        )

    async def stream_completion(self, body, on_chunk, *_arguments):
        body = json.loads(body if isinstance(body, bytes) else b"".join(body))
        max_tokens, priority = body["max_tokens"], body.get("priority", 0)
        if max_tokens == PROBE_TOKENS:
            self.probe_priorities.add(priority)
        self.sent_limits.append(max_tokens)
        self.waiting_limits.append(max_tokens)
        try:
            while not self._has_slot(max_tokens) or self.is_delayed(priority):
                if self.rejects_requests:
                    raise ServerError("HTTP 503", 503)
                await asyncio.sleep(TICK_S)
        finally:
            self.waiting_limits.remove(max_tokens)
        self.running_limits.append(max_tokens)
        try:
            for token_count in range(1, max_tokens + 1):
                self.token_count += 1
                choice = Choice(Delta("word "), "length" if token_count == max_tokens else None)
                on_chunk(Chunk([choice], Usage(10, token_count)))
                await asyncio.sleep(TICK_S)
        finally:
            self.running_limits.remove(max_tokens)

    def _has_slot(self, max_tokens):
        """A waiting probe gets the next free slot."""
        probe_count = 0 if max_tokens == PROBE_TOKENS else self.waiting_limits.count(PROBE_TOKENS)
        return len(self.running_limits) + probe_count < self.slot_count

    def start_streams(self, stream_count, first_id=0):
        for attempt_id in range(first_id, first_id + stream_count):
            self.dispatch_call(attempt_id, max_tokens=LONG_TOKENS, is_streaming=True)
        self.run_for(3)

    def run_short_calls(self, open_count, duration_s):
        """Keep `open_count` short calls open."""
        end_at = self.now + duration_s
        while self.now < end_at:
            if len(self.short_ids - self.get_outcomes().keys()) < open_count:
                self.short_ids.add(attempt_id := 1000 + len(self.short_ids))
                self.dispatch_call(attempt_id, max_tokens=3, is_streaming=True)
            else:
                self.run_for(TICK_S)

    def list_statuses(self):
        return [report for report in self.engine.reports if isinstance(report, EngineStatus)]


@pytest.mark.parametrize("rejects_requests", [False, True])
@pytest.mark.parametrize(("slot_count", "expected"), [(4, 3), (5, 4), (16, 15), (40, 38)])
def test_short_call_gets_a_slot_beside_long_streams(slot_count, expected, rejects_requests):
    with closing(SlottedServer(slot_count, rejects_requests)) as server:
        server.start_streams(slot_count + 2)
        assert server.sent_limits.count(LONG_TOKENS) == expected
        assert server.list_statuses()[-1].excluded_tenants == ("t",)
        server.dispatch_call(100, max_tokens=5, is_streaming=True)
        server.run_for(5)
        assert server.get_outcomes()[100] == "completed"
        assert server.running_limits.count(LONG_TOKENS) == expected


def test_server_with_free_slots_gets_every_stream_and_keeps_its_bound():
    with closing(SlottedServer(256)) as server:
        server.start_streams(50)
        assert server.running_limits == [LONG_TOKENS] * 50
        assert server.sent_limits.count(PROBE_TOKENS) <= 100
        assert not any(item.blocked_s or item.excluded_tenants for item in server.list_statuses())


def test_stream_does_not_wait_for_the_probes_that_it_does_not_need():
    with closing(SlottedServer(6)) as server:
        for attempt_id in range(4):
            server.dispatch_call(attempt_id, max_tokens=LONG_TOKENS, is_streaming=True)
        server.run_for(2 * TICK_S)
        assert server.running_limits == [LONG_TOKENS] * 4


def test_measurement_rises_after_a_temporary_queue():
    with closing(SlottedServer(6)) as server:
        server.start_streams(6)
        server.run_for(QUEUE_TIMEOUT_S)
        server.slot_count = 64
        server.run_for(MAX_RETRY_DELAY_S)
        assert not server.list_statuses()[-1].excluded_tenants
        server.start_streams(10, first_id=10)
        assert server.running_limits == [LONG_TOKENS] * 15


@pytest.mark.parametrize("open_count", [2, 10])
def test_probe_in_the_slot_of_an_ended_call_keeps_the_limit(open_count):
    with closing(SlottedServer(8)) as server:
        server.start_streams(10)
        earlier_count = len(server.list_statuses())
        server.run_short_calls(open_count, 1.5 * MAX_RETRY_DELAY_S)
        statuses = server.list_statuses()[earlier_count - 1 :]
        assert all(item.excluded_tenants and item.blocked_s for item in statuses)


def test_queue_that_probes_have_caused_starts_no_early_round():
    with closing(SlottedServer(8)) as server:
        server.start_streams(10)
        server.run_short_calls(2, 1.5 * MAX_RETRY_DELAY_S)
        earlier_count = server.sent_limits.count(PROBE_TOKENS)
        server.run_short_calls(2, MAX_RETRY_DELAY_S)
        assert server.sent_limits.count(PROBE_TOKENS) - earlier_count <= server.slot_count


def test_limit_is_measured_beside_a_queue_of_short_calls():
    with closing(SlottedServer(8)) as server:
        server.start_streams(7)
        server.run_short_calls(10, 4)
        server.dispatch_call(7, max_tokens=LONG_TOKENS, is_streaming=True)
        server.run_short_calls(10, 4)
        assert server.list_statuses()[-1].excluded_tenants == ("t",)


def test_probes_pass_the_prefills_that_keep_a_queue_busy():
    with closing(SlottedServer(256, priority_sign=1)) as server:
        server.is_delayed = lambda priority: priority == CANARY_RANK
        server.start_streams(20)
        assert server.running_limits == [LONG_TOKENS] * 20


def test_probes_have_the_lowest_priority_beside_a_full_cache():
    with closing(SlottedServer(256, priority_sign=1)) as server:
        server.get_cache_usage = lambda: 0.95
        server.start_streams(20)
        assert server.probe_priorities == {CANARY_RANK}


def test_queue_behind_prefills_is_not_taken_for_a_limit():
    with closing(SlottedServer(256)) as server:
        server.start_streams(4)
        server.is_delayed = lambda _priority: True
        server.get_cache_usage = lambda: server.now % 4 / 8
        server.start_streams(6, first_id=10)
        server.run_for(15)
        assert not any(item.excluded_tenants for item in server.list_statuses())
        server.is_delayed = lambda _priority: False
        server.start_streams(3, first_id=20)  # They replace those that returned to the shard.
        assert server.running_limits == [LONG_TOKENS] * 10


def test_measurement_rises_as_soon_as_a_full_cache_has_space():
    with closing(SlottedServer(6)) as server:
        server.get_cache_usage = lambda: 0.99
        server.start_streams(6)
        server.run_for(1.5 * MAX_RETRY_DELAY_S)
        assert server.list_statuses()[-1].excluded_tenants
        server.slot_count, server.get_cache_usage = 64, lambda: 0.5
        server.run_for(3)
        assert not server.list_statuses()[-1].excluded_tenants


@pytest.mark.parametrize("replica_count", [2, 3])
def test_report_of_one_replica_holds_no_stream(replica_count):
    with closing(SlottedServer(256)) as server:
        server.replica_count = replica_count
        for attempt_id in range(40):
            server.start_streams(1, first_id=attempt_id)
            assert server.running_limits.count(LONG_TOKENS) == attempt_id + 1


def test_reserve_survives_a_short_outage_of_the_load_reports():
    with closing(SlottedServer(6)) as server:
        server.start_streams(6)
        server.report_load = None
        server.start_streams(20, first_id=10)
        assert server.sent_limits.count(LONG_TOKENS) == 5


@pytest.mark.parametrize(
    "report_load",
    [
        None,
        lambda: (
            "vllm:num_requests_running 0\nvllm:num_requests_waiting 0\n"
            "vllm:generation_tokens_total 0\n"
        ),
    ],
)
def test_streams_are_sent_if_the_load_reports_cannot_measure_the_slots(report_load):
    with closing(SlottedServer(16)) as server:
        server.report_load = report_load
        server.start_streams(10)
        assert server.running_limits.count(LONG_TOKENS) == 10


@pytest.mark.parametrize(("stated_count", "stream_count"), [(16, 16), (None, 3)])
def test_server_gets_no_probe_without_need(stated_count, stream_count):
    with closing(SlottedServer(16, max_num_seqs=stated_count)) as server:
        server.start_streams(stream_count)
        assert PROBE_TOKENS not in server.sent_limits
