"""What each kind of server gets for the parts of a request that chat completions lack."""

import asyncio
import json
import random

import pytest

from plas.engine.adapter.chunks import Completion, Usage
from plas.engine.adapter.client import ServerError
from plas.engine.adapter.conversation import InvalidPromptError, assemble_conversation
from plas.engine.adapter.requests import Request, encode_request
from plas.engine.adapter.server_info import ServerInfo
from plas.engine.adapter.template_probe import probe_inline_system
from plas.protocol import calls
from plas.protocol.translation import DISABLE_THINKING_OPTION
from tests.gateway import conftest
from tests.prompts import cases
from tests.prompts.cases import ASSISTANT, CALL, CASES, RESULT, SYSTEM, USER, build_history

start_scripted, scripted = conftest.start_scripted, conftest.scripted

KINDS = ("vllm", "sglang", "llama.cpp", "generic")
IMAGE = {"type": "image", "source": {"type": "url", "url": "data:,a"}}
SYSTEM_TEXT = SYSTEM["content"]


def build_server_request(scripted, api, body, kind="vllm", salt=None, **traits):
    request = scripted.send("POST", f"/v1/{api}", body)
    submit = scripted.owner.receive(calls.Submit)
    if submit.base_key:
        scripted.owner.send_error(submit, "base_unknown")
        submit = scripted.owner.receive(calls.Submit)
    scripted.owner.send_call(submit)
    assert request.read_json()[0] == 200
    parts = [calls.PromptPart(submit.content, None)]
    conversation = assemble_conversation(parts, submit.sampling.options)
    info = ServerInfo(kind=kind, model="m", **traits)
    return json.loads(encode_request(Request(conversation, 1), info, salt))


def build_case_request(scripted, name, *arguments, **traits):
    return build_server_request(scripted, *CASES[name][:2], *arguments, **traits)


def list_roles(request):
    return " ".join(message["role"] for message in request["messages"])


def get_deferrals(request):
    functions = [tool["function"] for tool in request.get("tools", ())]
    return {function["name"]: function.get("defer_loading", False) for function in functions}


@pytest.mark.parametrize("kind", KINDS)
def test_server_gets_no_field_of_plas_and_no_file_in_a_result(scripted, kind):
    for name in CASES:
        text = json.dumps(build_case_request(scripted, name, kind))
        for word in ("source_api", "is_turn_scoped", "tool_changes", '"file"'):
            assert word not in text, name


@pytest.mark.parametrize(
    ("name", "inline_roles", "other_roles"),
    [
        ("system after user", "user system assistant user", "user assistant user"),
        ("system after assistant", "user assistant system user", "user assistant user"),
        ("system before result", "user assistant tool system", "user assistant tool"),
        ("system between results", "user assistant tool tool system", "user assistant tool tool"),
    ],
)
def test_system_message_has_a_position_that_the_template_accepts(
    scripted, name, inline_roles, other_roles
):
    for renders_inline_system, expected in ((True, inline_roles), (False, other_roles)):
        request = build_case_request(
            scripted, f"messages: {name}", renders_inline_system=renders_inline_system
        )
        assert list_roles(request) == expected
        assert json.dumps(request).count(SYSTEM_TEXT) == 1


@pytest.mark.parametrize("seed", range(20))
def test_system_messages_never_break_a_valid_history(scripted, seed):
    """Each text stays, and so do the roles of the other messages and the previous prompt."""
    generator = random.Random(seed)
    messages = [USER]
    for _ in range(generator.randrange(1, 9)):
        messages += generator.choice([(ASSISTANT, USER), (CALL, RESULT)])
    expected_roles = list_roles(
        build_server_request(scripted, "messages", build_history(*messages))
    )
    for _ in range(system_count := generator.randrange(1, 6)):
        messages.insert(generator.randrange(1, len(messages) + 1), SYSTEM)
    request = build_server_request(scripted, "messages", build_history(*messages))
    assert list_roles(request) == expected_roles
    assert json.dumps(request).count(SYSTEM_TEXT) == system_count
    next_body = build_history(*messages, ASSISTANT, USER, SYSTEM)
    assert (
        build_server_request(scripted, "messages", next_body)["messages"][:-2]
        == request["messages"]
    )


def test_only_the_reminder_of_the_last_turn_is_shown(scripted):
    request = build_case_request(scripted, "messages: cleared reminder")
    assert json.dumps(request).count(SYSTEM_TEXT) == 1
    assert SYSTEM_TEXT in request["messages"][-1]["content"]


def test_effort_of_an_old_message_replaces_that_of_the_request(scripted):
    request = build_case_request(scripted, "messages: effort of a message")
    assert request["reasoning_effort"] == "high"


@pytest.mark.parametrize(
    ("kind", "disabled_effort", "requested_effort", "expected"),
    [
        ("vllm", "low", None, "low"),
        ("vllm", "none", "high", "none"),
        ("sglang", "no_think", None, "no_think"),
        ("sglang", "none", "high", "high"),
        ("generic", None, None, None),
    ],
)
def test_disabled_thinking_sets_the_servers_effort(
    scripted, kind, disabled_effort, requested_effort, expected
):
    body = {"messages": [USER], "thinking": {"type": "disabled"}}
    body["output_config"] = {"effort": requested_effort}
    request = build_server_request(
        scripted, "messages", body, kind, disabled_thinking_effort=disabled_effort
    )
    assert request.get("reasoning_effort") == expected
    assert DISABLE_THINKING_OPTION not in request


def test_thinking_block_in_the_system_prompt_is_dropped(scripted):
    body = {"messages": [USER], "system": [cases.THINKING, {"type": "text", "text": "a"}]}
    request = build_server_request(scripted, "messages", body)
    assert request["messages"][0] == {"role": "system", "content": "a"}


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("addition by reference", {"run": False, "late": False}),
        ("addition by definition", {"run": False, "new": False}),
        ("removal", {}),
        ("removal and addition", {"run": False}),
    ],
)
def test_tool_changes_select_the_tools(scripted, name, expected):
    assert get_deferrals(build_case_request(scripted, f"messages: {name}")) == expected


def test_tool_choice_can_name_an_added_tool(scripted):
    addition = cases.build_change("addition", definition=cases.build_tool("new"))
    body = build_history(USER, addition, tool_choice={"type": "tool", "name": "new"})
    request = build_server_request(scripted, "messages", body)
    assert request["tool_choice"]["function"]["name"] in get_deferrals(request)


def test_addition_of_an_unknown_tool_is_invalid(scripted):
    body = build_history(USER, cases.build_change("addition", name="unknown"))
    with pytest.raises(InvalidPromptError, match="'unknown', which `tools` lacks"):
        build_server_request(scripted, "messages", body)


@pytest.mark.parametrize("kind", KINDS)
def test_reference_reveals_its_tool(scripted, kind):
    request = build_case_request(scripted, "messages: tool reference", kind)
    has_part = kind in ("vllm", "sglang")
    part, text = {"type": "tool_reference", "name": "late"}, "The tool late is available."
    assert request["messages"][-1]["content"] == ([part] if has_part else text)
    assert get_deferrals(request) == {"run": False, "late": has_part}


def test_tenant_marker_is_not_hidden_with_a_deferred_tool(scripted):
    body = build_history(USER, tools=[cases.DEFERRED, cases.RUN, cases.build_tool("last")])
    request = build_server_request(
        scripted, "messages", body, "generic", "a", needs_tenant_marker=True
    )
    descriptions = [tool["function"]["description"] for tool in request["tools"]]
    assert [text.startswith("[session") for text in descriptions] == [True, True, False]


def test_tool_that_a_search_has_loaded_is_not_deferred(scripted):
    tool = cases.build_function("late", defer_loading=True)
    output = {"type": "tool_search_output", "call_id": "a", "tools": [tool]}
    body = cases.build_input(USER, output, tools=[tool, tool | {"name": "hidden"}])
    request = build_server_request(scripted, "responses", body)
    assert get_deferrals(request) == {"late": False, "hidden": True}


@pytest.mark.parametrize(("kind", "last_role"), [("vllm", "user"), ("sglang", "tool")])
def test_image_of_a_result_does_not_separate_the_results(scripted, kind, last_role):
    results = cases.build_turn("user", cases.build_result("a", IMAGE), cases.build_result("b"))
    request = build_server_request(
        scripted, "messages", build_history(USER, cases.CALLS, results), kind
    )
    assert list_roles(request).startswith("user assistant tool tool")
    [message] = (item for item in request["messages"] if "image_url" in json.dumps(item))
    assert message["role"] == last_role


@pytest.mark.parametrize("rejects_images", [False, True])
def test_text_only_sglang_gets_a_note_for_the_image_of_a_result(scripted, rejects_images):
    name = "responses: image in a result"
    request = build_case_request(scripted, name, "sglang", rejects_images=rejects_images)
    assert (request["messages"][-1]["content"] == cases.IMAGE_NOTE) == rejects_images


@pytest.mark.parametrize("kind", KINDS)
def test_options_of_sglang_reach_only_sglang(scripted, kind):
    request = build_case_request(scripted, "messages: stop sequence", kind)
    assert ("ignore_stop_in_reasoning" in request) == (kind == "sglang")
    request = build_case_request(scripted, "responses: phase", kind)
    assert ("phase" in request["messages"][1]) == (kind == "sglang")


@pytest.mark.parametrize("name", [name for name in CASES if name.startswith("chat")])
def test_chat_messages_reach_the_server_unchanged(scripted, name):
    request = build_case_request(scripted, name, "sglang")
    assert request["messages"] == CASES[name].body["messages"]


@pytest.mark.parametrize("behaviour", ["renders", "drops", "rejects"])
def test_probe_requires_that_the_template_renders_the_message(behaviour):
    async def complete(conversation):
        if behaviour == "rejects":
            raise ServerError("System message must be at the beginning.", 400)
        completion = Completion()
        token_count = sum(map(len, conversation.messages)) if behaviour == "renders" else 9
        completion.usage = Usage(token_count, 1)
        return completion

    assert asyncio.run(probe_inline_system(complete)) == (behaviour == "renders")
