"""Requests whose translation differs between releases, or could differ in a later one.

make_translation_fixtures.py sends them to each release, so this module does not import `plas`.
"""

import json
from itertools import product

CHAT, MESSAGES, RESPONSES = "/v1/chat/completions", "/v1/messages", "/v1/responses"
NATIVE = "/v1/programs/{program_id}/calls/{call_id}"
LAST_TEXT = "the last text"
"""Each request has this text after its opening, or has `temperature`."""

USER = {"role": "user", "content": "first"}
ASSISTANT = {"role": "assistant", "content": "reply"}
LAST = {"role": "user", "content": LAST_TEXT}
TURNS = [USER, ASSISTANT, LAST]
SCHEMA = {"type": "object", "properties": {"b": {"type": "integer"}, "a": {"type": "string"}}}
TOOL = {"name": "f", "description": "d", "input_schema": SCHEMA}
FUNCTION = {"type": "function", "name": "f", "parameters": SCHEMA}
CHAT_TOOL = {"type": "function", "function": {"name": "f", "parameters": SCHEMA}}
THINKING = {"type": "thinking", "thinking": "t", "signature": "s"}
DOCUMENT = {"type": "document", "source": {"type": "text", "data": "d"}, "title": "t"}
IMAGE = {"type": "input_image", "image_url": "data:image/png;base64,AA==", "detail": "low"}
REASONING = {"type": "reasoning", "summary": [{"type": "summary_text", "text": "r"}]}
ENCRYPTED = {"type": "reasoning", "summary": [], "encrypted_content": "e"}
NAMESPACE = {"type": "namespace", "name": "n", "tools": [FUNCTION]}
TOOL_CALL = {"type": "function_call", "call_id": "i", "name": "f", "arguments": "{}"}
TOOL_OUTPUT = {"type": "function_call_output", "call_id": "i", "output": "o"}
SYSTEM = {"role": "system", "content": "rule"}
REFERENCE = {"type": "tool_reference", "tool_name": "f"}
REMOVAL = {"type": "tool_removal", "tool": {"type": "tool_reference", "name": "f"}}
FILE = {"type": "input_file", "file_data": "data:,a", "filename": "a.txt"}


def build_tool_turn(*blocks, text="result", **fields):
    tool_use = {"type": "tool_use", "id": "i", "name": "f", "input": {"b": 1, "a": "é"}}
    result = {"type": "tool_result", "tool_use_id": "i", "content": text}
    result |= fields or {"is_error": True}
    return [
        {"role": "assistant", "content": [*blocks, tool_use]},
        {"role": "user", "content": [result]},
    ]


def build_messages(*messages, **fields):
    return MESSAGES, {"system": "s", "messages": list(messages or TURNS), "max_tokens": 9} | fields


def build_responses(*items, **fields):
    return RESPONSES, {"input": list(items or TURNS)} | fields


OUTPUT = build_tool_turn(THINKING, REFERENCE)[0]
CASES = {
    "chat": [(CHAT, {"messages": TURNS, "tools": [CHAT_TOOL], "min_tokens": 1, "top_p": 0.5})],
    "logprobs": [(CHAT, {"messages": TURNS, "tools": [CHAT_TOOL], "logprobs": True})],
    "prompt_token_ids": [(CHAT, {"messages": TURNS, "return_prompt_token_ids": True})],
    "no_logprobs": [(CHAT, {"messages": TURNS, "logprobs": False, "top_logprobs": 0})],
    "included_logprobs": [build_responses(include=["message.output_text.logprobs"])],
    "messages": [build_messages(tools=[TOOL], tool_choice={"type": "auto"}, stop_sequences=["Z"])],
    "is_error": [build_messages(USER, *build_tool_turn(), LAST)],
    "thinking": [build_messages(USER, *build_tool_turn(THINKING, text="r" * 2000) * 8, LAST)],
    "redacted": [build_messages(USER, *build_tool_turn({"type": "redacted_thinking"}), LAST)],
    "budget": [build_messages(thinking={"type": "enabled", "budget_tokens": 5})],
    "document": [build_messages({"role": "user", "content": [DOCUMENT]}, temperature=0.5)],
    "old_document": [build_messages({"role": "user", "content": [DOCUMENT]}, *TURNS[1:] * 6)],
    "strict": [build_messages(tools=[TOOL | {"strict": True}])],
    "input_examples": [build_messages(tools=[TOOL | {"input_examples": [{"b": 1}]}])],
    "vendor_tool": [build_messages(tools=[TOOL, {"type": "bash_20250124", "name": "bash"}])],
    "output_format": [build_messages(output_format={"type": "json_schema", "schema": SCHEMA})],
    "edits": [build_messages(context_management={"edits": [{"type": "clear_tool_uses"}]})],
    "task_budget": [build_messages(output_config={"effort": "low", "task_budget": {"total": 9}})],
    "responses": [build_responses(USER, REASONING, ASSISTANT, LAST, tools=[FUNCTION])],
    "custom_tool": [build_responses(tools=[FUNCTION, {"type": "custom", "name": "patch"}])],
    "detail": [build_responses({"role": "user", "content": [IMAGE]}, ASSISTANT, LAST)],
    "max_tokens": [build_responses(max_tokens=99)],
    "mode": [build_responses(reasoning={"effort": "low", "mode": "pro"}, truncation="auto")],
    "same_preamble": [build_responses(instructions="a", tools=[FUNCTION])] * 2,
    "chained_reasoning": [build_responses(), build_responses(REASONING, LAST)],
    "no_instructions": [build_responses(instructions="a"), build_responses(input=LAST_TEXT)],
    "no_tools": [build_responses(tools=[FUNCTION]), build_responses(LAST)],
    "new_instructions": [
        build_responses(tools=[FUNCTION]),
        build_responses(TOOL_OUTPUT, LAST, instructions="b", tools=[FUNCTION]),
    ],
    "thread": [build_messages(thread={"type": "create"}, z=1, thinking={"type": "adaptive"})],
    "disabled_field": [(CHAT, {"messages": TURNS, "return_meta_info": False})],
    "failed": [build_messages(USER, *build_tool_turn(status="failed"), LAST)],
    "failed_opening": [build_messages(*build_tool_turn(THINKING, status="failed"), *TURNS)],
    "running": [build_messages(USER, *build_tool_turn(status="running") * 6, LAST)],
    "old_redacted": [
        build_messages(USER, *build_tool_turn({"type": "redacted_thinking"}) * 6, LAST)
    ],
    "zero_budget": [build_messages(thinking={"type": "disabled", "budget_tokens": 0})],
    "prewarm": [build_responses(prompt_cache_options={"prewarm": True}, truncation="none")],
    "namespace_choice": [
        build_responses(
            tools=[NAMESPACE],
            tool_choice={"type": "function", "name": "f"},
            simulation={"output_tokens": 8, "tool_calls": []},
        )
    ],
    "equal_names": [build_responses(tools=[NAMESPACE, FUNCTION | {"name": "n__f"}])],
    "encrypted": [build_responses(USER, ENCRYPTED, ASSISTANT, LAST)],
    "reasoning_opening": [build_responses(REASONING, ASSISTANT, *TURNS)],
    "no_content": [build_responses(*TURNS, {"role": "user", "id": "i"})],
    "text_after_call": [
        build_responses(),
        build_responses(TOOL_CALL, ASSISTANT, TOOL_OUTPUT, LAST),
    ],
    "deferred_tool": [build_messages(tools=[TOOL | {"defer_loading": True}])],
    "tool_reference": [build_messages(USER, *build_tool_turn(text=[REFERENCE], id="j"), LAST)],
    "tool_removal": [build_messages(SYSTEM | {"content": [REMOVAL]}, *TURNS, tools=[TOOL])],
    "clear_at": [build_messages(USER, SYSTEM | {"clear_at": "next_user_message"}, *TURNS[1:])],
    "message_effort": [build_messages(SYSTEM | {"output_config": {"effort": "low"}}, *TURNS)],
    "result_in_output": [build_messages(USER, build_tool_turn()[1] | {"role": "assistant"}, LAST)],
    "schema_without_type": [build_messages(tools=[TOOL | {"input_schema": {}}])],
    "output_in_input": [build_messages(OUTPUT | {"role": "user"}, *TURNS)],
    "output_in_system": [build_messages(OUTPUT | {"role": "system"}, *TURNS)],
    "thinking_in_input": [build_messages(USER | {"content": [THINKING]}, *TURNS)],
    "use_in_input": [
        build_messages(USER, ASSISTANT, build_tool_turn()[0] | {"role": "user"}, LAST)
    ],
    "empty_preamble": [build_messages(system=[{"type": "text", "text": ""}])],
    "chat_reasoning": [build_responses(USER, ASSISTANT | {"reasoning_content": "r"}, LAST)],
    "null_output": [build_responses(USER, ASSISTANT | {"id": "m", "content": None}, LAST)],
    "deferred_function": [build_responses(tools=[FUNCTION | {"defer_loading": True}])],
    "namespace_description": [build_responses(tools=[NAMESPACE | {"description": "d"}])],
    "nested_function": [build_responses(tools=[CHAT_TOOL])],
    "unfinished_output": [build_responses(*TURNS, ASSISTANT | {"status": "incomplete"})],
    "message_fields": [
        build_responses(USER | {"name": "n", "content": [FILE]}, ASSISTANT, LAST),
        build_responses(ASSISTANT | {"phase": "commentary"}, LAST | {"name": "n"}),
    ],
    "empty_system": [build_messages(SYSTEM | {"content": []}, *TURNS)],
    "empty_follow_up": [build_responses(), build_responses(input=[], temperature=0.5)],
    "copied_developer": [
        build_responses(instructions="a"),
        build_responses(LAST | {"role": "developer"}, instructions="b"),
    ],
    "web_search": [
        build_responses(tools=[FUNCTION, {"type": "web_search", "external_web_access": True}])
    ],
    "tool_search": [build_responses(tools=[{"type": "tool_search", "execution": "client"}])],
    "native_empty": [
        (NATIVE, {"messages": [LAST]}),
        (NATIVE, {"messages": [], "temperature": 0.5}),
    ],
    "native_reasoning": [(NATIVE, {"messages": [USER, ASSISTANT | {"reasoning": "r"}, LAST]})],
    "native_no_tools": [
        (NATIVE, {"messages": [LAST], "tools": [CHAT_TOOL]}),
        (NATIVE, {"messages": [LAST], "tools": []}),
    ],
}
"""The second request of a case continues the first one."""


def send_cases(client):
    """Return each request that the release has accepted, with its output."""
    calls = []
    for (name, requests), has_session in product(CASES.items(), (False, True)):
        link = {}
        for index, (url, body) in enumerate(requests):
            call_id = f"{name}-{has_session}-{index}"
            body = {"model": "any", "simulation": {"output_tokens": 8}} | body | link
            request = {
                "method": "PUT" if url == NATIVE else "POST",
                "url": url.format(program_id=name, call_id=f"{call_id}?wait_s=60"),
                "content": json.dumps(body, separators=(",", ":") if has_session else None),
                "headers": {"X-Call-Id": call_id} | ({"session-id": name} if has_session else {}),
            }
            if (response := client.request(**request)).status_code == 400:
                break
            output = get_output(response.raise_for_status())
            reply_id = response.json().get("id")
            calls.append({"request": request, "output": output, "id": reply_id, "state": "live"})
            link = {"parent": call_id} if url == NATIVE else {"previous_response_id": reply_id}
    return calls


def get_output(response):
    """Return the program and the text of a reply of any API, or the code of its error."""
    body = response.json()
    if response.status_code != 200:
        return body["error"]["code"]
    if "program_id" in body:
        return [body["program_id"], body["output"]["content"]]
    if "choices" in body:
        text = body["choices"][0]["message"]["content"]
    else:
        text = body.get("output", [body])[0]["content"][0]["text"]
    return [response.headers["X-Program-Id"], text]
