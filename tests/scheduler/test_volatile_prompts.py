"""Calls whose prompt text is cached, and after a miss comes from their gateway."""

import msgspec
import pytest

from plas.protocol import calls
from plas.protocol.calls import PromptPart, Wait
from plas.protocol.engines import Abort, Dispatch
from plas.scheduler.state import commits
from plas.scheduler.state.abandoned import RETRY_WINDOW_S
from plas.scheduler.state.prompt_cache import ENTRY_OVERHEAD_BYTES
from plas.scheduler.state.volatile_prompts import PROMPT_TIMEOUT_S, SUPPLY_TIMEOUT_S
from tests.scheduler.shard_harness import GATEWAY_PEER, build_finished

WAIT = Wait.ADMISSION_AND_FINAL


@pytest.fixture
def harness(build_harness):
    return build_harness(spec_fields={"is_server": True})


def submit(harness, call_id, **fields):
    fields = {"retry_key": call_id.encode(), "prompt_key": call_id.encode(), "wait": WAIT, **fields}
    content = b"private text of %b" % call_id.encode()
    return harness.submit(
        call_id, content=content, is_volatile=True, retains_prompt=False, **fields
    )


def list_contents(dispatch):
    parts = msgspec.msgpack.decode(dispatch.prompt_parts, type=list[PromptPart])
    return [part.content for part in parts]


def supply_prompt(harness, replies, content=b"whole"):
    assert type(replies[-1]) is calls.PromptNeeded
    request = calls.SupplyPrompt(replies[-1].request_id, 0, "t", harness.program_id, content)
    harness.shard.handle_request(GATEWAY_PEER, request, harness.now)
    harness.commit()


def test_server_gets_the_history_and_the_store_gets_no_text(harness):
    assert submit(harness, "c0")[0].is_volatile
    harness.host.complete_next()
    harness.host.attach()  # In a new generation, the host has no prompt.
    submit(harness, "c1", base_key=b"c0")
    first = harness.host.complete_next(outcome="lost")
    assert list_contents(first) == [b"private text of c0", b"private text of c1"]
    second = harness.host.complete_next()
    assert (first.base_attempt_id, second.base_attempt_id) == (0, first.attempt_id)
    assert list_contents(second) == []
    assert not harness.is_stored(b"private text")


def test_simulated_engines_need_no_text_after_a_takeover(build_harness):
    harness = build_harness()
    submit(harness, "c0")
    assert harness.shard.prompt_cache.cached_bytes == 0
    harness.restart()
    harness.host.complete_next()
    assert harness.get_call("c0").status == "completed"


@pytest.mark.parametrize("is_retry", [False, True])
@pytest.mark.parametrize("joins_first", [False, True])
def test_waiting_gateway_supplies_the_prompt_after_a_takeover(harness, joins_first, is_retry):
    def join_call():
        if is_retry:
            return submit(harness, "retry", retry_key=b"c0", is_retry=True)
        return harness.send(calls.GetCall, "c0", WAIT)

    submit(harness, "c0")
    harness.restart()
    harness.advance(3, harness.host)
    replies = join_call() if joins_first else None
    prompts = harness.send(calls.GetPrompt, "c0")
    assert not prompts
    supply_prompt(harness, replies := replies or join_call())
    assert prompts[0].parts == [PromptPart(b"whole", None, 1)]
    assert not harness.host.complete_next().prompt_parts
    assert (replies[-1].call.call_id, replies[-1].call.status) == ("c0", "completed")
    harness.host.attach()
    submit(harness, "c1", base_key=b"c0")
    assert list_contents(harness.host.complete_next()) == [b"whole", b"private text of c1"]


def test_call_without_a_supplier_is_cancelled(harness):
    submit(harness, "c0")
    harness.restart()
    [dispatch] = harness.host.take_commands(Dispatch)
    replies = harness.send(calls.GetCall, "c0", Wait.FINAL)
    prompts = harness.send(calls.GetPrompt, "c0")
    harness.advance(SUPPLY_TIMEOUT_S - 1, harness.host)
    assert not (prompts or harness.host.take_commands(Abort))
    harness.advance(2, harness.host)
    assert harness.host.take_commands(Abort)
    harness.host.report(build_finished(dispatch, "aborted", 0, ""))
    harness.advance(PROMPT_TIMEOUT_S - SUPPLY_TIMEOUT_S, harness.host)
    assert (replies[-1].call.status, replies[-1].call.error) == (
        "cancelled",
        calls.PROMPT_LOST_CAUSE,
    )
    assert prompts[0].code == "call_not_found" and not harness.host.take_commands(Dispatch)


@pytest.mark.parametrize("is_retry", [False, True])
def test_call_survives_a_long_absence_of_its_gateway(harness, is_retry):
    submit(harness, "c0")
    harness.restart()
    harness.send(calls.GetPrompt, "c0")
    harness.advance(SUPPLY_TIMEOUT_S + 1, harness.host)
    harness.host.complete_next(outcome="aborted", service_us=0, text="")
    harness.advance(RETRY_WINDOW_S - SUPPLY_TIMEOUT_S - 2, harness.host)
    assert not harness.host.take_commands(Dispatch)
    replies = submit(harness, "retry" if is_retry else "c0", retry_key=b"c0", is_retry=is_retry)
    supply_prompt(harness, replies)
    harness.advance(5, harness.host)
    assert harness.send(calls.GetPrompt, "c0")[0].parts == [PromptPart(b"whole", None, 1)]
    harness.host.complete_next()
    assert (replies[-1].call.call_id, replies[-1].call.status) == ("c0", "completed")


def test_stall_of_the_store_does_not_count_against_the_supplier(harness):
    submit(harness, "c0")
    harness.restart()
    replies = harness.send(calls.GetCall, "c0", WAIT)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(harness, "commit", lambda: None)
        prompts = harness.send(calls.GetPrompt, "c0")
        harness.advance(2 * SUPPLY_TIMEOUT_S, harness.host)
    harness.advance(SUPPLY_TIMEOUT_S - 1, harness.host)
    supply_prompt(harness, replies)
    assert prompts[0].parts == [PromptPart(b"whole", None, 1)]


def test_timeout_of_an_abandoned_call_counts_from_its_abandonment(harness):
    submit(harness, "c0")
    harness.restart()
    harness.advance(SUPPLY_TIMEOUT_S, harness.host)
    harness.send(calls.GetPrompt, "c0")
    harness.advance(1, harness.host)
    assert harness.host.take_commands(Abort)
    harness.advance(RETRY_WINDOW_S - SUPPLY_TIMEOUT_S, harness.host)
    assert harness.get_call("c0").status == "cancelled"


@pytest.mark.parametrize("cache_bytes", [0, 2 * ENTRY_OVERHEAD_BYTES + 100])
def test_cache_is_bounded_and_an_evicted_prompt_is_supplied(harness, cache_bytes):
    harness.shard.prompt_cache.set_limit(cache_bytes)
    for index in range(3):
        replies = submit(harness, f"c{index}", base_key=index and b"c%d" % (index - 1))
        assert harness.shard.prompt_cache.cached_bytes <= cache_bytes
        if index < 2:
            harness.host.complete_next()
            harness.host.attach()
    assert not harness.host.take_commands(Dispatch)[0].prompt_parts
    assert type(replies[-1]) is calls.PromptNeeded  # It does not wait for the host's request.
    prompts = harness.send(calls.GetPrompt, "c2")
    supply_prompt(harness, replies)
    assert prompts[0].parts == [PromptPart(b"whole", None, 3)]


def test_prompt_that_does_not_fit_the_commit_is_read_from_the_cache(harness, monkeypatch):
    monkeypatch.setattr(commits.CommitQueue, "reserve_attachment", lambda *_: False)
    replies = submit(harness, "c0")
    assert not harness.host.take_commands(Dispatch)[0].prompt_parts
    assert harness.send(calls.GetPrompt, "c0")[0].parts[0].content == b"private text of c0"
    assert len(replies) == 1


def test_deletion_frees_the_cache_and_answers_the_reader(harness):
    submit(harness, "c0")
    harness.restart()
    submit(harness, "c1")
    prompts = harness.send(calls.GetPrompt, "c0")
    harness.send(calls.DeleteProgram)
    harness.advance(1, harness.host)
    assert (harness.shard.prompt_cache.cached_bytes, prompts[0].code) == (0, "call_not_found")


@pytest.mark.parametrize("state", ["open", "last", "earlier"])
def test_durable_call_never_extends_a_volatile_one(harness, state):
    submit(harness, "c0")
    if state != "open":
        harness.host.complete_next()
    if state == "earlier":
        harness.submit("other")
        harness.host.complete_next()
    assert harness.submit("c1", base_key=b"c0")[0].code == "base_unknown"
    assert harness.submit("c1", parent="c0")[0].code == "unknown_dependency"
