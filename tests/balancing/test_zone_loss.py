"""A scheduler, a gateway, an engine host and its servers fail together, on virtual time."""

from itertools import product

import pytest

from plas.protocol.settings import STREAM_HOST_TIMEOUT_S
from tests.balancing.test_failure_costs import assert_complete, start_stream, wait_for_end
from tests.balancing.virtual_fleet import run_virtual_fleet

STORE_FAILOVER_S = 4


@pytest.fixture
def fleet(request, tmp_path):
    """`streams` run in the zone, and their clients use a gateway outside it."""
    with run_virtual_fleet(tmp_path, 1, has_servers=True) as fleet:
        fleet.start_host("host-0", 0)
        fleet.run_for(8)
        owner = fleet.fetch_status()["shards"][0]["owner"]
        fleet.zone = [fleet.processes[name] for name in (owner, "gateway-1")] + [
            process
            for process in fleet.simulation.processes
            if process.name.startswith(("host-", "server-"))
        ]
        ports = fleet.list_gateway_ports()[:1]
        fleet.list_gateway_ports = lambda: ports
        call_id = getattr(request, "param", None)
        fleet.streams = [
            start_stream(fleet, call_id, call_id and f"p{index}", user=str(index))
            for index in range(2)
        ]
        fleet.unstreamed_call = fleet.start_calls(["unstreamed"], 1500)
        fleet.run_for(0.5)
        fleet.start_host("host-1", 0)
        fleet.run_for(5)
        yield fleet


def lose_zone(fleet, fault, duration_s=1000):
    """The zone also has the store's primary, whose failover looks like a pause."""
    fleet.list_processes("store")[0].pause(STORE_FAILOVER_S)
    if fault == "kill":
        for process in fleet.zone:
            process.kill()
    else:
        isolate_zone(fleet, duration_s)


def isolate_zone(fleet, duration_s):
    simulation = fleet.simulation
    inside = {process.name for process in fleet.zone}
    outside = {process.name for process in simulation.processes} - inside
    simulation.sockets.blocked |= {*product(inside, outside), *product(outside, inside)}
    simulation.call_at(simulation.now + duration_s, simulation.sockets.blocked.clear)


def count_streamed_attempts(fleet):
    return sum(dispatch.is_streaming for _, _, dispatch in fleet.dispatches)


@pytest.mark.parametrize(("fault", "timeout_s"), [("kill", 13), ("cut", STREAM_HOST_TIMEOUT_S + 1)])
def test_streams_of_a_lost_zone_end_in_time_and_do_not_run_again(fleet, fault, timeout_s):
    lose_zone(fleet, fault)
    lost_at, new_stream = fleet.simulation.now, start_stream(fleet)
    for stream in fleet.streams:
        wait_for_end(fleet, stream)
        assert stream.error_code == "stream_diverged" and stream.ended_at - lost_at < timeout_s
    assert_complete(fleet, new_stream)
    assert new_stream.times[0] - lost_at < STORE_FAILOVER_S + 5
    fleet.wait_for_calls(fleet.unstreamed_call)
    assert count_streamed_attempts(fleet) == 3


@pytest.mark.parametrize("has_owner", [False, True])
@pytest.mark.parametrize("store_outage_s", [0, 4, 10])
def test_timeout_of_streams_counts_from_the_start_of_a_partition(fleet, has_owner, store_outage_s):
    if not has_owner:
        del fleet.zone[0]
    fleet.list_processes("store")[0].pause(store_outage_s)
    isolate_zone(fleet, 1000)
    lost_at = fleet.simulation.now
    for stream in fleet.streams:
        wait_for_end(fleet, stream)
        assert stream.ended_at - lost_at == pytest.approx(STREAM_HOST_TIMEOUT_S, abs=1)


@pytest.mark.parametrize("store_outage_s", [0, STORE_FAILOVER_S])
def test_streams_outlast_a_short_partition_of_their_zone(fleet, store_outage_s):
    fleet.list_processes("store")[0].pause(store_outage_s)
    isolate_zone(fleet, 20)
    for stream in fleet.streams:
        assert_complete(fleet, stream)
    fleet.wait_for_calls(fleet.unstreamed_call)
    assert count_streamed_attempts(fleet) == 2


@pytest.mark.parametrize("fleet", [None, "c0"], indirect=True)
@pytest.mark.parametrize("has_owner", [False, True])
def test_streams_outlast_a_short_partition_that_includes_their_gateway(fleet, has_owner):
    fleet.zone[1] = fleet.processes["gateway-0"]
    if not has_owner:
        del fleet.zone[0]
    lose_zone(fleet, "cut", 20)
    for stream in fleet.streams:
        assert_complete(fleet, stream)
    fleet.wait_for_calls(fleet.unstreamed_call)
    assert count_streamed_attempts(fleet) == 2


@pytest.mark.parametrize("duration_s", [3, 4, 5, 6, 7])
def test_owner_that_hears_only_its_own_zone_loses_no_other_host(fleet, duration_s):
    """The store stays silent for the other scheduler too, so the owner keeps its shard."""
    fleet.zone = [fleet.zone[0], fleet.zone[1], fleet.host_processes["host-1"]]
    fleet.list_processes("store")[0].pause(duration_s)
    dispatch_count = len(fleet.dispatches)
    isolate_zone(fleet, duration_s)
    fleet.wait_for_calls(fleet.unstreamed_call)
    assert len(fleet.dispatches) == dispatch_count


def test_streams_wait_for_a_paused_host_although_their_owner_crashes(fleet):
    fleet.host_processes["host-0"].pause(15)
    fleet.zone[0].kill()
    for stream in fleet.streams:
        assert_complete(fleet, stream)
    assert count_streamed_attempts(fleet) == 2


@pytest.mark.parametrize("fleet", ["c0"], indirect=True)
def test_stream_with_a_dependent_outlasts_a_partition_that_includes_its_gateway(fleet):
    follow_up = fleet.start_calls(["p0"], call_id="c1", parent="c0")
    fleet.run_for(0.5)
    fleet.zone[:2] = [fleet.processes["gateway-0"]]
    lose_zone(fleet, "cut", 20)
    for stream in fleet.streams:
        assert_complete(fleet, stream)
    fleet.wait_for_calls(follow_up)
    assert count_streamed_attempts(fleet) == 2


def test_partition_of_a_standby_does_not_count_as_the_silence_of_a_host(fleet):
    owner, host = fleet.zone[0], fleet.host_processes["host-1"]
    streams = [start_stream(fleet, max_tokens=5000, user=f"long-{index}") for index in range(2)]
    fleet.zone = [process for process in fleet.list_processes("scheduler") if process is not owner]
    isolate_zone(fleet, 1000)
    fleet.run_for(20)
    fleet.simulation.sockets.blocked.clear()
    fleet.zone = [host]
    isolate_zone(fleet, 15)
    fleet.run_for(2)
    owner.kill()
    for stream in streams:
        assert_complete(fleet, stream, 5000)
