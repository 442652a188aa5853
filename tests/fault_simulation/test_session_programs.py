"""Explicit programs that begin in a session, in whole fleets on virtual time."""

import asyncio
import json
import random
from functools import partial
from itertools import product

import pytest

from plas.admin import forwarding
from plas.admin.resize import Coordinator
from plas.gateway.owners import Owners
from plas.protocol.routing import locate_program
from plas.scheduler.core.programs import restore_dormant_program
from plas.store.interface import ProgramStatus, StoredProgram
from tests.fault_simulation.fleet import checks
from tests.fault_simulation.fleet.event_loop import Process
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.fleet.http_client import HttpClient
from tests.fault_simulation.test_cell_outage import start_request
from tests.fault_simulation.test_stale_stores import start_fleet

__all__ = ["start_fleet"]

APIS = ("native", "chat", "responses")


def list_names(prefix, cell):
    """Return IDs whose slots belong to `cell` of 2."""
    names = (f"{prefix}{index}" for index in range(100))
    return [name for name in names if locate_program("t", name, 2, 1)[0] == cell]


SESSION, OTHER_SESSION = list_names("s", 1)[0], list_names("s", 0)[0]
PROGRAM_ID = list_names("p", 0)[0]
PROGRAM_PATH = f"/v1/programs/{PROGRAM_ID}"


def build_call(api, call_id="c0", session=None, program_id=PROGRAM_ID, text="task", **fields):
    headers = {"x-session-id": session} if session else {}
    body = {"messages": [{"role": "user", "content": text}], "simulation": {"output_tokens": 8}}
    body |= fields
    if api == "native":
        return Request("PUT", f"/v1/programs/{program_id}/calls/{call_id}?wait_s=60", headers, body)
    headers |= {"x-call-id": call_id} | ({"x-program-id": program_id} if program_id else {})
    if api == "chat":
        return Request("POST", "/v1/chat/completions", headers, body)
    return Request("POST", "/v1/responses", headers, body | {"input": body.pop("messages")})


def send_request(fleet, request):
    return fleet.run_command(HttpClient(fleet, "t", random.Random(0)).fetch(request))


def run_call(fleet, *arguments, **options):
    response = send_request(fleet, build_call(*arguments, **options))
    assert response.status == 200, response
    return response


def read_program(fleet, session=None, path=PROGRAM_PATH):
    return send_request(fleet, Request("GET", path, {"x-session-id": session} if session else {}))


def read_ledger(fleet):
    fleet.simulation.run_for(5)
    paths = fleet.ledger_directory.iterdir()
    return [json.loads(line) for path in paths for line in path.read_bytes().splitlines()]


def count_cached_tokens(response):
    usage = response.body["usage"]
    details = usage.get("prompt_tokens_details") or usage.get("input_tokens_details") or usage
    return details["cached_tokens"]


@pytest.mark.parametrize("api", APIS)
def test_turns_of_a_session_share_one_engine_and_its_cache(start_fleet, api):
    fleet = start_fleet(2)
    fleet.start_resize(2, 2, 12)
    fleet.simulation.run_for(60)
    messages = [{"role": "user", "content": "history " * 500}]
    for index in range(8):
        response = run_call(fleet, api, "c0", SESSION, f"turn{index}", messages=list(messages))
        assert (count_cached_tokens(response) >= 990) == (index > 0)
        assert (
            response.headers.get("x-program-id") or response.body["program_id"]
        ) == f"turn{index}"
        finish = send_request(fleet, Request("POST", f"/v1/programs/turn{index}/finish"))
        assert (finish.body["program_id"], finish.body["call_count"]) == (f"turn{index}", 1)
        messages.append({"role": "user", "content": f"request {index}"})
    ledger = read_ledger(fleet)
    assert {entry["program_id"] for entry in ledger} == {f"turn{index}" for index in range(8)}
    assert len({entry["engine"] for entry in ledger}) == 1


@pytest.mark.parametrize("api", APIS)
@pytest.mark.parametrize("first_session", [SESSION, None])
def test_program_is_found_with_any_session_after_a_restart_and_resizes(
    start_fleet, api, first_session
):
    fleet = start_fleet(2)
    expected_body, call_count = run_call(fleet, api, "c0", first_session).body, 1
    for cell_count in (2, 3, 1):
        fleet.resize(cell_count)
        fleet.stop()
        fleet.start()
        for session in (OTHER_SESSION, None, SESSION, PROGRAM_ID):
            assert run_call(fleet, api, "c0", session).body == expected_body
            assert send_request(fleet, build_call(api, "c0", session, text="other")).status == 422
            run_call(
                fleet, "native", f"c{call_count}", session, parent="c0" if api != "chat" else None
            )
            call_count += 1
            assert read_program(fleet, session).body["call_count"] == call_count
    assert send_request(fleet, Request("DELETE", PROGRAM_PATH)).status == 200
    for session in (OTHER_SESSION, None, SESSION):
        response = send_request(fleet, build_call(api, "c0", session))
        assert response.status == 410
        assert response.body["error"]["message"] == f"program {PROGRAM_ID!r} was deleted"
    runs = checks.read_ledgers(fleet.ledger_directory)
    assert [len(programs[PROGRAM_ID]) for programs in runs.values()] == [1] * call_count


def test_concurrent_first_calls_with_different_sessions_run_once(start_fleet):
    fleet = start_fleet(2)
    program_ids, sessions = [f"p{index}" for index in range(20)], [SESSION, OTHER_SESSION, None]

    async def submit_all():
        client, rng = HttpClient(fleet, "t", random.Random(0)), random.Random(0)
        requests = [
            build_call("native", "c0", session, program_id)
            for program_id in program_ids
            for session in rng.sample(sessions, 3)
        ]
        return await asyncio.gather(*map(client.fetch, requests))

    responses = fleet.run_command(submit_all())
    results = {(item.body["program_id"], item.body["output"]["content"]) for item in responses}
    assert len(results) == len(program_ids)
    assert sum(entry["decode_tokens"] for entry in read_ledger(fleet)) == 8 * len(program_ids)


def test_follow_up_with_its_session_needs_only_the_cell_of_the_session(start_fleet):
    fleet = start_fleet(2)
    run_call(fleet, "native", "c0", SESSION)
    fleet.stop(0, ["store", "scheduler"])
    run_call(fleet, "native", "c1", SESSION, parent="c0")
    assert read_program(fleet, SESSION).body["call_count"] == 2


def test_former_shard_of_a_moved_record_does_not_write_it_again(start_fleet, monkeypatch):
    """A gateway with an old slot map sends it the retry of a call that the shard has abandoned."""

    async def hang(*_arguments, **_options):
        await asyncio.Event().wait()

    def locate_in_first_cell(_owners, request):
        request.shard = 0
        return 0

    fleet = start_fleet()
    sessions = [f"s{index}" for index in range(12)]
    for index, session in enumerate(sessions):
        run_call(fleet, "chat", "c0", session, f"p{index}")
    monkeypatch.setattr(Coordinator, "_spread_map", hang)
    fleet.start_resize(2, 1, 2)
    fleet.simulation.run_for(60)
    locate = partial(fleet.read_slot_map(0).locate_program, "t")
    program_id, session = next(
        (f"p{index}", session)
        for index, session in enumerate(sessions)
        if (locate(f"p{index}")[0], locate(session)[0]) == (1, 0)
    )
    request = build_call("chat", "", session, program_id, "next", simulation={"output_tokens": 500})
    del request.headers["x-call-id"]
    first = start_request(fleet, request)
    fleet.simulation.run_for(1)
    first.get_loop().kill()
    fleet.simulation.run_for(1)
    request.headers["x-session-id"] = next(name for name in sessions if locate(name)[0] == 1)
    with monkeypatch.context() as patches:
        patches.setattr(Owners, "locate", locate_in_first_cell)
        response = send_request(fleet, request)
    path = f"/v1/programs/{program_id}/calls/{response.headers['x-call-id']}"
    assert read_program(fleet, path=path).status == 200
    assert program_id not in fleet.list_stored_ids(0)


def restore_first_cell(fleet, backup_path):
    fleet.stop(0, ["store", "scheduler"])
    fleet.restore(0, backup_path)
    fleet.start(0, ["store"])
    fleet.recover()
    fleet.simulation.run_for(5)


def give_up_first_cell(fleet, _backup_path):
    fleet.stop(0)
    fleet.gateway_cell = 1
    fleet.recover(lost_cells=[0])
    fleet.simulation.run_for(5)


@pytest.mark.parametrize("lose_records", [restore_first_cell, give_up_first_cell])
def test_recovery_rebuilds_the_record_of_every_program(start_fleet, monkeypatch, lose_records):
    monkeypatch.setattr(forwarding, "PAGE_KEY_COUNT", 2)
    fleet = start_fleet(2)
    backup_path = fleet.back_up(0)
    live_id, finished_id, deleted_id = list_names("p", 0)[:3]
    expected_bodies = {
        program_id: run_call(fleet, "chat", "c0", SESSION, program_id).body
        for program_id in (live_id, finished_id, deleted_id)
    }
    send_request(fleet, Request("POST", f"/v1/programs/{finished_id}/finish"))
    send_request(fleet, Request("DELETE", f"/v1/programs/{deleted_id}"))
    lose_records(fleet, backup_path)
    for program_id in (live_id, finished_id):
        assert run_call(fleet, "chat", "c0", None, program_id).body == expected_bodies[program_id]
        assert send_request(fleet, Request("DELETE", f"/v1/programs/{program_id}")).status == 200
    for program_id, session in product(expected_bodies, (None, SESSION, OTHER_SESSION)):
        assert send_request(fleet, build_call("chat", "c0", session, program_id)).status == 410


def test_program_that_a_later_restore_brings_back_gets_its_record_in_an_intact_cell(start_fleet):
    fleet = start_fleet(2)
    older_paths = [fleet.back_up(cell) for cell in range(2)]
    older_paths[1] = older_paths[1].rename(older_paths[1].with_name("older"))
    expected_body = run_call(fleet, "chat", "c0", SESSION).body
    for backup_paths in (dict(enumerate(older_paths)), {1: fleet.back_up(1)}):
        for cell, path in backup_paths.items():
            fleet.stop(cell, ["store", "scheduler"])
            fleet.restore(cell, path)
            fleet.start(cell, ["store"])
        fleet.recover()
        fleet.simulation.run_for(5)
    assert run_call(fleet, "chat", "c0").body == expected_body


def test_rebuilt_record_moves_with_its_slot_and_follow_ups_skip_it(start_fleet):
    fleet = start_fleet(2)
    backup_path = fleet.back_up(0)
    run_call(fleet, "native", "c0", SESSION)
    restore_first_cell(fleet, backup_path)
    fleet.stop(0, ["scheduler"])
    expected_body = run_call(fleet, "native", "c1", SESSION, parent="c0").body
    fleet.start(0, ["scheduler"])
    fleet.resize(1, 2)
    assert run_call(fleet, "native", "c1", parent="c0").body == expected_body


def test_request_that_was_forwarded_before_a_recovery_renews_its_record(start_fleet, monkeypatch):
    fleet = start_fleet(2)
    fleet.gateway_cell, backup_path, delayed = 1, fleet.back_up(0), []
    with monkeypatch.context() as patches:
        patches.setattr(Owners, "_reroute", lambda *arguments: delayed.append(arguments))
        client = HttpClient(fleet, "t", random.Random(0))
        client.timeouts_s = (60,)
        request = client.fetch(build_call("chat", "c0", SESSION))
        task = Process(fleet.simulation, "clients").start(request).main_task
        fleet.simulation.run_until(lambda: delayed, 5, "the request was not forwarded")
    [(owners, operation)] = delayed
    operation.queue.operations.clear()  # Like one in the network, it is not resent meanwhile.
    restore_first_cell(fleet, backup_path)
    operation.queue.operations[operation] = None
    owners._loop.call_soon(owners._reroute, operation)
    fleet.simulation.run_until(task.done, 20, "no reply")
    assert run_call(fleet, "chat", "c0").body == task.result().body


def test_stored_response_is_continued_and_read_without_headers(start_fleet):
    fleet = start_fleet(2)
    response_id = run_call(fleet, "responses", "c0", SESSION).body["id"]
    for call_id, fields in (("c1", {}), ("c2", {"instructions": "new"})):
        response = run_call(
            fleet, "responses", call_id, program_id=None, previous_response_id=response_id, **fields
        )
        assert response.headers["x-program-id"] == PROGRAM_ID
    assert send_request(fleet, Request("GET", f"/v1/responses/{response_id}")).status == 200
    assert read_program(fleet).body["call_count"] == 3


def test_session_does_not_join_the_explicit_program_of_its_name_or_its_explicit_turns(start_fleet):
    fleet = start_fleet(2)
    run_call(fleet, "chat", "c0", SESSION)
    for session in (PROGRAM_ID, SESSION):
        responses = [run_call(fleet, "chat", f"c{n}", session, program_id=None) for n in range(2)]
        [inferred_id] = {response.headers["x-program-id"] for response in responses}
        assert inferred_id != PROGRAM_ID
    assert read_program(fleet).body["call_count"] == 1


def test_request_that_cannot_start_a_program_leaves_no_record(start_fleet):
    fleet = start_fleet(2)
    assert read_program(fleet, SESSION).status == 404
    response = send_request(fleet, build_call("native", "c1", SESSION, parent="c0"))
    assert response.error_code == "unknown_dependency"
    assert fleet.list_stored_ids(0) == fleet.list_stored_ids(1) == set()


@pytest.mark.parametrize("id_hashes", [b"\xff" * 8, b"0123456789abcdef", b"\x1e" + b"a" * 15])
def test_tombstone_of_release_0_4_is_no_forwarding_record(id_hashes):
    program = restore_dormant_program(StoredProgram("t\x1fp", ProgramStatus.DELETED, id_hashes), 0)
    assert program.is_deleted and not program.forwarding_hash
