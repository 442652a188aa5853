"""Conversations with client-chosen call IDs, for each way in which a gateway infers a program.

make_call_fixtures.py runs them on released versions, so this module does not import `plas`.
"""

import json
from itertools import product

TURN_COUNT = 3
TOOL = {"type": "function", "function": {"name": "run"}}
KINDS = ("plain", "tools", "cache_key", "session", "prompt_id", "stored", "new_instructions")


def build_request(kind, name, turn, history, previous_id):
    headers = {"X-Call-Id": f"plas-{turn}" if kind == "plain" else f"c{turn}"}
    body = {"model": "any", "simulation": {"output_tokens": 8}}
    if kind in ("session", "prompt_id"):
        headers["x-claude-code-session-id"] = name
    if kind == "prompt_id":
        headers["x-claude-code-prompt-id"] = f"{name}-prompt"
    if kind == "cache_key":
        body["prompt_cache_key"] = name
    if kind in ("tools", "session"):  # The second reply has no tool call, which ends the program.
        body["tools"] = [TOOL]
        body["simulation"]["tool_calls"] = [{"name": "run"}] * (turn != 1)
    if kind in ("stored", "new_instructions"):
        url = "/v1/responses"
        body |= {"input": history[-1:], "previous_response_id": previous_id}
        body["instructions"] = f"step {turn}" if kind == "new_instructions" else "Be brief."
    else:
        url = "/v1/chat/completions"
        body["messages"] = history
    return {"method": "POST", "url": url, "content": json.dumps(body), "headers": headers}


def get_answer(response):
    body = response.json()
    return body["choices"][0]["message"] if "choices" in body else body["output"][0]["content"]


def run_conversation(client, kind, name):
    """Return the request, the program ID and the answer of each turn."""
    # Conversations of the kind `cache_key` differ only in that key and in their later turns.
    opening = "a common opening" if kind == "cache_key" else name
    history, previous_id, calls = [{"role": "user", "content": opening}], None, []
    for turn in range(TURN_COUNT):
        request = build_request(kind, name, turn, history, previous_id)
        response = client.request(**request)
        assert response.status_code == 200, (name, response.text)
        answer, previous_id = get_answer(response), response.json()["id"]
        program_id = response.headers["X-Program-Id"]
        calls.append({"kind": kind, "request": request, "program_id": program_id, "answer": answer})
        tool_calls = answer.get("tool_calls") if isinstance(answer, dict) else None
        history = [*history, answer]
        history += [
            {"role": "tool", "tool_call_id": call["id"], "content": "ok"}
            for call in tool_calls or ()
        ] or [{"role": "user", "content": f"{name} turn {turn}"}]
    return calls


def run_conversations(client, states, kinds=KINDS, prefix=""):
    """Return the calls of a conversation for each kind and state. Their programs get that state."""
    calls = []
    for state, kind in product(states, kinds):
        new_calls = run_conversation(client, kind, f"{prefix}{state}-{kind}")
        calls += (call | {"state": state} for call in new_calls)
    for state in ("finished", "deleted"):
        set_state(client, [call for call in calls if call["state"] == state], state)
    return calls


def set_state(client, calls, state):
    for program_id in {call["program_id"] for call in calls}:
        url = f"/v1/programs/{program_id}"
        response = client.delete(url) if state == "deleted" else client.post(f"{url}/finish")
        assert response.status_code in (200, 410), response.text
    for call in calls:
        call["state"] = state


def list_wrong_resubmissions(client, calls):
    """Resubmit `calls`, and describe each that gets neither its answer nor, if deleted, 410."""
    failures = []
    for call in calls:
        response = client.request(**call["request"])
        if call["state"] == "deleted":
            is_right = response.status_code == 410
        else:
            is_right = (
                response.status_code == 200
                and response.headers["X-Program-Id"] == call["program_id"]
                and describe_answer(get_answer(response)) == describe_answer(call["answer"])
            )
        if not is_right:
            call_id = call["request"]["headers"]["X-Call-Id"]
            failures.append((call["state"], call["kind"], call_id, response.text[:200]))
    return failures


def describe_answer(answer):
    """Omit what a release renders differently: tool call IDs and optional fields."""
    if isinstance(answer, list):
        return [part["text"] for part in answer]
    return answer["content"], [call["function"] for call in answer.get("tool_calls") or ()]
