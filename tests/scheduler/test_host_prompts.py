"""A host gets only the parts of a prompt that it lacks, and keeps no text of a removed program."""

import asyncio
import json
import random
from functools import partial
from unittest.mock import Mock
from weakref import WeakValueDictionary

import msgspec
import pytest

from plas.engine.adapter import conversation
from plas.engine.adapter.conversation import MERGED_ITEM_COUNT, build_conversation
from plas.engine.adapter.prompt_loader import PromptLoader
from plas.engine.host.prompt_cache import PromptCache
from plas.protocol import calls
from plas.protocol.calls import PromptPart
from plas.protocol.engines import Dispatch, DropPrompts
from plas.runtime.work_budget import WorkBudget
from plas.scheduler.core.submission import RequestError
from plas.scheduler.state import history, prompt_read
from plas.scheduler.state.commits import CommitQueue
from plas.scheduler.state.host_prompts import DROP_DELAY_S
from plas.scheduler.state.prompt_read import MAX_PAGE_PARTS
from tests.scheduler.shard_harness import build_finished
from tests.scheduler.test_volatile_prompts import WAIT, list_contents, supply_prompt

CHAIN_LENGTH = 300
FAN_OUT = 16


@pytest.fixture
def harness(build_harness):
    return build_harness(spec_fields={"is_server": True}, idle_timeout_s=30)


class PromptHost:
    """The real cache and loader of a host, whose requests go to the shard of a harness."""

    def __init__(self, harness, max_bytes=1 << 30):
        self.harness, self.prompts = harness, PromptCache(max_bytes)
        self.prompt_loads, self.prompt_budget = WeakValueDictionary(), WorkBudget(1 << 20)
        self.pages, self.supply_prompt = [], None

    async def fetch_prompt(self, dispatch, request):
        await asyncio.sleep(0)
        self.harness.program_id = dispatch.program_id
        replies = self.harness.send(calls.GetPrompt, *msgspec.structs.astuple(request)[4:])
        if not replies:
            self.supply_prompt()
        self.pages.append(replies[0].parts)
        return replies[0]

    def load_prompts(self, dispatches):
        async def load_all():
            loaders = [PromptLoader(self, dispatch, False) for dispatch in dispatches]
            return await asyncio.gather(*(loader.load_prompt() for loader in loaders))

        for dispatch in dispatches:
            self.prompts.open_program(self, dispatch)
            if dispatch.prompt_parts:
                self.pages.append(decode_parts(dispatch))
        return asyncio.run(load_all())


def decode_parts(dispatch):
    return msgspec.msgpack.decode(dispatch.prompt_parts, type=list[PromptPart])


def encode_texts(*texts):
    return json.dumps([{"role": "user", "content": text} for text in texts]).encode()


def list_texts(prompt):
    messages = json.loads(b"[%b]" % b",".join(build_conversation(prompt, b"").messages))
    return [message["content"] for message in messages]


def complete_chain(harness, call_count):
    """Return the texts of the last call's prompt and output."""
    for index in range(call_count):
        parent = f"c{index - 1}" if index else None
        harness.submit(f"c{index}", 1, parent=parent, content=encode_texts(f"c{index}"))
        harness.complete_all(text=f"out {index}")
    return [text for index in range(call_count) for text in (f"c{index}", f"out {index}")]


def start_fan_out(harness, parent):
    for index in range(FAN_OUT):
        harness.submit(f"f{index}", parent=parent, content=encode_texts(f"f{index}"))


@pytest.mark.parametrize("cause", ["redispatch", "handover", "eviction", "full commit"])
def test_prefix_of_a_fan_out_is_sent_and_held_once(harness, monkeypatch, cause):
    host, texts = PromptHost(harness), complete_chain(harness, CHAIN_LENGTH)
    if cause == "full commit":
        monkeypatch.setattr(CommitQueue, "reserve_attachment", lambda *_: False)
    if cause in ("handover", "full commit"):
        harness.restart()
    start_fan_out(harness, f"c{CHAIN_LENGTH - 1}")
    if cause == "redispatch":
        harness.host.take_commands(Dispatch)
        harness.restart()
    dispatches = harness.host.take_commands(Dispatch)
    prompts = host.load_prompts(dispatches)
    assert list(map(list_texts, prompts)) == [[*texts, item.call_id] for item in dispatches]
    assert len(prompts) == FAN_OUT and max(map(len, host.pages)) <= MAX_PAGE_PARTS
    assert sum(map(len, host.pages)) <= CHAIN_LENGTH + FAN_OUT + 1
    sizes = {id(item): len(item) for prompt in prompts for item in prompt.shared_messages}
    assert sum(sizes.values()) < 2 * prompts[0].message_bytes
    assert prompts[0].item_count < 2 * MERGED_ITEM_COUNT


@pytest.mark.parametrize("cause", ["takeover", "small cache"])
def test_concurrent_loads_share_a_prefix_that_the_cache_has_lost(harness, cause):
    host = PromptHost(harness, 1 if cause == "small cache" else 1 << 30)
    texts, fetch_prompt = complete_chain(harness, CHAIN_LENGTH), host.fetch_prompt

    def discard_and_fetch(dispatch, request):
        host.prompts.discard_owner(host)
        return fetch_prompt(dispatch, request)

    if cause == "takeover":
        host.fetch_prompt = discard_and_fetch
    start_fan_out(harness, f"c{CHAIN_LENGTH - 1}")
    prompts = host.load_prompts(dispatches := harness.host.take_commands(Dispatch))
    assert list(map(list_texts, prompts)) == [[*texts, item.call_id] for item in dispatches]
    assert len(prompts) == FAN_OUT and sum(map(len, host.pages)) <= CHAIN_LENGTH + FAN_OUT + 1
    assert (host.prompts.cached_bytes, len(host.prompt_loads)) == (0, 0)


def test_erasures_beside_an_open_attempt_share_one_drop(build_harness):
    harness = build_harness(spec_fields={"is_server": True})
    complete_chain(harness, 4)
    harness.send(calls.DeleteCall, "c3")
    assert harness.host.take_commands(DropPrompts) == [DropPrompts("t", "p")]
    for call_id in ("c2", "c1"):
        harness.submit(f"before {call_id}", parent="c0", content=encode_texts("f"))
        harness.send(calls.DeleteCall, call_id)
        assert not harness.host.take_commands(DropPrompts)
        harness.advance(0.6 * DROP_DELAY_S, harness.host)
    assert harness.host.take_commands(DropPrompts) == [DropPrompts("t", "p")]


def test_redispatch_of_fan_outs_decodes_each_chain_once(harness, monkeypatch):
    for harness.program_id in "ab":
        complete_chain(harness, CHAIN_LENGTH)
    for index in range(FAN_OUT):
        for harness.program_id in "ab":
            harness.submit(f"f{index}", parent=f"c{CHAIN_LENGTH - 2}")
    harness.host.take_commands(Dispatch)
    decode_summary = Mock(wraps=history.decode_summary)
    for module in (history, prompt_read):
        monkeypatch.setattr(module, "decode_summary", decode_summary)
    harness.restart()
    assert len(harness.host.take_commands(Dispatch)) == 2 * FAN_OUT
    assert decode_summary.call_count <= 2 * 2 * (CHAIN_LENGTH + FAN_OUT)


def test_page_of_large_parts_ends_at_its_size_limit(harness, monkeypatch):
    monkeypatch.setattr(prompt_read, "MAX_PAGE_TEXT_BYTES", 1)
    host, texts = PromptHost(harness), complete_chain(harness, 3)
    harness.restart()
    harness.submit("f", parent="c2", content=encode_texts("f"))
    [prompt] = host.load_prompts(harness.host.take_commands(Dispatch))
    assert (list_texts(prompt), list(map(len, host.pages))) == ([*texts, "f"], [1] * 4)


def test_page_can_end_with_a_deleted_ancestor(harness, monkeypatch):
    monkeypatch.setattr(prompt_read, "MAX_PAGE_TEXT_BYTES", 1)
    host, texts = PromptHost(harness), complete_chain(harness, 3)
    harness.send(calls.DeleteCall, "c1")
    harness.submit("f", parent="c2", content=encode_texts("f"))
    assert list_texts(*host.load_prompts(harness.host.take_commands(Dispatch))) == [*texts, "f"]


def test_miss_of_a_host_needs_no_commit_if_the_shard_has_the_text(harness):
    harness.submit("c0", is_volatile=True)
    batches = harness.record_batches()
    [reply] = harness.send(calls.GetPrompt, "c0", "", "c0")
    assert (reply.parts, batches) == ([PromptPart(b"c0", None, 1)], [])


@pytest.mark.parametrize("seed", range(30))
def test_each_attempt_gets_its_whole_prompt_under_moves_and_evictions(harness, monkeypatch, seed):
    rng = random.Random(seed)
    monkeypatch.setattr(prompt_read, "MAX_PAGE_TEXT_BYTES", rng.choice([1, 8000, 1 << 20]))
    monkeypatch.setattr(conversation, "MERGED_ITEM_COUNT", rng.choice([2, 5, 64]))
    harness.shard.prompt_cache.set_limit(rng.choice([0, 2000, 1 << 20]))
    harness.add_host(is_server=True)
    sizes = [1, 8000, 1 << 20]
    loaders = {host: PromptHost(harness, rng.choice(sizes)) for host in harness.hosts.values()}
    caches = {host: loader.prompts for host, loader in loaders.items()}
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
        content = encode_texts(call_id)
        replies = harness.submit(call_id, content=content, is_volatile=is_volatile, **fields)
        for outcome in ["lost"] * (rng.random() < 0.3) + ["completed"]:
            [(host, dispatch)] = [(h, d) for h in caches for d in h.take_commands(Dispatch)]
            if seed % 3 == 0 and rng.random() < 0.3:  # As from a shard of release 0.5.0.
                dispatch.call_index, dispatch.base_id = 0, 0
                dispatch.base_attempt_id = abs(dispatch.base_attempt_id)
            loader = loaders[host]
            loader.supply_prompt = partial(supply_prompt, harness, replies, encode_texts(*texts))
            assert list_texts(*loader.load_prompts([dispatch])) == texts
            host.report(build_finished(dispatch, outcome, text=f"out {call_id}"))
        if rng.random() < 0.1:
            caches[host].discard_owner(loaders[host])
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
