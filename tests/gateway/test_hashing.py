"""No choice of prompts may give two of them the same key."""

import json

import pytest
import xxhash
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.gateway import hashing
from plas.gateway.compatible.chat import decode_chat_request
from plas.gateway.hashing import BLOCK_BYTES, KeyedHash
from plas.gateway.prompts import PromptEncoder
from plas.protocol.settings import Limits

TEXT = bytes(range(251)) * (3 * BLOCK_BYTES // 250)

both_hashes = pytest.mark.parametrize("secret", ["", "secret"])
indexes = st.integers(0, len(TEXT) - 1) | st.sampled_from([BLOCK_BYTES - 1, BLOCK_BYTES])


def compute_keys(secret, *items):
    """Return the keys of the first item and of all items."""
    return KeyedHash(secret).compute_prompt_keys(b"", items, b"", 1, b"", b"")[:2]


def build_submit(secret, text):
    messages = [
        {"role": role, "content": text if role == "user" else "a"} for role in ("user", "assistant")
    ]
    _, call = decode_chat_request(json.dumps({"messages": messages}).encode())
    return PromptEncoder(Limits(), False, 0, secret).build_submit("t", "p", "c", call, True)


@both_hashes
@settings(derandomize=True, deadline=None)
@given(indexes, indexes)
def test_key_depends_on_every_byte_and_not_on_the_pieces(secret, first, second):
    start, end = sorted((first, second))
    key, prefix_key = compute_keys(secret, TEXT)[1], compute_keys(secret, TEXT[:start])[1]
    for base in (TEXT[:start], memoryview(TEXT)[:start]):
        assert compute_keys(secret, base, TEXT[start:end], TEXT[end:]) == (prefix_key, key)
    assert compute_keys(secret, TEXT[:start], b"\xff", TEXT[start + 1 :])[1] != key != prefix_key


@both_hashes
def test_prompts_with_equal_xxh3_hashes_have_different_keys(monkeypatch, secret):
    class CollidingHash:
        intdigest = xxhash.xxh3_64().intdigest
        update = len

    monkeypatch.setattr(hashing, "xxh3_64", lambda _: CollidingHash())
    first, second = (build_submit(secret, letter * 1000) for letter in "ab")
    assert first.body_hash == second.body_hash
    assert first.base_key != second.base_key
    assert first.prompt_key != second.prompt_key
    assert first.body_mac != second.body_mac


def test_change_of_the_secret_changes_the_keys_and_not_the_body_hash():
    first, second = (build_submit(secret, "a" * 1000) for secret in ("old", "new"))
    assert first.body_hash == second.body_hash
    assert first.base_key != second.base_key
    assert first.body_mac[:4] != second.body_mac[:4]
