"""A follow-up that copies its parent's conversation has the limits of one that continues it."""

import pytest

from plas.gateway import large_bodies
from plas.gateway.compatible import sender
from plas.gateway.compatible.prompt_pages import PromptPages
from plas.gateway.compatible.responses_chain import decode_parent
from plas.scheduler.core import lifecycle, submission
from plas.scheduler.state import prompt_read
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.test_cell_outage import start_request
from tests.fault_simulation.test_stale_stores import start_fleet

__all__ = ["start_fleet"]

TOOLS = [{"type": "function", "name": "run", "parameters": {"type": "object"}}]
HEADERS = {"x-tenant-id": "tenant"}
BODY = {"input": "a" * 10_000, "max_output_tokens": 4}


def send_turns(fleet, bodies):
    """Return the responses up to the first error."""
    responses = []
    for body in bodies:
        parent = {"previous_response_id": responses[-1].body["id"]} if responses else {}
        task = start_request(fleet, Request("POST", "/v1/responses", HEADERS, BODY | body | parent))
        fleet.simulation.run_until(task.done, 120, "no reply")
        responses.append(task.result())
        if responses[-1].status != 200:
            break
    return responses


@pytest.mark.parametrize(
    "build_fields",
    [
        lambda _: {},
        lambda _: {"tools": TOOLS},
        lambda index: {"instructions": f"turn {index}"},
    ],
    ids=["continued", "next program", "new instructions"],
)
def test_conversation_ends_at_its_size_limit(start_fleet, monkeypatch, build_fields):
    monkeypatch.setattr(submission, "MAX_CONVERSATION_BYTES", 25_000)
    responses = send_turns(start_fleet(), map(build_fields, range(6)))
    assert (len(responses), responses[-1].error_code) == (4, "context_length_exceeded")


def test_large_conversation_keeps_its_program(start_fleet, monkeypatch):
    monkeypatch.setattr(lifecycle, "MAX_COPIED_TEXT_BYTES", 25_000)
    responses = send_turns(start_fleet(), [{"tools": TOOLS}] * 5)
    program_ids = [decode_parent(response.body["id"]).program_id for response in responses]
    assert list(map(program_ids.index, program_ids)) == [0, 1, 2, 2, 2]


def test_copy_in_pages_equals_one_in_one_piece(start_fleet, monkeypatch):
    fleet, prompts, join_pages = start_fleet(), [], PromptPages.join_pages
    parent_id = send_turns(fleet, [{"input": f"turn {index}"} for index in range(4)])[-1].body["id"]

    def record_prompt(pages):
        prompts.append(join_pages(pages))
        return prompts[-1]

    monkeypatch.setattr(PromptPages, "join_pages", record_prompt)
    for page_bytes in (1 << 20, 1):
        monkeypatch.setattr(prompt_read, "MAX_PAGE_TEXT_BYTES", page_bytes)
        send_turns(fleet, [{"previous_response_id": parent_id, "instructions": "new"}])
    assert prompts[0] == prompts[1] and len(prompts[0].parts) == 4


def test_large_copies_share_the_rate_of_their_tenant(start_fleet, monkeypatch):
    monkeypatch.setattr(large_bodies, "MAX_UNPACED_BYTES", 15_000)
    monkeypatch.setattr(large_bodies, "TENANT_BYTES_PER_S", 1200)
    fleet, tenants, reserve_copy = start_fleet(), [], sender.reserve_copy

    def record_tenant(gateway, exchange, text_bytes):
        try:
            return reserve_copy(gateway, exchange, text_bytes)
        finally:
            tenants.append(exchange.tenant)

    monkeypatch.setattr(sender, "reserve_copy", record_tenant)
    parent_id = send_turns(fleet, [{}, {}])[-1].body["id"]
    bodies = [BODY | {"previous_response_id": parent_id, "instructions": name} for name in "abc"]
    tasks = [start_request(fleet, Request("POST", "/v1/responses", HEADERS, b)) for b in bodies]
    fleet.simulation.run_for(10)
    assert sum(task.done() for task in tasks) == 2
    assert tenants == ["tenant"] * 3
    fleet.simulation.run_until(lambda: all(task.done() for task in tasks), 120, "no reply")
    assert sorted(task.result().error_code or "" for task in tasks) == ["", "", "too_many_uploads"]


def test_large_bodies_and_copies_are_translated_outside_the_event_loop(start_fleet, monkeypatch):
    monkeypatch.setattr(sender, "MAX_INLINE_BYTES", 15_000)
    sizes, translate_in_thread = [], sender.translate_in_thread

    def record_size(gateway, exchange, size_bytes, translate):
        sizes.append(size_bytes // 10_000)
        return translate_in_thread(gateway, exchange, size_bytes, translate)

    monkeypatch.setattr(sender, "translate_in_thread", record_size)
    large = {"input": "a" * 20_000}
    bodies = [large, {"instructions": "new"}, large | {"temperature": "invalid"}]
    responses = send_turns(start_fleet(), bodies)
    assert [response.status for response in responses] == [200, 200, 400]
    assert responses[1].body["usage"]["input_tokens"] > 30_000 // 4
    assert sizes == [2, 2, 3, 2]
