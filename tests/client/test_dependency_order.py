"""A client admits a call, and returns its result, after those of its dependencies."""

import asyncio

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.client import AsyncClient, CallRequest
from plas.protocol.multiplex import Response, encode_frame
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
        return None if call_id == self.held_call_id else build_call_response(request, "running")


def submit_graph(shard, graph):
    """Return the status of each call, or of its error."""

    async def submit_calls():
        async with start_gateway(shard.respond) as gateway, AsyncClient(gateway.url) as client:
            tasks = {
                call_id: asyncio.create_task(
                    client.submit_call("p", call_id, CallRequest(MESSAGES, **fields), wait_s=30)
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
    assert set(submit_graph(shard, graph)) == {"running"}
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


@st.composite
def draw_graph(draw):
    """Return each call's dependencies, and how the client reads its result."""
    readers = st.sampled_from(["run_call", "wait_for_call", None])
    return [
        (draw(st.sets(st.integers(0, index - 1), max_size=2)) if index else set(), draw(readers))
        for index in range(draw(st.integers(2, 6)))
    ]


async def read_results(graph, random_source):
    """Return the indexes in the order of their results. The gateway answers in a random order."""
    held_requests, indexes = asyncio.Queue(), []

    def respond(request):
        if request.target.endswith("wait_s=0"):
            return build_call_response(request, "waiting")
        return held_requests.put_nowait(request)

    async def read_result(index, reader, request):
        await getattr(client, reader)("p", str(index), *[request][: reader == "run_call"])
        indexes.append(index)

    async with start_gateway(respond) as gateway, AsyncClient(gateway.url) as client:
        tasks = []
        for index, (dependencies, reader) in enumerate(graph):
            request = CallRequest(MESSAGES, depends_on=list(map(str, dependencies)))
            if reader != "run_call":
                await client.submit_call("p", str(index), request)
            if reader:
                tasks.append(asyncio.create_task(read_result(index, reader, request)))
        requests = [await held_requests.get() for _ in tasks]
        while requests:
            request = requests.pop(random_source.randrange(len(requests)))
            status = "running" if random_source.random() < 0.3 else "completed"
            gateway.writers[0].write(encode_frame([build_call_response(request, status)]))
            if status == "running":  # A poll has timed out just before the result.
                requests.append(await held_requests.get())
        await asyncio.gather(*tasks)
    return indexes


@settings(derandomize=True, deadline=None, max_examples=100)
@given(draw_graph(), st.randoms(use_true_random=True))
def test_result_follows_those_of_its_dependencies(graph, random_source):
    indexes = asyncio.run(read_results(graph, random_source))
    ancestors = []
    for dependencies, _ in graph:
        ancestors.append(dependencies.union(*(ancestors[index] for index in dependencies)))
    for position, index in enumerate(indexes):
        assert not ancestors[index].intersection(indexes[position:])


def test_result_does_not_wait_for_an_independent_call():
    def respond(request):
        return None if "/calls/slow" in request.target else build_call_response(request)

    async def run_calls():
        async with start_gateway(respond) as gateway, AsyncClient(gateway.url) as client:
            request = CallRequest(MESSAGES, parent="root")
            slow_task = asyncio.create_task(client.run_call("p", "slow", request))
            await asyncio.sleep(0)
            assert (await client.run_call("p", "fast", request)).is_final
            assert slow_task.cancel()

    asyncio.run(run_calls())
