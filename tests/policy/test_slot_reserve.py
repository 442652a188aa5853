"""Placement gives a server's reserved slots only to the calls that can use them."""

from plas.protocol.engines import EngineStatus
from tests.policy.policy_harness import PlasFleet


def build_fleet(stream_count):
    fleet = PlasFleet(0)
    fleet.engines = [fleet.add_engine(0, max_num_seqs=8, can_preempt=False)]
    return fleet, [
        fleet.submit_call(f"p{index}", 5000, is_long_stream=True) for index in range(stream_count)
    ]


def report_status(fleet, **fields):
    fleet.policy.update_engine(fleet.engines[0], EngineStatus(0, 0, 7, 0, **fields), fleet.now)
    fleet.run_pass(fleet.now)


def test_excluded_stream_goes_to_another_server_despite_its_cache():
    fleet, calls = build_fleet(8)
    fleet.finish_call(calls[0])
    fleet.add_engine(1, max_num_seqs=8, can_preempt=False)
    report_status(fleet, excluded_tenants=("t",))
    assert fleet.get_engine_index(fleet.submit_call("p0", 10, calls[0], is_long_stream=True)) == 1


def test_excluded_streams_in_the_adapter_and_in_the_queue_delay_no_other_call():
    fleet, calls = build_fleet(12)
    call = fleet.submit_call("short", 5000)
    report_status(fleet, excluded_tenants=("t",), excluded_count=1)
    assert [fleet.get_engine_index(item) for item in (*calls[8:], call)] == [None] * 4 + [0]


def test_queued_stream_starts_when_the_exclusion_ends():
    fleet, calls = build_fleet(7)
    report_status(fleet, excluded_tenants=("t",))
    call = fleet.submit_call("next", 5000, is_long_stream=True)
    fleet.finish_call(calls[0])
    fleet.run_pass(fleet.now)
    assert fleet.get_engine_index(call) is None
    report_status(fleet)
    assert fleet.get_engine_index(call) == 0
