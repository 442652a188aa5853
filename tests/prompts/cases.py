"""Requests of the three APIs, which a server's own route and plas must turn into one prompt."""

from typing import NamedTuple

PNG = (
    "iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mNk"
    "+M9QDwADhgGAWjR9awAAAABJRU5ErkJggg=="
)
SCHEMA = {"type": "object", "properties": {"path": {"type": "string"}}}
FILE_NOTE = "[A file was omitted here, because the model cannot read files.]"
IMAGE_NOTE = "[An image was omitted here, because the model cannot read images.]"


class Case(NamedTuple):
    api: str
    body: dict
    explicit_body: dict | None = None
    """Set if a server drops a part of `body`. It must get the prompt of this request instead."""


def write_text(label):
    """Each text is far longer than the markup in which two layouts can differ."""
    return f"{label}: " + "one two three four five six seven eight nine ten " * 4 + "end."


def build_text(label):
    return {"type": "text", "text": write_text(label)}


def build_turn(role, *blocks, **fields):
    return {"role": role, "content": list(blocks) or write_text(role), **fields}


def build_tool(name, **fields):
    return {"name": name, "description": write_text(name), "input_schema": SCHEMA, **fields}


def build_use(call_id):
    return {"type": "tool_use", "id": call_id, "name": "run", "input": {"path": call_id}}


def build_result(call_id, *blocks, **fields):
    content = list(blocks) or write_text(call_id)
    return {"type": "tool_result", "tool_use_id": call_id, "content": content, **fields}


def build_change(change, **tool):
    tool["type"] = "tool_definition" if "definition" in tool else "tool_reference"
    return build_turn("system", {"type": f"tool_{change}", "tool": tool})


USER, ASSISTANT, SYSTEM = map(build_turn, ("user", "assistant", "system"))
CALL, CALLS = (
    build_turn("assistant", build_use("a")),
    build_turn("assistant", *map(build_use, "ab")),
)
RESULT = build_turn("user", build_result("a"))
RUN, DEFERRED = build_tool("run"), build_tool("late", defer_loading=True)
THINKING = {"type": "thinking", "thinking": write_text("thinking"), "signature": "s"}
PDF_SOURCE = {"type": "base64", "media_type": "application/pdf", "data": "JVBERi0="}
REFERENCE = {"type": "tool_reference", "tool_name": "late"}
REMINDER = SYSTEM | {"clear_at": "next_user_message"}


def build_history(*messages, tools=(RUN,), **fields):
    return {"messages": list(messages), "tools": list(tools), "max_tokens": 1, **fields}


def build_result_history(*blocks, tools=(RUN,), **fields):
    result = build_turn("user", build_result("a", *blocks, **fields))
    return build_history(USER, CALL, result, tools=tools)


def build_text_history(*lines):
    return build_result_history(content="\n".join(lines))


def _list_messages_cases():
    long_history = [USER, *[CALL, RESULT] * 8]
    many_tools = [RUN, *(build_tool(f"t{index}", defer_loading=True) for index in range(20))]
    search_result = {"type": "search_result", "source": "u", "title": "t", "content": []}
    web_use = {"type": "server_tool_use", "id": "w", "name": "web_search", "input": {"query": "q"}}
    web_page = {"type": "web_search_result", "url": "u", "title": "t", "encrypted_content": "x"}
    web_result = {"type": "web_search_tool_result", "tool_use_id": "w", "content": [web_page]}
    web_text = (
        '{"type":"server_tool_use","id":"w","name":"web_search","input":{"query":"q"}}\n'
        '{"type":"web_search_tool_result","tool_use_id":"w"}\n'
        '{"type":"web_search_result","title":"t","url":"u"}'
    )
    text_document = {"type": "document", "source": {"type": "text", "data": write_text("file")}}
    billing = {"type": "text", "text": "x-anthropic-billing-header: cc_version=1;"}
    return {
        "plain": [build_history(USER, ASSISTANT, USER, system=write_text("rules"))],
        "system blocks": [build_history(USER, system=[build_text("a"), build_text("b")])],
        "billing block": [
            build_history(USER, system=[billing, build_text("a")]),
            build_history(USER, system=[build_text("a")]),
        ],
        "text blocks": [build_history(build_turn("user", build_text("a"), build_text("b")))],
        "null fields": [
            build_history(USER, CALL, RESULT, tool_choice={"type": "auto", "name": None})
        ],
        "long history": [build_history(*long_history)],
        "consecutive users": [build_history(USER, USER)],
        "leading system": [build_history(SYSTEM, USER, system=write_text("rules"))],
        "system after user": [build_history(USER, SYSTEM, ASSISTANT, USER)],
        "system at the end": [build_history(USER, SYSTEM, SYSTEM)],
        "system after assistant": [build_history(USER, ASSISTANT, SYSTEM, USER)],
        "system after result": [build_history(USER, CALL, RESULT, SYSTEM)],
        "system before result": [build_history(USER, CALL, SYSTEM, RESULT)],
        "system between results": [
            build_history(USER, CALLS, RESULT, SYSTEM, build_turn("user", build_result("b")))
        ],
        "old system": [build_history(USER, SYSTEM, *long_history[1:])],
        "current reminder": [build_history(USER, REMINDER)],
        "cleared reminder": [
            build_history(USER, REMINDER, *long_history[1:], REMINDER),
            build_history(*long_history, SYSTEM),
        ],
        "effort of a message": [
            build_history(
                USER,
                {"role": "system", "content": [], "output_config": {"effort": "high"}},
                *long_history[1:],
                output_config={"effort": "low"},
            ),
            build_history(*long_history, output_config={"effort": "high"}),
        ],
        "effort": [build_history(USER, output_config={"effort": "high"})],
        "stop sequence": [build_history(USER, stop_sequences=["stop"])],
        "reversed results": [
            build_history(USER, CALLS, build_turn("user", *map(build_result, "ba")))
        ],
        "text around results": [
            build_history(
                USER, CALLS, build_turn("user", build_text("x"), *map(build_result, "ab"))
            ),
            build_history(
                USER, CALLS, build_turn("user", *map(build_result, "ab"), build_text("x"))
            ),
        ],
        "text between results": [
            build_history(
                USER,
                CALLS,
                build_turn("user", build_result("a"), build_text("x"), build_result("b")),
            )
        ],
        "text after a call": [
            build_history(USER, build_turn("assistant", build_use("a"), build_text("x")), RESULT)
        ],
        "empty result": [build_result_history(content=None)],
        "result of blocks": [build_result_history(build_text("a"), build_text("b"))],
        "failed result": [
            build_result_history(status="failed"),
            build_text_history(f"Error: {write_text('a')}"),
        ],
        "PDF in a result": [
            build_result_history(build_text("a"), {"type": "document", "source": PDF_SOURCE}),
            build_text_history(write_text("a"), FILE_NOTE),
        ],
        "text document in a result": [
            build_result_history(text_document),
            build_text_history(write_text("file")),
        ],
        "search result": [
            build_result_history(search_result | {"content": [build_text("page")]}),
            build_text_history("t", "u", write_text("page")),
        ],
        "browser state": [
            build_result_history({"type": "browser_state", "tabs": [{"url": "u"}]}),
            build_text_history('{"type":"browser_state","tabs":[{"url":"u"}]}'),
        ],
        "result in an output": [
            build_history(USER, build_turn("assistant", build_result("a")), USER)
        ],
        "final thinking": [build_history(USER, build_turn("assistant", THINKING))],
        "coerced values": [
            build_history(USER, top_k=5.0, max_tokens="1", stream=0, ignore_eos=None),
        ],
        "coerced values of a result": [build_result_history(is_error=0, status="success")],
        "schema without type": [build_history(USER, tools=[build_tool("a", input_schema={})])],
        "output of the model in an input": [
            build_history(build_turn("user", THINKING, build_text("a"), build_use("a")))
        ],
        "only thinking in an input": [build_history(USER, build_turn("user", THINKING))],
        "reference outside a result": [
            build_history(
                *(build_turn(role, REFERENCE, build_text("a")) for role in ("user", "assistant")),
                USER,
                build_turn("user", REFERENCE),
                tools=(RUN, DEFERRED),
            )
        ],
        "empty preamble": [build_history(USER, system=[{"type": "text", "text": ""}])],
        "format without schema": [
            build_history(USER, output_config={"format": {"type": "json_schema"}})
        ],
        "image of MCP in a result": [
            build_result_history({"type": "image", "data": PNG, "mimeType": "image/png"}),
            build_text_history('{"type":"image"}'),
        ],
        "web search": [
            build_history(USER, build_turn("assistant", web_use, web_result), USER),
            build_history(USER, ASSISTANT | {"content": web_text}, USER),
        ],
        "thinking": [
            build_history(USER, build_turn("assistant", THINKING, build_use("a")), RESULT)
        ],
        "redacted thinking": [
            build_history(
                USER,
                build_turn("assistant", {"type": "redacted_thinking", "data": "x"}, build_use("a")),
                RESULT,
            )
        ],
        "deferred tools": [build_history(USER, tools=many_tools)],
        "tool reference": [build_result_history(REFERENCE, tools=(RUN, DEFERRED))],
        "tool reference and text": [
            build_result_history(build_text("a"), REFERENCE, tools=(RUN, DEFERRED))
        ],
        "addition by reference": [
            build_history(USER, build_change("addition", name="late"), tools=(RUN, DEFERRED))
        ],
        "addition by definition": [
            build_history(
                USER, build_change("addition", definition=build_tool("new")), *long_history[1:]
            )
        ],
        "removal": [build_history(USER, build_change("removal", name="run"))],
        "removal and addition": [
            build_history(
                USER,
                build_change("removal", name="run"),
                ASSISTANT,
                USER,
                build_change("addition", name="run"),
            )
        ],
    }


def build_function(name, **fields):
    function = {"name": name, "description": write_text(name), "parameters": SCHEMA}
    return {"type": "function", **function, "strict": False, **fields}


def build_input(*items, tools=None, **fields):
    tools = tools or [build_function("run")]
    return {"input": list(items), "tools": tools, "max_output_tokens": 16, **fields}


def build_call_item(call_id, arguments='{"path":"a"}'):
    return {"type": "function_call", "call_id": call_id, "name": "run", "arguments": arguments}


def build_output_item(call_id, *parts):
    output = list(parts) or write_text(call_id)
    return {"type": "function_call_output", "call_id": call_id, "output": output}


def _list_responses_cases():
    call, output = build_call_item("a"), build_output_item("a")
    part = {"type": "input_text", "text": write_text("part")}
    reasoning_part = {"type": "reasoning_text", "text": write_text("reasoning")}
    reasoning = {"type": "reasoning", "id": "r", "summary": [], "content": [reasoning_part]}
    answer_part = {"type": "output_text", "text": write_text("answer"), "annotations": []}
    answer = {"type": "message", "id": "m", "role": "assistant", "content": [answer_part]}
    answer["status"] = "completed"
    developer = build_turn("developer")
    image = {"type": "input_image", "image_url": f"data:image/png;base64,{PNG}", "detail": "auto"}
    pdf = {"type": "input_file", "filename": "a.pdf", "file_data": "data:application/pdf;base64,AA"}
    namespace = {
        "type": "namespace",
        "name": "n",
        "description": "Mail.",
        "tools": [build_function("f")],
    }
    described = f"All tools named n__*: Mail.\n\n{write_text('f')}"
    search = {"type": "web_search_call", "id": "w", "status": "completed"}
    search["action"] = {"type": "search", "query": "q"}
    search_text = '{"type":"web_search_call","action":{"type":"search","query":"q"}}'
    chat_reasoning = reasoning_part | {"text": write_text("r")}
    chat_call = {"id": "a", "type": "function", "function": {"name": "run", "arguments": "{}"}}
    return {
        "plain": [build_input(USER, answer, USER, instructions=write_text("rules"))],
        "parts": [build_input(build_turn("user", part, part))],
        "parts of chat": [build_input(build_turn("user", build_text("a")))],
        "messages of chat": [
            build_input(
                USER, ASSISTANT | {"tool_calls": [chat_call]}, build_turn("tool", tool_call_id="a")
            )
        ],
        "reasoning of chat": [
            build_input(USER, ASSISTANT | {"reasoning_content": write_text("r")}, USER),
            build_input(USER, reasoning | {"content": [chat_reasoning]}, ASSISTANT, USER),
        ],
        "coerced values": [build_input(USER, max_output_tokens="16", stream=0, store="false")],
        "null fields": [
            build_input(
                USER,
                {"role": "assistant", "id": "m", "content": None},
                call | {"role": None, "input": None},
                output,
                tools=[build_function("run", tools=None)],
                text={"format": {"type": "text", "name": None}},
            )
        ],
        "leading developer": [build_input(developer, USER, instructions=write_text("rules"))],
        "developer after user": [build_input(USER, developer, answer, USER)],
        "developer after assistant": [build_input(USER, answer, developer, USER)],
        "developer before result": [build_input(USER, call, developer, output)],
        "system after result": [build_input(USER, call, output, SYSTEM)],
        "reasoning": [build_input(USER, reasoning, answer, call, output)],
        "text after a call": [build_input(USER, call, answer, output)],
        "consecutive answers": [build_input(USER, answer, answer, call, output)],
        "phase": [build_input(USER, answer | {"phase": "commentary"}, call, output)],
        "reversed results": [
            build_input(USER, call, build_call_item("b"), build_output_item("b"), output)
        ],
        "empty arguments": [build_input(USER, build_call_item("a", ""), output)],
        "object arguments": [build_input(USER, build_call_item("a", {"path": "a"}), output)],
        "result of parts": [build_input(USER, call, build_output_item("a", part, part))],
        "image in a result": [
            build_input(USER, call, build_output_item("a", image)),
            build_input(USER, call, output | {"output": IMAGE_NOTE}),
        ],
        "PDF in a result": [
            build_input(USER, call, build_output_item("a", pdf)),
            build_input(
                USER, call, output | {"output": FILE_NOTE.replace("file ", "file (a.pdf) ")}
            ),
        ],
        "web search": [
            build_input(USER, search, USER),
            build_input(USER, ASSISTANT | {"content": search_text}, USER),
        ],
        "unfinished answer": [build_input(USER, answer | {"status": "incomplete"})],
        "effort": [build_input(USER, reasoning={"effort": "high"})],
        "deferred tool": [
            build_input(
                USER, tools=[build_function("run"), build_function("f", defer_loading=True)]
            )
        ],
        "namespace": [
            build_input(USER, tools=[namespace]),
            build_input(USER, tools=[build_function("n__f", description=described)]),
        ],
    }


def _list_chat_cases():
    def build_chat(*messages, **fields):
        function = {"name": "run", "description": write_text("run"), "parameters": SCHEMA}
        tools = [{"type": "function", "function": function | fields}]
        return [{"messages": list(messages), "tools": tools, "max_tokens": 1}]

    def build_call_chat(tool_call):
        message = {"role": "assistant", "content": None, "tool_calls": [tool_call]}
        return build_chat(USER, message, build_turn("tool", tool_call_id="a"))

    function = {"name": "run", "arguments": "{}"}
    call = {"id": "a", "type": "function", "function": function}
    return {
        "plain": build_chat(SYSTEM, USER, ASSISTANT | {"reasoning": write_text("r")}, USER),
        "inline system": build_chat(USER, SYSTEM, ASSISTANT, USER),
        "developer": build_chat(build_turn("developer"), USER),
        "deferred tool": build_chat(USER, defer_loading=True),
        "call": build_call_chat(call),
        "call without ID": build_call_chat({"type": "function", "function": function}),
        "call with a null ID": build_call_chat(call | {"id": None}),
        "call without type": build_call_chat({"id": "a", "function": function}),
        "object arguments": build_call_chat(
            call | {"function": function | {"arguments": {"a": 1}}}
        ),
        "null arguments": build_call_chat(call | {"function": function | {"arguments": None}}),
        "empty calls": build_chat(USER, ASSISTANT | {"tool_calls": []}, USER),
        "object as reasoning": build_chat(USER, ASSISTANT | {"reasoning": {"text": "a"}}, USER),
        "coerced values": [
            build_chat(USER, strict="false")[0]
            | {"max_completion_tokens": "1", "max_tokens": 0, "stream": "False", "echo": "false"}
        ],
        "function role": build_chat(USER, ASSISTANT, build_turn("function", name="run")),
    }


CASES = {
    f"{api}: {name}": Case(api, *bodies)
    for api, cases in (
        ("messages", _list_messages_cases()),
        ("responses", _list_responses_cases()),
        ("chat/completions", _list_chat_cases()),
    )
    for name, bodies in cases.items()
}
