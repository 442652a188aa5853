"""The scheduler plugin inside a real vLLM server, without an adapter."""

import contextlib
import json
import math
import secrets
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest

from plas.engine.vllm.protocol import FIELD_NAME, Release, RequestOptions, encode_options
from plas.protocol.cost_model import DEFAULT_COST_MODEL
from plas.protocol.priority import WAIT_TIMEOUT_CAUSE, Priority
from tests.engine.helpers import TIMEOUT_S, get_chunk_text, wait_until
from tests.engine.test_standalone import read_metrics
from tests.vllm.servers import PLUGIN_ARGUMENT, deploy_vllm

SLOT_COUNT = 3
CACHE_TOKENS = 160_000
ENDLESS_TOKENS = 50_000
"""No test lasts long enough to generate this many tokens."""
BACKGROUND = Priority()
FOREGROUND = Priority(slowdown_target=1000.0)


@pytest.fixture(scope="module")
def server_url(tmp_path_factory):
    arguments = [PLUGIN_ARGUMENT, f"--max-num-seqs={SLOT_COUNT}", "--max-model-len=150000"]
    arguments += ["--block-size=16", f"--num-gpu-blocks-override={CACHE_TOKENS // 16}"]
    with deploy_vllm(tmp_path_factory.mktemp("vllm"), *arguments) as engines:
        yield engines.urls[0]


class Stream:
    def __init__(self, response):
        lines = (line for line in response.iter_lines() if line.startswith("data: {"))
        self.chunks = (json.loads(line.removeprefix("data: ")) for line in lines)
        self.close = response.close

    def wait_for_token(self):
        next(filter(get_chunk_text, self.chunks))
        return self

    def read_report(self):
        *_, last_chunk = self.chunks
        return last_chunk["kv_transfer_params"][FIELD_NAME]


class Server(contextlib.ExitStack):
    """Its requests end with the test."""

    def __init__(self, url):
        super().__init__()
        self.url = url
        wait_until(lambda: not self.read_metric("num_requests_running"))
        self._earlier_preemption_count = self.read_metric("num_preemptions_total")

    def read_metric(self, name):
        return read_metrics(self.url)[f"vllm:{name}"]

    def count_preemptions(self):
        return self.read_metric("num_preemptions_total") - self._earlier_preemption_count

    def send_request(self, prompt, max_tokens, priority=BACKGROUND, session_id=None, **options):
        """`prompt` is a text, or the token count of a new one."""
        text = prompt if isinstance(prompt, str) else generate_prompt(prompt)
        body = {
            "messages": [{"role": "user", "content": text}],
            "max_tokens": max_tokens,
            "stream": True,
            "session_id": session_id,
            "vllm_xargs": encode_options(RequestOptions(1, priority, **options)),
        }
        url = f"{self.url}/v1/chat/completions"
        return Stream(self.enter_context(httpx.stream("POST", url, json=body, timeout=TIMEOUT_S)))

    def fill_slots(self, priority, count=SLOT_COUNT):
        return [
            self.send_request(10, ENDLESS_TOKENS, priority).wait_for_token() for _ in range(count)
        ]

    def wait_for_queue(self, count):
        wait_until(lambda: self.read_metric("num_requests_waiting") == count)


@pytest.fixture
def server(server_url):
    with Server(server_url) as server:
        yield server


def generate_prompt(token_count):
    return secrets.token_hex(2 * token_count)


def test_service_is_exact(server):
    prompt = generate_prompt(16_000)
    for text, cached_tokens in ((prompt, 0), (prompt + generate_prompt(500), 16_000)):
        report = server.send_request(text, 20).read_report()
        service_s = DEFAULT_COST_MODEL.compute_service_s(len(text) // 4, cached_tokens, 20)
        assert report["service_us"] == pytest.approx(service_s * 1e6, abs=1)
        assert report["prefill_tokens"] == len(text) // 4 - cached_tokens
        assert report["max_num_seqs"] == SLOT_COUNT


def test_least_served_request_gets_the_free_slot(server):
    blockers = server.fill_slots(FOREGROUND)
    server.send_request(10, ENDLESS_TOKENS, attained_service_us=10**9)
    server.wait_for_queue(1)
    least_served = server.send_request(10, 5, attained_service_us=10**6)
    server.wait_for_queue(2)
    blockers[0].close()
    assert least_served.read_report()["abort_cause"] is None
    assert server.count_preemptions() == 0


def test_background_prefill_waits_for_a_late_foreground_request(server):
    [late] = server.fill_slots(Priority(slowdown_target=1.0, slack_s=-1.0), count=1)
    report = server.send_request(2000, 1, wait_timeout_s=1.0).read_report()
    assert (report["abort_cause"], report["prefill_tokens"]) == (WAIT_TIMEOUT_CAUSE, 0)
    deferred = server.send_request(2000, 1)
    assert server.send_request(2000, 1, FOREGROUND).read_report()["abort_cause"] is None
    late.close()
    assert deferred.read_report()["prefill_tokens"] == 2000


def test_promoted_request_preempts_foreground_ones(server):
    _blockers = server.fill_slots(FOREGROUND)
    promoted = server.send_request(2000, 5, Priority(overdue_in_s=0.0), wait_timeout_s=1e-6)
    assert promoted.read_report()["abort_cause"] is None
    assert wait_until(server.count_preemptions) == 1


@pytest.mark.parametrize("has_grant", [True, False])
def test_victim_is_preempted_once_and_recomputes_within_its_grant(server, has_grant):
    prompt_tokens, output_tokens = 90_000, 1000
    service_us = math.ceil(
        1e6 * DEFAULT_COST_MODEL.compute_service_s(prompt_tokens, 0, output_tokens)
    )
    ceiling_us = 2 * service_us if has_grant else service_us
    victim = server.send_request(prompt_tokens, output_tokens, ceiling_us=ceiling_us)
    victim.wait_for_token()
    assert server.send_request(prompt_tokens, 100, FOREGROUND).read_report()["abort_cause"] is None
    report = victim.read_report()
    assert report["service_us"] <= ceiling_us
    assert (report["abort_cause"] is None) == has_grant
    if has_grant:
        assert report["service_us"] > service_us
        assert wait_until(server.count_preemptions) == 1


@pytest.mark.parametrize("is_released", [True, False])
def test_released_context_is_evicted_before_an_older_one(server, is_released):
    older_prompt = generate_prompt(60_000)
    server.send_request(older_prompt, 1, session_id="older").read_report()
    server.send_request(60_000, 1, session_id="newer").read_report()
    server.send_request(40_000 - 160, 1).read_report()
    releases = [Release("newer", 1, 0)] if is_released else []
    server.send_request(30_000, 1, releases=releases).read_report()
    report = server.send_request(older_prompt + "more", 1).read_report()
    assert (report["prefill_tokens"] == 1) == is_released


def test_invalid_options_fail_only_their_own_request(server):
    def send_options(value):
        body = {"messages": [{"role": "user", "content": "text"}], "max_tokens": 20}
        body["vllm_xargs"] = {FIELD_NAME: value}
        return httpx.post(f"{server.url}/v1/chat/completions", json=body, timeout=TIMEOUT_S)

    values = ["{}", 7, ["a"], "{", '{"priority": [NaN]}', '{"attained_service_us": -1}']
    with ThreadPoolExecutor() as executor:
        valid, *invalid = executor.map(send_options, values)
    assert valid.json()["usage"]["completion_tokens"] == 20
    for response in invalid:
        assert response.status_code == 400
        assert f"vllm_xargs.{FIELD_NAME} is invalid" in response.json()["error"]["message"]


def test_another_version_of_vllm_is_named(tmp_path):
    (tmp_path / "vllm.py").write_text("__version__ = '0.34.0'")
    command = [sys.executable, "-c", "import plas.engine.vllm.scheduler"]
    process = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)
    assert "requires vLLM 0.33.0, and this is 0.34.0" in process.stderr
