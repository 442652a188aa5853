"""A call is admitted after the dependencies that its client has submitted before it."""

import asyncio

import msgspec
import pytest

from plas.client import AsyncClient, CallRequest
from plas.protocol.multiplex import Response
from tests.client.test_resubmission import build_call_response, start_gateway

MESSAGES = [{"role": "user", "content": "hello"}]


class ScriptedShard:
    def __init__(self, first_statuses, held_call_id=None):
        """`held_call_id` is admitted, but its submission gets no response, as in a long poll."""
        self.first_statuses = first_statuses
        self.held_call_id = held_call_id
        self.admitted_ids = []

    def respond(self, request):
        def build_error(status, code):
            body = msgspec.json.encode({"error": {"code": code, "message": "scripted"}})
            return Response(request.request_id, status, body)

        call_id = request.target.partition("?")[0].split("/")[5]
        if request.method == "GET":
            if call_id not in self.admitted_ids:
                return build_error(404, "call_not_found")
            return build_call_response(request, "running")
        if statuses := self.first_statuses.get(call_id):
            return build_error(statuses.pop(0), "scripted")
        body = msgspec.json.decode(request.body, type=CallRequest)
        if {body.parent, *body.depends_on} - {None, *self.admitted_ids}:
            return build_error(422, "unknown_dependency")
        self.admitted_ids.append(call_id)
        return None if call_id == self.held_call_id else build_call_response(request)


def submit_graph(shard, graph):
    """Return the status of each call, or of its error."""

    async def submit_calls():
        async with start_gateway(shard.respond) as gateway, AsyncClient(gateway.url) as client:
            tasks = {
                call_id: asyncio.create_task(
                    client.run_call("p", call_id, CallRequest(MESSAGES, **fields))
                )
                for call_id, fields in graph.items()
            }
            held_task = tasks.pop(shard.held_call_id, None)
            results = await asyncio.gather(*tasks.values(), return_exceptions=True)
            assert held_task is None or held_task.cancel()
        return [result.status for result in results]

    return asyncio.run(submit_calls())


@pytest.mark.parametrize("held_call_id", [None, "a"])
def test_dependents_of_a_resubmitted_call_are_admitted(held_call_id):
    shard = ScriptedShard({"a": [503] * 3, "b": [503]}, held_call_id)
    graph = {"a": {}, "b": {"parent": "a"}, "c": {"depends_on": ["a", "b"]}}
    assert set(submit_graph(shard, graph)) == {"completed"}
    assert shard.admitted_ids == ["a", "b", "c"]


def test_dependent_of_a_rejected_call_is_rejected():
    shard = ScriptedShard({"a": [503, 429]})
    assert submit_graph(shard, {"a": {}, "b": {"parent": "a"}}) == [429, 422]


def test_unknown_dependency_is_reported_while_another_one_runs():
    graph = {"a": {}, "b": {"depends_on": ["a", "unknown"]}}
    assert submit_graph(ScriptedShard({}, "a"), graph) == [422]


def test_cycle_is_rejected():
    graph = {"a": {"parent": "b"}, "b": {"parent": "a"}, "c": {"parent": "c"}}
    assert submit_graph(ScriptedShard({}), graph) == [422] * 3
