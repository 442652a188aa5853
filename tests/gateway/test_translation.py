"""A server must get, and a client must see, what a direct request to that server would."""

import json
import threading

import anthropic
import openai
import pytest

from tests.gateway.model_server import CONTEXT_TOKENS, MODEL, build_tool_deltas
from tests.http.background import TIMEOUT_S

SCHEMA = {"type": "object", "properties": {"reasoning": {"type": "string"}, "answer": {}}}
FUNCTION = {"name": "run", "description": "Run it.", "parameters": SCHEMA}
EXTENSIONS = {"structured_outputs": {"json": SCHEMA}, "min_tokens": 2, "top_k": 5}
USER = {"role": "user", "content": "task"}
OUTPUT = [
    {"reasoning_content": "I should "},
    {"reasoning_content": "run."},
    {"content": "Running "},
    {"content": "now."},
    *build_tool_deltas("run", '{"reasoning":', '"é","answer":1}'),
    *build_tool_deltas("run", '{"answer":', "2}", index=1),
]
ADAPTER_FIELDS = ("model", "stream", "stream_options", "cache_salt", "session_id", "priority")


@pytest.fixture(scope="module")
def cluster(server_cluster):
    return server_cluster


def call_chat(url, is_streaming, on_delta, **arguments):
    """Like the next two functions, return the model, reasoning, text and tool calls."""
    tool_call = {"id": "t", "function": {"name": "run", "arguments": "{}"}, "type": "function"}
    reasoning = dict.fromkeys(("reasoning_content", "reasoning"), "Try it.")
    arguments |= {
        "model": "alias",
        "max_tokens": 99,
        "messages": [
            {"role": "system", "content": "Be brief.\n\nBe right."},
            USER,
            {"role": "assistant", "content": "Trying.", "tool_calls": [tool_call], **reasoning},
            {"role": "tool", "content": "Error: no file", "tool_call_id": "t"},
            {"role": "user", "content": "New rule."},
        ],
        "tools": [{"type": "function", "function": FUNCTION}],
        "response_format": {
            "type": "json_schema",
            "json_schema": {"name": "output", "schema": SCHEMA},
        },
    }
    with openai.OpenAI(base_url=f"{url}/v1", api_key="unused", timeout=TIMEOUT_S) as client:
        if is_streaming:
            with client.chat.completions.stream(**arguments) as stream:
                for event in stream:
                    on_delta(event.chunk.to_json() if event.type == "chunk" else "")
                completion = stream.get_final_completion()
        else:
            completion = client.chat.completions.create(**arguments)
    message = completion.choices[0].message
    tool_calls = [(c.id, c.function.name, c.function.arguments) for c in message.tool_calls]
    return completion.model, message.reasoning_content, message.content, tool_calls


def call_responses(url, is_streaming, on_delta, **arguments):
    arguments |= {
        "model": "alias",
        "max_output_tokens": 99,
        "instructions": "Be brief.",
        "input": [
            {"role": "developer", "content": "Be right."},
            USER,
            {"type": "reasoning", "content": [{"type": "reasoning_text", "text": "Try it."}]},
            {"role": "assistant", "content": "Trying."},
            {"type": "function_call", "call_id": "t", "name": "run", "arguments": "{}"},
            {"type": "function_call_output", "call_id": "t", "output": "Error: no file"},
            {"role": "developer", "content": "New rule."},
        ],
        "tools": [{"type": "function", **FUNCTION}],
        "text": {"format": {"type": "json_schema", "name": "output", "schema": SCHEMA}},
    }
    with openai.OpenAI(base_url=f"{url}/v1", api_key="unused", timeout=TIMEOUT_S) as client:
        if is_streaming:
            with client.responses.stream(**arguments) as stream:
                for event in stream:
                    on_delta(getattr(event, "delta", ""))
                response = stream.get_final_response()
        else:
            response = client.responses.create(**arguments)
    reasoning, _, *items = type(response).model_validate(response.to_dict(warnings=False)).output
    tool_calls = [(item.call_id, item.name, item.arguments) for item in items]
    return response.model, reasoning.content[0].text, response.output_text, tool_calls


def call_messages(url, is_streaming, on_delta, **arguments):
    output = [
        {"type": "thinking", "thinking": "Try it.", "signature": "s"},
        {"type": "text", "text": "Trying."},
        {"type": "tool_use", "id": "t", "name": "run", "input": {}},
    ]
    result = {"type": "tool_result", "tool_use_id": "t", "content": "no file", "is_error": True}
    arguments |= {
        "model": "alias",
        "max_tokens": 99,
        "system": "Be brief.",
        "messages": [
            {"role": "system", "content": "Be right."},
            USER,
            {"role": "assistant", "content": output},
            {"role": "user", "content": [result]},
            {"role": "system", "content": "New rule."},
        ],
        "tools": [{"name": "run", "description": "Run it.", "input_schema": SCHEMA}],
        "output_config": {"format": {"type": "json_schema", "schema": SCHEMA}},
    }
    with anthropic.Anthropic(base_url=url, api_key="unused", timeout=TIMEOUT_S) as client:
        if is_streaming:
            with client.messages.stream(**arguments) as stream:
                for event in stream:
                    on_delta(event.to_json() if event.type == "content_block_delta" else "")
                message = stream.get_final_message()
        else:
            message = client.messages.create(**arguments)
    thinking, text, *blocks = message.content
    encode = json.JSONEncoder(separators=(",", ":"), ensure_ascii=False).encode
    tool_calls = [(block.id, block.name, encode(block.input)) for block in blocks]
    return message.model, thinking.thinking, text.text, tool_calls


all_apis = pytest.mark.parametrize("call_api", [call_chat, call_responses, call_messages])


def encode_fields(request):
    """Encode each value, so that a comparison covers the order of its keys."""
    return {name: json.dumps(request[name]) for name in request.keys() - ADAPTER_FIELDS}


@all_apis
@pytest.mark.parametrize("is_streaming", [False, True])
def test_request_and_result_equal_those_of_a_direct_call(server, cluster, call_api, is_streaming):
    server.scripts = [OUTPUT, OUTPUT]
    arguments = {"extra_body": EXTENSIONS, "extra_headers": {"X-Program-Id": "differential"}}
    expected = call_chat(server.url, True, len, **arguments)
    assert call_api(cluster.url, is_streaming, len, **arguments) == expected
    direct_request, forwarded_request = server.requests[-2:]
    assert encode_fields(forwarded_request) == encode_fields(direct_request)


@all_apis
def test_each_kind_of_output_arrives_before_the_server_continues(server, cluster, call_api):
    gates = {text: threading.Event() for text in ("I should", "Running", "first_key")}
    start, first_piece, last_piece = build_tool_deltas("run", '{"first_key":', "1}")
    reasoning_gate, text_gate, arguments_gate = gates.values()
    server.scripts = [
        [
            OUTPUT[0],
            reasoning_gate,
            OUTPUT[2],
            text_gate,
            start,
            first_piece,
            arguments_gate,
            last_piece,
        ]
    ]

    def open_gates(delta):
        for text, gate in gates.items():
            if text in delta:
                gate.set()

    _, reasoning, text, ((_, _, arguments),) = call_api(cluster.url, True, open_gates)
    assert (reasoning, text, arguments) == ("I should ", "Running ", '{"first_key":1}')


def test_lost_reasoning_ends_the_stream_and_a_resubmission_gets_the_result(server, http):
    gate = threading.Event()
    server.scripts = [[{"reasoning": "Lost."}, gate, None], [{"reasoning": "Kept."}]]
    body, headers = {"messages": [USER], "stream": True}, {"X-Call-Id": "diverged"}
    with http.stream("POST", "/v1/chat/completions", json=body, headers=headers) as response:
        lines = response.iter_lines()
        next(line for line in lines if "Lost." in line)
        gate.set()
        remaining_text = "".join(lines)
    assert "stream_diverged" in remaining_text
    assert "Kept." not in remaining_text
    assert "Kept." in http.post("/v1/chat/completions", json=body, headers=headers).text


def test_model_list_names_the_servers_model(openai_client):
    (model,) = openai_client.models.list()
    assert (model.id, model.max_model_len) == (MODEL, CONTEXT_TOKENS)


def test_output_without_a_limit_is_complete(server, openai_client):
    server.scripts = [[{"content": "word "}] * 6000]
    response = openai_client.responses.create(model="any", input="Write.")
    assert (response.status, response.output_text) == ("completed", "word " * 6000)


@pytest.mark.parametrize(("mode", "is_enabled"), [("disabled", False), ("adaptive", True)])
def test_thinking_sets_the_templates_switch(server, http, mode, is_enabled):
    body = {"messages": [USER], "thinking": {"type": mode}, "chat_template_kwargs": {"other": 1}}
    assert http.post("/v1/messages", json=body | {"output_config": {"effort": "low"}}).is_success
    expected = {"enable_thinking": is_enabled, "thinking": is_enabled, "other": 1}
    assert server.requests[-1]["chat_template_kwargs"] == expected
    assert server.requests[-1]["reasoning_effort"] == "low"


def test_custom_tool_is_offered_called_and_answered(server, openai_client):
    grammar = {"type": "grammar", "syntax": "lark", "definition": "start: PATCH"}
    arguments = {"model": "any", "tools": [{"type": "custom", "name": "patch", "format": grammar}]}
    server.scripts = [build_tool_deltas("patch", '{"input": "a\\', 'nb"}')]
    *events, last_event = openai_client.responses.create(input=[USER], stream=True, **arguments)
    (item,) = last_event.response.output
    assert (item.type, item.name, item.input) == ("custom_tool_call", "patch", "a\nb")
    assert "".join(getattr(event, "delta", "") for event in events) == "a\nb"
    result = {"type": "custom_tool_call_output", "call_id": item.call_id, "output": "ok"}
    openai_client.responses.create(input=[USER, item, result], **arguments)
    request = server.requests[-1]
    assert "start: PATCH" in request["tools"][0]["function"]["description"]
    (tool_call,) = request["messages"][1]["tool_calls"]
    assert json.loads(tool_call["function"]["arguments"]) == {"input": "a\nb"}
    assert tool_call["id"] == request["messages"][2]["tool_call_id"] == "functions.patch:0"


@pytest.mark.parametrize("fields", [{"tools": []}, {}])
def test_previous_response_does_not_pass_on_its_tools(server, openai_client, fields):
    server.scripts = [build_tool_deltas("run", "{}")]
    create = openai_client.responses.create
    first = create(model="any", input="task", tools=[{"type": "function", **FUNCTION}])
    create(model="any", input="next", previous_response_id=first.id, **fields)
    assert not server.requests[-1].get("tools")


def test_native_child_can_withdraw_the_tools(server, http):
    tools = [{"type": "function", "function": FUNCTION}]
    for call_id, fields, expected in (
        ("a", {"tools": tools}, tools),
        ("b", {"parent": "a"}, tools),
        ("c", {"parent": "b", "tools": []}, None),
    ):
        http.put(f"/v1/programs/p/calls/{call_id}?wait_s=60", json={"messages": [USER], **fields})
        assert server.requests[-1].get("tools") == expected


def test_new_instructions_replace_those_of_the_previous_response(server, openai_client):
    create = openai_client.responses.create
    response = create(
        model="any", instructions="É1", input=[{"role": "developer", "content": "Rule"}, USER]
    )
    for instructions, expected in (("É22", "É22"), (None, "É22"), ("É3", "É3"), ("É3", "É3")):
        response = create(
            model="any", instructions=instructions, input="next", previous_response_id=response.id
        )
        assert server.requests[-1]["messages"][0]["content"] == f"{expected}\n\nRule"
    contents = [message["content"] for message in server.requests[-1]["messages"][1:]]
    assert contents == ["task", *["Done.", "next"] * 4]


def test_rejection_by_the_server_is_a_client_error(server, openai_client):
    request_count = len(server.requests)
    with pytest.raises(openai.BadRequestError, match="System message must be at the beginning"):
        openai_client.chat.completions.create(
            model="any", messages=[USER, {"role": "system", "content": "late"}]
        )
    assert len(server.requests) == request_count + 1


@pytest.mark.parametrize(
    ("api", "fields", "name"),
    [
        ("chat/completions", {"n": 2}, "$.n"),
        ("messages", {"logprobs": True}, "logprobs"),
        ("chat/completions", {"prompt_logprobs": 0}, "prompt_logprobs"),
        ("chat/completions", {"functions": [FUNCTION]}, "functions"),
        ("chat/completions", {"modalities": ["audio"]}, "modalities"),
        ("chat/completions", {"priority": -5}, "priority"),
        ("chat/completions", {"tools": [{"type": "custom", "custom": {"name": "a"}}]}, "tools"),
        ("responses", {"tools": [{"type": "web_search"}]}, "tools[0]"),
        ("responses", {"tools": [{"type": "function", "name": "a"}, {"type": "mcp"}]}, "tools[1]"),
        ("responses", {"background": True}, "background"),
        ("responses", {"return_token_ids": True}, "return_token_ids"),
        ("responses", {"input": [{"type": "reasoning", "encrypted_content": "x"}]}, "encrypted"),
        ("messages", {"tools": [{"type": "web_search_20250305", "name": "web"}]}, "tools[0]"),
        ("responses", {"context_management": [{"type": "compaction"}]}, "context_management"),
        ("responses", {"reasoning": {"mode": "pro"}}, "reasoning.mode"),
        ("responses", {"truncation": "middle"}, "truncation"),
        ("chat/completions", {"return_prompt_text": True}, "return_prompt_text"),
        ("messages", {"context_management": {"edits": [{"type": "compact"}]}}, "context_man"),
        ("messages", {"output_config": {"task_budget": {"total": 9}}}, "task_budget"),
        ("messages", {"thread": {"type": "create"}}, "thread"),
        ("messages", {"resumption": {"type": "enabled"}}, "resumption"),
        ("messages", {"n": 2}, "`n`"),
        ("messages", {"mcp_servers": [{"name": "a"}]}, "mcp_servers"),
    ],
)
def test_unsupported_field_is_named(http, api, fields, name):
    body = {"input" if api == "responses" else "messages": [USER]} | fields
    response = http.post(f"/v1/{api}", json=body)
    assert response.status_code == 400
    assert name in response.json()["error"]["message"]


def test_unsupported_field_that_is_disabled_is_accepted(server, http):
    body = {"messages": [USER], "logprobs": False, "best_of": 1, "functions": None}
    assert http.post("/v1/chat/completions", json=body).is_success
    assert "logprobs" not in server.requests[-1]


def test_fields_of_claude_code_are_accepted_and_tool_changes_reach_the_model(server, http):
    tool = {"name": "run", "input_schema": SCHEMA, "input_examples": [{"answer": 1}]}
    removal = {"type": "tool_removal", "tool": {"type": "tool_reference", "name": "run"}}
    body = {
        "messages": [USER, {"role": "system", "content": [removal]}],
        "tools": [tool | {"name": "kept", "defer_loading": True}, tool],
        "thinking": {"type": "adaptive", "display": "omitted"},
        "context_management": {"edits": [{"type": "clear_thinking_20251015", "keep": "all"}]},
        "resumption": {"type": "disabled"},
    }
    assert http.post("/v1/messages", json=body).is_success
    request = server.requests[-1]
    [function] = (tool["function"] for tool in request["tools"])
    assert (function["name"], function["defer_loading"]) == ("kept", True)
    assert function["description"].endswith('[{"answer":1}]')
    assert request["messages"] == [USER]


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_byte_order_mark_is_named(http, encoding):
    content = json.dumps({"messages": [USER]}).encode(encoding)
    assert "byte order mark" in http.post("/v1/chat/completions", content=content).text
