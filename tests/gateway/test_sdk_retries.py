"""How the official packages react to rejections and failed calls."""

from concurrent.futures import ThreadPoolExecutor

import anthropic
import openai
import pytest

from plas.protocol import calls
from tests.http.background import TIMEOUT_S

ARGUMENTS = {"model": "any", "max_tokens": 5, "messages": [{"role": "user", "content": "hello"}]}


def call_openai(url):
    with openai.OpenAI(base_url=f"{url}/v1", api_key="unused") as client:
        return client.chat.completions.create(**ARGUMENTS).choices[0].message.content


def call_anthropic(url):
    with anthropic.Anthropic(base_url=url, api_key="unused") as client:
        return client.messages.create(**ARGUMENTS).content[0].text


@pytest.fixture(params=[call_openai, call_anthropic])
def pending_text(request, scripted):
    with ThreadPoolExecutor(1) as executor:
        yield executor.submit(request.param, scripted.url)


def test_rejected_program_is_retried(scripted, pending_text):
    scripted.owner.send_error(scripted.owner.receive(calls.Submit), "program_rejected", 0.01)
    retry = scripted.owner.receive(calls.Submit)
    scripted.owner.send_call(retry, text="done")
    assert retry.is_retry
    assert pending_text.result(TIMEOUT_S) == "done"


def test_failed_call_is_not_retried(scripted, pending_text):
    scripted.owner.send_call(scripted.owner.receive(calls.Submit), "failed", error="bad grammar")
    with pytest.raises((openai.APIStatusError, anthropic.APIStatusError), match="bad grammar"):
        pending_text.result(TIMEOUT_S)
