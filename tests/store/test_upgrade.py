"""Today's cluster on data that the first release wrote and was killed on."""

import json
from contextlib import ExitStack, contextmanager

import httpx
import pytest

from plas.deploy.local import LocalCluster
from tests.engine.mock_server import run_mock_server
from tests.store.postgres_server import PostgresServer
from tests.store.upgrade.fixtures import unpack_fixture

BACK_ENDS = ["sqlite", "postgres"]


@contextmanager
def start_upgraded_cluster(directory, back_end, *arguments, fixture_prefix=""):
    """Yield an HTTP client, and a function that returns the programs in the given states."""
    with ExitStack() as stack:
        postgres = None if back_end == "sqlite" else stack.enter_context(PostgresServer(directory))
        programs = unpack_fixture(directory / "cluster", postgres, fixture_prefix)
        arguments += ("--time-scale", 20, "--store", postgres.url if postgres else "sqlite")
        cluster = stack.enter_context(LocalCluster(directory / "cluster", *arguments))
        with httpx.Client(base_url=cluster.url, timeout=180, trust_env=False) as client:
            yield client, lambda *states: [p for p in programs if p["state"] in states]


@pytest.fixture(scope="module", params=BACK_ENDS)
def upgraded(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("upgrade")
    with start_upgraded_cluster(directory, request.param, "--engines", 4) as upgraded:
        yield upgraded


def assert_contains(actual, expected):
    """Assert equality, except that objects in `actual` can have new fields."""
    if isinstance(expected, dict):
        for name, value in expected.items():
            assert_contains(actual[name], value)
    elif isinstance(expected, list):
        for pair in zip(actual, expected, strict=True):
            assert_contains(*pair)
    else:
        assert actual == expected


def submit_next_call(client, program, parent):
    body = {"messages": [{"role": "user", "content": "next"}], "parent": parent, "max_tokens": 5}
    return client.put(f"/v1/programs/{program['id']}/calls/next?wait_s=120", json=body)


def test_results_and_service_are_kept(upgraded):
    client, list_programs = upgraded
    for program in list_programs("finished", "idle", "live", "open"):
        url = f"/v1/programs/{program['id']}"
        assert_contains(client.get(f"{url}/results?limit=2").json()["results"], program["results"])
        service = client.get(url).json()["attained_service"]
        for name, value in program["status"]["attained_service"].items():
            assert service[name] >= value


def test_repeated_requests_return_the_same_text(upgraded):
    client, list_programs = upgraded
    for program in list_programs("finished", "idle", "live", "open"):
        for exchange, result in zip(program["exchanges"], program["results"], strict=True):
            response = client.request(**exchange["request"])
            assert json.dumps(result["output"]["content"]) in response.text, program["name"]


def test_open_calls_complete_in_order(upgraded):
    client, list_programs = upgraded
    for program in list_programs("open"):
        url = f"/v1/programs/{program['id']}"
        assert client.get(f"{url}/calls/waiting?wait_s=120").status_code == 200
        results = client.get(f"{url}/results?after=2").json()["results"]
        assert [(r["call_id"], r["status"], r["usage"]["output_tokens"]) for r in results] == [
            ("running", "completed", 3000),
            ("waiting", "completed", 5),
        ]


def test_finished_and_deleted_programs_reject_new_calls(upgraded):
    client, list_programs = upgraded
    for state, status_code in (("finished", 422), ("deleted", 410)):
        for program in list_programs(state):
            assert submit_next_call(client, program, None).status_code == status_code


@pytest.mark.parametrize("back_end", BACK_ENDS)
def test_stored_prompts_reach_a_server(tmp_path, back_end):
    with ExitStack() as stack:
        servers = [stack.enter_context(run_mock_server()) for _ in range(2)]
        arguments = [f"--server-url={server.url}" for server in servers]
        client, list_programs = stack.enter_context(
            start_upgraded_cluster(tmp_path, back_end, *arguments)
        )
        for program in list_programs("open"):
            client.delete(f"/v1/programs/{program['id']}").raise_for_status()
        for program in list_programs("idle", "live"):
            if program["api"] == "responses":
                response_id = program["exchanges"][-1]["response"]["id"]
                body = {"input": "next", "previous_response_id": response_id}
                body |= {"model": "mock", "max_output_tokens": 20}
                response = client.post("/v1/responses", json=body)
            elif program["api"] == "native":
                response = submit_next_call(client, program, "c1")
            else:
                continue  # These clients resend their history.
            assert response.status_code == 200, response.text
            expected = []
            for exchange, result in zip(program["exchanges"], program["results"], strict=True):
                body = json.loads(exchange["request"]["content"])
                [message] = body.get("input") or body["messages"]
                expected += [message["content"], result["output"]["content"]]
            assert [*expected, "next"] in [
                [message["content"] for message in body["messages"]]
                for server in servers
                for body in server.requests
            ]
