"""Write the fixtures of test_upgrade.py: data on which release 0.1.0 was killed.

The script imports that release's modules:

git worktree add /tmp/released 4a00eae
PYTHONPATH=/tmp/released/src:/tmp/released python tests/store/upgrade/make_fixtures.py
"""

import json
import tempfile
import time
from pathlib import Path

import httpx
from fixtures import pack_fixture
from plas.cluster.local import LocalCluster

from tests.store.postgres_server import PostgresServer

UP_ARGUMENTS = ("--engines", 4, "--shards", 2, "--time-scale", 20)
IDLE_TIMEOUT_S = 2
COPY_COUNT = 3
"""Programs of each kind, so that both shards have some."""
APIS = {
    "chat": "/v1/chat/completions",
    "responses": "/v1/responses",
    "messages": "/v1/messages",
}


def send_request(client, method, url, body, headers=None):
    """Return the request with its response."""
    request = {"method": method, "url": url, "content": json.dumps(body), "headers": headers}
    response = client.request(**request).raise_for_status()
    return {
        "request": request,
        "response": response.json(),
        "program_id": response.headers.get("x-program-id"),
    }


def build_message(text):
    return {"role": "user", "content": text}


def run_native_program(client, name):
    exchanges = []
    for index, repeat_count in enumerate((1000, 10)):  # The first text is stored compressed.
        body = {
            "messages": [build_message(f"{name} step {index} " * repeat_count)],
            "parent": "c0" if index else None,
            "max_tokens": 20,
        }
        url = f"/v1/programs/{name}/calls/c{index}?wait_s=60"
        exchanges.append(send_request(client, "PUT", url, body))
    return {"id": name, "name": name, "api": "native", "exchanges": exchanges}


def run_compatible_program(client, name, api):
    """Run two turns of a conversation whose program ID the gateway infers."""
    exchanges, history = [], []
    for index in range(2):
        history.append(build_message(f"{name} step {index} " * 10))
        body = {"model": "any", "messages": history, "max_tokens": 20}
        if api == "responses":
            body = {"model": "any", "input": history[-1:], "max_output_tokens": 20}
            body |= {"previous_response_id": exchanges[0]["response"]["id"]} if index else {}
        headers = {"Idempotency-Key": f"{name}-{index}"}
        exchanges.append(send_request(client, "POST", APIS[api], body, headers))
        response = exchanges[-1]["response"]
        message = response["choices"][0]["message"] if api == "chat" else response
        history.append({"role": "assistant", "content": message.get("content")})
    return {"id": exchanges[0]["program_id"], "name": name, "api": api, "exchanges": exchanges}


def run_programs(client, state):
    programs = [run_native_program(client, f"{state}-{index}") for index in range(COPY_COUNT)]
    programs += [run_compatible_program(client, f"{state}-{api}", api) for api in APIS]
    for program in programs:
        url = f"/v1/programs/{program['id']}"
        program["state"] = state
        program["results"] = client.get(f"{url}/results").json()["results"]
        program["status"] = client.get(url).json()
        if state == "finished":
            client.post(f"{url}/finish").raise_for_status()
        elif state == "deleted":
            client.delete(url).raise_for_status()
    return programs


def open_calls(client, program):
    """Leave one call running, and another waiting for it."""
    parent = program["results"][-1]["call_id"]
    for call_id, output_tokens in (("running", 3000), ("waiting", 5)):
        body = {
            "messages": [build_message(f"{program['name']} {call_id}")],
            "parent": parent,
            "simulation": {"output_tokens": output_tokens},
        }
        send_request(client, "PUT", f"/v1/programs/{program['id']}/calls/{call_id}", body)
        parent = call_id


def write_fixture(directory, name, postgres=None):
    settings_path = directory / "settings.toml"
    settings_path.write_text(f"policy.idle_timeout_s = {IDLE_TIMEOUT_S * UP_ARGUMENTS[-1]}")
    arguments = ["--config", settings_path, "--store", postgres.url if postgres else "sqlite"]
    with (
        LocalCluster(directory / name, *UP_ARGUMENTS, *arguments) as cluster,
        httpx.Client(base_url=cluster.url, timeout=60, trust_env=False) as client,
    ):
        programs = []
        for state in ("finished", "deleted", "idle"):
            programs += run_programs(client, state)
        time.sleep(2 * IDLE_TIMEOUT_S)
        programs += run_programs(client, "live") + (open_programs := run_programs(client, "open"))
        for program in open_programs:
            open_calls(client, program)
        time.sleep(0.5)
        for program in open_programs:
            call = client.get(f"/v1/programs/{program['id']}/calls/running").json()
            assert call["status"] == "running", call
        pack_fixture(cluster, name, programs, postgres)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as path, PostgresServer(Path(path)) as server:
        write_fixture(Path(path), "sqlite")
        write_fixture(Path(path), "postgres", server)
