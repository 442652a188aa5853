"""A prompt that extends an earlier one gives the same request as its messages in one part."""

import json
import random

import msgspec
import pytest
from msgspec.structs import replace

from plas.engine.adapter import dialects
from plas.engine.adapter.conversation import (
    AssembledPrompt,
    assemble_conversation,
    build_conversation,
    extend_prompt,
)
from plas.engine.adapter.requests import Request, encode_request
from plas.engine.adapter.server_info import ServerInfo
from plas.protocol.calls import Call, PromptPart, Timing
from plas.protocol.chat import AnswerDetails
from plas.protocol.translation import DISABLE_THINKING_OPTION

KINDS = ("vllm", "sglang", "llama.cpp", "generic")
TOOLS = [{"function": {"name": name, "defer_loading": True}} for name in "ab"]
IMAGE = {"type": "image_url", "image_url": {"url": "data:,a"}}
REFERENCE = {"type": "tool_reference", "name": "a", "text": "The tool a is available."}
TOOL_CHANGES = [
    {"name": "b"},
    {"name": "b", "is_removal": True},
    {"name": "c", "definition": {"function": {"name": "c", "defer_loading": True}}},
]
OUTPUT = Call("c", "completed", 1, 1, 0, 1, 1, 1, Timing())
OPTIONS = [{}, {"stop": ["x"]}, {"continue_final_message": True}, {DISABLE_THINKING_OPTION: True}]


def encode_json(value):
    return msgspec.json.encode(value)


def draw_message(rng, role, api):
    message = {"role": role, "content": f"text {rng.random()} \u00e9\n"}
    if api is None or rng.random() < 0.4:
        return message
    message["source_api"] = api
    if role == "assistant":
        tool_calls = [{"id": "t", "function": {"name": "a", "arguments": rng.choice(["{", "{}"])}}]
        message |= rng.choice([{}, {"phase": "commentary"}, {"tool_calls": tool_calls}])
    elif role == "tool":
        message["content"] = rng.sample([IMAGE, REFERENCE, {"type": "text", "text": "a"}], 2)
    elif role == "system":
        changes = [rng.choice(TOOL_CHANGES)]
        effort = rng.choice(["low", "high"])
        extras = [{"is_turn_scoped": True}, {"reasoning_effort": effort}, {"tool_changes": changes}]
        message |= rng.choice([{}, {"content": ""}, *extras])
    return message


def draw_turn(rng, api):
    roles = rng.choices(["assistant", "user", "tool", "system"], k=rng.randrange(4))
    return [draw_message(rng, role, api) for role in ["assistant"] * (rng.random() < 0.8) + roles]


def draw_server(rng):
    traits = {"rejects_images": rng.random() < 0.5, "renders_inline_system": rng.random() < 0.5}
    return ServerInfo(kind=rng.choice(KINDS), model="m", **traits)


def encode_in_one_item(parts, options, info, salt):
    conversation = assemble_conversation(parts, options)
    conversation.messages = [msgspec.Raw(b",".join(conversation.messages))]
    return encode_request(Request(conversation, 1), info, salt)


@pytest.mark.parametrize("seed", range(100))
def test_branching_chain_gives_the_requests_of_whole_prompts(seed):
    rng = random.Random(seed)
    api, info = rng.choice([None, "messages", "responses"]), draw_server(rng)
    opening = [{"role": "tools", "content": TOOLS}, draw_message(rng, "user", api)]
    parts = [PromptPart(encode_json(opening), None)]
    chains = [(extend_prompt(AssembledPrompt(), parts), parts)]
    for _ in range(20):
        base, parts = chains[-1] if rng.random() < 0.8 else rng.choice(chains)
        output = None
        if rng.random() < 0.2:
            details = encode_json(AnswerDetails(is_continuation=rng.random() < 0.5))
            output = replace(OUTPUT, text=f"output {rng.random()}", details=details)
        new_parts = [PromptPart(encode_json(draw_turn(rng, api)), output)]
        chains.append((extend_prompt(base, new_parts), parts + new_parts))
        if rng.random() < 0.1:
            info = draw_server(rng)
        for prompt, parts in (chains[-1], rng.choice(chains)):
            options, salt = encode_json(rng.choice(OPTIONS)), rng.choice([None, "salt"])
            request = Request(build_conversation(prompt, options), 1)
            body = encode_request(request, info, salt)
            assert body == encode_in_one_item(parts, options, info, salt)
            assert json.loads(body)["messages"]


@pytest.mark.parametrize("separators", [(",", ":"), (", ", ":"), (" , ", ": ")])
@pytest.mark.parametrize("roles", ["t", "tu", "tuu", "ut", "utu", "tut"])
@pytest.mark.parametrize("extra_fields", [{}, {"name": "},"}])
def test_tools_are_removed_from_any_position(separators, roles, extra_fields):
    tools, user = {"role": "tools", "content": TOOLS, **extra_fields}, {"role": "user"}
    content = json.dumps([tools if role == "t" else user for role in roles], separators=separators)
    conversation = assemble_conversation([PromptPart(content.encode(), None)], b"")
    info = ServerInfo(kind="vllm", model="m")
    body = json.loads(encode_request(Request(conversation, 1), info, None))
    assert (body["tools"], body["messages"]) == (TOOLS, [user] * roles.count("u"))


def test_follow_up_adapts_only_its_last_two_turns(monkeypatch):
    counts, adapt_messages = [], dialects._adapt_messages

    def count_messages(messages, info):
        counts[-1] += len(messages)
        return adapt_messages(messages, info)

    monkeypatch.setattr(dialects, "_adapt_messages", count_messages)
    output = {"role": "assistant", "content": "a", "source_api": "responses", "phase": "p"}
    part = PromptPart(encode_json([output, {"role": "user", "content": "b"}]), None)
    prompt, info = AssembledPrompt(), ServerInfo(kind="vllm", model="m")
    for _ in range(30):
        counts.append(0)
        prompt = extend_prompt(prompt, [part])
        encode_request(Request(build_conversation(prompt, b""), 1), info, None)
    assert counts == [2] + [4] * 29
