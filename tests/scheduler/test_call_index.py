"""A call ID of an inferred program names one call, whatever happens to the program."""

import random
from collections import deque

import pytest
from msgspec.structs import replace

from plas.protocol import calls
from plas.protocol.call_keys import build_successor_id, compute_call_digest
from plas.protocol.engines import Dispatch
from plas.protocol.sampling import Sampling
from plas.protocol.segments import pack_segment
from plas.scheduler.core import submission
from plas.scheduler.validation import validate_state
from tests.scheduler.shard_harness import GATEWAY_PEER, build_finished
from tests.scheduler.test_inferred_programs import REPLY_ALIAS, STOCK_FIELDS, submit
from tests.scheduler.test_log import SMALL_LIMITS

FIRST, SECOND = "root~plas-1", "root~plas-2"

both_kinds_of_id = pytest.mark.parametrize("retry_key", [b"", b"generated"])


def send_to_first(harness, request_type):
    harness.program_id = FIRST
    harness.send(request_type)


def evict_program(harness):
    harness.advance(harness.settings.idle_timeout_s + 1, harness.host)


def expire_program(harness):
    evict_program(harness)
    harness.shard.expire_programs(retention_s=-1)
    harness.commit()


def add_explicit_call(harness):
    harness.program_id = FIRST
    harness.submit("explicit")
    harness.host.complete_next()


EVENTS = {
    "takeover": lambda harness: harness.restart(),
    "eviction": evict_program,
    "explicit_call": add_explicit_call,
    "finish": lambda harness: send_to_first(harness, calls.FinishProgram),
    "deletion": lambda harness: send_to_first(harness, calls.DeleteProgram),
    "retention": expire_program,
}


@both_kinds_of_id
@pytest.mark.parametrize(
    "events",
    [
        "takeover",
        "eviction takeover",
        "takeover finish",
        "deletion",
        "explicit_call takeover deletion takeover",
        "retention takeover",
    ],
)
def test_call_that_joined_by_alias_is_found_without_the_alias(build_harness, events, retry_key):
    harness = build_harness(log_limits=SMALL_LIMITS, idle_timeout_s=5)
    submit(harness, FIRST, "c0")
    harness.host.complete_next()
    fields = {"alias": REPLY_ALIAS, "retry_key": retry_key}
    assert submit(harness, SECOND, "plas-c1", **fields).program_id == FIRST
    harness.host.complete_next(text="the answer")
    for event in events.split():
        EVENTS[event](harness)
    reply = submit(harness, SECOND, "plas-c1", **fields)
    if "deletion" in events or "retention" in events:
        assert reply.code == "program_deleted"
        assert submit(harness, FIRST, "new", retry_key=retry_key).code == "program_finished"
    else:
        assert (reply.program_id, reply.call.text) == (FIRST, "the answer")
        assert submit(harness, SECOND, "plas-c1", body_hash=2, **fields).code == "call_id_reused"
    assert not harness.host.take_commands(Dispatch)


@both_kinds_of_id
def test_resend_after_a_takeover_joins_the_open_call(harness, retry_key):
    submit(harness, FIRST, "c0")
    harness.host.complete_next()
    submit(harness, SECOND, "c1", alias=REPLY_ALIAS, retry_key=retry_key)
    harness.restart()
    assert submit(harness, SECOND, "c1", alias=REPLY_ALIAS, retry_key=retry_key).program_id == FIRST
    assert harness.shard.counters.calls_admitted == 0


def test_call_id_is_scoped_by_the_root_and_the_cache_key(harness):
    first_id, second_id = (f"prompt-{'0' * 16}~plas-{index}" for index in range(2))
    for program_id, digest in ((first_id, b""), (second_id, b"cachekey"), ("other~plas-1", b"")):
        reply = submit(harness, program_id, "c0", retry_key=b"", call_digest=digest)
        assert reply.program_id == program_id
    assert harness.shard.counters.calls_admitted == 3


def test_lookup_admits_nothing(harness):
    assert submit(harness, FIRST, "c0", is_lookup=True).code == "call_not_found"
    assert not harness.shard.programs.by_key


def test_first_sends_to_a_live_program_cost_no_read_and_no_row(harness):
    submit(harness, FIRST, "c0", is_first_send=True)
    harness.host.complete_next()
    batches = harness.record_batches()
    for index in range(1, 4):
        submit(harness, FIRST, f"c{index}", is_first_send=True)
        harness.host.complete_next()
    assert len(batches) == 6
    assert not any(batch.reads or batch.call_keys for batch in batches)
    send_to_first(harness, calls.FinishProgram)
    assert [len(keys) for batch in batches for _, keys in batch.call_keys] == [4 * 16]
    assert len(harness.shard.call_index) == 0


def name_successor(call_id):
    return build_successor_id("root", compute_call_digest(call_id))


@pytest.mark.parametrize("fields", [{}, {"alias": b"root", "is_session_alias": True}])
def test_proxied_follow_ups_to_a_new_successor_cost_no_read(harness, fields):
    submit(harness, program_id := name_successor("c0"), "c0", **fields)
    harness.host.complete_next()
    batches = harness.record_batches()
    submit(harness, program_id, "c1", **fields)
    harness.host.complete_next()
    assert not any(batch.reads for batch in batches)
    assert submit(harness, program_id, "c1", **fields).call.status == "completed"
    assert harness.shard.counters.calls_admitted == 2


@pytest.mark.parametrize("fields", [{}, {"alias": b"root", "is_session_alias": True}])
@pytest.mark.parametrize("limit", ["calls", "bytes"])
@pytest.mark.parametrize("event", [None, "takeover", "eviction"])
def test_resend_finds_the_successor_of_a_program_that_was_full(
    harness, monkeypatch, event, limit, fields
):
    if limit == "calls":
        harness.shard.set_limits(replace(harness.shard.limits, pending_calls_per_program=1))
    else:
        monkeypatch.setattr(submission, "MAX_PENDING_BYTES", 1)
    submit(harness, program_id := name_successor("c0"), "c0", **fields)
    assert submit(harness, program_id, "c1", **fields).code == "too_many_pending_calls"
    successor_id = name_successor("c1")
    reply = submit(harness, successor_id, "c1", ends_program=True, **fields)
    assert reply.program_id == successor_id
    harness.host.report(*map(build_finished, harness.host.take_commands(Dispatch)))
    if event:
        EVENTS[event](harness)
        submit(harness, program_id, "c2", **fields)
    assert submit(harness, program_id, "c1", **fields).program_id == successor_id


def test_resend_finds_a_call_from_before_the_program_that_it_names(harness):
    submit(harness, name_successor("c0"), "c0", ends_program=True)
    harness.host.complete_next()
    submit(harness, "root", "c1")
    assert submit(harness, "root", "c0").program_id == name_successor("c0")


@pytest.mark.parametrize("seed", range(40))
def test_no_call_runs_twice_with_pipelined_commits(build_harness, monkeypatch, seed):
    """Duplicates race with admissions, ends and deletions, and commits defer some reads."""
    monkeypatch.setattr("plas.scheduler.core.loader.MAX_LOOKUPS_PER_READ", 2)
    rng, harness = random.Random(seed), build_harness()
    shard, in_flight, opened_ids = harness.shard, deque(), []
    open_call = shard.lifecycle.open_call
    shard.lifecycle.open_call = lambda call: (
        opened_ids.append(call.record.call_id) or open_call(call)
    )
    session = STOCK_FIELDS | {"alias": b"root", "is_session_alias": True, "wait": calls.Wait.NONE}
    session["ignores_idle_program"] = True  # No gateway follows that error here.
    for request_id in range(1000, 1400):
        program_id = f"root~plas-{rng.randrange(request_id // 20 - 3, request_id // 20)}"
        header, choice = (request_id, 0, "t", program_id), rng.random()
        if choice < 0.4:
            number = rng.randrange(request_id // 4 - 10, request_id // 4)
            body = (f"c{number}", 1, pack_segment(1, 100), b"text", Sampling(64))
            fields = session | {"retry_key": b"x" * (number % 2), "ends_program": number % 3 == 0}
            shard.handle_request(GATEWAY_PEER, calls.Submit(*header, *body, **fields), harness.now)
        elif choice < 0.45:
            request_type = rng.choice([calls.DeleteProgram, calls.FinishProgram])
            shard.handle_request(GATEWAY_PEER, request_type(*header), harness.now)
        elif choice < 0.55:
            for dispatch in harness.host.take_commands(Dispatch):
                shard.handle_frame(harness.host.build_frame(build_finished(dispatch)), harness.now)
        elif choice < 0.75:
            if (batch := harness.take_batch(max_in_flight=4)) is not None:
                [outcome] = harness.database.commit([batch])
                in_flight.append(outcome.reads[: rng.randint(1, 6)])
        elif in_flight:
            shard.complete_batch(in_flight.popleft(), harness.now)
            validate_state(shard)
    assert len(opened_ids) == len(set(opened_ids)) > 10


def test_prompt_is_read_when_its_reads_complete_out_of_order(harness):
    harness.submit("c0", content=b"text")
    harness.host.complete_next()
    shard = harness.shard
    shard.handle_request(GATEWAY_PEER, calls.GetPrompt(-1, 0, "t", "p", "c0"), harness.now)
    batch = harness.take_batch()
    reads = shard._commits.in_flight[0].reads
    reads.reverse()
    [outcome] = harness.database.commit([batch])
    shard.complete_batch(outcome.reads[::-1], harness.now)
    harness.commit()
    [part] = harness.replies[-1][0].parts
    assert (part.content, part.output.text) == (b"text", "done")


def test_stale_read_is_not_repeated_for_a_disconnected_peer(harness):
    submit(harness, FIRST, "c0", ends_program=True)
    shard, body = harness.shard, ("c1", 1, pack_segment(1, 100), b"text", Sampling(64))
    request = calls.Submit(-1, 0, "t", FIRST, *body, **STOCK_FIELDS)
    shard.handle_request(peer := 99, request, harness.now)
    [outcome] = harness.database.commit([harness.take_batch()])
    [dispatch] = harness.host.take_commands(Dispatch)
    shard.handle_frame(harness.host.build_frame(build_finished(dispatch)), harness.now)
    shard.handle_disconnect(peer)
    shard.complete_batch(outcome.reads, harness.now)
    harness.commit()
    assert harness.get_call("c0").status == "completed"
    assert shard.counters.calls_admitted == 1
