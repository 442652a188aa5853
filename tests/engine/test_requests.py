"""The body that a server receives."""

import json

import pytest
import zstandard
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.engine.adapter.chunks import Choice, Chunk, Delta
from plas.engine.adapter.conversation import InvalidPromptError, assemble_conversation
from plas.engine.adapter.requests import Request, encode_request, find_repeated_prefill
from plas.engine.adapter.server_info import ServerInfo
from plas.protocol.calls import Call, PromptPart, Timing
from plas.protocol.sampling import Sampling
from tests.engine.server_harness import Harness

USER = {"role": "user", "content": "hello"}
TOOLS = [{"type": "function", "function": {"name": "f", "parameters": {"z": 1, "a": 2}}}]


def build_conversation(*message_lists, output=None, **options):
    parts = [PromptPart(json.dumps(messages).encode(), None) for messages in message_lists]
    parts[0] = PromptPart(zstandard.compress(parts[0].content), output)
    return assemble_conversation(parts, json.dumps(options).encode())


def build_body(conversation, salt=None, kind="vllm", **fields):
    info = ServerInfo(kind=kind, model="m", **fields)
    return json.loads(encode_request(Request(conversation, 5), info, salt))


def test_unknown_fields_and_key_order_are_kept():
    message = {"role": "user", "content": [{"type": "text", "text": "a"}], "z": 1, "a": 2}
    options = {
        "response_format": {"schema": {"properties": {"reasoning": {}, "answer": {}}}},
        "structured_outputs": {"regex": "a"},
    }
    body = build_body(build_conversation([{"role": "tools", "content": TOOLS}, message], **options))
    for name, expected in {"messages": [message], "tools": TOOLS, **options}.items():
        assert json.dumps(body[name]) == json.dumps(expected)


def test_vllm_gets_earlier_reasoning_under_the_name_that_its_tokenizer_reads():
    output = Call("c", "completed", 1, 1, 0, 1, 1, 1, Timing(), text="yes", reasoning="hmm")
    conversation = assemble_conversation([PromptPart(b"[]", output)], b"", is_vllm=True)
    assert build_body(conversation)["messages"][0]["reasoning"] == "hmm"


def test_history_has_the_reasoning_of_outputs_and_the_last_tools():
    output = Call("c", "completed", 1, 1, 0, 1, 1, 1, Timing(), text="yes", reasoning="hmm")
    conversation = build_conversation(
        [{"role": "tools", "content": TOOLS}, USER],
        [],
        [{"role": "tools", "content": []}, USER],
        output=output,
        tool_choice="auto",
    )
    body = build_body(conversation)
    assistant = {"role": "assistant", "content": "yes", "reasoning_content": "hmm"}
    assert body["messages"] == [USER, assistant, USER]
    assert not body.keys() & {"tools", "tool_choice"}


@pytest.mark.parametrize("content", ["1 2", [{"type": "text", "text": "1 2"}]])
def test_final_message_of_the_client_is_continued(content):
    messages = [USER, {"role": "assistant", "content": content}]
    body = build_body(build_conversation(messages, continue_final_message=True))
    assert body["messages"] == messages
    assert (body["continue_final_message"], body["add_generation_prompt"]) == (True, False)


def test_final_message_keeps_its_parts_unless_the_server_needs_a_string():
    parts = [{"type": "text", "text": text} for text in "12"]
    messages = [USER, {"role": "assistant", "content": parts}]
    conversation = build_conversation(messages, continue_final_message=True)
    assert build_body(conversation)["messages"] == messages
    assert build_body(conversation, kind="sglang")["messages"][-1]["content"] == "12"


@pytest.mark.parametrize(
    "options",
    [
        {"tool_choice": "required"},
        {"tool_choice": {"type": "function", "function": {"name": "f"}}},
        {"continue_final_message": True, "add_generation_prompt": False},
    ],
)
def test_option_that_changes_the_answer_to_a_user_message_reaches_the_server(options):
    conversation = build_conversation([USER], **options)
    assert build_body(conversation).items() >= options.items()


@pytest.mark.parametrize("kind", ["vllm", "sglang", "generic"])
def test_client_cannot_choose_the_cache_salt_of_another_tenant(kind):
    def get_salt(tenant_salt, **options):
        body = build_body(build_conversation([USER], **options), salt=tenant_salt, kind=kind)
        return body["cache_salt"]

    assert get_salt("a") == get_salt("a")
    assert len({get_salt("a"), get_salt("b"), get_salt("b", cache_salt=get_salt("a"))}) == 3


@pytest.mark.parametrize("part_type", ["image_url", "text"])
def test_tenants_share_no_media_uuid(part_type):
    part = {"type": part_type, "image_url": None, "uuid": "image-1"}
    conversation = build_conversation([USER], [{"role": "user", "content": [part]}])
    first, repeated, other, unsalted = (
        build_body(conversation, salt=salt)["messages"] for salt in ("a", "a", "b", None)
    )
    assert first == repeated != other
    first[1]["content"][0]["uuid"] = "image-1"
    assert first == unsalted == [USER, {"role": "user", "content": [part]}]


@pytest.mark.parametrize("messages", [[], [{"role": "assistant", "content": ""}]])
def test_prompt_of_only_tools_gets_a_tenant_marker(messages):
    tools_message = {"role": "tools", "content": TOOLS}
    conversation = build_conversation([tools_message, *messages], continue_final_message=True)
    body = build_body(conversation, salt="a", kind="generic", needs_tenant_marker=True)
    assert [message["role"] for message in body["messages"]] == ["system"]


JSON_VALUES = st.recursive(
    st.sampled_from([None, True, 1, "", "a"]),
    lambda values: (
        st.lists(values, max_size=2)
        | st.dictionaries(st.sampled_from(["type", "text", "uuid", "function"]), values)
    ),
    max_leaves=4,
)
ROLES = st.sampled_from(["system", "user", "assistant", "tools"])


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.lists(st.fixed_dictionaries({"role": ROLES, "content": JSON_VALUES}), max_size=3))
def test_any_prompt_is_encoded_or_reported_as_invalid(messages):
    try:
        conversation = build_conversation(messages, continue_final_message=True)
        body = build_body(conversation, salt="a", kind="sglang", needs_tenant_marker=True)
    except InvalidPromptError as error:
        assert "the JSON of the request is invalid" in str(error)
        assert not all(
            item["role"] != "tools" and type(item["content"]) is str for item in messages
        )
    else:
        content = body["messages"][0]["content"]
        assert (content if isinstance(content, str) else content[0]["text"]).startswith("[session ")


def test_prompt_of_only_a_prefill_gets_a_tenant_marker():
    prefill = {"role": "assistant", "content": "Once upon"}
    conversation = build_conversation([prefill], continue_final_message=True)
    body = build_body(conversation, salt="a", kind="generic", needs_tenant_marker=True)
    assert (body["messages"][0]["role"], body["messages"][1:]) == ("system", [prefill])


def test_llama_cpp_caches_no_prompt_of_a_tenant():
    body = build_body(build_conversation([USER], cache_prompt=True), salt="a", kind="llama.cpp")
    assert body["cache_prompt"] is False


@pytest.mark.parametrize("system_messages", [[], [{"role": "system", "content": "Be brief."}]])
def test_tenant_marker_is_the_start_of_the_only_system_message(system_messages):
    conversation = build_conversation([*system_messages, USER])
    (first, user), (second, _) = (
        build_body(conversation, salt=salt, kind="generic", needs_tenant_marker=True)["messages"]
        for salt in "ab"
    )
    assert (first["role"], user) == ("system", USER)
    assert first["content"][:20] != second["content"][:20]
    assert first["content"].endswith("Be brief.") == bool(system_messages)


@pytest.mark.parametrize("image_index", [0, 2])
def test_tenant_marker_keeps_the_parts_of_the_system_message(image_index):
    parts = [{"type": "text", "text": text} for text in ("Limit: 10", "2 approvals")]
    parts.insert(image_index, {"type": "image_url", "image_url": {"url": "data:,"}})
    conversation = build_conversation([{"role": "system", "content": parts}, USER])
    body = build_body(conversation, salt="a", kind="generic", needs_tenant_marker=True)
    content = body["messages"][0]["content"]
    marker, content[0]["text"] = content[0]["text"].split("\n")
    assert content == (parts if image_index else [{"type": "text", "text": ""}, *parts])
    assert marker.startswith("[session ")


def test_tenant_marker_starts_the_tools():
    conversation = build_conversation([{"role": "tools", "content": TOOLS}, USER])
    body = build_body(conversation, salt="a", kind="generic", needs_tenant_marker=True)
    description, *fields = body["tools"][0]["function"].values()
    assert description.strip() == body["messages"][0]["content"]
    assert fields == list(TOOLS[0]["function"].values())


@settings(derandomize=True, deadline=None)
@given(st.lists(st.text(), min_size=1, max_size=5))
def test_prompt_bound_covers_a_token_per_byte(texts):
    messages = [{"role": "user", "content": text} for text in texts]
    conversation = build_conversation(messages)
    assert build_body(conversation)["messages"] == messages
    assert conversation.max_prompt_tokens >= sum(len(text.encode()) + 32 for text in texts)


def test_size_of_a_prompt_with_an_image_bounds_nothing():
    content = [{"type": "image_url", "image_url": {"url": "data:,"}}]
    assert build_conversation([{"role": "user", "content": content}]).max_prompt_tokens is None


@pytest.mark.parametrize(
    ("prefill", "is_continued", "expected"),
    [
        ("a", True, ["ax"]),
        ("", True, ["x"]),
        ([{"type": "text", "text": "a"}], True, [[{"type": "text", "text": "ax"}]]),
        ("a", False, ["a", "x"]),
        (None, True, ["x"]),
    ],
)
def test_follow_up_has_a_continued_message_as_one_turn(prefill, is_continued, expected):
    messages = [USER] if prefill is None else [USER, {"role": "assistant", "content": prefill}]
    harness, options = Harness(), json.dumps({"continue_final_message": is_continued}).encode()
    harness.prompt_parts = [PromptPart(json.dumps(messages).encode(), None)]
    harness.dispatch_call(0, sampling=Sampling(5, options=options))
    harness.generate_tokens(0, 1)
    result = harness.complete_request(0)
    output = Call("c", "completed", 1, 1, 0, 1, 1, 1, Timing(), text="x", details=result.details)
    body = build_body(build_conversation(messages, [USER], output=output))
    assert [message["content"] for message in body["messages"]] == ["hello", *expected, "hello"]


def test_tool_options_apply_to_the_tools_of_a_message():
    system = {"role": "system", "content": "a", "tools": TOOLS}
    options = {"tool_choice": "none", "parallel_tool_calls": False}
    body = build_body(build_conversation([system, USER], [USER], **options), kind="sglang")
    assert body.items() >= options.items()


def test_sglang_continues_the_text_of_a_chat_message_with_tool_calls():
    tool_call = {"id": "1", "type": "function", "function": {"name": "f", "arguments": "{}"}}
    messages = [USER, {"role": "assistant", "content": "a", "tool_calls": [tool_call]}]
    conversation = build_conversation(messages, continue_final_message=True)
    assert build_body(conversation, kind="sglang")["continue_final_message"]
    assert "continue_final_message" not in build_body(conversation)


@pytest.mark.parametrize(
    ("kind", "options", "last_role"),
    [
        ("llama.cpp", {"continue_final_message": False}, "user"),
        ("llama.cpp", {"continue_final_message": True}, "assistant"),
        ("llama.cpp", {}, "assistant"),
        ("vllm", {"continue_final_message": False}, "assistant"),
    ],
)
def test_completed_message_is_not_the_last_on_llama_cpp(kind, options, last_role):
    conversation = build_conversation([USER, {"role": "assistant", "content": "a"}], **options)
    assert build_body(conversation, kind=kind)["messages"][-1]["role"] == last_role


def test_reply_of_llama_cpp_repeats_neither_the_parts_nor_the_reasoning_of_a_prefill():
    parts = [{"type": "text", "text": text} for text in ("It", "is")]
    prefill = {"role": "assistant", "content": parts, "reasoning_content": "hmm"}
    conversation = build_conversation([USER, prefill], continue_final_message=True)
    sent_text = build_body(conversation, kind="llama.cpp")["messages"][-1]["content"]
    chunk = Chunk([Choice(message=Delta(f"{sent_text} so", reasoning_content="hmm\n"))])
    request = Request(conversation, 5, is_streamed=False)
    info = ServerInfo(kind="llama.cpp", model="m")
    chunk.remove_message_prefix(find_repeated_prefill(request, info))
    assert chunk.choices[0].message == Delta(" so", reasoning_content="")


def test_follow_up_of_a_truncated_tool_call_has_valid_arguments():
    arguments = ['{"path": "a"}', '{"path": "a']
    tool_calls = [{"id": "1", "function": {"name": "f", "arguments": item}} for item in arguments]
    encoded = json.dumps([item | {"type": "function"} for item in tool_calls]).encode()
    output = Call("c", "completed", 1, 1, 0, 1, 1, 1, Timing(), tool_calls=encoded)
    body = build_body(build_conversation([USER], [USER], output=output), kind="sglang")
    sent_calls = body["messages"][1]["tool_calls"]
    assert [item["function"]["arguments"] for item in sent_calls] == [arguments[0], "{}"]
