"""Sends each case to a server's own route and through plas, and compares the prompts' sizes."""

from pathlib import Path

import httpx

from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.prompts.cases import CASES

TEMPLATES = ("lenient", "strict")
LAYOUT_TOKENS = 10
"""The most that separators and role markers differ by. A text of a case has over 40 tokens."""
SYSTEM_LAYOUT_WORDS = ("system", "developer", "reminder")
"""In a case with one of these words, plas can place a system message differently."""
_PROMPT_FIELDS = (
    "prompt_tokens",
    "input_tokens",
    "cache_read_input_tokens",
    "cache_creation_input_tokens",
)


def build_template_argument(template):
    return f"--chat-template={Path(__file__).parent}/templates/{template}.jinja"


def compare_prompts(server_url, cluster_url, other_layouts=()):
    """Return the differences, and the names of the cases that the server rejects.

    The sizes must be equal, except in the cases whose names have a word of `other_layouts`.
    """
    differences, rejected_names = {}, set()
    with httpx.Client(timeout=TIMEOUT_S) as client:
        wait_until(lambda: client.get(f"{cluster_url}/v1/cluster").json()["engine_count"])
        model = client.get(f"{server_url}/v1/models").json()["data"][0]["id"]

        def count_tokens(url, api, body):
            """Return the size of the prompt, or None after a 400."""
            response = client.post(f"{url}/v1/{api}", json=body | {"model": model})
            if response.status_code == 400:
                return None
            usage = response.raise_for_status().json()["usage"]
            return sum(usage.get(name) or 0 for name in _PROMPT_FIELDS)

        for name, (api, body, explicit_body) in CASES.items():
            expected, actual = (count_tokens(url, api, body) for url in (server_url, cluster_url))
            if expected is None:
                rejected_names.add(name)
                continue
            if explicit_body is not None:
                expected = count_tokens(server_url, api, explicit_body)
            has_other_layout = any(word in name for word in (*SYSTEM_LAYOUT_WORDS, *other_layouts))
            if actual is None or abs(actual - expected) > LAYOUT_TOKENS * has_other_layout:
                differences[name] = (expected, actual)
    return differences, rejected_names
