"""Synthetic prompt text: deterministic per key, and as compressible as an agent's real prompts."""

import functools

import numpy as np
from xxhash import xxh3_64_intdigest

from plas.protocol.segments import BYTES_PER_TOKEN

CORPUS_BYTES = 2 * 1024 * 1024
VOCABULARY_SIZE = 6000
ZIPF_EXPONENT = 0.95
LETTERS = "eeeeeettttaaaaoooiiinnnsssrrrhhllddccuummfpgwybvkx"
SEPARATORS = [" "] * 14 + ["_", ".", ", ", "(", ") ", " = ", "\n", ":\n    "]


@functools.cache
def build_corpus() -> str:
    """Return ASCII words and punctuation, with Zipf-distributed word frequencies."""
    rng = np.random.default_rng(0)
    letters = "".join(rng.choice(list(LETTERS), VOCABULARY_SIZE * 10))
    lengths = rng.integers(2, 11, VOCABULARY_SIZE).tolist()
    separators = rng.choice(SEPARATORS, VOCABULARY_SIZE).tolist()
    words = [
        letters[index * 10 : index * 10 + length] + separator
        for index, (length, separator) in enumerate(zip(lengths, separators, strict=True))
    ]
    weights = 1 / np.arange(3, VOCABULARY_SIZE + 3) ** ZIPF_EXPONENT
    indices = rng.choice(VOCABULARY_SIZE, CORPUS_BYTES // 4, p=weights / weights.sum())
    return "".join([words[index] for index in indices.tolist()])[:CORPUS_BYTES]


def generate_text(key: str, token_count: int) -> str:
    """Return `token_count` tokens that start with a hash of `key`, so keys share no prefix."""
    corpus = build_corpus()
    key_hash = xxh3_64_intdigest(key.encode())
    length = token_count * BYTES_PER_TOKEN
    offset = key_hash % len(corpus)
    text = f"{key_hash:016x} {corpus[offset : offset + length]}"
    while len(text) < length:
        text += corpus
    return text[:length]
