"""The layout, the workload and the simulated store of the target fleet's benchmark."""

from collections import Counter
from pathlib import Path

import msgspec
import pytest

from plas.bench.outcomes import compute_program_cost
from plas.bench.workload import (
    PrefixPart,
    WorkloadCall,
    WorkloadProgram,
    validate_calls,
    write_workload,
)
from plas.protocol.chat import ChatMessage, build_message_segment
from plas.protocol.segments import count_tokens
from scripts.target_fleet.agent import CallRecord, encode_turns
from scripts.target_fleet.check import select_program_lines
from scripts.target_fleet.hops import build_timelines, divide_path
from scripts.target_fleet.layout import MODEL_SHARES, RELAY_PORT, ZONE_COUNT, Layout
from scripts.target_fleet.machine import build_proxy_config
from scripts.target_fleet.servers import DirectedStore, Directive
from scripts.target_fleet.stalls import RequestTrace, StallTrace, divide_stall, summarize_stalls
from scripts.target_fleet.tracing import TraceRecord
from scripts.target_fleet.workload import RESUMED_SUFFIX, Run, list_live_programs, sample_programs

HOSTS = [f"host{index}" for index in range(6)]
LAYOUT = Layout("host0", HOSTS[:3], *[HOSTS] * 4, 4000, 3, 12, 9, 36, 54, 37, 9, 1.0)


@pytest.fixture
def run(tmp_path):
    calls = [WorkloadCall("c0", (), None, 0.0, 20_000, 500)]
    calls += [WorkloadCall(f"c{n + 1}", (f"c{n}",), f"c{n}", 20.0, 2000, 500) for n in range(9)]
    program = WorkloadProgram("p", "a", 0.0, (PrefixPart("tools", 5000),), calls)
    write_workload(path := tmp_path / "conversations.jsonl", [program])
    return Run("peak", str(path), 0.1, 1, 2100.0, 300.0, 30.0, None, 0.0)


def test_each_zone_has_a_third_of_each_cell_and_model():
    hosts = LAYOUT.list_engine_hosts()
    counts = Counter(
        (HOSTS.index(host.host) % ZONE_COUNT, host.cell, model)
        for host in hosts
        for model in host.models
    )
    assert counts.total() == 4000
    for (_, _, model), count in counts.items():
        assert count == pytest.approx(MODEL_SHARES[model] * 4000 / 9, rel=0.15)
    schedulers = Counter(
        (HOSTS.index(item.host) % ZONE_COUNT, item.cell) for item in LAYOUT.list_schedulers()
    )
    assert list(schedulers.values()) == [3] * 9


def test_each_shard_starts_with_one_engine_host_in_each_zone():
    counts = Counter(
        (host.cell, (host.first_engine_index + index) // 37 % 12, host.port)
        for host in LAYOUT.list_engine_hosts()
        for index in range(len(host.models))
    )
    shards = [
        (cell, shard, port % ZONE_COUNT) for (cell, shard, port), n in counts.items() if n > 30
    ]
    assert len(shards) == len(set(shards)) == 3 * 12 * ZONE_COUNT


def test_proxy_configuration_has_every_gateway():
    text = build_proxy_config(LAYOUT, 7002)
    for gateway in LAYOUT.list_gateways():
        assert text.count(f"server gateway {gateway.get_address()}\n") == 1
        assert text.count(f"abns@host0-7002-gateway-{gateway.port}") == 3


def test_programs_offer_the_load_and_swing_threefold(run):
    programs = [p for p in sample_programs(LAYOUT, run, 0) if p.arrival_s >= 2400]
    service_s = sum(compute_program_cost(program).service_s for program in programs)
    assert service_s / 2400 == pytest.approx(0.1 * 4000 / 54, rel=0.05)
    counts = Counter(int(program.arrival_s - 2400) // 240 for program in programs)
    assert (counts[7] + counts[8]) / (counts[0] + counts[1]) == pytest.approx(3, rel=0.2)


def test_resumed_program_keeps_the_prompt_sizes_of_its_remaining_calls(run):
    programs, _ = list_live_programs(LAYOUT, run, 0)
    resumed = [program for program in programs if program.program_id.endswith(RESUMED_SUFFIX)]
    assert len({len(program.calls) for program in resumed}) > 5
    for program in resumed:
        validate_calls(program)
        first_call = program.calls[0]
        context_tokens = sum(part.tokens for part in program.get_call_prefix(first_call))
        assert context_tokens == 25_500 + 2500 * (9 - len(program.calls))
        assert 0 <= program.arrival_s < 60


@pytest.mark.parametrize("token_count", [1, 54, 3599, 3600, 100_001])
def test_earlier_turns_have_the_tokens_of_their_prefix_part(token_count):
    messages = [msgspec.json.decode(m, type=ChatMessage) for m in encode_turns("k", token_count)]
    assert count_tokens(b"".join(map(build_message_segment, messages))) == token_count


def test_store_loads_only_what_the_directive_states():
    store = DirectedStore()
    for prompt, is_in_flash in ((b"recent", 0), (b"old", 1)):
        text = Directive(10, 1, 90_000, is_in_flash).format_text() + "text"
        store.directives[prompt] = Directive.parse_text(text)
    [(end_tokens, memory_s)], [(_, flash_s)] = (store.list_loads(p, 0) for p in store.directives)
    assert (end_tokens, flash_s / memory_s) == (90_000, pytest.approx(87 / 25, rel=0.05))
    assert store.list_loads(b"recent", 90_000) == store.list_loads(b"unknown", 0) == []


@pytest.mark.parametrize(
    ("sent_s", "attempt_times_s", "expected_parts_s"),
    [
        (130, (137, 140, 142, 149), [10, 32, 6, 3, 2, 7]),  # It was resent after the outage.
        (80, (80, 120, 120, 125), [10, 25, 0, 20, 0, 5]),  # It ran while its gateway was lost.
        (80, (140, 140, 140, 149), [10, 41, 0, 0, 0, 9]),  # Its first attempt was on a lost host.
        (70, (70, 70, 70, 75), [10, 50, 0, 0, 0, 0]),  # It had output before the stall.
    ],
)
def test_stall_is_divided_among_its_causes(sent_s, attempt_times_s, expected_parts_s):
    stall = StallTrace(90, 150, [RequestTrace(sent_s)], attempt_times_s, max_wait_s=18)
    assert list(divide_stall(stall, loss_s=100).values()) == expected_parts_s


@pytest.mark.parametrize(("responded_s", "outage_s"), [(112, 13), (135, 23), (141, 38)])
def test_wait_in_a_full_server_behind_a_surviving_gateway_is_no_outage(responded_s, outage_s):
    request = RequestTrace(102, responded_s=responded_s)
    stall = StallTrace(102, 141, [request], (140, 140, 140, 141), max_wait_s=39)
    parts_s = divide_stall(stall, loss_s=100)
    assert (parts_s["outage"], parts_s["returned_attempts"]) == (outage_s, 38 - outage_s)


def test_summary_lists_a_long_stall_in_earlier_attempts_first():
    request = RequestTrace(101, responded_s=111)
    blocked = StallTrace(101, 202, [request], (201, 201, 201, 202), max_wait_s=101)
    resent = StallTrace(100, 126, [RequestTrace(125)], (125, 125, 125, 126))
    summary = summarize_stalls([resent, blocked], loss_s=100)
    assert [parts["returned_attempts"] for parts, _ in summary["longest_outages"]] == [86, 0]
    assert summary["outages_with_returned_attempts_over_limit"] == 1


def test_proxy_passes_only_the_relay_path_to_the_relays():
    text = build_proxy_config(LAYOUT, 7002)
    frontend = text.partition("\nfrontend site\n")[2].partition("\nbackend ")[0]
    assert "use_backend relay if { path_beg /relay/ }" in frontend
    assert "option dontlog-normal" in frontend
    assert all(f" {host}:{RELAY_PORT}\n" in text for host in LAYOUT.gateways)


def test_hops_of_a_resubmitted_call_do_not_depend_on_the_clocks():
    events_by_name = {
        "gateway-1": {"in.Request": [1], "out.Submit": [3, 10], "in.Error": [9]},
        "scheduler-1": {"in.Submit": [4, 12], "out.Error": [8], "out.Dispatch": [120]},
        "engine-1": {"in.Dispatch": [123], "out.Finished": [330]},
    }
    events_by_name["scheduler-1"] |= {"in.Finished": [331], "out.CallState": [338]}
    events_by_name["gateway-1"]["in.CallState"] = [340]
    traces, offsets = {}, {}
    for offset_s, (name, times_by_label) in enumerate(events_by_name.items(), 7):
        events = [("c", k, t + offset_s) for k, times in times_by_label.items() for t in times]
        traces[name, name] = [TraceRecord(events=events)]
        offsets[name] = lambda _, offset_s=offset_s: offset_s
    call = CallRecord(*[0] * len(CallRecord._fields))._replace(
        total_s=341, shard_queue_s=100, server_arrival_s=125, server_total_s=200
    )
    assert divide_path(call, 0, build_timelines(traces, offsets)["c"]) == {
        "transit_request": 1,
        "gateway": 3,
        "transit_submits": 4,
        "scheduler_before_dispatch": 12,
        "transit_prompt": 0,
        "earlier_attempts": 0,
        "transit_dispatch": 3,
        "host_before_server": 2,
        "host_after_stream": 5,
        "transit_result": 1,
        "scheduler_result": 7,
        "transit_call_state": 2,
        "transit_response": 1,
    }


def test_evidence_has_only_the_lines_of_reported_programs(tmp_path):
    (path := tmp_path / "ledger").write_text('{"program_id":"a"}\n{"program_id":"ab"}\n{}\n')
    assert select_program_lines([path], {"a"}) == b'ledger {"program_id":"a"}\n'


def test_resumed_call_extends_the_prefix_from_which_its_chain_has_restarted(run):
    calls = [WorkloadCall("c0", (), None, 0.0, 1000, 500)]
    calls += [WorkloadCall("c1", ("c0",), None, 20.0, 3000, 500, prefix=(PrefixPart("new", 70),))]
    calls += [WorkloadCall("c2", ("c1",), "c1", 200.0, 2000, 500)]
    program = WorkloadProgram("p", "a", 0.0, (PrefixPart("tools", 5000),), calls)
    write_workload(Path(run.conversations_path), [program])
    programs, _ = list_live_programs(LAYOUT, run, 0)
    prefixes = [item.calls[0].prefix for item in programs if item.calls[0].call_id == "c2"]
    assert {tuple(part.tokens for part in prefix) for prefix in prefixes} == {(70, 3500)}
