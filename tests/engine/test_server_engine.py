"""The adapter's queue, grants and requests, without I/O."""

import json
from typing import Any

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.engine.adapter.attempt import compute_call_service_us
from plas.engine.adapter.chunks import Choice, Chunk, Delta, Usage
from plas.engine.adapter.engine import QUANTUM_TOKENS, ServerEngine
from plas.engine.adapter.requests import Conversation, RequestBuilder, bound_prompt_tokens
from plas.protocol.chat import ChatMessage
from plas.protocol.engines import (
    Abort,
    Dispatch,
    EngineSpec,
    EngineStatus,
    Finished,
    Grant,
    Progress,
    Sampling,
    SetService,
)

THRESHOLD_S = 120.0
CONTEXT_TOKENS = 100_000
LARGE_CEILING_US = 10**9
CONVERSATION = Conversation([ChatMessage("user", "hello")])


class Harness:
    """A `Server` that records its requests."""

    def __init__(self, kind: Any = "vllm", concurrency: int = 1, salt: str | None = None) -> None:
        spec, builder = EngineSpec(0, "engine", CONTEXT_TOKENS), RequestBuilder(kind, "model")
        self.engine = ServerEngine(
            spec, self, builder, concurrency, CONTEXT_TOKENS, THRESHOLD_S, lambda _: salt
        )
        self.loading: list[int] = []
        self.open_requests: dict[int, dict[str, Any]] = {}
        self.now = 0.0

    def load_conversation(self, dispatch: Dispatch) -> None:
        self.loading.append(dispatch.attempt_id)

    def send_request(self, dispatch: Dispatch, body: dict[str, Any]) -> None:
        self.open_requests[dispatch.attempt_id] = msgspec.to_builtins(body)

    def cancel_operation(self, attempt_id: int) -> None:
        self.open_requests.pop(attempt_id, None)
        self.loading = [item for item in self.loading if item != attempt_id]

    def deliver_conversations(self) -> None:
        while self.loading:
            self.engine.accept_conversation(self.loading.pop(), CONVERSATION, self.now)

    def dispatch(self, attempt_id: int, service_us: int = 0, **fields: Any) -> None:
        command = Dispatch(
            0, attempt_id, "t", "p", "c", 1, b"", 2, Sampling(1000), service_us, LARGE_CEILING_US, 0
        )
        self.engine.handle_command(msgspec.structs.replace(command, **fields), self.now)
        self.deliver_conversations()

    def generate(self, attempt_id: int, token_count: int) -> None:
        for _ in range(token_count):
            self.engine.accept_chunk(attempt_id, Chunk([Choice(Delta("x"))]), self.now)
        self.deliver_conversations()

    def complete(self, attempt_id: int, usage: Usage | None) -> Finished:
        self.engine.accept_chunk(attempt_id, Chunk([Choice(Delta(), "stop")], usage), self.now)
        self.engine.end_attempt(attempt_id, "completed", "", self.now)
        self.deliver_conversations()
        return self.list_reports(Finished)[-1]

    def list_reports(self, report_type: type) -> list[Any]:
        return [report for report in self.engine.reports if isinstance(report, report_type)]


def test_waiting_calls_start_in_order_of_attained_service():
    harness = Harness()
    for attempt_id, service_us in enumerate([0, 9_000_000, 100_000, 2_000_000, 0]):
        harness.dispatch(attempt_id, service_us)
    harness.engine.handle_command(SetService(0, 4, 50_000_000), 0.0)
    order = []
    while harness.open_requests:
        (attempt_id,) = harness.open_requests
        order.append(attempt_id)
        harness.complete(attempt_id, Usage(10, 1))
    assert order == [0, 2, 3, 1, 4]


@pytest.mark.parametrize(("kind", "sign"), [("vllm", 1), ("sglang", -1)])
def test_priority_follows_the_direction_of_the_server(kind: str, sign: int):
    harness = Harness(kind, concurrency=3)
    harness.dispatch(0, 9_000_000, waited_s=THRESHOLD_S)
    harness.dispatch(1, 0)
    harness.dispatch(2, 9_000_000)
    promoted, new, old = (sign * body["priority"] for body in harness.open_requests.values())
    assert promoted < new < old


@pytest.mark.parametrize(
    ("kind", "expected_fields"),
    [("vllm", {"cache_salt": "salt"}), ("llama.cpp", {"cache_prompt": False})],
)
def test_tenants_share_no_cache_with_authentication(kind: str, expected_fields: dict[str, Any]):
    harness = Harness(kind, salt="salt")
    harness.dispatch(0)
    assert harness.open_requests[0].items() >= expected_fields.items()


def test_request_waits_for_its_grant_and_for_the_lease():
    harness = Harness()
    harness.dispatch(0, ceiling_us=1000)
    (progress,) = harness.list_reports(Progress)
    assert progress.needs_grant
    assert harness.engine.snapshot_attempts(0.0)[0].prefill_us == progress.prefill_us
    harness.engine.suspend(0.0)
    harness.engine.handle_command(Grant(0, 0, progress.prefill_us), 0.0)
    assert not harness.open_requests
    harness.engine.resume(1.0)
    assert list(harness.open_requests) == [0]


def test_call_from_a_long_shard_queue_follows_an_earlier_promoted_call():
    harness = Harness()
    harness.dispatch(0)
    harness.dispatch(1)
    harness.now = THRESHOLD_S + 1
    harness.dispatch(2, waited_s=1000.0)
    assert harness.list_reports(EngineStatus)[-1].promoted_count == 2
    harness.complete(0, Usage(10, 1))
    assert list(harness.open_requests) == [1]


def test_promoted_call_preempts_after_a_quantum_and_the_output_continues():
    harness = Harness()
    harness.dispatch(0)
    harness.dispatch(1, 9_000_000)
    harness.generate(0, QUANTUM_TOKENS - 1)
    assert harness.engine.next_event_at == THRESHOLD_S
    harness.now = THRESHOLD_S
    harness.engine.advance(harness.now)
    assert list(harness.open_requests) == [0]
    harness.generate(0, 1)
    assert list(harness.open_requests) == [1]
    assert harness.complete(1, Usage(10, 1)).was_promoted

    continuation = harness.open_requests[0]
    assert continuation["messages"][-1] == {"role": "assistant", "content": "x" * QUANTUM_TOKENS}
    assert continuation["max_tokens"] == 1000 - QUANTUM_TOKENS
    harness.generate(0, 4)
    result = harness.complete(0, Usage(300, 4))
    assert (result.text, result.decode_tokens) == ("x" * (QUANTUM_TOKENS + 4), QUANTUM_TOKENS + 4)
    assert result.prompt_tokens == 300 - QUANTUM_TOKENS
    assert result.service_us > compute_call_service_us(10, 0, 1000)


@pytest.mark.parametrize(
    ("kind", "options"), [("generic", {}), ("vllm", {"response_format": {"type": "json_object"}})]
)
def test_output_that_cannot_be_continued_is_withheld(kind: str, options: dict[str, Any]):
    harness = Harness(kind)
    harness.dispatch(0, sampling=Sampling(1000, options=json.dumps(options).encode()))
    harness.dispatch(1, waited_s=THRESHOLD_S)
    harness.generate(0, QUANTUM_TOKENS)
    harness.engine.report_progress(10.0, 0.0, streaming_only=False)
    assert not harness.list_reports(Progress)
    assert harness.complete(0, Usage(10, QUANTUM_TOKENS)).text == "x" * QUANTUM_TOKENS


def test_text_that_follows_reasoning_is_withheld():
    harness = Harness()
    harness.dispatch(0, is_streaming=True)
    harness.engine.accept_chunk(0, Chunk([Choice(Delta(reasoning_content="hmm"))]), 0.0)
    harness.generate(0, 3)
    harness.engine.report_progress(10.0, 0.0, streaming_only=True)
    assert not harness.list_reports(Progress)
    assert harness.complete(0, Usage(10, 4)).text == "xxx"


def test_checkpoint_at_max_tokens_needs_no_request():
    harness = Harness()
    harness.dispatch(0, resumed_text="whole", resumed_tokens=1000)
    (result,) = harness.list_reports(Finished)
    assert (result.outcome, result.text, result.finish_reason) == ("completed", "whole", "length")
    assert not harness.open_requests


def test_response_without_usage_costs_its_bound():
    harness = Harness("generic")
    harness.dispatch(0)
    harness.generate(0, 3)
    assert harness.complete(0, None).service_us >= compute_call_service_us(5, 0, 1000)


def test_only_sent_requests_are_lost_with_the_server():
    harness = Harness()
    harness.dispatch(0)
    harness.dispatch(1)
    harness.engine.abandon_attempts("down", 1.0)
    sent, held = harness.list_reports(Finished)
    assert (sent.outcome, held.outcome, held.service_us) == ("lost", "aborted", 0)


@settings(derandomize=True, deadline=None)
@given(st.lists(st.text(), min_size=1, max_size=5))
def test_prompt_bound_covers_a_token_per_byte(texts: list[str]):
    body = {"messages": [ChatMessage("user", text) for text in texts]}
    assert bound_prompt_tokens(body, CONTEXT_TOKENS) >= sum(len(t.encode()) + 32 for t in texts)


def test_prompt_with_an_image_is_bounded_by_the_context_length():
    content = [{"type": "image_url", "image_url": {"url": "data:,"}}]
    assert bound_prompt_tokens({"messages": [ChatMessage("user", content)]}, 5000) == 5000


@settings(derandomize=True, deadline=None, max_examples=200)
@given(st.lists(st.tuples(st.sampled_from("dgtcaw"), st.integers(0, 3)), max_size=60))
def test_no_attempt_works_past_its_ceiling(events: list[tuple[str, int]]):
    harness = Harness(concurrency=2)
    ceilings_us: list[int] = []
    for kind, index in events:
        open_ids = list(harness.open_requests)
        if kind == "d":
            ceilings_us.append(1000)
            harness.dispatch(len(ceilings_us) - 1, index * 10**6, ceiling_us=1000)
        elif kind == "g":
            for progress in harness.engine.snapshot_attempts(harness.now):
                if progress.needs_grant:
                    ceiling_us = progress.service_us + progress.prefill_us
                    ceilings_us[progress.attempt_id] = ceiling_us
                    harness.engine.handle_command(
                        Grant(0, progress.attempt_id, ceiling_us), harness.now
                    )
        elif kind == "a":
            harness.engine.handle_command(Abort(0, index), harness.now)
        elif kind == "w":
            harness.now += THRESHOLD_S
            harness.engine.advance(harness.now)
        elif open_ids:
            attempt_id = open_ids[index % len(open_ids)]
            body = harness.open_requests[attempt_id]
            harness.generate(attempt_id, min(QUANTUM_TOKENS, body["max_tokens"]) * (kind == "t"))
            if harness.open_requests.get(attempt_id) is body and (kind == "c" or index):
                harness.complete(attempt_id, Usage(2000, body["max_tokens"]))
        harness.deliver_conversations()
        assert len(harness.open_requests) <= 2
    harness.engine.abandon_attempts("down", harness.now)
    results = harness.list_reports(Finished)
    assert sorted(result.attempt_id for result in results) == list(range(len(ceilings_us)))
    assert all(result.service_us <= ceilings_us[result.attempt_id] for result in results)
