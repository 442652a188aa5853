"""A shard that has lost all of its engines takes one whose attempts go on."""

import asyncio
import random
from contextlib import ExitStack
from unittest import mock
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from plas.engine.host.group import EngineGroup
from plas.engine.host.rebalancing import Rebalancer
from plas.engine.host.server import EngineHost
from plas.protocol.engines import Dispatch
from plas.protocol.settings import HOST_LEASE_S
from tests.fault_simulation import test_stale_stores
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.fleet.servers import ServerDeployment
from tests.fault_simulation.test_stale_stores import Fleet

start_fleet = test_stale_stores.start_fleet
LONG_PROGRAM_IDS = [f"long{index}" for index in range(6)]


class ServerFleet(ServerDeployment, Fleet):
    def build_arguments(self, spec):
        options = ["--server-concurrency=16"] if spec.role == "engine" else []
        return [*super().build_arguments(spec), *options]


def build_server_request(method, path, headers, body):
    if body is not None:
        body = {key: body[key] for key in ("messages", "max_tokens")} | {"ignore_eos": True}
    return Request(method, path, headers, body)


def withhold_lease(group):
    def handle_frame(frame, now):
        EngineGroup.handle_frame(group, replace(frame, echoed_sent_at=None), now)

    return mock.patch.object(group, "handle_frame", handle_frame)


class Scenario:
    """Two shards with two engines each run long calls, and then both engines of shard 1 fail."""

    def __init__(self, fleet, hosts):
        self.fleet, self.run_for = fleet, fleet.simulation.run_for
        fleet.start_resize(1, 2, 4)
        self.run_for(60)
        self.hosts = [host for host in hosts if host._groups]
        fleet.send_requests("PUT", "/calls/c0?wait_s=0", LONG_PROGRAM_IDS, tokens=10_000)
        self.run_for(5)
        self.attempt_ids = self.list_running_ids()
        assert len(self.attempt_ids) > 1
        for host in self.hosts:
            for index in list(host._groups[1].engines):
                host._groups[1].abort_attempts(index, host.clock.get_time())
                host._groups[1].fail_engine(index, "crashed")
        self.run_for(5)
        [self.host] = [host for host in self.hosts if host._groups[1].engines]
        [self.engine] = [moved.engine for moved in self.host._moves.by_index.values()]
        assert self.engine.spec.engine in self.host._groups[0].draining

    def list_running_ids(self):
        groups = [host._groups[0] for host in self.hosts]
        return {item for group in groups for item in group.dispatches.keys() - group.results.keys()}

    def list_moved_work(self):
        work = self.engine.get_work(self.host.clock.get_time())
        return [item.service_us for item in work if item.attempt_id in self.attempt_ids]

    def withhold_lease(self, shard):
        return withhold_lease(self.host._groups[shard])

    def drop_messages(self, shard, duration_s):
        group = self.host._groups[shard]
        send, group._send = group._send, lambda _: None
        self.run_for(duration_s)
        group._send = send

    def check_completion(self):
        results = self.fleet.send_requests("GET", "/calls/c0?wait_s=190", LONG_PROGRAM_IDS)
        assert {type(text) for text in results.values()} == {str}
        self.run_for(2)
        assert not self.host._moves.by_index
        assert {type(text) for text in self.fleet.run_calls("last").values()} == {str}


@pytest.fixture(params=[Fleet, ServerFleet])
def fleet_and_hosts(request, start_fleet, monkeypatch):
    hosts, run = [], EngineHost.run
    monkeypatch.setattr(EngineHost, "run", lambda host: hosts.append(host) or run(host))
    monkeypatch.setattr(
        "plas.bench.standalone.server.KvEventPublisher", lambda: Mock(endpoint="tcp://x:1")
    )
    monkeypatch.setattr(
        "plas.engine.adapter.enrolment.receive_kv_events", lambda *_: asyncio.sleep(0)
    )
    if request.param is ServerFleet:
        monkeypatch.setattr(test_stale_stores, "Request", build_server_request)
    return start_fleet(fleet_type=request.param), hosts


@pytest.fixture
def scenario(fleet_and_hosts):
    return Scenario(*fleet_and_hosts)


def test_attempts_outlast_two_donors_that_fill_the_same_shard(fleet_and_hosts, monkeypatch):
    def list_groups(shard):
        return [host._groups[shard] for host in hosts if host._groups]

    def list_running_ids():
        groups = [*list_groups(0), *list_groups(1)]
        return {item for group in groups for item in group.dispatches.keys() - group.results.keys()}

    def start_long_calls(call_id):
        fleet.send_requests("PUT", f"/calls/{call_id}?wait_s=0", program_ids, tokens=10_000)
        run_for(2)

    fleet, hosts = fleet_and_hosts
    run_for, program_ids = fleet.simulation.run_for, [f"long{index}" for index in range(12)]
    fleet.start_resize(1, 3, 3)
    run_for(60)
    fleet.run_calls("first", program_ids)
    with monkeypatch.context() as patch:
        patch.setattr(Rebalancer, "plan_drains", lambda *_, **__: {})
        patch.setattr(Rebalancer, "choose_donor", lambda *_: None)
        for host in (host for host in hosts if host._groups):
            for engine in [*host._groups[1].engines.values(), *host._groups[2].engines.values()]:
                with mock.patch.object(host, "_schedule_flush"):
                    host.remove_engine(engine, "crashed")
                    host.add_engine(engine, 0)
        run_for(2)
        start_long_calls("c0")
        patch.setattr(Rebalancer, "list_empty_shards", lambda *_: [1])
        engines = [(group, index) for group in list_groups(0) for index in group.engines]
        for group, index in engines[:2]:
            group.drain_engine(index, is_rebalancing=True)
        run_for(1)
        start_long_calls("c1")
    moves = [moved for host in hosts for moved in host._moves.by_index.values()]
    assert len(moves) == 2
    for group in [*list_groups(0), *list_groups(1)]:
        assert {dispatch.engine for dispatch in group.dispatches.values()} == set(group.engines)
    attempt_ids = list_running_ids()
    run_for(15)
    assert any(group.dispatches for group in list_groups(2))
    assert attempt_ids <= list_running_ids()
    for call_id in ("c0", "c1"):
        results = fleet.send_requests("GET", f"/calls/{call_id}?wait_s=190", program_ids)
        assert {type(text) for text in results.values()} == {str}
    run_for(2)
    assert not any(host._moves.by_index for host in hosts)


@pytest.mark.parametrize("seed", range(2))
def test_random_moves_and_lost_leases_repeat_no_call(fleet_and_hosts, monkeypatch, seed):
    def record_dispatch(group, command, now):
        if isinstance(command, Dispatch):
            attempt_numbers.add(command.attempt)
        handle_command(group, command, now)

    fleet, hosts = fleet_and_hosts
    rng, attempt_numbers, handle_command = random.Random(seed), set(), EngineGroup._handle_command
    fleet.start_resize(1, 3, 5)
    fleet.simulation.run_for(60)
    groups = [group for host in hosts for group in host._groups.values()]
    program_ids, view_counts = [f"long{index}" for index in range(40)], set()
    monkeypatch.setattr(EngineGroup, "_handle_command", record_dispatch)
    monkeypatch.setattr(Rebalancer, "list_empty_shards", lambda *_: [rng.randrange(3)])
    for program_id in program_ids:
        fleet.send_requests("PUT", "/calls/c0?wait_s=0", [program_id], rng.randrange(1, 5000))
        for group in rng.sample(groups, len(groups) // 2):
            for index in group.list_movable_engines():
                group.drain_engine(index, is_rebalancing=True)
        with ExitStack() as stack:
            for group in rng.sample(groups, rng.randrange(len(groups))):
                stack.enter_context(withhold_lease(group))
            fleet.simulation.run_for(rng.choice([0.01, 0.3, 1, 5]))
        view_counts |= {len(item.views) for host in hosts for item in host._moves.by_index.values()}
    results = fleet.send_requests("GET", "/calls/c0?wait_s=190", program_ids)
    assert {type(text) for text in results.values()} == {str}
    assert attempt_numbers == {1}
    assert 3 in view_counts


def test_both_shards_serve_and_no_attempt_of_the_donor_ends(scenario):
    assert {type(text) for text in scenario.fleet.run_calls().values()} == {str}
    assert scenario.attempt_ids <= scenario.list_running_ids()
    scenario.check_completion()


@pytest.mark.parametrize("shard", [0, 1])
def test_attempts_outlast_a_new_attachment(scenario, shard):
    generation = scenario.host._groups[shard].generation
    scenario.drop_messages(shard, 1)
    scenario.run_for(5)
    assert scenario.host._groups[shard].generation > generation
    assert scenario.attempt_ids <= scenario.list_running_ids()
    scenario.check_completion()


@pytest.mark.parametrize("fleet_and_hosts", [Fleet], indirect=True)
@pytest.mark.parametrize("shard", [0, 1])
def test_attempts_run_exactly_while_their_own_shard_has_a_lease(scenario, shard):
    with scenario.withhold_lease(shard):
        scenario.run_for(HOST_LEASE_S)
        earlier_service_us = scenario.list_moved_work()
        scenario.run_for(35)
        pairs = zip(earlier_service_us, scenario.list_moved_work(), strict=True)
        assert {earlier == later for earlier, later in pairs} == {shard == 0}
    scenario.check_completion()


@pytest.mark.parametrize("duration_s", [5, 40])
@pytest.mark.parametrize("first_shard", [0, 1])
def test_attempts_outlast_an_outage_of_both_shards(scenario, first_shard, duration_s):
    """The lease of `first_shard` ends earlier than the other one, and returns later."""
    with scenario.withhold_lease(first_shard):
        scenario.run_for(0.5)
        with scenario.withhold_lease(1 - first_shard):
            scenario.run_for(duration_s)
        work = scenario.list_moved_work()
        scenario.run_for(1)
        assert not scenario.host._groups[1 - first_shard].is_suspended
        if not scenario.engine.spec.is_server:
            assert work
            assert (work == scenario.list_moved_work()) == (first_shard == 0)
    scenario.run_for(2)
    assert scenario.attempt_ids <= scenario.list_running_ids()
    scenario.check_completion()


def test_attempts_outlast_a_restart_of_the_schedulers(scenario):
    """The drain of a second donor is pending, because it has the last engine of shard 0."""
    for host in scenario.hosts:
        for index in host._groups[0].list_movable_engines():
            host._groups[0].drain_engine(index, is_rebalancing=True)
    scenario.run_for(1)
    scenario.fleet.stop(roles=["scheduler"])
    scenario.run_for(2)
    scenario.fleet.start(roles=["scheduler"])
    scenario.run_for(20)
    assert scenario.attempt_ids <= scenario.list_running_ids()
    scenario.check_completion()


def test_attempts_outlast_a_drain_of_the_new_shard(scenario):
    scenario.host._groups[1].drain_engine(index := scenario.engine.spec.engine)
    scenario.host._groups[1].abort_attempts(index, scenario.host.clock.get_time())
    scenario.run_for(5)
    assert scenario.attempt_ids <= scenario.list_running_ids()
    scenario.check_completion()


@pytest.mark.parametrize("fleet_and_hosts", [Fleet], indirect=True)
def test_failure_of_the_engine_retries_the_calls_of_both_shards(scenario, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(scenario.host, "_schedule_flush", lambda: None)
        scenario.host.remove_engine(scenario.engine, "crashed")
    scenario.run_for(2)
    assert not scenario.attempt_ids <= scenario.list_running_ids()
    scenario.fleet.stop(roles=["engine"])
    scenario.fleet.start(roles=["engine"])
    scenario.check_completion()


@pytest.mark.parametrize("fleet_and_hosts", [Fleet], indirect=True)
def test_empty_shard_gets_an_engine_that_is_still_in_an_earlier_move(scenario, monkeypatch):
    [host] = [
        host for host in scenario.hosts if host._groups[0].engines and host is not scenario.host
    ]
    [engine] = host._groups[0].engines.values()
    host._groups[0].abort_attempts(engine.spec.engine, host.clock.get_time())
    with monkeypatch.context() as patch:
        patch.setattr(host, "_schedule_flush", lambda: None)
        host.remove_engine(engine, "crashed")
        host.add_engine(engine, 1)
    monkeypatch.setattr(host._groups[1], "list_movable_engines", list)
    scenario.run_for(12)
    assert scenario.host._groups[0].list_movable_engines() == [scenario.engine.spec.engine]
    assert scenario.list_moved_work()
    scenario.check_completion()


@pytest.mark.parametrize(("shard", "duration_s"), [(0, 3.9), (1, 35)])
def test_attempts_outlast_a_lost_lease_during_the_move(scenario, shard, duration_s):
    scenario.drop_messages(shard, duration_s)
    assert scenario.attempt_ids <= scenario.list_running_ids()
    scenario.check_completion()


@pytest.mark.parametrize("failed_engine_count", [1, 2])
def test_engine_failures_in_one_shard_end_no_attempt_of_another(
    start_fleet, monkeypatch, failed_engine_count
):
    all_groups, groups_by_engine, add_engine = [], {}, EngineGroup.add_engine

    def record_group(group, engine, now):
        all_groups.append(group)
        groups_by_engine[engine] = group
        add_engine(group, engine, now)

    def list_attempts(shard):
        groups = (group for group in all_groups if group.shard == shard)
        return {attempt_id for group in groups for attempt_id in group.dispatches}

    monkeypatch.setattr(EngineGroup, "add_engine", record_group)
    fleet = start_fleet()
    fleet.start_resize(1, 2, 4)
    fleet.simulation.run_for(60)
    fleet.send_requests("PUT", "/calls/c0?wait_s=0", tokens=30_000)
    fleet.simulation.run_for(5)
    attempt_ids = list_attempts(0)
    engines = [engine for engine, group in groups_by_engine.items() if group.shard == 1]
    if len(engines) != 2 or not attempt_ids:
        pytest.fail("shard 0 must have attempts, and shard 1 must have 2 engines")
    for engine in engines[:failed_engine_count]:
        groups_by_engine[engine].fail_engine(engine.spec.engine, "crashed")
    fleet.simulation.run_for(10)
    assert attempt_ids <= list_attempts(0)
