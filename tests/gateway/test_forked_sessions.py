"""A session has its own call IDs, even if it continues a response of another session."""

import pytest


@pytest.fixture(scope="module")
def cluster(server_cluster):
    return server_cluster


@pytest.mark.parametrize("order", ["abc", "cba"])
def test_forks_run_their_own_calls_once(http, server, order):
    def send_turn(session, call_id, text, previous=None):
        body = {"input": text, "previous_response_id": previous and previous["id"]}
        headers = {"X-Session-Id": order + session, "X-Call-Id": call_id}
        return http.post("/v1/responses", json=body, headers=headers).raise_for_status().json()

    parent, texts = send_turn("a", "1", "start"), {"a": "same", "b": "same", "c": "other"}
    request_count = len(server.requests)
    responses = {name: send_turn(name, "2", texts[name], parent) for name in order}
    assert {name: send_turn(name, "2", texts[name], parent) for name in order} == responses
    assert len(server.requests) == request_count + 3
    http.delete(f"/v1/programs/{order}a").raise_for_status()
    assert send_turn("b", "2", "same", parent) == responses["b"]
    send_turn("c", "3", "end", responses["c"])
    user_texts = [message["content"] for message in server.requests[-1]["messages"][::2]]
    assert user_texts == ["start", "other", "end"]


@pytest.mark.parametrize("session", ["cats", "reviewer"])
def test_call_id_is_reused_if_only_the_session_of_the_parent_differs(http, session):
    def send_turn(name, call_id, text, previous_id=None):
        body = {"input": text, "previous_response_id": previous_id}
        headers = {"X-Session-Id": f"{session}-{name}", "X-Call-Id": call_id}
        return http.post("/v1/responses", json=body, headers=headers)

    cats, dogs = (send_turn(name, "1", name).json()["id"] for name in ("cats", "dogs"))
    responses = [send_turn(session, "2", "summarize", parent) for parent in (cats, dogs, cats)]
    assert [response.status_code for response in responses] == [200, 422, 200]
    assert responses[0].json() == responses[2].json()


@pytest.mark.parametrize("headers", [{}, {"X-Session-Id": "shared-by-branches"}])
def test_call_id_is_reused_if_only_the_cache_key_of_the_parent_differs(http, headers):
    def start_branch(name):
        items = [{"content": f"opening {headers}"}, {"content": name}]
        body = {"input": items, "prompt_cache_key": name}
        return http.post("/v1/responses", json=body, headers={"X-Call-Id": "1"}).json()["id"]

    def send_follow_up(parent_id):
        body = {"input": "continue", "previous_response_id": parent_id}
        return http.post("/v1/responses", json=body, headers=headers | {"X-Call-Id": "2"})

    first_id, second_id = map(start_branch, ("first", "second"))
    responses = list(map(send_follow_up, (first_id, second_id, first_id)))
    assert [response.status_code for response in responses] == [200, 422, 200]
    assert responses[0].json() == responses[2].json()


@pytest.mark.parametrize("instructions", [None, "new"])
@pytest.mark.parametrize("session_exists", [False, True])
def test_resubmission_of_a_generated_id_does_not_fork(http, instructions, session_exists):
    def send_turn(headers, **body):
        return http.post("/v1/responses", json=body, headers=headers).raise_for_status()

    parent_headers, headers = (
        {"X-Session-Id": f"{name}-{instructions}-{session_exists}"} for name in ("old", "new")
    )
    parent_id = send_turn(parent_headers, input="one").json()["id"]
    if session_exists:
        send_turn(headers, input="other")
    body = {"input": "two", "previous_response_id": parent_id, "instructions": instructions}
    first = send_turn(headers, **body)
    repeat = send_turn(headers | {"X-Call-Id": first.headers["X-Call-Id"]}, **body)
    assert repeat.json() == first.json()
