"""The turns of a conversation, and fleets with a shared KV store, in simulations and replays."""

import json

import httpx
import pytest
from msgspec.structs import replace

from plas.bench.live.chat import TOOL_TOKENS
from plas.bench.peers.engines import Fleet, deploy_engines
from plas.bench.simulator.fleet import simulate_fleet
from plas.bench.simulator.settings import EngineFailure, SimulationSettings, iterate_shard_programs
from plas.bench.simulator.shard import ShardSimulation
from plas.bench.traces.arrivals import copy_program
from plas.bench.traces.recording import convert_recording
from plas.bench.workload import PrefixPart, WorkloadCall, WorkloadProgram, write_workload
from plas.cli.record import Recorder
from plas.deploy.local import LocalCluster
from plas.gateway.compatible.programs import derive_root
from plas.protocol.routing import locate_program
from plas.protocol.settings import PolicySettings
from tests.bench import test_live_commands
from tests.bench.test_planning import run_command
from tests.bench.test_recorded_fleets import build_call

STOCK_CLIENTS = SimulationSettings(engine_count=4, sends_finish=False)


def build_turn(session, index, arrival_s, delay_s=0.0, history_tokens=5000):
    """Each turn repeats the history of the earlier ones, and makes three calls."""
    prefix = tuple(PrefixPart(f"{session}/{turn}", history_tokens) for turn in range(index + 1))
    calls = [
        WorkloadCall("c0", (), None, 0.0, 100, 10),
        WorkloadCall("c1", ("c0",), "c0", 0.0, 100, 10),
        WorkloadCall("c2", ("c1",), "c1", delay_s, 100, 10),
    ]
    return WorkloadProgram(f"{session}-{index}", "t", arrival_s, prefix, calls, session=session)


def write_turns(tmp_path, turns):
    write_workload(tmp_path / "turns.jsonl", sorted(turns, key=lambda turn: turn.arrival_s))
    return tmp_path / "turns.jsonl"


# The second turn of `b` arrives, and ends the program, while the first one is in a tool.
TURNS = [build_turn("a", 0, 0), build_turn("a", 1, 80), build_turn("b", 0, 0, 160)]
TURNS.append(build_turn("b", 1, 80))
CALL_COUNTS = [1, 3, 3, 5]


@pytest.mark.parametrize("sends_finish", [False, True])
def test_session_selects_the_shard_and_keeps_its_cache(tmp_path, sends_finish):
    turns = [build_turn(session, index, index) for session in "abcd" for index in range(8)]
    path, settings = write_turns(tmp_path, turns), replace(STOCK_CLIENTS, shard_count=4)
    settings = replace(settings, engine_count=8, sends_finish=sends_finish)
    for shard in range(4):
        for program in iterate_shard_programs(path, settings, shard):
            assert locate_program("t", program.session, 1, 4)[1] == shard
    outcomes = simulate_fleet(path, settings).outcomes
    assert len(outcomes) == len(turns) and all(outcome.finish_s for outcome in outcomes)
    assert all(item.prefill_tokens == item.minimum_prefill_tokens for item in outcomes)


def test_simulated_turn_ends_its_program_and_the_next_one_inherits_its_engine(tmp_path):
    simulation = ShardSimulation(write_turns(tmp_path, TURNS), STOCK_CLIENTS, 0)
    programs, admit_call = {}, simulation.shard.waiters.add_call_waiter

    def record_program(call, waiter, now):
        programs[call.program.program_id] = call.program
        admit_call(call, waiter, now)

    simulation.shard.waiters.add_call_waiter = record_program
    outcomes = simulation.run().outcomes
    assert sorted(program.record.call_count for program in programs.values()) == CALL_COUNTS
    assert all(program.record.has_ended for program in programs.values())
    assert [bool(item.inherited_engines) for item in programs.values()] == [0, 0, 1, 1]
    assert all(item.prefill_tokens == item.minimum_prefill_tokens for item in outcomes)


def test_gateway_infers_the_same_programs_from_a_replay(tmp_path):
    options = ("--engines", 2, "--time-scale", 20, *test_live_commands.PROCESS_ARGUMENTS)
    path = write_turns(tmp_path, TURNS)
    with LocalCluster(tmp_path / "data", *options) as cluster, httpx.Client() as client:
        recorder = Recorder(client, cluster.url)
        recorder.poll_shards()
        options = ("--url", cluster.url, "--api", "chat", "--no-finish")
        process = test_live_commands.run_command("replay", path, *options)
        assert process.returncode == 0, process.stderr
        recorder.poll_shards()
    programs = list(convert_recording(recorder.calls))
    assert sorted(len(program.calls) for program in programs) == CALL_COUNTS
    assert sorted(program.session for program in programs) == ["s0", "s0", "s1", "s1"]
    assert min(call.prompt_tokens for call in recorder.calls) == 5100 + TOOL_TOKENS == 5112


def test_recording_gives_no_session_to_programs_that_only_share_an_opening():
    root = derive_root("t", [])
    calls = [replace(build_call(0, 10), program_id=f"{root}~plas-{index}") for index in range(2)]
    assert [program.session for program in convert_recording(calls)] == [None, None]


def test_copy_of_a_conversation_has_its_own_session():
    assert copy_program(TURNS[0], ".1").session == "a.1"


@pytest.mark.parametrize("has_stock_engines", [False, True])
@pytest.mark.parametrize("policy", ["plas", "fcfs", "thunderagent"])
def test_only_flash_keeps_histories_that_exceed_host_memory(tmp_path, policy, has_stock_engines):
    turns = [
        build_turn(f"s{number}", index, 1000 * index + 4 * number, history_tokens=100_000)
        for number in range(150)
        for index in range(2)
    ]
    path = write_turns(tmp_path, turns)
    settings = replace(
        STOCK_CLIENTS,
        engine_count=2,
        has_stock_engines=has_stock_engines,
        policy=PolicySettings(name=policy),
    )
    ratios = {}
    for preset in ("shared-cache", "shared-cache-ssd"):
        outcomes = simulate_fleet(path, replace(settings, engine_preset=preset)).outcomes
        assert all(outcome.finish_s for outcome in outcomes)
        minimum_tokens = sum(outcome.minimum_prefill_tokens for outcome in outcomes)
        ratios[preset] = sum(outcome.prefill_tokens for outcome in outcomes) / minimum_tokens
    assert ratios["shared-cache-ssd"] == pytest.approx(1, abs=0.001)
    assert ratios["shared-cache"] > 1.1


@pytest.mark.parametrize(("preset", "is_evicted"), [("small-cache", True), ("tiered-cache", False)])
def test_adapter_learns_of_host_memory_from_the_events(tmp_path, preset, is_evicted):
    turns = [build_turn(f"s{number}", 0, 5 * number, 200, 100_000) for number in range(20)]
    settings = SimulationSettings(engine_count=1, engine_preset=preset, has_stock_engines=True)
    simulation = ShardSimulation(write_turns(tmp_path, turns), settings, 0)
    [pool], evicted = simulation.shard.pools, []
    pool.policy._contexts.record_eviction = lambda load, owner: evicted.append(owner)
    simulation.run()
    assert bool(evicted) == is_evicted


def test_failed_engines_leave_the_store_until_they_restart(tmp_path):
    path = write_turns(tmp_path, [build_turn("a", 0, 0, 200)])
    failures = (EngineFailure(40, 60, 0.5),)
    settings = replace(STOCK_CLIENTS, engine_preset="shared-cache", engine_failures=failures)
    simulation, capacities = ShardSimulation(path, settings, 0), []
    memory = simulation.group.engines[0].scheduler.loader.store.memory
    simulation.run(lambda _: capacities.append(memory.capacity_tokens // 5_900_000))
    assert capacities[:4] == [4, 2, 2, 4]


def test_sweep_runs_stock_engines_and_clients(tmp_path):
    options = ("--engine-presets", "shared-cache", "--stock-engines", "--no-finish", "--engines", 2)
    options += ("--policies", "plas", "--output-dir", tmp_path / "runs")
    assert run_command("sweep", write_turns(tmp_path, TURNS), *options) == 0
    [report] = (json.loads(path.read_text()) for path in (tmp_path / "runs").iterdir())
    assert report["settings"]["has_stock_engines"] and not report["settings"]["sends_finish"]


@pytest.mark.parametrize(
    ("preset", "expected_tokens"), [("tiered-cache", 0), ("shared-cache", 9999)]
)
def test_standalone_engines_share_a_store(tmp_path, preset, expected_tokens):
    body = {"messages": [{"role": "user", "content": "x" * 40_000}], "max_tokens": 1}
    with deploy_engines(Fleet(2, preset, 10.0, engine_host_count=2), tmp_path) as engines:
        replies = [httpx.post(f"{url}/v1/chat/completions", json=body) for url in engines.urls]
    assert replies[1].json()["usage"]["prompt_tokens_details"]["cached_tokens"] == expected_tokens
