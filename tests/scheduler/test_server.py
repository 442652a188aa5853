"""The scheduler's driver: its pipeline, its backlog, reloads and fatal errors."""

import asyncio
from collections import Counter, defaultdict
from contextlib import closing

import msgspec
import pytest

from plas.deploy.policies import create_policy
from plas.protocol import calls
from plas.protocol.base import Reply
from plas.protocol.engines import OutputDelta, PreviewBatches, Progress
from plas.protocol.frames import ReportFrame
from plas.protocol.sampling import Sampling
from plas.protocol.segments import pack_segment
from plas.protocol.settings import Limits, TenantSettings
from plas.protocol.usage import GetUsage
from plas.runtime.config import CellSettings, ClusterConfig
from plas.scheduler.server import driver as server_module
from plas.scheduler.server.driver import SchedulerServer
from plas.scheduler.server.inbox import MAX_REQUESTS_PER_COMMIT
from plas.scheduler.server.messages import MIN_PREVIEWS_PER_GATEWAY
from plas.scheduler.server.pipeline import choose_commit_interval_s
from plas.store.interface import (
    CommitStatus,
    Layout,
    StorePermanentError,
    StoreUnavailableError,
)
from tests.injected_errors import InjectedError
from tests.store.memory_store import MemoryStore
from tests.store.servers import wait_until


class InterruptedStore:
    def __init__(self, database):
        self.database = database
        self.is_available = False

    async def commit(self, batches):
        if not self.is_available:
            raise StoreUnavailableError("injected outage")
        outcomes = self.database.commit(batches)
        if outcomes[0].status == CommitStatus.COMMIT_MISSING:
            raise StoreUnavailableError("the previous batch is not committed yet")
        return outcomes

    async def are_keys_absent(self, lookup):
        if not self.is_available:
            raise StoreUnavailableError("injected outage")
        return self.database.are_keys_absent(lookup)


class RecordingConnection:
    def __init__(self):
        self.error_codes = {}
        self.unsent_bulk = []
        self.silent_ticks = 0
        self.is_closed_by_peer = self.is_write_paused = False

    def send(self, message, size_bytes=0):
        if isinstance(message, Reply):
            self.error_codes[message.request_id] = getattr(message, "code", None)

    def send_urgent(self, message):
        self.send(message)

    def is_frame_arriving(self):
        return False

    def has_backlog(self):
        return False

    def flush(self):
        pass


def build_submit(request_id):
    fields = ("call", 1, pack_segment(1, 100), bytes(10_000), Sampling(8))
    return calls.Submit(request_id, 0, "tenant", f"p{request_id}", *fields)


def build_config(**fields):
    cell = CellSettings(store="sqlite://127.0.0.1:1", schedulers=["127.0.0.1:2"])
    return ClusterConfig(cells=[cell], shard_count=1, **fields)


@pytest.fixture
def store():
    with closing(MemoryStore()) as database:
        database.open(Layout(0, 1, 1))
        yield InterruptedStore(database)


def start_server(store):
    server = SchedulerServer(build_config(), "scheduler", store, create_policy)
    server.add_shard(0, store.database.acquire_shard(0, 0, 1))
    server.accept_connection(connection := RecordingConnection())
    return server, connection, asyncio.create_task(server.run_commits())


async def submit_in_turn(server, connection, request_ids):
    for request_id in request_ids:
        server.receive_messages(connection, [build_submit(request_id)])
        for _ in range(10):
            await asyncio.sleep(0)


def test_backlog_is_limited_until_the_store_returns(monkeypatch, store):
    async def submit_during_outage():
        server, connection, _ = start_server(store)
        await submit_in_turn(server, connection, range(100))
        rejections = dict.fromkeys(range(10, 100), "scheduler_overloaded")
        assert connection.error_codes == rejections
        store.is_available = True
        await wait_until(lambda: len(connection.error_codes) == 100)
        server.receive_messages(connection, [build_submit(100)])
        await wait_until(lambda: 100 in connection.error_codes)
        assert list(connection.error_codes.values()).count("scheduler_overloaded") == len(
            rejections
        )

    monkeypatch.setattr("plas.scheduler.server.messages.MAX_BACKLOG_BYTES", 100_000)
    asyncio.run(submit_during_outage())


def test_large_prompts_leave_part_of_the_backlog_to_small_ones(store):
    async def submit_during_outage():
        store.is_available = False
        server, connection, _ = start_server(store)
        content = bytes(8 << 20)
        requests = [msgspec.structs.replace(build_submit(i), content=content) for i in range(20)]
        server.receive_messages(connection, [*requests, build_submit(20)])
        assert connection.error_codes[19] == "scheduler_overloaded"
        assert 0 not in connection.error_codes and 20 not in connection.error_codes

    asyncio.run(submit_during_outage())


def test_reply_waits_for_all_earlier_commits_in_flight(store):
    async def end_commits_out_of_order():
        commit_ends = []

        async def commit(batches):
            outcomes = store.database.commit(batches)
            commit_ends.append(asyncio.Event())
            await commit_ends[-1].wait()
            return outcomes

        store.commit = commit
        server, connection, _ = start_server(store)
        for request_id in range(2):
            server.receive_messages(connection, [GetUsage(request_id, 0)])
            await wait_until(lambda count=request_id: len(commit_ends) > count)
        commit_ends[1].set()
        await asyncio.sleep(0.05)
        assert not connection.error_codes
        commit_ends[0].set()
        await wait_until(lambda: list(connection.error_codes) == [0, 1])

    asyncio.run(end_commits_out_of_order())


@pytest.mark.parametrize("method_name", ["handle_request", "handle_disconnect", "tick"])
def test_exception_discards_only_its_shard_before_another_commit(method_name):
    async def inject_exception():
        store.is_available = True
        server, connection, commits = start_server(store)
        server.add_shard(1, database.acquire_shard(1, 0, 1))
        shard = server.shards[0]

        def apply_half_of_a_change(*_arguments):
            shard.handle_usage_request(0, GetUsage(0, 0), 0.0)
            raise InjectedError

        setattr(shard, method_name, apply_half_of_a_change)
        ticks = asyncio.create_task(server.run_ticks())
        if method_name == "handle_request":
            server.receive_messages(connection, [build_submit(1)])
        elif method_name == "handle_disconnect":
            server.forget_connection(connection)
        await wait_until(lambda: list(server.shards) == [1])
        server.accept_connection(connection := RecordingConnection())
        server.receive_messages(connection, [GetUsage(2, 0), GetUsage(3, 1)])
        await wait_until(lambda: connection.error_codes == {2: "not_owner", 3: None})
        assert not commits.done() and not ticks.done()

    with closing(MemoryStore()) as database:
        database.open(Layout(0, 1, 2))
        store = InterruptedStore(database)
        asyncio.run(inject_exception())
        assert database.acquire_shard(0, 1, 2).commit_number == 0


def test_permanent_store_error_stops_the_scheduler(store):
    async def commit(_batches):
        raise StorePermanentError("the disk is corrupt")

    async def submit_call():
        server, connection, commits = start_server(store)
        server.receive_messages(connection, [build_submit(1)])
        await commits

    store.commit = commit
    with pytest.raises(StorePermanentError):
        asyncio.run(submit_call())


def test_reload_reaches_the_shard_and_its_policy(store):
    async def reload_config():
        store.is_available = True
        server, connection, _ = start_server(store)
        received_settings, tenants = [], {"tenant": TenantSettings(weight=3)}
        shard = server.shards[0]
        shard.pools.first.tenant_limits.replace_settings = lambda *fields: received_settings.append(
            fields[:2]
        )
        shard.pools.first.policy.set_tenants = received_settings.append
        server.apply_config(build_config(limits=Limits(context_tokens=50), tenants=tenants))
        server.receive_messages(connection, [build_submit(1)])
        await wait_until(lambda: connection.error_codes == {1: "context_limit_exceeded"})
        assert received_settings == [(tenants, 1.0), tenants]

    asyncio.run(reload_config())


@pytest.mark.parametrize(
    ("messages_per_s", "commit_duration_s", "server_time_scale", "expected_s"),
    [
        (100, 0.05, 1.0, 0),
        (600, 0.001, None, 0.001),
        (9000, 0.001, None, 0.002),
        (9000, 0.005, None, 0.005),
        (9000, 60.0, None, 0.012),
        (300, 0.001, 1.0, 0.012),
        (9000, 0.001, 40.0, 0.002),
    ],
)
def test_commit_interval_follows_the_load_the_store_and_the_engines(
    messages_per_s, commit_duration_s, server_time_scale, expected_s
):
    interval_s = choose_commit_interval_s(messages_per_s, commit_duration_s, server_time_scale)
    assert interval_s == expected_s


def test_backlog_of_requests_is_committed_in_parts_and_delays_no_host(store):
    async def receive_backlog():
        store.is_available = True
        server, gateway, task = start_server(store)
        server.accept_connection(host := RecordingConnection())
        shard, commit_numbers = server.shards[0], []
        shard.handle_frame = lambda *_: commit_numbers.append(None)
        handle_request = shard.handle_request

        def record_request(*arguments):
            commit_numbers.append(shard._commits.transaction.number)
            handle_request(*arguments)

        shard.handle_request, request_ids = record_request, range(3 * MAX_REQUESTS_PER_COMMIT)
        requests = [calls.GetProgram(index, 0, "tenant", "program") for index in request_ids]
        server.receive_messages(gateway, requests)
        server.receive_messages(host, [ReportFrame(0, "host", 1, 0, 0.0, [])])
        await wait_until(lambda: len(gateway.error_codes) == len(requests))
        assert list(gateway.error_codes) == list(request_ids)
        assert commit_numbers[0] is None
        assert max(Counter(commit_numbers).values()) == MAX_REQUESTS_PER_COMMIT
        task.cancel()

    asyncio.run(receive_backlog())


def test_busy_scheduler_replies_between_two_halves_of_a_commit(monkeypatch, store):
    async def receive_backlog():
        store.is_available = True
        server, gateway, task = start_server(store)
        ticks = asyncio.create_task(server.run_ticks())
        await wait_until(lambda: server._cycles_per_commit == 2)
        ticks.cancel()
        shard, reply_counts = server.shards[0], defaultdict(list)
        handle_request = shard.handle_request

        def record_request(*arguments):
            reply_counts[shard._commits.transaction.number].append(len(gateway.error_codes))
            handle_request(*arguments)

        async def commit(batches):
            await asyncio.sleep(0)
            return store.database.commit(batches)

        shard.handle_request, request_ids = record_request, range(4 * MAX_REQUESTS_PER_COMMIT)
        store.commit, server._commit_interval_s = commit, 0.0
        requests = [calls.GetProgram(index, 0, "tenant", "program") for index in request_ids]
        server.receive_messages(gateway, requests)
        await wait_until(lambda: len(gateway.error_codes) == len(requests))
        assert max(map(len, reply_counts.values())) == MAX_REQUESTS_PER_COMMIT
        assert any(counts[0] < counts[-1] for counts in reply_counts.values())
        task.cancel()

    monkeypatch.setattr(server_module, "BUSY_UTILIZATION", -1.0)
    asyncio.run(receive_backlog())


def test_many_previews_or_a_first_one_pass_only_the_messages_of_other_connections(store):
    async def receive_previews():
        server, gateway, task = start_server(store)
        server.accept_connection(host := RecordingConnection())
        numbers = []
        server.shards[0].handle_frame = lambda frame, _now: numbers.append(frame.number)
        server.receive_messages(gateway, [build_submit(1)])
        server.receive_messages(host, [ReportFrame(0, "host", 1, 0, 0.0, [])])
        few_previews = PreviewBatches(0, MIN_PREVIEWS_PER_GATEWAY - 1, {}, b"")
        server.receive_messages(host, [ReportFrame(0, "host", 1, 1, 0.0, [few_previews])])
        assert not numbers
        server.receive_messages(host, [ReportFrame(0, "host", 1, 2, 0.0, [few_previews] * 2)])
        assert numbers == [0, 1, 2] and len(server._inbox.requests) == 1
        for number, offset in ((3, 1), (4, 0)):
            assert len(numbers) == 3
            progress = Progress(0, 1, 0, 0, 0, 0, "", deltas=[OutputDelta(0, offset, "a")])
            server.receive_messages(host, [ReportFrame(0, "host", 1, number, 0.0, [progress])])
        assert len(numbers) == 5
        task.cancel()

    asyncio.run(receive_previews())


def test_session_hint_does_not_wait_for_the_next_commit_cycle(store):
    async def submit_turn():
        server, gateway, task = start_server(store)
        hint = calls.Error(1, "program_finished", "")
        server.shards[0].admission.find_session_hint = lambda _request: hint
        submit = build_submit(1)
        submit.is_session_alias = True
        server.receive_messages(gateway, [submit])
        assert gateway.error_codes == {1: "program_finished"} and not server._inbox.requests
        task.cancel()

    asyncio.run(submit_turn())


def test_commit_reads_a_new_program_if_its_lookup_gets_no_answer(monkeypatch, store):
    async def submit_calls():
        lookups = []
        store.are_keys_absent = lambda lookup: lookups.append(lookup) or asyncio.Event().wait()
        server, connection, _ = start_server(store)
        await submit_in_turn(server, connection, range(2))
        store.is_available = True
        await wait_until(lambda: len(connection.error_codes) == 2)
        assert [len(lookup.program_keys) for lookup in lookups] == [1, 1]  # Idle, then busy.

    monkeypatch.setattr("plas.scheduler.server.pipeline.LOOKUP_TIMEOUT_S", 0.01)
    asyncio.run(submit_calls())
