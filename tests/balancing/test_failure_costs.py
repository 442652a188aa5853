"""What failures cost the streams on real servers, in a whole fleet on virtual time."""

import asyncio
import json
from dataclasses import dataclass, field
from itertools import pairwise

import pytest

from plas.protocol.settings import STARTED_STREAM_TIMEOUT_S, STREAM_HOST_TIMEOUT_S
from tests.balancing.virtual_fleet import run_virtual_fleet
from tests.fault_simulation.fleet.event_loop import Process

OUTPUT_TOKENS = 1500
"""They take about 12 s, and differ in each run."""
TARGETS = ["server", "host"]


@dataclass
class Reply:
    times: list = field(default_factory=list)
    """When each piece of text arrived."""
    text: str = ""
    error_code: str | None = None
    ended_at: float | None = None


@pytest.fixture
def fleet(request, tmp_path):
    """Calls start on `host-0`, until `start_spare_host`."""
    with run_virtual_fleet(tmp_path, getattr(request, "param", 1), has_servers=True) as fleet:
        fleet.start_host("host-0", 0)
        fleet.run_for(8)
        processes = fleet.simulation.processes
        [server] = (process for process in processes if process.name.startswith("server-"))
        fleet.targets = {"server": server, "host": fleet.host_processes["host-0"]}
        yield fleet


def start_stream(fleet, call_id=None, program_id=None, **fields):
    async def read_stream():
        reader, writer = await asyncio.open_connection("localhost", fleet.list_gateway_ports()[0])
        body = {"messages": [{"role": "user", "content": "task"}], "stream": True, **fields}
        body = json.dumps({"max_tokens": OUTPUT_TOKENS, "ignore_eos": True} | body)
        head = f"X-Call-Id: {call_id}\r\n" if call_id else ""
        head += f"X-Program-Id: {program_id}\r\nX-Tenant-Id: t\r\n" if program_id else ""
        head += f"Host: localhost\r\nContent-Length: {len(body)}\r\n"
        writer.write(f"POST /v1/chat/completions HTTP/1.0\r\n{head}\r\n{body}".encode())
        async for line in reader:
            event = json.loads(line[6:]) if line.startswith(b"data: {") else {}
            if "error" in event or line.startswith(b"data: [DONE]"):
                reply.error_code = event.get("error", {}).get("code")
                reply.ended_at = fleet.simulation.now
            for choice in event.get("choices", ()):
                if text := choice["delta"].get("content"):
                    reply.text += text
                    reply.times.append(fleet.simulation.now)

    reply = Reply()
    Process(fleet.simulation, "client").start(read_stream())
    return reply


def start_spare_host(fleet):
    fleet.run_for(0.5)
    fleet.start_host("host-1", 0)
    fleet.run_for(5)


def wait_for_end(fleet, reply):
    fleet.simulation.run_until(lambda: reply.ended_at, 100, "the stream did not end")


def assert_complete(fleet, reply, output_tokens=OUTPUT_TOKENS):
    wait_for_end(fleet, reply)
    assert (reply.error_code, len(reply.text)) == (None, 4 * output_tokens)


def isolate_process(fleet, process, fault, duration_s):
    if fault == "pause":
        process.pause(duration_s)
        return
    simulation, name = fleet.simulation, process.name
    others = {other.name for other in simulation.processes} - {name}
    simulation.sockets.blocked |= {(name, other) for other in others}
    simulation.sockets.blocked |= {(other, name) for other in others}
    simulation.call_at(simulation.now + duration_s, simulation.sockets.blocked.clear)


@pytest.mark.parametrize("target", TARGETS)
@pytest.mark.parametrize("call_id", [None, "c0"])
def test_crash_ends_a_sampled_stream_at_once_and_retries_only_a_call_with_an_id(
    fleet, target, call_id
):
    reply = start_stream(fleet, call_id)
    start_spare_host(fleet)
    fleet.targets[target].kill()
    killed_at = fleet.simulation.now
    wait_for_end(fleet, reply)
    assert reply.error_code == "stream_diverged" and reply.ended_at - killed_at < 3
    fleet.run_for(3)
    assert len(fleet.dispatches) == (2 if call_id else 1)
    assert_complete(fleet, start_stream(fleet, call_id))
    assert len(fleet.dispatches) == 2


@pytest.mark.parametrize("target", TARGETS)
def test_stream_ends_at_once_although_no_other_server_has_a_slot(fleet, target):
    reply = start_stream(fleet, "c0")
    start_spare_host(fleet)
    for index in range(7):
        start_stream(fleet, user=str(index))
    fleet.run_for(1)
    fleet.targets[target].kill()
    fleet.run_for(3)
    assert reply.error_code == "stream_diverged"


@pytest.mark.parametrize("fields", [{"temperature": 0}, {"top_k": 1}, {"seed": 0}])
def test_deterministic_stream_is_retried(fleet, fields):
    start_stream(fleet, **fields)
    start_spare_host(fleet)
    fleet.targets["server"].kill()
    fleet.run_for(3)
    assert [host for host, _, _ in fleet.dispatches] == ["host-0", "host-1"]


@pytest.mark.parametrize("target", TARGETS)
@pytest.mark.parametrize("fault", ["pause", "cut"])
def test_stream_outlasts_a_silence_from_which_other_calls_move(fleet, target, fault):
    reply, task = start_stream(fleet), fleet.start_calls(["p"], OUTPUT_TOKENS)
    start_spare_host(fleet)
    isolate_process(fleet, fleet.targets[target], fault, 20)
    fleet.run_for(16 if target == "server" else 5)
    assert [(host, item.is_streaming) for host, _, item in fleet.dispatches[2:]] == [
        ("host-1", False)
    ]
    assert_complete(fleet, reply)
    fleet.wait_for_calls(task)
    fleet.run_for(20)
    assert (len(fleet.dispatches), fleet.count_engines()) == (3, [2])


@pytest.mark.parametrize("target", TARGETS)
@pytest.mark.parametrize("fault", ["pause", "cut"])
def test_stream_waits_no_longer_than_its_timeout(fleet, target, fault):
    reply = start_stream(fleet)
    start_spare_host(fleet)
    isolate_process(fleet, fleet.targets[target], fault, 40)
    wait_for_end(fleet, reply)
    assert reply.error_code == "stream_diverged"
    timeout_s = STARTED_STREAM_TIMEOUT_S if target == "server" else STREAM_HOST_TIMEOUT_S
    assert reply.ended_at - reply.times[-1] == pytest.approx(timeout_s, abs=1)
    fleet.run_for(20)
    assert (len(fleet.dispatches), fleet.count_engines()) == (1, [2])


def test_call_leaves_a_silent_host_when_its_stream_has_left(fleet):
    start_stream(fleet, "c0")
    client = fleet.simulation.processes[-1]
    start_spare_host(fleet)
    fleet.targets["host"].pause(1000)
    fleet.run_for(8)
    assert len(fleet.dispatches) == 1
    client.kill()
    fleet.run_for(2)
    assert len(fleet.dispatches) == 2


@pytest.mark.parametrize("fleet", [1, 2], indirect=True)
@pytest.mark.parametrize("fault", ["kill", "pause", "cut"])
@pytest.mark.parametrize("output_tokens", [200, 6000])
def test_stream_runs_to_its_last_token_without_the_store(fleet, fault, output_tokens):
    """With a second cell, the server also joins that one during the outage."""
    [program_id] = fleet.list_program_ids((0, 0), 1)
    reply = start_stream(fleet, program_id=program_id, max_tokens=output_tokens)
    fleet.run_for(1)
    [store] = (fleet.processes[spec.name] for spec in fleet.list_specs(0, ["store"]))
    store.kill() if fault == "kill" else isolate_process(fleet, store, fault, 60)
    fleet.run_for(59)
    assert (len(reply.text), reply.ended_at) == (4 * output_tokens, None)
    assert max(end - start for start, end in pairwise(reply.times)) < 1
    if fault == "kill":
        fleet.start(0, ["store"])
    assert_complete(fleet, reply, output_tokens)
    assert len(fleet.dispatches) == 1
