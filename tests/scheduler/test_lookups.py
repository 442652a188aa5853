"""A lookup outside the commits saves a new program one commit, and never hides a stored one."""

import random
from collections import deque

import pytest

from plas.protocol import calls
from plas.protocol.call_keys import build_call_keys, build_successor_id, compute_call_digest
from plas.protocol.engines import Dispatch
from plas.protocol.routing import build_program_key
from plas.protocol.sampling import Sampling
from plas.protocol.segments import pack_segment
from plas.protocol.usage import GetUsage
from plas.scheduler.core import lookups
from plas.scheduler.validation import validate_state
from plas.store.interface import ProgramStatus
from tests.scheduler.shard_harness import GATEWAY_PEER, build_finished
from tests.scheduler.test_inferred_programs import STOCK_FIELDS

SESSION_FIELDS = STOCK_FIELDS | {"alias": b"root", "is_session_alias": True}
SESSION_FIELDS["ignores_idle_program"] = True  # No gateway follows that error here.


def build_submit(request_id, program_id, call_id, **fields):
    body = (call_id, 1, pack_segment(1, 100), b"text", Sampling(64))
    return calls.Submit(request_id, 0, "t", program_id, *body, **fields)


def send_submit(harness, *arguments, **fields):
    harness.shard.handle_request(GATEWAY_PEER, build_submit(*arguments, **fields), harness.now)


def look_up_keys(harness):
    pending = harness.shard.take_lookup()
    return pending, harness.database.are_keys_absent(pending.lookup)


def test_first_commit_of_a_new_program_admits_its_call(harness):
    send_submit(harness, -1, "p", "c0")
    harness.shard.complete_lookup(*look_up_keys(harness), harness.now)
    batch = harness.take_batch()
    assert (batch.prompts, batch.reads) == (b"text", [])
    assert -1 not in harness.replies
    assert not harness.host.take_commands(Dispatch)


def test_first_commit_admits_a_follow_up_that_joins_by_its_alias(harness):
    harness.submit("c0", prompt_key=7, **SESSION_FIELDS)
    harness.host.complete_next()
    send_submit(harness, -1, "p~plas-1", "c1", base_key=7, **SESSION_FIELDS)
    harness.shard.complete_lookup(*look_up_keys(harness), harness.now)
    assert harness.take_batch().prompts == b"text"


def look_up_successor(harness, call_id):
    """Return the ID of the successor."""
    harness.shard.look_up_successor(build_submit(-1, "root", call_id, **SESSION_FIELDS))
    harness.shard.complete_lookup(*look_up_keys(harness), harness.now)
    return build_successor_id("root", compute_call_digest(call_id))


def test_lookup_at_a_hint_serves_the_successors_first_call(harness):
    send_submit(harness, -2, look_up_successor(harness, "c0"), "c0", **SESSION_FIELDS)
    assert harness.take_batch().prompts == b"text"


def test_lookup_before_an_unknown_base_serves_the_whole_prompt(harness):
    send_submit(harness, -1, "p~plas-1", "c0", base_key=7, **SESSION_FIELDS)
    harness.shard.complete_lookup(*look_up_keys(harness), harness.now)
    assert take_error_codes(harness) == ["base_unknown"]
    send_submit(harness, -2, "p~plas-1", "c0", **SESSION_FIELDS)
    assert harness.take_batch().prompts == b"text"


@pytest.mark.parametrize("is_in_successor", [False, True])
@pytest.mark.parametrize("is_lookup_earlier", [False, True])
@pytest.mark.parametrize("is_committed", [False, True])
def test_lookup_at_a_hint_hides_no_copy_of_the_call(
    harness, is_in_successor, is_lookup_earlier, is_committed
):
    successor_id = build_successor_id("root", compute_call_digest("c0"))
    harness.program_id = successor_id if is_in_successor else "root~plas-1"
    if is_lookup_earlier:
        look_up_successor(harness, "c0")
    harness.submit("c0", ends_program=True, **SESSION_FIELDS)
    [dispatch] = harness.host.take_commands(Dispatch)
    harness.shard.handle_frame(harness.host.build_frame(build_finished(dispatch)), harness.now)
    if is_committed:
        harness.commit()
        harness.advance(2, harness.host)
    if not is_lookup_earlier:
        look_up_successor(harness, "c0")
    send_submit(harness, -2, successor_id, "c0", **SESSION_FIELDS)
    harness.commit()
    assert harness.replies[-2][-1].call.text == "done"
    assert harness.shard.counters.calls_admitted == 1


def test_lookup_at_a_hint_is_discarded_if_a_resize_imports_its_call(harness):
    successor_id = look_up_successor(harness, "c0")
    key = build_program_key("t", "root~plas-1")
    harness.shard._commits.add_call_keys(key, build_call_keys(key, [compute_call_digest("c0")]))
    send_submit(harness, -2, successor_id, "c0", **SESSION_FIELDS)
    assert harness.take_batch().reads


def take_error_codes(harness):
    """Return the errors that the shard sends without a further commit."""
    messages = harness.shard.take_ready(harness.now, max_in_flight=0).messages
    return [message.code for _, message in messages if isinstance(message, calls.Error)]


@pytest.mark.parametrize("is_first_send", [False, True])
@pytest.mark.parametrize("has_successor", [False, True])
def test_ended_turn_redirects_only_a_call_without_an_id_before_a_commit(
    harness, has_successor, is_first_send
):
    harness.program_id = "root"
    harness.submit("c0", ends_program=True, **SESSION_FIELDS)
    harness.host.complete_next()
    if has_successor:
        harness.program_id = "root~plas-1"
        harness.submit("c1", **SESSION_FIELDS)
    send_submit(harness, -1, "root", "c2", is_first_send=is_first_send, **SESSION_FIELDS)
    assert take_error_codes(harness) == ["program_finished"]
    send_submit(harness, -2, "root", "c0", **SESSION_FIELDS | {"retry_key": b""})
    assert take_error_codes(harness) == []


def test_hint_names_the_last_program_of_a_session_only_after_its_end(harness):
    hints = []
    harness.shard._commits.add_hint = lambda _peer, error: hints.append(error.program_id)
    for program_id in ("root", "root~plas-1"):
        harness.program_id = program_id
        harness.submit(f"{program_id}/c0", ends_program=True, **SESSION_FIELDS)
        if program_id != "root":
            send_submit(harness, -1, "root", "c1", is_first_send=True, **SESSION_FIELDS)
        harness.host.complete_next()
        send_submit(harness, -2, "root", "c2", is_first_send=True, **SESSION_FIELDS)
    assert hints == ["root", "", "root~plas-1"]


def test_first_turn_is_not_redirected_before_its_end(harness):
    harness.program_id = "root"
    harness.submit("c0", **SESSION_FIELDS)
    harness.host.complete_next()
    reply = harness.submit("c1", is_first_send=True, **SESSION_FIELDS)[0]
    assert (type(reply), reply.program_id) == (calls.Admitted, "root")


@pytest.mark.parametrize(("is_probe", "expected"), [(False, ["base_unknown"]), (True, [])])
def test_unknown_base_waits_for_a_commit_only_in_a_probe(harness, is_probe, expected):
    harness.submit("c0")
    send_submit(harness, -1, "p", "c1", base_key=5, requires_program=is_probe)
    assert take_error_codes(harness) == expected


def test_stored_program_is_read_in_a_commit(harness):
    harness.submit("c0")
    harness.host.complete_next()
    harness.send(calls.FinishProgram)
    send_submit(harness, -1, "p", "c0")
    harness.shard.complete_lookup(*look_up_keys(harness), harness.now)
    harness.commit()
    assert harness.replies[-1][0].call.text == "done"


@pytest.mark.parametrize("is_committed", [False, True])
def test_lookup_is_discarded_if_a_resize_imports_its_program(harness, is_committed):
    send_submit(harness, -1, "p", "c0")
    result = look_up_keys(harness)
    commits = harness.shard._commits
    commits.get_moved_rows().programs[build_program_key("t", "p")] = ProgramStatus.DELETED, b""
    harness.shard.handle_usage_request(GATEWAY_PEER, GetUsage(-2, 0), harness.now)
    if is_committed:
        harness.commit()
    harness.shard.complete_lookup(*result, harness.now)
    harness.commit()
    assert harness.replies[-1][0].code == "program_deleted"


def run_races(harness, seed):
    """Return the admitted call IDs. Lookups read at any time, and complete in any order."""
    rng, shard = random.Random(seed), harness.shard
    batches, outcomes, started, answered, opened_ids = deque(), deque(), [], [], []
    open_call = shard.lifecycle.open_call
    shard.lifecycle.open_call = lambda call: (
        opened_ids.append(call.record.call_id) or open_call(call)
    )
    for request_id in range(1000, 1800):
        program_id = f"root~plas-{rng.randrange(request_id // 40 - 3, request_id // 40)}"
        choice = rng.random()
        if choice < 0.25:
            number = rng.randrange(request_id // 12 - 4, request_id // 12)
            fields = SESSION_FIELDS | {"wait": calls.Wait.NONE, "ends_program": number % 2 == 0}
            send_submit(harness, request_id, program_id, f"c{number}", **fields)
            started += filter(None, [shard.take_lookup()])
        elif choice < 0.28:
            request = rng.choice([calls.DeleteProgram, calls.FinishProgram])
            shard.handle_request(GATEWAY_PEER, request(request_id, 0, "t", program_id), harness.now)
        elif choice < 0.4:
            for dispatch in harness.host.take_commands(Dispatch):
                shard.handle_frame(harness.host.build_frame(build_finished(dispatch)), harness.now)
        elif choice < 0.55:
            batches += filter(None, [harness.take_batch(max_in_flight=4)])
        elif choice < 0.7 and batches:
            outcomes += harness.database.commit([batches.popleft()])
        elif 0.7 <= choice < 0.85 and outcomes:
            shard.complete_batch(outcomes.popleft().reads, harness.now)
        elif 0.85 <= choice < 0.95 and started:
            pending = started.pop(rng.randrange(len(started)))
            answered.append((pending, harness.database.are_keys_absent(pending.lookup)))
        elif choice >= 0.95 and answered:
            shard.complete_lookup(*answered.pop(rng.randrange(len(answered))), harness.now)
        validate_state(shard)
    return opened_ids


@pytest.mark.parametrize("seed", range(20))
def test_no_call_runs_twice_with_delayed_lookups(harness, seed):
    opened_ids = run_races(harness, seed)
    assert len(opened_ids) == len(set(opened_ids)) > 10


def test_races_catch_a_lookup_that_ignores_later_commits(build_harness, monkeypatch):
    monkeypatch.setattr(lookups.Lookups, "observe_commit", lambda *_: None)
    with pytest.raises(AssertionError):
        for seed in range(20):
            opened_ids = run_races(build_harness(), seed)
            assert len(opened_ids) == len(set(opened_ids))
