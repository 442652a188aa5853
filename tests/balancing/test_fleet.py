"""Engines serve the shards of other cells, in whole fleets on virtual time."""

import asyncio
import random
import signal
from contextlib import ExitStack
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from plas.engine.adapter.token_count import TokenCounter
from plas.engine.host.group import EngineGroup
from plas.launcher.resize import plan_cell_sizes
from plas.protocol.engines import AttachEngine, DetachEngine, PromptCounted
from plas.protocol.settings import HOST_LEASE_S
from plas.scheduler.balancing.balancer import MIN_LOAN_S, MOVE_DELAY_S, ModelPlanner
from tests.balancing.virtual_fleet import run_virtual_fleet
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.fleet.http_client import HttpClient

SETTLE_S = MOVE_DELAY_S + MIN_LOAN_S + 10
PROGRAM_IDS = [f"p{index}" for index in range(24)]


@pytest.fixture(params=["simulated", "servers"])
def start_fleet(request, tmp_path):
    """Each cell gets one host, `host-CELL`, with its entry of `engine_counts`."""

    def start(*engine_counts, shard_count=1):
        has_servers = request.param == "servers"
        context = run_virtual_fleet(tmp_path, len(engine_counts), shard_count, has_servers)
        fleet = stack.enter_context(context)
        for cell, engine_count in enumerate(engine_counts):
            if engine_count:
                fleet.start_host(f"host-{cell}", cell, engine_count)
        fleet.run_for(8)
        return fleet

    with ExitStack() as stack:
        yield start


def withhold_lease(group):
    def handle_frame(frame, now):
        EngineGroup.handle_frame(group, replace(frame, echoed_sent_at=None), now)

    return patch.object(group, "handle_frame", handle_frame)


def assert_single_attempts(fleet):
    assert {dispatch.attempt for _, _, dispatch in fleet.dispatches} == {1}


def test_one_engine_serves_four_cells_and_is_counted_once(start_fleet):
    fleet = start_fleet(0, 0, 1, 0, shard_count=2)
    fleet.wait_for_calls(fleet.start_calls(PROGRAM_IDS))
    assert len({shard for _, shard, _ in fleet.dispatches}) == 8
    assert fleet.statuses.keys() == {200}
    status = fleet.fetch_status()
    assert (status["engine_count"], status["unavailable_shard_count"]) == (1, 0)


def test_balanced_hosts_connect_only_to_their_own_cells(start_fleet):
    fleet = start_fleet(2, 2, 2)
    fleet.wait_for_calls(fleet.start_calls(PROGRAM_IDS[:6]))
    fleet.run_for(SETTLE_S)
    assert [fleet.list_connected_cells(f"host-{cell}") for cell in range(3)] == [{0}, {1}, {2}]
    assert all(host == f"host-{shard[0]}" for host, shard, _ in fleet.dispatches)


def test_cell_that_loses_its_host_rejects_no_program_and_gets_its_engines_back(start_fleet):
    fleet = start_fleet(4, 4, 4, 4)
    fleet.stop_host("host-3")
    tasks = []
    for program_id in fleet.list_program_ids((3, 0), 40):
        tasks.append(fleet.start_calls([program_id]))
        fleet.run_for(0.2)
    for task in tasks:
        fleet.wait_for_calls(task)
    assert 429 not in fleet.statuses
    fleet.run_for(SETTLE_S)
    assert sorted(fleet.count_engines()) == [3, 3, 3, 3]
    fleet.start_host("host-3", 3, 4)
    fleet.run_for(SETTLE_S)
    assert [fleet.list_connected_cells(f"host-{cell}") for cell in range(4)] == [{0}, {1}, {2}, {3}]


@pytest.mark.parametrize("is_paused", [False, True])
def test_shard_gets_an_engine_while_the_cell_of_the_balancer_is_down(start_fleet, is_paused):
    fleet = start_fleet(1, 2, 1)
    for spec in fleet.list_specs(0, ["store", "scheduler"]):
        process = fleet.processes[spec.name]
        process.pause(1000) if is_paused else process.kill()
    fleet.stop_host("host-0")
    fleet.stop_host("host-2")
    started_at = fleet.simulation.now
    fleet.wait_for_calls(fleet.start_calls(fleet.list_program_ids((2, 0), 4)))
    assert fleet.simulation.now - started_at < 10


@pytest.mark.parametrize("start_fleet", ["servers"], indirect=True)
def test_calls_without_slots_use_the_half_full_servers_of_another_shard(start_fleet):
    fleet = start_fleet(1, 2)
    fleet.start_calls(fleet.list_program_ids((1, 0), 4), 6000)
    fleet.run_for(3)
    fleet.start_calls(fleet.list_program_ids((0, 0), 6), 6000)
    fleet.run_for(12)
    assert ("host-1", (0, 0)) in {(host, shard) for host, shard, _ in fleet.dispatches}


def test_backlog_uses_the_spare_engines_of_other_cells_and_returns_them(start_fleet):
    fleet = start_fleet(1, 1, 1)
    call_count = 40 if fleet.has_servers else 400
    fleet.wait_for_calls(fleet.start_calls(fleet.list_program_ids((0, 0), call_count), 1000))
    assert {host for host, _, _ in fleet.dispatches} == {"host-0", "host-1", "host-2"}
    fleet.run_for(SETTLE_S)
    assert [fleet.list_shards(f"host-{cell}") for cell in range(3)] == [
        [(0, 0)],
        [(1, 0)],
        [(2, 0)],
    ]


@pytest.mark.parametrize("roles", [["store"], ["scheduler"]])
def test_shared_engines_of_a_failed_cell_serve_others_and_keep_its_attempts(start_fleet, roles):
    fleet = start_fleet(2, 0, 0)
    task = fleet.start_calls(fleet.list_program_ids((0, 0), 2), 4000)
    fleet.run_for(2)
    fleet.stop(0, roles)
    fleet.run_for(15)
    fleet.wait_for_calls(fleet.start_calls(fleet.list_program_ids((1, 0), 4)))
    fleet.start(0)
    fleet.wait_for_calls(task)
    assert_single_attempts(fleet)


@pytest.mark.parametrize("roles", [["store"], ["scheduler"]])
def test_unshared_engines_of_a_failed_cell_join_another_within_15_s_and_return(start_fleet, roles):
    fleet = start_fleet(2, 2)
    fleet.stop(0, roles)
    fleet.run_for(15)
    assert fleet.list_shards("host-0") == [(0, 0), (1, 0)]
    fleet.stop_host("host-1")
    fleet.wait_for_calls(fleet.start_calls(fleet.list_program_ids((1, 0), 4)))
    assert 429 not in fleet.statuses
    fleet.start_host("host-1", 1, 2)
    fleet.start(0)
    fleet.run_for(SETTLE_S)
    assert (fleet.count_engines(), fleet.list_connected_cells("host-0")) == ([2, 2], {0})


def test_draining_host_finishes_the_calls_of_all_cells(start_fleet):
    fleet = start_fleet(1, 0)
    task = fleet.start_calls([fleet.list_program_ids((cell, 0), 1)[0] for cell in (0, 1)], 500)
    fleet.run_for(1)
    fleet.host_processes["host-0"].send_signal(signal.SIGTERM)
    fleet.wait_for_calls(task)
    fleet.run_for(1)
    assert not fleet.host_processes["host-0"].is_alive


def test_attempts_of_a_shared_engine_outlast_a_restart_of_all_schedulers(start_fleet):
    fleet = start_fleet(1, 0, 0)
    task = fleet.start_calls([fleet.list_program_ids((cell, 0), 1)[0] for cell in range(3)], 3000)
    fleet.run_for(2)
    fleet.stop(roles=["scheduler"])
    fleet.run_for(6)
    fleet.start(roles=["scheduler"])
    fleet.wait_for_calls(task)
    assert_single_attempts(fleet)


@pytest.mark.parametrize("start_fleet", ["simulated"], indirect=True)
@pytest.mark.parametrize("cell", [0, 1])
def test_attempts_run_exactly_while_their_own_shard_has_a_lease(start_fleet, cell):
    def list_service_us():
        now = host.clock.get_time()
        return [host._groups[c, 0].engines[0].get_work(now)[0].service_us for c in (0, 1)]

    fleet = start_fleet(1, 0)
    host = fleet.hosts["host-0"]
    task = fleet.start_calls([fleet.list_program_ids((c, 0), 1)[0] for c in (0, 1)], 10_000)
    fleet.run_for(2)
    with withhold_lease(host._groups[cell, 0]):
        fleet.run_for(HOST_LEASE_S)
        earlier_us = list_service_us()
        fleet.run_for(35)
        pairs = zip(earlier_us, list_service_us(), strict=True)
        assert [earlier == later for earlier, later in pairs] == [cell == 0, cell == 1]
    fleet.wait_for_calls(task)
    assert_single_attempts(fleet)


@pytest.mark.parametrize("seed", range(3))
def test_random_orders_and_lost_leases_repeat_no_call(start_fleet, seed):
    rng, fleet = random.Random(seed), start_fleet(3, 2, shard_count=2)
    shards, tasks, share_counts = [(0, 0), (0, 1), (1, 0), (1, 1)], [], set()
    for index in range(40):
        tasks.append(fleet.start_calls([f"p{index}"], rng.randrange(1, 400)))
        groups = [(h, group) for h in fleet.hosts.values() for group in h._groups.values()]
        for _, group in groups:
            for engine in group.engines:
                attach = AttachEngine(engine, rng.choice(shards), rng.random() < 0.5)
                group.attachment_commands.append(rng.choice([attach, DetachEngine(engine)]))
        with ExitStack() as stack:
            for _, group in rng.sample(groups, rng.randrange(len(groups))):
                stack.enter_context(withhold_lease(group))
            fleet.run_for(rng.choice([0.01, 0.3, 1, 5]))
        share_counts |= {sum(0 in g.engines for h, g in groups if h is host) for host, _ in groups}
    for task in tasks:
        fleet.wait_for_calls(task)
    assert_single_attempts(fleet)
    assert {1, 3} <= share_counts


def raise_epoch(fleet, cell):
    for _ in range(3):
        fleet.stop(cell, ["scheduler"])
        fleet.start(cell)
        fleet.run_for(6)


@pytest.mark.parametrize("start_fleet", ["simulated"], indirect=True)
def test_engine_leaves_a_removed_cell_and_serves_an_added_cell_without_a_host(start_fleet):
    fleet = start_fleet(1, 0)
    for cell_count in (1, 2):
        fleet.resize(cell_count)
    fleet.wait_for_calls(fleet.start_calls(PROGRAM_IDS))
    assert {shard[0] for _, shard, _ in fleet.dispatches} == {0, 2}
    assert fleet.list_shards("host-0") == [(0, 0), (2, 0)]


@pytest.mark.parametrize("start_fleet", ["simulated"], indirect=True)
def test_engine_serves_a_cell_again_that_was_restored_after_its_loan(start_fleet):
    fleet = start_fleet(1, 0)
    backup_path = fleet.back_up(1)
    raise_epoch(fleet, 1)
    fleet.start_host("host-1", 1)
    fleet.run_for(SETTLE_S)
    assert fleet.list_connected_cells("host-0") == {0}
    fleet.stop_host("host-1")
    fleet.stop(roles=["store", "scheduler", "gateway"])
    fleet.restore(1, backup_path)
    fleet.start(roles=["store", "gateway"])
    fleet.recover()
    fleet.wait_for_calls(fleet.start_calls(PROGRAM_IDS))


@pytest.mark.parametrize("start_fleet", ["servers"], indirect=True)
def test_backlog_of_one_shard_starves_no_other_shard_of_its_server(start_fleet):
    fleet = start_fleet(1, 0)
    backlog = fleet.start_calls(fleet.list_program_ids((0, 0), 80), 200)
    fleet.run_for(3)
    for program_id in fleet.list_program_ids((1, 0), 3):
        fleet.wait_for_calls(fleet.start_calls([program_id]))
    assert sum(shard == (0, 0) for _, shard, _ in fleet.dispatches) < 40
    fleet.wait_for_calls(backlog)


@pytest.mark.parametrize("start_fleet", ["servers"], indirect=True)
def test_one_shard_can_fill_all_slots_of_a_shared_server(start_fleet):
    fleet = start_fleet(1, 0, 0, 0)
    task = fleet.start_calls(fleet.list_program_ids((2, 0), 6), 500)
    fleet.run_for(1)
    assert len(fleet.dispatches) == 4
    fleet.wait_for_calls(task)


@pytest.mark.parametrize("start_fleet", ["servers"], indirect=True)
def test_token_count_is_answered_if_its_engine_has_left_the_shard(start_fleet, monkeypatch):
    async def count_slowly(_counter, command, _salt):
        host = fleet.hosts["host-0"]
        group = host._groups[0, 0]
        for order in (AttachEngine(0, (1, 0), True), DetachEngine(0)):
            now = host.clock.get_time()
            host._attachments.handle_command(group, order, host._links.slot_maps.current, now)
            host._update_groups(now)
            await asyncio.sleep(2)
        assert not group.engines
        return PromptCounted(command.engine, command.query_id, 7)

    fleet = start_fleet(1, 1)
    monkeypatch.setattr(TokenCounter, "answer_command", count_slowly)
    monkeypatch.setattr(ModelPlanner, "plan_orders", lambda *_: [])
    fleet.gateway_cell = 0
    body = {"model": "simulated", "messages": [{"role": "user", "content": "task"}]}
    request = Request("POST", "/v1/messages/count_tokens", {}, body)
    reply = fleet.run_command(HttpClient(fleet, "t", random.Random(1))._send_request(request))
    assert reply.body == {"input_tokens": 7}


@pytest.mark.parametrize("start_fleet", ["simulated"], indirect=True)
def test_host_of_a_cell_that_a_resize_has_not_added_yet_serves_the_others(start_fleet):
    fleet = start_fleet(0)
    fleet.apply_sizes(plan_cell_sizes(fleet.identity.cell_sizes, 2, 1, 2, None))
    fleet.start_host("host-1", 1, 2)
    fleet.wait_for_calls(fleet.start_calls(PROGRAM_IDS))
    fleet.resize(2)
    fleet.run_for(SETTLE_S)
    assert fleet.count_engines() == [1, 1]


def test_quiet_shard_admits_a_burst_while_its_shared_engine_has_free_slots(start_fleet):
    fleet = start_fleet(1, 0, 0, 0)
    fleet.start_calls(fleet.list_program_ids((0, 0), 100, "busy"), output_tokens=3000)
    fleet.run_for(2)
    fleet.start_calls(fleet.list_program_ids((3, 0), 40, "burst"))
    fleet.run_for(2)
    assert not fleet.statuses[429]
    assert fleet.fetch_status()["live_program_count"] == 140
