"""A host gets only the parts of a prompt that it lacks, and keeps no text of a removed program."""

import json
import random

import msgspec
import pytest

from plas.engine.host.prompt_cache import PromptCache
from plas.protocol import calls
from plas.protocol.calls import PromptPart
from plas.protocol.engines import Dispatch, DropPrompts
from plas.scheduler.core.submission import RequestError
from tests.scheduler.shard_harness import build_finished
from tests.scheduler.test_volatile_prompts import WAIT, list_contents, supply_prompt


@pytest.fixture
def harness(build_harness):
    return build_harness(spec_fields={"is_server": True}, idle_timeout_s=30)


def list_texts(parts):
    return [
        text
        for part in parts
        for text in json.loads(part.content) + ([part.output.text] if part.output else [])
    ]


def receive_prompt(harness, cache, dispatch, replies, expected_texts):
    """Act as the host, and as the gateway if the shard asks it."""
    cache.open_program(cache, dispatch)
    texts = cache.find_base(dispatch) if dispatch.base_attempt_id else []
    if texts is not None and dispatch.prompt_parts:
        parts = msgspec.msgpack.decode(dispatch.prompt_parts, type=list[PromptPart])
    else:
        texts, prompts = [], harness.send(calls.GetPrompt, dispatch.call_id)
        if not prompts:
            supply_prompt(harness, replies, json.dumps(expected_texts).encode())
        parts = prompts[0].parts
    texts = texts + list_texts(parts)
    cache.add_prompt(dispatch, texts, 0)
    return texts


@pytest.mark.parametrize("seed", range(30))
def test_each_attempt_gets_its_whole_prompt_under_moves_and_evictions(harness, seed):
    rng = random.Random(seed)
    harness.shard.prompt_cache.set_limit(rng.choice([0, 2000, 1 << 20]))
    harness.add_host(is_server=True)
    caches = {host: PromptCache(rng.choice([1, 8000, 1 << 20])) for host in harness.hosts.values()}
    prompts = {"volatile": {}, "durable": {}}
    for index in range(30):
        harness.program_id, call_id = rng.choice(list(prompts)), f"c{index}"
        known_prompts, is_volatile = prompts[harness.program_id], harness.program_id == "volatile"
        texts, fields = [], {"prompt_key": call_id.encode(), "wait": WAIT}
        if known_prompts and rng.random() < 0.9:
            base_id = rng.choice(list(known_prompts)[-3:])
            if is_volatile or rng.random() < 0.5:
                texts, fields["base_key"] = known_prompts[base_id], base_id.encode()
            else:
                texts, fields["parent"] = [*known_prompts[base_id], f"out {base_id}"], base_id
        known_prompts[call_id] = texts = [*texts, call_id]
        content = json.dumps([call_id]).encode()
        replies = harness.submit(call_id, content=content, is_volatile=is_volatile, **fields)
        for outcome in ["lost"] * (rng.random() < 0.3) + ["completed"]:
            [(host, dispatch)] = [(h, d) for h in caches for d in h.take_commands(Dispatch)]
            assert receive_prompt(harness, caches[host], dispatch, replies, texts) == texts
            host.report(build_finished(dispatch, outcome, text=f"out {call_id}"))
        if rng.random() < 0.1:
            caches[host].discard_owner(caches[host])
            host.attach()
    for harness.program_id in prompts:
        harness.send(calls.DeleteProgram)
    for host, cache in caches.items():
        for command in host.take_commands(DropPrompts):
            cache.discard_program(command.tenant, command.program_id)
    assert [cache.cached_bytes for cache in (harness.shard.prompt_cache, *caches.values())] == [
        0
    ] * 3


@pytest.mark.parametrize("is_volatile", [False, True])
def test_follow_up_carries_only_its_content_and_reads_nothing(harness, is_volatile):
    harness.submit("c0", prompt_key=b"c0", is_volatile=is_volatile)
    first = harness.host.complete_next()
    batches = harness.record_batches()
    harness.submit("c1", base_key=b"c0", is_volatile=is_volatile)
    second = harness.host.complete_next()
    assert (second.base_attempt_id, list_contents(second)) == (first.attempt_id, [b"c1"])
    assert not any(batch.reads for batch in batches)


def test_host_drops_the_prompts_of_an_idle_program(harness):
    harness.submit("c0", prompt_key=b"c0")
    harness.host.complete_next()
    harness.advance(20, harness.host)
    assert not harness.host.take_commands(DropPrompts)
    harness.advance(20, harness.host)
    assert harness.host.take_commands(DropPrompts) == [DropPrompts("t", "p")]
    harness.submit("c1", base_key=b"c0")
    dispatch = harness.host.complete_next()
    assert (dispatch.base_attempt_id, list_contents(dispatch)) == (0, [b"c0", b"c1"])


def test_closed_shard_keeps_no_text(harness):
    """Only a full collection frees the shard, and a deletion reaches only its next owner."""
    harness.submit("c0", prompt_key=b"c0")
    assert harness.shard.prompt_cache.cached_bytes
    harness.shard.close()
    assert harness.shard.prompt_cache.cached_bytes == 0


def test_rejected_request_is_freed_without_a_collection(harness, list_uncollected):
    harness.submit("c0")
    harness.send(calls.FinishProgram)
    [reply] = harness.submit("c1")
    assert (reply.code, list_uncollected(RequestError)) == ("program_finished", [])
