"""An answer through plas equals vLLM's direct answer, with each of vLLM's parsers."""

import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import httpx
import pytest

from tests.engine.helpers import TIMEOUT_S, get_chunk_text, stream_chat, wait_until
from tests.vllm import answers
from tests.vllm.answers import Case
from tests.vllm.outputs import (
    REASONING_FORMATS,
    TOOL_CALLS,
    TOOL_FORMATS,
    TOOLS,
    UNSUPPORTED_REASONING_PARSERS,
    UNSUPPORTED_TOOL_PARSERS,
)
from tests.vllm.servers import PARSER_ARGUMENTS, deploy_vllm

SWITCH_ARGUMENT = "--middleware=plas.bench.simulated_vllm.parser_switch.ParserSwitch"
HERMES = TOOL_FORMATS["hermes"]
ERROR_EVENT = {"error_status": 200}
CLUSTER_OPTIONS = ("--time-scale=50", "--promotion-threshold-s=6000")
"""Many parsers fail on some output, and such an error is final only after up to 90 model seconds
of retries. The promotion threshold is 120 wall seconds."""


class Comparison:
    """Collects the differences between a vLLM server and a cluster in front of it."""

    def __init__(self, client, server_url, cluster_url):
        self.differences = []
        self._parser_names = {}
        self._ssl_context = httpx.create_ssl_context()  # Each client would load the CAs again.
        self._client, self._server_url, self._cluster_url = client, server_url, cluster_url

    def select_parsers(self, **names):
        """Return the names of all parsers."""
        self._parser_names = names
        response = self._client.put(f"{self._server_url}/parsers", params=names)
        return response.raise_for_status().json()

    def compare_cases(self, cases):
        """Return the direct unstreamed answers."""
        with ThreadPoolExecutor(2 * len(cases)) as pool:
            results = [
                pool.map(partial(self._compare_case, is_streamed=is_streamed), cases)
                for is_streamed in (False, True)
            ]
            unstreamed_answers, _ = map(list, results)
        return unstreamed_answers

    def _compare_case(self, case, is_streamed):
        # In a shared httpx client, one thread can close the connection that another has taken.
        with httpx.Client(timeout=TIMEOUT_S, verify=self._ssl_context) as client:
            return self._compare_answers(client, case, is_streamed)

    def _compare_answers(self, client, case, is_streamed):
        direct = answers.request_chat(client, self._server_url, case, is_streamed)
        apis = {answers.request_chat: dict}
        if not case.options:
            apis[answers.request_message] = answers.convert_to_message
            apis[answers.request_response] = answers.convert_to_response
            if not is_streamed:
                apis[answers.request_native] = answers.convert_to_native
        for request_answer, convert_answer in apis.items():
            actual = request_answer(client, self._cluster_url, case, is_streamed)
            expected = direct if "error_status" in direct else convert_answer(direct)
            # An error event of vLLM can reach plas before the client's stream has started.
            if actual != expected and not (expected == ERROR_EVENT and "error_status" in actual):
                self.differences.append(
                    f"{self._parser_names} {request_answer.__name__} {is_streamed=} "
                    f"{case.output!r} {case.options}\n  vLLM {expected}\n  plas {actual}"
                )
        return direct


def compare_tool_parser(comparison, parser):
    render_calls = TOOL_FORMATS[parser].render_calls
    single, parallel = render_calls(TOOL_CALLS[:1]), render_calls(TOOL_CALLS)
    comparison.select_parsers(tool=parser)
    first_answer, *_ = comparison.compare_cases(
        [
            Case(single, TOOLS),
            Case(parallel, TOOLS),
            Case(f"Let me look.\n{parallel} Done.", TOOLS),
            Case(single.replace('"src/x.py"', "src").replace("src/x.py", '"<'), TOOLS),
            Case(parallel[: parallel.index("-l")], TOOLS),
            Case(render_calls([("read", "path", "x" * 200)]), TOOLS, max_tokens=120),
        ]
    )
    [(name, arguments)] = first_answer["tool_calls"]
    assert (name, json.loads(arguments)) == ("read", {"path": "src/x.py"}), parser


def compare_reasoning_parser(comparison, parser):
    reasoning = REASONING_FORMATS[parser].replace("REASONING", "I think.")
    comparison.select_parsers(tool="hermes", reasoning=parser)
    first_answer, *_ = comparison.compare_cases(
        [
            Case(f"{reasoning}Yes. \n"),
            Case(reasoning + HERMES.render_calls(TOOL_CALLS[:1]), TOOLS),
            Case("No markers."),
            Case(REASONING_FORMATS[parser].replace("REASONING", "x" * 50), max_tokens=40),
        ]
    )
    is_in_content = parser == "minimax_m2_append_think"
    assert is_in_content or first_answer["reasoning"].strip() == "I think.", parser


def compare_options(comparison):
    single, parallel = HERMES.render_calls(TOOL_CALLS[:1]), HERMES.render_calls(TOOL_CALLS)
    named_choice = {"type": "function", "function": {"name": "read"}}
    comparison.select_parsers(tool="hermes")
    named, invalid, *_ = comparison.compare_cases(
        [
            Case(single, TOOLS, options={"tool_choice": named_choice}),
            Case("Text.", options={"top_p": 2}),
            Case(single, TOOLS, options={"tool_choice": "required"}),
            Case(single, TOOLS, options={"tool_choice": "none"}),
            Case(parallel, TOOLS, options={"parallel_tool_calls": False}),
            Case(parallel, TOOLS, options={"stop": ["-l"]}),
            Case("One, two.", options={"stop": ", t"}),
            Case("One, two.", options={"stream_interval": 4}),
            Case("No JSON.", options={"response_format": {"type": "json_object"}}),
        ]
    )
    assert (named["finish_reason"], len(named["tool_calls"])) == ("stop", 1)
    assert invalid == {"error_status": 400}
    comparison.select_parsers(tool="hermes", reasoning="qwen3")
    comparison.compare_cases([Case("<think>a</think>b", options={"include_reasoning": False})])


def check_lost_attempt(client, cluster):
    """The output takes seconds, so the host dies in the middle of it. A retry repeats it."""
    case = Case("word " * 2000, max_tokens=20_000)
    chunks = stream_chat(cluster.url, case.build_body() | {"temperature": 0})
    first_text = next(filter(None, map(get_chunk_text, chunks)))
    os.kill(cluster.read_processes("engine")[0]["pid"], signal.SIGKILL)
    assert first_text + "".join(map(get_chunk_text, chunks)) == case.output
    call = client.get(f"{cluster.url}/v1/programs/p/calls/c0").json()
    assert (call["attempt_count"], call["usage"]["output_tokens"]) == (2, len(case.output) + 1)


def check_lost_sampled_attempt(client, cluster):
    """The stream ends in an error, and a repeat of its request gets the retry's whole output."""
    case = Case("term " * 2000, max_tokens=20_000)
    chunks = stream_chat(cluster.url, body := case.build_body(), "c1")
    next(filter(None, map(get_chunk_text, chunks)))
    os.kill(cluster.read_processes("engine")[0]["pid"], signal.SIGKILL)
    with pytest.raises(AssertionError, match="stream_diverged"):
        list(chunks)
    assert "".join(map(get_chunk_text, stream_chat(cluster.url, body, "c1"))) == case.output
    assert client.get(f"{cluster.url}/v1/programs/p/calls/c1").json()["attempt_count"] == 2


def test_answers_equal_those_of_vllm(tmp_path, start_cluster):
    """This is one test, so that parallel workers do not each start a server."""
    with (
        deploy_vllm(tmp_path, *PARSER_ARGUMENTS, SWITCH_ARGUMENT, time_scale=100) as engines,
        httpx.Client(timeout=TIMEOUT_S) as client,
    ):
        cluster = start_cluster(f"--server-url={engines.urls[0]}", *CLUSTER_OPTIONS)
        wait_until(lambda: client.get(f"{cluster.url}/v1/cluster").json()["engine_count"])
        comparison = Comparison(client, engines.urls[0], cluster.url)
        names = comparison.select_parsers()
        for parser in sorted(set(names["tool"]) - UNSUPPORTED_TOOL_PARSERS):
            compare_tool_parser(comparison, parser)
        for parser in sorted(set(names["reasoning"]) - UNSUPPORTED_REASONING_PARSERS):
            compare_reasoning_parser(comparison, parser)
        compare_options(comparison)
        comparison.select_parsers()
        check_lost_attempt(client, cluster)
        check_lost_sampled_attempt(client, cluster)
    assert not comparison.differences, "\n".join(comparison.differences[:20])
