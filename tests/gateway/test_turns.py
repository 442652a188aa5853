"""Messages and Responses send only a conversation's last turn, under its predecessor's key."""

import json

import pytest

from plas.gateway.compatible.history import MIN_BODY_BYTES
from plas.protocol import calls
from plas.protocol.chat import decompress_content

TURN_COUNT = 12
RESULT_TEXT = "x" * (MIN_BODY_BYTES // 8)
ENCODINGS = [{}, {"separators": (",", ":")}, {"sort_keys": True}, {"indent": 1}]


def build_messages_body(turn_count):
    messages = [{"role": "user", "content": [{"type": "text", "text": "task"}]}]
    for turn in range(turn_count):
        tool_use = {"type": "tool_use", "id": f"t{turn}", "name": "run", "input": {}}
        result = {"type": "tool_result", "tool_use_id": f"t{turn}", "content": RESULT_TEXT}
        messages.append({"role": "assistant", "content": [{"type": "text", "text": "a"}, tool_use]})
        messages.append({"role": "user", "content": [result]})
    for message in messages[::-2][:4]:
        message["content"][-1]["cache_control"] = {"type": "ephemeral"}
    return "/v1/messages", {"system": "Be brief.", "messages": messages}


def build_responses_body(turn_count):
    items = [{"role": "developer", "content": "rules"}, {"role": "user", "content": "task"}]
    for turn in range(turn_count):
        call_ids = [f"t{turn}-{index}" for index in range((1, 2, 9)[turn % 3])]
        items += [{"type": "reasoning"}, {"role": "assistant", "content": "a"}][: turn % 4]
        items += [{"type": "function_call", "call_id": key, "name": "run"} for key in call_ids]
        items += [
            {"type": "function_call_output", "call_id": key, "output": RESULT_TEXT}
            for key in call_ids
        ]
    return "/v1/responses", {"instructions": "Be brief.", "input": items}


pytestmark = pytest.mark.parametrize("build_body", [build_messages_body, build_responses_body])


def decode_content(submit):
    return json.loads(decompress_content(submit.content))


@pytest.mark.parametrize("encoding", ENCODINGS)
@pytest.mark.parametrize("headers", [{"X-Session-Id": "s"}, {"X-Program-Id": "p"}])
def test_turns_add_up_to_the_whole_prompt(scripted, build_body, encoding, headers):
    def submit_turn(turn_count):
        path, body = build_body(turn_count)
        scripted.send("POST", path, json.dumps(body, **encoding).encode(), headers)
        return scripted.owner.receive(calls.Submit)

    previous = submit_turn(0)
    assert previous.base_key == 0
    scripted.owner.send_call(previous)
    for turn_count in range(1, TURN_COUNT + 1):
        turn = submit_turn(turn_count)
        assert (turn.program_id, turn.base_key) == (previous.program_id, previous.prompt_key)
        scripted.owner.send_error(turn, "base_unknown")
        whole = scripted.owner.receive(calls.Submit)
        scripted.owner.send_call(whole)
        assert (whole.base_key, whole.prompt_key) == (0, turn.prompt_key)
        assert whole.body_hash == turn.body_hash
        assert whole.segments == previous.segments + turn.segments
        assert decode_content(whole) == decode_content(previous) + decode_content(turn)
        previous = whole


def test_any_change_of_the_history_changes_its_key(scripted, build_body):
    path, body = build_body(TURN_COUNT)
    words = ["absent", "brief", "task", *(f"t{turn}" for turn in range(TURN_COUNT - 1))]
    base_keys = set()
    for word in words:
        data = json.dumps(body).replace(word, "edited", 1).encode()
        scripted.send("POST", path, data, {"X-Program-Id": "p"})
        submit = scripted.owner.receive(calls.Submit)
        scripted.owner.send_call(submit)
        base_keys.add(submit.base_key)
    assert len(base_keys) == len(words)


def test_history_is_parsed_only_if_its_key_is_unknown(scripted, build_body):
    path, body = build_body(TURN_COUNT + 1)
    data = json.dumps(body).encode().replace(b"task", b'"', 1)
    request = scripted.send("POST", path, data, {"X-Program-Id": "p"})
    scripted.owner.send_error(scripted.owner.receive(calls.Submit), "base_unknown")
    assert request.read_error() == (400, "invalid_request")
