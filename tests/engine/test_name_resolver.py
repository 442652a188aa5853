"""The base model answers for an unlisted name only if the server is known to lack that adapter."""

import json
from contextlib import closing

import pytest

from plas.engine.adapter.chunks import Choice, Chunk, Delta
from plas.engine.adapter.client import ServerError
from plas.engine.adapter.name_resolver import BASE_NAME_TTL_S
from tests.engine.virtual_server import VirtualServer

NAME = "sql"


class ProbedServer(VirtualServer):
    """Fails a probe with `statuses[model]`, or `unknown_status`. Status 200 completes it."""

    def __init__(self, statuses, unknown_status=404):
        self.statuses, self.unknown_status = {"m": 200} | statuses, unknown_status
        super().__init__("vllm", response_model="m")

    async def stream_completion(self, body, on_chunk, *arguments):
        document = json.loads(body if isinstance(body, bytes) else b"".join(body))
        if document["max_tokens"] != 1:
            return await super().stream_completion(body, on_chunk, *arguments)
        if (status := self.statuses.get(document["model"], self.unknown_status)) != 200:
            raise ServerError(f"HTTP {status}", status)
        return on_chunk(Chunk([Choice(Delta("Hi"), "stop")]))


@pytest.mark.parametrize(
    ("statuses", "unknown_status", "expected"),
    [
        ({NAME: None}, 404, "errored"),
        ({NAME: 500}, 404, "errored"),
        ({NAME: 400}, 404, "failed"),
        ({"m": 503}, 503, "errored"),
        ({}, 429, "errored"),
    ],
)
def test_failed_probe_does_not_select_the_base_model(statuses, unknown_status, expected):
    with closing(ProbedServer(statuses, unknown_status)) as server:
        server.dispatch_call(0, model_name=NAME)
        assert (server.get_outcomes(), server.responses) == ({0: expected}, [])


def test_failed_listing_after_an_answered_probe_does_not_select_the_base_model():
    with closing(ProbedServer({NAME: 200})) as server:
        server.list_behavior = ServerError("HTTP 500", 500)
        server.dispatch_call(0, model_name=NAME)
        assert server.responses == []


@pytest.mark.parametrize("unknown_status", [400, 403, 404, 500, 503])
def test_status_of_every_unknown_name_selects_the_base_model(unknown_status):
    with closing(ProbedServer({}, unknown_status)) as server:
        server.dispatch_call(0, model_name=NAME)
        assert (server.get_outcomes(), len(server.responses)) == ({}, 1)


def test_name_of_the_base_model_keeps_its_meaning_while_probes_fail():
    with closing(ProbedServer({})) as server:
        server.dispatch_call(0, model_name=NAME)
        server.answer_request(0)
        server.run_for(BASE_NAME_TTL_S + 1)
        server.unknown_status = 429
        server.dispatch_call(1, model_name=NAME)
        assert len(server.responses) == 2
