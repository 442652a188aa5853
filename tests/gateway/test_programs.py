"""The programs and calls of clients that send no program ID, no call ID and no `finish`."""

import asyncio
import json

import aiohttp
import httpx
import pytest

from plas.protocol import calls
from tests.http.background import wait_until

CHAT = "/v1/chat/completions"
TOOLS = {
    "chat/completions": {"type": "function", "function": {"name": "run"}},
    "responses": {"type": "function", "name": "run"},
    "messages": {"name": "run", "input_schema": {}},
}
SHORT_OUTPUT = {"simulation": {"output_tokens": 8}}

all_apis = pytest.mark.parametrize("api", TOOLS)


class Agent:
    """Resends its whole history, with a result for each tool call."""

    def __init__(self, http, api, task, headers=None, has_tools=True):
        self._http, self._api, self._headers = http, api, headers or {}
        self._tools = [TOOLS[api]] if has_tools else []
        self.items = []
        self.add_user_message(task)

    def add_user_message(self, text):
        self.items.append({"role": "user", "content": text})

    def run_step(self, calls_tool=False, instructions="Be brief.", headers=None):
        """Return the program ID of the step."""
        body = {
            "chat/completions": {
                "messages": [{"role": "system", "content": instructions}, *self.items]
            },
            "responses": {"instructions": instructions, "input": self.items, "store": False},
            "messages": {"system": instructions, "messages": self.items},
        }[self._api]
        simulation = {"output_tokens": 8, "tool_calls": [{"name": "run"}] * calls_tool}
        body |= {"tools": self._tools, "simulation": simulation}
        self.response = self._http.post(
            f"/v1/{self._api}", json=body, headers=self._headers | (headers or {})
        )
        self.items += self._answer_output(self.response.raise_for_status().json())
        return self.response.headers["X-Program-Id"]

    def _answer_output(self, result):
        if self._api == "responses":
            call_ids = [item["call_id"] for item in result["output"][1:]]
            return result["output"] + [
                {"type": "function_call_output", "call_id": key, "output": "ok"} for key in call_ids
            ]
        if self._api == "messages":
            blocks = [
                {"type": "tool_result", "tool_use_id": b["id"], "content": "ok"}
                for b in result["content"][1:]
            ]
            output = {"role": "assistant", "content": result["content"]}
            return [output, {"role": "user", "content": blocks}] if blocks else [output]
        output = result["choices"][0]["message"]
        tool_calls = output.get("tool_calls", [])
        return [
            output,
            *({"role": "tool", "tool_call_id": c["id"], "content": "ok"} for c in tool_calls),
        ]


@pytest.fixture
def task(request):
    return request.node.name


def build_body(text, **fields):
    return {"messages": [{"role": "user", "content": text}], **SHORT_OUTPUT, **fields}


def post_all(url, bodies, concurrency):
    """Return the program ID of each response, all of which must have status 200."""

    async def post_body(session, body):
        async with session.post(url + CHAT, json=body) as response:
            assert response.status == 200, await response.text()
            return response.headers["X-Program-Id"]

    async def post_bodies():
        async with aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=concurrency)
        ) as session:
            return await asyncio.gather(*(post_body(session, body) for body in bodies))

    return asyncio.run(post_bodies())


def test_2000_conversations_of_one_call_fit_one_engine(start_cluster):
    cluster = start_cluster("--engines", 1)
    bodies = [build_body(f"question {index}", max_tokens=1) for index in range(2000)]
    assert len(set(post_all(cluster.url, bodies, 32))) == 2000


def test_few_shot_requests_with_one_cache_key_are_separate_programs(start_cluster):
    cluster = start_cluster("--engines", 6)
    example = [{"role": "user", "content": "2 + 2"}, {"role": "assistant", "content": "4"}]
    bodies = [build_body(f"{index} + 1", prompt_cache_key="constant") for index in range(1500)]
    bodies = [body | {"messages": example + body["messages"]} for body in bodies]
    assert len(set(post_all(cluster.url, bodies, 1500))) == 1500


def test_equal_retries_of_answered_requests_get_their_own_answers(http, task):
    texts = set()
    for index in range(8):
        headers = {"x-stainless-retry-count": str(min(index, 1))}
        texts.add(
            http.post(CHAT, json=build_body(task), headers=headers).json()["choices"][0]["message"][
                "content"
            ]
        )
    assert len(texts) == 8


def test_retry_joins_only_an_abandoned_call_with_the_same_whole_body(http, task):
    def open_stream(user):
        body = build_body(task, simulation={"output_tokens": 200_000}, stream=True, user=user)
        headers = {"x-stainless-retry-count": "1"}
        response = http.send(
            http.build_request("POST", CHAT, json=body, headers=headers), stream=True
        )
        return response, "/v1/programs/{x-program-id}/calls/{x-call-id}".format(**response.headers)

    first, abandoned_path = open_stream("a")
    first.close()
    wait_until(lambda: http.get("/v1/cluster").json()["waiter_count"] == 0)
    streams, paths = zip(*map(open_stream, "baa"), strict=True)
    assert [path == abandoned_path for path in paths] == [False, True, False]
    for stream in streams:
        stream.close()
    for path in paths:
        assert http.get(path).status_code == 202
    wait_until(lambda: all(http.get(path).json()["status"] == "cancelled" for path in paths))


@all_apis
def test_run_with_changing_instructions_is_one_program(http, api, task):
    agents = [Agent(http, api, task) for _ in range(2)]
    first_ids, second_ids = (
        {agent.run_step(True, f"Step {step}.") for step in range(4)} for agent in agents
    )
    assert len(first_ids) == len(second_ids) == 1
    assert first_ids != second_ids
    assert http.get(f"/v1/programs/{first_ids.pop()}").json()["call_count"] == 4


def test_handoff_that_quotes_the_history_stays_in_the_program(http, task):
    agent = Agent(http, "responses", task)
    program_id = agent.run_step(True)
    agent.items = [{"role": "assistant", "content": f"So far: {json.dumps(agent.items)}"}]
    assert agent.run_step(True, "You are another agent.") == program_id


@all_apis
@pytest.mark.parametrize("has_session", [False, True])
def test_reply_without_a_tool_call_ends_the_program(http, api, task, has_session):
    agent = Agent(
        http, api, task * 100, {"X-Session-Id": task.replace("/", "")} if has_session else {}
    )
    program_ids = set()
    for turn in range(3):
        program_id = agent.run_step(True)
        if turn and api == "messages":
            assert agent.response.json()["usage"]["input_tokens"] < 10
        assert agent.run_step(True) == agent.run_step() == program_id
        program_ids.add(program_id)
        agent.add_user_message("next")
    assert len(program_ids) == 3


@all_apis
@pytest.mark.parametrize("has_call_ids", [False, True])
def test_conversation_without_tools_is_one_program(http, api, task, has_call_ids):
    agent, responses = Agent(http, api, task, has_tools=False), []
    for turn in range(10):
        agent.run_step(headers={"Idempotency-Key": f"key-{turn}"} if has_call_ids else {})
        responses.append(agent.response)
        agent.add_user_message(f"turn {turn}" * 3000)
    assert len({response.headers["X-Program-Id"] for response in responses}) == 1
    for response in responses if has_call_ids else ():
        assert (
            http.send(response.request).headers["X-Program-Id"] == response.headers["X-Program-Id"]
        )
    assert (
        http.get(f"/v1/programs/{responses[0].headers['X-Program-Id']}").json()["call_count"] == 10
    )


@pytest.mark.parametrize(
    "subagent_headers",
    [
        {"x-claude-code-session-id": "{}", "x-claude-code-agent-id": "child"},
        {"x-session-affinity": "child", "x-parent-session-id": "{}"},
        {"session-id": "child", "x-codex-parent-thread-id": "{}"},
        {"session-id": "{}", "thread-id": "grandchild", "x-codex-parent-thread-id": "child"},
    ],
)
def test_subagent_belongs_to_its_parents_program(http, task, subagent_headers):
    parent = Agent(http, "messages", task, {"X-Session-Id": task})
    headers = {name: value.format(task) for name, value in subagent_headers.items()}
    for _ in range(2):
        program_id = parent.run_step(True)
        subagent = Agent(http, "messages", "subtask", headers)
        assert subagent.run_step(True) == subagent.run_step() == parent.run_step() == program_id
        parent.add_user_message("next")


@pytest.mark.parametrize("session_id", [None, "resumed", "x" * 1000], ids=["none", "short", "long"])
@pytest.mark.parametrize("has_call_ids", [False, True])
def test_deleted_program_gets_a_successor(http, task, session_id, has_call_ids):
    agent = Agent(
        http, "chat/completions", task, {"X-Session-Id": session_id + task} if session_id else {}
    )
    program_ids = set()
    for index in range(3):
        program_id = agent.run_step(
            True, headers={"Idempotency-Key": f"key-{index}"} if has_call_ids else {}
        )
        assert agent.run_step(True) == program_id
        assert http.delete(f"/v1/programs/{program_id}").is_success
        program_ids.add(program_id)
    assert len(program_ids) == 3


def test_a_call_of_a_deleted_session_does_not_run_again(http, task):
    def send_request(key):
        body = {
            "model": "simulated",
            "messages": [{"role": "user", "content": task}],
            **SHORT_OUTPUT,
        }
        return http.post(CHAT, json=body, headers={"X-Session-Id": task, "Idempotency-Key": key})

    http.delete(f"/v1/programs/{send_request('old').headers['x-program-id']}").raise_for_status()
    assert [send_request(key).status_code for key in ("old", "new", "old")] == [410, 200, 410]


def test_every_call_of_a_session_can_be_resubmitted_after_its_program_has_ended(http, task):
    agent, responses = Agent(http, "chat/completions", task, {"X-Session-Id": task}), []
    for turn in range(3):
        subagent = Agent(http, "chat/completions", "subtask", {"x-parent-session-id": task})
        for step, caller in enumerate((agent, subagent, agent)):
            caller.run_step(step == 0, headers={"X-Call-Id": f"{turn}-{step}"})
            responses.append(caller.response)
        agent.add_user_message("next")
    for response in responses:
        assert http.send(response.request).json()["choices"] == response.json()["choices"]


def test_new_key_and_resumed_session_work_after_retention(start_cluster):
    cluster = start_cluster("--time-scale", 20, "--retention-s", 1)
    with httpx.Client(base_url=cluster.url, timeout=60) as http:
        first_ids = [
            Agent(http, "messages", "task", headers).run_step()
            for headers in ({"Idempotency-Key": "old"}, {"X-Session-Id": "session"})
        ]
        wait_until(
            lambda: all(http.get(f"/v1/programs/{key}").status_code == 410 for key in first_ids)
        )
        for headers in ({"Idempotency-Key": "new"}, {"X-Session-Id": "session"}):
            assert Agent(http, "messages", "task", headers).run_step() not in first_ids


def test_text_of_an_ended_program_is_dropped_and_its_result_stays(http, task):
    agent = Agent(http, "chat/completions", task)
    calls_path = f"/v1/programs/{agent.run_step()}/calls"
    call_id = agent.response.headers["X-Call-Id"]
    child = http.put(f"{calls_path}/child", json=build_body("next", parent=call_id))
    assert child.json()["error"]["code"] == "unknown_dependency"
    assert http.get(f"{calls_path}/{call_id}").json()["output"] == agent.items[-1]


def test_explicit_program_is_never_split(http, task):
    agent = Agent(http, "chat/completions", task, {"X-Program-Id": task})
    for _ in range(2):
        assert agent.run_step() == task
        agent.add_user_message("next")
    http.delete(f"/v1/programs/{task}")
    with pytest.raises(httpx.HTTPStatusError, match="410"):
        agent.run_step()


def test_stored_response_continues_in_a_successor_after_its_program_ends(http, task):
    body = {"input": task * 100, "tools": [TOOLS["responses"]], **SHORT_OUTPUT}
    first = http.post("/v1/responses", json=body)
    body |= {"input": "next", "previous_response_id": first.json()["id"]}
    second, repeated = (
        http.post("/v1/responses", json=body, headers={"X-Call-Id": "c"}) for _ in range(2)
    )
    assert second.headers["X-Program-Id"] != first.headers["X-Program-Id"]
    assert second.json()["output"] == repeated.json()["output"]
    usage, context_tokens = second.json()["usage"], first.json()["usage"]["total_tokens"]
    assert (
        usage["input_tokens"] - 1
        == usage["input_tokens_details"]["cached_tokens"]
        == context_tokens
    )


def test_unstored_response_cannot_be_continued(http, task):
    response_id = http.post(
        "/v1/responses", json={"input": task, "store": False, **SHORT_OUTPUT}
    ).json()["id"]
    response = http.post("/v1/responses", json={"input": "x", "previous_response_id": response_id})
    assert response.status_code == 400
    assert "store: false" in response.json()["error"]["message"]


@pytest.mark.parametrize(
    ("method", "path", "body", "expected"),
    [
        ("PUT", "/v1/programs/p/calls/c", {"messages": [{"role": "user", "content": "a"}]}, True),
        ("POST", "/v1/responses", {"input": "a"}, True),
        ("POST", "/v1/responses", {"input": "a", "store": False}, False),
        ("POST", "/v1/chat/completions", {"messages": [{"role": "user", "content": "a"}]}, False),
        ("POST", "/v1/messages", {"messages": [{"role": "user", "content": "a"}]}, False),
    ],
)
def test_only_a_prompt_that_can_be_a_parent_is_retained(scripted, method, path, body, expected):
    scripted.send(method, path, body)
    submit = scripted.owner.receive(calls.Submit)
    scripted.owner.send_call(submit)
    assert submit.retains_prompt == expected


@pytest.mark.parametrize(
    "headers",
    [
        {"X-Program-Id": "a", "session-id": "b"},
        {"x-claude-code-session-id": "a", "x-claude-code-prompt-id": "b"},
        {"session-id": "a", "x-client-request-id": "b"},
        {"x-session-affinity": "a"},
        {"X-Session-Id": "a"},
        {"x-litellm-session-id": "a"},
    ],
)
def test_program_id_precedence(scripted, headers):
    scripted.send("POST", CHAT, build_body("task", prompt_cache_key="c"), headers)
    assert scripted.owner.receive(calls.Submit).program_id == "a"


def test_only_a_retry_without_a_call_id_can_join_another_call(scripted):
    submits = []
    for headers in (
        {"x-stainless-retry-count": "0"},
        {"x-stainless-retry-count": "1"},
        {"x-stainless-retry-count": "1", "X-Program-Id": "other"},
        {"x-stainless-retry-count": "1", "X-Program-Id": "p", "Idempotency-Key": "key"},
    ):
        scripted.send("POST", CHAT, build_body("task"), headers)
        submits.append(scripted.owner.receive(calls.Submit))
    assert [submit.is_retry for submit in submits] == [False, True, True, False]
    first, retry, other_retry, named = submits
    assert first.call_id != retry.call_id
    assert first.retry_key == retry.retry_key != other_retry.retry_key
    assert (named.call_id, named.retry_key) == ("key", b"")
