"""A conversation without tool calls continues its program after that has left memory."""

import pytest

from plas.deploy.local import LocalCluster
from tests.http.background import wait_until

CHAT = "/v1/chat/completions"
TOOLS = [{"type": "function", "function": {"name": "run"}}]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    (config_path := directory / "config.toml").write_text("[policy]\nidle_timeout_s = 4\n")
    arguments = ("--engines", 1, "--time-scale", 20, "--config", config_path)
    with LocalCluster(directory / "data", *arguments) as cluster:
        yield cluster


def send_turn(http, messages, headers, **fields):
    """Extend `messages` by one exchange, wait for the program's eviction, and return its ID."""
    messages.append({"role": "user", "content": f"Turn {len(messages)} of {headers}"})
    headers = {name: value.format(len(messages)) for name, value in headers.items()}
    body = {"messages": messages, "max_tokens": 8} | fields
    response = http.post(CHAT, json=body, headers=headers).raise_for_status()
    messages.append(response.json()["choices"][0]["message"])
    wait_until(lambda: not http.get("/v1/cluster").json()["live_program_count"])
    return response.headers["X-Program-Id"]


@pytest.mark.parametrize("headers", [{}, {"X-Call-Id": "call-{}"}])
@pytest.mark.parametrize("has_session", [False, True])
def test_idle_program_is_continued_until_it_is_finished(http, headers, has_session):
    messages = []
    if has_session:  # The session's first program needs no alias.
        headers = headers | {"X-Session-Id": f"session-{len(headers)}"}
        send_turn(http, messages, headers, tools=TOOLS)
    [program_id] = {send_turn(http, messages, headers) for _ in range(3)}
    http.post(f"/v1/programs/{program_id}/finish").raise_for_status()
    assert send_turn(http, messages, headers) != program_id
