"""A follow-up that copies its parent's conversation has the limits of one that continues it."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from plas.gateway import large_bodies
from plas.gateway.capacity import Capacity
from plas.gateway.compatible import sender
from plas.gateway.compatible.prompt_pages import MESSAGE_COST_BYTES, PromptPages
from plas.gateway.compatible.responses_chain import decode_parent
from plas.runtime.work_budget import WorkBudget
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


def start_copies(fleet, path, parent_id, copy_count):
    bodies = (
        {"input": "a", "max_output_tokens": 4, "previous_response_id": parent_id}
        | {"instructions": f"copy {index}"}
        for index in range(copy_count)
    )
    return [start_request(fleet, Request("POST", path, HEADERS, body)) for body in bodies]


@pytest.mark.parametrize("path", ["/v1/responses", "/v1/responses/input_tokens"])
def test_copies_count_in_the_buffer_of_their_gateway(start_fleet, monkeypatch, path):
    monkeypatch.setattr(prompt_read, "MAX_PAGE_TEXT_BYTES", 1)
    fleet, capacities, add_operation = start_fleet(), set(), Capacity.add_operation
    parent_id = send_turns(fleet, [{}] * 3)[-1].body["id"]

    def add_with_small_limit(capacity, *arguments):
        capacity.settings = replace(capacity.settings, buffered_bytes=100_000)
        capacities.add(capacity)
        add_operation(capacity, *arguments)

    monkeypatch.setattr(Capacity, "add_operation", add_with_small_limit)
    tasks = start_copies(fleet, path, parent_id, 20)
    fleet.simulation.run_until(lambda: all(task.done() for task in tasks), 120, "no reply")
    assert {task.result().error_code for task in tasks} == {None, "gateway_overloaded"}
    assert {capacity.buffered_bytes for capacity in capacities} == {0}


@pytest.mark.parametrize("path", ["/v1/responses", "/v1/responses/input_tokens"])
@pytest.mark.parametrize(("message_count", "is_in_thread"), [(1000, False), (9000, True)])
def test_copy_of_short_messages_costs_by_their_count(
    start_fleet, monkeypatch, path, message_count, is_in_thread
):
    fleet, messages = start_fleet(), [{"role": "user", "content": "a"}] * message_count
    parent_id = send_turns(fleet, [{"input": messages}])[-1].body["id"]
    translate_in_thread, costs = Mock(wraps=large_bodies.translate_in_thread), []
    for module in (sender, large_bodies):
        monkeypatch.setattr(module, "translate_in_thread", translate_in_thread)
    reserve = WorkBudget.reserve
    monkeypatch.setattr(
        WorkBudget, "reserve", lambda budget, cost: costs.append(cost) or reserve(budget, cost)
    )
    [task] = start_copies(fleet, path, parent_id, 1)
    fleet.simulation.run_until(task.done, 120, "no reply")
    assert (task.result().status, translate_in_thread.called) == (200, is_in_thread)
    assert [cost > message_count * MESSAGE_COST_BYTES for cost in costs] == [True]
