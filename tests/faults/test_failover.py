"""Scheduler failovers, with real processes."""

import asyncio
import signal

from plas.bench.chaos.nodes import wait_until
from plas.protocol import rpc
from plas.protocol.base import Reply
from plas.protocol.calls import Error, GetCall, GetProgram, GetResults
from plas.protocol.wire import Announcement, FromScheduler, Ping
from plas.runtime.config import load_config
from plas.runtime.security import build_credentials


def test_failover_adopts_running_calls_and_reruns_none(start_fleet):
    fleet = start_fleet("--time-scale", 4)
    client = fleet.client
    program_ids = [f"program-{index}" for index in range(8)]
    owner, epoch = fleet.get_owner(), fleet.get_epoch()
    for program_id in program_ids:
        client.submit_call(program_id, "call", fleet.build_request(3000))
    fleet.wait_for_output(program_ids[-1], "call")

    with fleet.nodes.suspend_restarts():
        owner.kill()
        for program_id in program_ids:
            assert client.wait_for_call(program_id, "call").status == "completed"
        assert fleet.get_epoch() > epoch
        assert fleet.nodes.fetch_status()["counters"]["attempts_adopted"] > 0

    for program_id in program_ids:
        assert [line.attempt for line in fleet.read_attempts(program_id)["call"]] == [1]
        assert fleet.get_service_us(program_id) == fleet.measure_work_us(program_id)


def test_long_program_keeps_its_exact_total_through_failovers_and_idleness(start_fleet, tmp_path):
    config_path = tmp_path / "settings.toml"
    config_path.write_text("[policy]\nidle_timeout_s = 40.0\n")
    fleet = start_fleet("--time-scale", 20, "--config", config_path)

    def wait_for_idleness():
        wait_until(
            lambda: fleet.nodes.fetch_status()["live_program_count"] == 0, "the program is idle"
        )

    def kill_owner_of_idle_program():
        wait_for_idleness()
        fleet.get_owner().kill()

    faults = {
        50: lambda: fleet.get_owner().kill(),
        100: wait_for_idleness,
        150: lambda: fleet.get_owner().send_signal(signal.SIGSTOP),
        151: fleet.resume_nodes,
        200: kill_owner_of_idle_program,
    }
    first_epoch = fleet.get_epoch()
    for index in range(250):
        parent = f"call-{index - 1}" if index else None
        if index in faults:
            faults[index]()
            assert fleet.get_service_us("program") == fleet.measure_work_us("program")
        call = fleet.client.run_call("program", f"call-{index}", fleet.build_request(8, parent))
        assert (call.status, call.sequence) == ("completed", index + 1)

    assert fleet.get_epoch() >= first_epoch + 3
    assert fleet.client.get_program("program").call_count == 250
    assert [len(lines) for lines in fleet.read_attempts("program").values()] == [1] * 250
    assert fleet.get_service_us("program") == fleet.measure_work_us("program")


def test_paused_former_owner_answers_no_read_from_its_old_state(start_fleet):
    fleet = start_fleet("--time-scale", 10)
    client = fleet.client
    client.run_call("program", "a", fleet.build_request(20))
    owner = fleet.get_owner()
    credentials = build_credentials(load_config(fleet.cluster.config_path), 0)
    requests = [
        GetProgram(1, 0, "default", "program"),
        GetCall(2, 0, "default", "program", "b"),
        GetResults(3, 0, "default", "program", 1, 10),
    ]

    async def read_from_former_owner():
        inbox = asyncio.Queue()

        def receive(_connection, messages):
            for message in messages:
                inbox.put_nowait(message)

        async def collect_replies(is_last):
            messages = [await inbox.get()]
            while not is_last(messages[-1]):
                connection.send(Ping())
                messages.append(await inbox.get())
            return [message for message in messages if isinstance(message, Reply)]

        connection = await rpc.connect(
            owner.address, credentials, FromScheduler, receive, lambda _: None
        )
        connection.send(requests[0])
        (state,) = await collect_replies(lambda message: isinstance(message, Reply))
        assert state.call_count == 1
        owner.send_signal(signal.SIGSTOP)
        await asyncio.to_thread(client.run_call, "program", "b", fleet.build_request(20, "a"))
        # The requests wait in the socket, so the former owner reads them before it hears the store.
        connection.send_now(list(requests))
        owner.send_signal(signal.SIGCONT)
        replies = await collect_replies(lambda m: isinstance(m, Announcement) and not m.epochs)
        connection.send(GetProgram(4, 0, "default", "program"))
        replies += await collect_replies(lambda m: isinstance(m, Reply) and m.request_id == 4)
        connection.close()
        await asyncio.sleep(0)
        return replies

    # A fenced owner may also drop a request, because gateways resend to the next owner.
    replies = asyncio.run(read_from_former_owner())
    assert {isinstance(reply, Error) and reply.code for reply in replies} == {"not_owner"}
