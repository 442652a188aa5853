"""When a host stops keeping the prompts of a shard's programs."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from plas.engine.adapter.attempt import Attempt
from plas.engine.adapter.enrolment import Enrolment
from plas.engine.adapter.requests import Request
from plas.engine.host.group import EngineGroup
from plas.engine.host.prompt_cache import PromptCache, get_prompt_id
from plas.engine.host.response_gate import ResponseGate
from plas.protocol.engines import Abort, DropPrompts
from plas.protocol.frames import CommandFrame
from plas.protocol.settings import HOST_LEASE_S, Limits
from plas.runtime.work_budget import WorkBudget
from tests.engine.server_harness import Harness
from tests.engine.test_group import build_dispatch

DISPATCH = build_dispatch(0, 7)
KEY = get_prompt_id(DISPATCH), False


def build_frame(generation, number, *commands):
    return CommandFrame(0, 1, generation, number, 0.0, list(commands))


@pytest.mark.parametrize(
    "end_retention",
    [
        lambda group: group.handle_frame(build_frame(1, 2, DropPrompts("t", "p")), 0.0),
        lambda group: group.handle_frame(build_frame(1, 3), 0.0),
        lambda group: group.handle_frame(build_frame(2, 0), 0.0),
        lambda group: group.handle_owner_change(False, 0.0),
        lambda group: group.tick(HOST_LEASE_S + 1),
    ],
    ids=["command", "lost frame", "new generation", "disconnect", "silence"],
)
def test_prompt_is_dropped_unless_a_deletion_would_reach_the_host(end_retention):
    cache = PromptCache(1 << 20)
    group = EngineGroup(0, "host", 1, 1.0, lambda _: None, prompts=cache)
    group.add_engine(Harness().engine, 0.0)
    group.handle_frame(build_frame(1, 0), 0.0)
    group.handle_frame(build_frame(1, 1, DISPATCH), 0.0)
    program = cache.get_program(DISPATCH)
    cache.add_value(program, KEY, "prompt", None, 100)
    assert cache.get_program(DISPATCH).values == {KEY: "prompt"}
    end_retention(group)
    for late_program in (program, cache.get_program(DISPATCH)):
        cache.add_value(late_program, KEY, "prompt that arrives late", None, 100)
    assert (program.values, cache.get_program(DISPATCH).values, cache.cached_bytes) == ({}, {}, 0)


@pytest.mark.parametrize("fields", [{"tenant": "other"}, {"program_id": "other"}])
def test_prompt_is_the_base_only_of_its_own_program(fields):
    cache = PromptCache(1 << 20)
    cache.open_program("shard", DISPATCH)
    cache.add_value(cache.get_program(DISPATCH), KEY, "prompt", None, 100)
    cache.open_program("shard", other := replace(DISPATCH, **fields))
    assert not cache.get_program(other).values


def test_least_recently_used_program_is_evicted():
    cache = PromptCache(20_000)
    dispatches = [replace(DISPATCH, program_id=name) for name in "abc"]
    for dispatch in dispatches:
        cache.open_program("shard", dispatch)
        cache.add_value(cache.get_program(dispatch), KEY, dispatch.program_id, None, 10_000)
        cache.mark_used(dispatches[0])
        assert cache.cached_bytes <= 20_000
    assert [cache.get_program(item).values.get(KEY) for item in dispatches] == ["a", None, "c"]


def test_aborted_request_is_freed_without_a_collection(list_uncollected):
    """The deletion of a program aborts its requests, which refer to its whole history."""
    harness = Harness()
    harness.dispatch_call(0)
    engine = harness.engine

    async def abort_request():
        is_sent = asyncio.Event()

        async def stream_completion(*_arguments):
            is_sent.set()
            await asyncio.Future()

        host = SimpleNamespace(
            clock=SimpleNamespace(get_time=lambda: harness.now), response_gate=ResponseGate()
        )
        client = SimpleNamespace(stream_completion=stream_completion)
        host.prompt_budget = WorkBudget(1 << 30)
        config = Mock(limits=Limits(), time_scale=1.0, secret="", auth=Mock(api_keys={}))
        fields = {"spec": engine.spec, "info": harness.info, "model": None}
        enrolment = Enrolment(host, config, client, **fields, stall_timeout_s=1.0)
        enrolment.engine, attempt = engine, engine.requests.by_attempt[0].attempt
        async with enrolment._task_group:
            enrolment.send_request(attempt.dispatch, Request(attempt.conversation, 1000))
            await is_sent.wait()
            enrolment.cancel_operation(0)
            engine.handle_command(Abort(0, 0), harness.now)

    asyncio.run(abort_request())
    assert list_uncollected(Attempt) == []
