"""Goes through the public interface line by line, on a cluster without faults."""

import json
from typing import Any
from urllib.parse import quote

import httpx
import pytest

from tests.acceptance.expectations import BODY, expect
from tests.acceptance.local import Cluster

SLOW_BODY = {**BODY, "simulation": {"output_tokens": 100_000}}
MALFORMED_BODIES = (
    b"",
    b"{",
    b"[]",
    b"{}",
    b"\xff\xfe",
    b'{"messages": []}',
    b'{"messages": "text"}',
    b'{"messages": [1]}',
    b'{"messages": [{"role": "user", "content": 5}]}',
    b'{"messages": [{"role": "user", "content": "\\ud800"}]}',
    b'{"messages": [{"role": "user", "content": "a"}], "max_tokens": 1e99}',
    b'{"messages": [{"role": "user", "content": "a"}], "simulation": {"output_tokens": -1}}',
    b'{"messages": [{"role": "user", "content": [' + b"[" * 100_000 + b"]}]}",
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(
        tmp_path_factory.mktemp("cluster"), "", "--engines=1", "--time-scale=10"
    ) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with httpx.Client(base_url=cluster.url, timeout=60) as client:
        yield client


def expect_error(name: str, response: httpx.Response, status: int) -> None:
    fields = set(response.json().get("error") or ())
    expect(name, (response.status_code, fields >= {"type", "code", "message"}), (status, True))


def test_native_calls(client: httpx.Client) -> None:
    def submit(path: str, wait_s: float = 20, body: Any = BODY, **fields: Any) -> httpx.Response:
        program_id, call_id = path.split("/")
        url = f"/v1/programs/{program_id}/calls/{call_id}?wait_s={wait_s}"
        return client.put(url, json={**body, **fields})

    first = submit("p/c0").json()
    expect("tokens round up", (first["usage"]["prompt_tokens"], first["sequence"]), (2, 1))
    expect("resubmission", submit("p/c0").json(), first)
    reordered = json.dumps(dict(reversed(BODY.items())), indent=2)
    expect(
        "other key order", client.put("/v1/programs/p/calls/c0", content=reordered).json(), first
    )
    child = submit("p/c1", parent="c0").json()
    expect("parent's prompt and output", child["usage"]["prompt_tokens"], 7)
    expect("parent without messages", submit("p/c2", parent="c1", messages=[]).status_code, 200)
    truncated = submit("p/c3", max_tokens=2).json()
    expect(
        "max_tokens",
        (truncated["usage"]["output_tokens"], truncated["finish_reason"]),
        (2, "length"),
    )
    exact = submit("p/c4", simulation=None, max_tokens=9, ignore_eos=True).json()
    expect("ignore_eos", exact["usage"]["output_tokens"], 9)
    for field, value in (("max_tokens", 7), ("parent", "c1"), ("depends_on", ["c1"])):
        expect_error(f"other {field}", submit("p/c0", **{field: value}), 422)
    expect_error("unknown dependency", submit("p/x", depends_on=["absent"]), 422)
    expect_error("dependency on itself", submit("p/x", parent="x"), 422)
    expect_error("refused call", client.get("/v1/programs/p/calls/x"), 404)
    expect("repeated dependency", submit("p/c5", depends_on=["c0", "c0"]).status_code, 200)
    expect_error("refused first call", submit("q/x", parent="absent"), 422)
    for method, path in (("GET", ""), ("GET", "/results"), ("POST", "/finish"), ("DELETE", "")):
        expect_error(
            f"{method} {path} of no program", client.request(method, f"/v1/programs/q{path}"), 404
        )
    running = submit("p/slow", 0.5, SLOW_BODY)
    expect(
        "202 with tokens so far",
        (running.status_code, running.json()["usage"]["output_tokens"] > 0),
        (202, True),
    )
    expect("pipelined call", submit("p/next", 0, parent="slow").json()["status"], "waiting")
    expect("cancel", client.post("/v1/programs/p/calls/slow/cancel").json()["status"], "cancelled")
    expect("dependent", client.get("/v1/programs/p/calls/next").json()["status"], "cancelled")
    expect("late dependent", submit("p/late", parent="next").json()["status"], "cancelled")
    expect("cancel of a final call", client.post("/v1/programs/p/calls/c0/cancel").json(), first)
    expect(
        "page past the end",
        client.get("/v1/programs/p/results?after=99&wait_s=0.2").json(),
        {"results": []},
    )
    expect("finish", client.post("/v1/programs/p/finish").json()["status"], "finished")
    expect_error("call after finish", submit("p/new"), 422)
    expect("resubmission after finish", submit("p/c0").json(), first)
    expect("delete", client.delete("/v1/programs/p").status_code, 200)
    expect_error("resubmission after delete", submit("p/c0"), 410)
    expect_error("second delete", client.delete("/v1/programs/p"), 410)
    large = [{"role": "user", "content": "x" * 4 * 200_000}]
    expect("200k tokens", submit("large/c0", messages=large).status_code, 200)
    expect_error("over the context", submit("large/c1", messages=large, parent="c0"), 413)
    expect_error("over the body limit", submit("large/c2", messages=large * 11), 413)
    for text in ("a/b", "a b%2F?#", "é😀", "results", "'; --", "<script>", "x" * 256):
        call = submit(f"{quote(text, safe='')}/{quote(text, safe='')}").json()
        expect(f"ID {text:.12}", (call.get("program_id"), call.get("call_id")), (text, text))
    for text in ("%00", "%0D%0A", "%FF", "x" * 257):
        expect_error(f"ID {text:.12}", submit(f"{text}/c"), 400)
    other = client.get("/v1/programs/large", headers={"X-Tenant-Id": "other"})
    expect_error("another tenant's program", other, 404)


def test_malformed_requests(client: httpx.Client) -> None:
    routes = [("PUT", "/v1/programs/bad/calls/c"), ("POST", "/v1/chat/completions")]
    for method, path in [*routes, ("POST", "/v1/messages"), ("POST", "/v1/responses")]:
        for body in MALFORMED_BODIES:
            expect_error(f"{path} {body[-30:]}", client.request(method, path, content=body), 400)
    negative = client.post("/v1/messages", json=BODY | {"max_tokens": -1})
    expect_error("negative max_tokens", negative, 400)
    body = BODY | {"max_tokens": 0}  # Only the Messages API accepts it.
    for method, path in routes:
        expect_error(f"{path} without tokens", client.request(method, path, json=body), 400)
    for query in ("wait_s=-1", "wait_s=nan", "wait_s=x", "after=-1", "after=1.5", "limit=0"):
        expect_error(query, client.get(f"/v1/programs/large/results?{query}"), 400)
    expect_error("unknown path", client.get("/v2"), 404)
    expect_error("wrong method", client.post("/v1/programs/large"), 405)


def test_compatible_ids(client: httpx.Client) -> None:
    def send(**headers: str) -> tuple[str, str]:
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        response = client.post("/v1/chat/completions", json=BODY, headers=headers)
        return response.headers["X-Program-Id"], response.headers["X-Call-Id"]

    first, second = send(), send()
    expect("equal requests share no ID", set(first) & set(second), set())
    expect(
        "IDs in headers", send(X_Program_Id="a", session_id="b", Idempotency_Key="k"), ("a", "k")
    )
    for header in ("x-claude-code-session-id", "session-id", "x-session-affinity", "X-Session-Id"):
        expect(header, send(**{header: header})[0], header)
    client.delete(f"/v1/programs/{first[0]}")
    response = client.post("/v1/chat/completions", json=BODY)
    expect("a new conversation that starts like a deleted one", response.status_code, 200)


def test_status_routes(client: httpx.Client, cluster: Cluster) -> None:
    names = "engine_count live_program_count promotion_threshold_s progress_bound_s grant_us"
    missing = {*names.split(), "worst_case_bound_s"} - client.get("/v1/cluster").json().keys()
    expect("/v1/cluster", missing, set())
    for path in ("/health", "/metrics", "/openapi.json", "/v1/models", "/dashboard"):
        expect(path, client.get(path).status_code, 200)
    for role in ("gateway", "scheduler", "engine", "store"):
        missing = {"name", "pid", "address", "data_dir"} - cluster.list_processes(role)[0].keys()
        expect(f"cluster.json {role}", missing, set())


def test_large_programs(client: httpx.Client) -> None:
    """Requests within the stated limits cannot make one commit arbitrarily large."""
    tool_call = {"name": "write", "arguments": {"text": "x" * 250_000}}
    body = {**BODY, "simulation": {"output_tokens": 1, "tool_calls": [tool_call]}}
    for number in range(200):
        client.put(f"/v1/programs/pages/calls/c{number}?wait_s=20", json=body)
    sequences: list[int] = []
    page_sizes = []
    while len(sequences) < 200:
        page = client.get(f"/v1/programs/pages/results?limit=1000&after={len(sequences)}")
        sequences += [call["sequence"] for call in page.json()["results"]]
        page_sizes.append(len(page.content))
    expect("large results in order", sequences, list(range(1, 201)))
    expect(f"largest page of {max(page_sizes)} bytes", max(page_sizes) < 16 << 20, True)
    client.put("/v1/programs/chain/calls/c0", json=SLOW_BODY)
    for number in range(1, 60):
        path = f"/v1/programs/chain/calls/c{number}"
        response = client.put(path, json={**body, "parent": f"c{number - 1}"})
        if response.status_code != 202:
            break
    expect("a chain of large open calls is refused", response.status_code, 413)
    client.delete("/v1/programs/chain")
