"""Hashes of prompts, for which no client can construct a collision.

See journal/gateway-keyed-hash.md.
"""

from collections.abc import Callable, Sequence
from functools import partial
from hashlib import sha256

import msgspec
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from xxhash import xxh3_64

BLOCK_BYTES = 64 * 1024
KEY_BYTES = 16
KEY_ID_BYTES = 4

EncodedMessage = bytes | memoryview | msgspec.Raw

_NONCE = bytes(12)


class KeyedHash:
    """SHA-256 over the AES-GMAC tags of a text's blocks, which is ten times as fast as SHA-256.

    GMAC serves as a universal hash: its tags are only hashed further, so the nonce is constant.
    Without a `secret` the gateways share no key, and the tags are SHA-256 digests as well.
    """

    def __init__(self, secret: str) -> None:
        material = sha256(b"plas prompt hash\0" + secret.encode()).digest()
        self.compute_tag: Callable[[bytes | memoryview], bytes] = (
            partial(AESGCM(material[:16]).encrypt, _NONCE, b"")
            if secret
            else lambda block: sha256(block).digest()
        )
        self.key_id = material[-KEY_ID_BYTES:]
        """Digests are comparable only under equal key IDs."""

    def compute_digest(self, text: bytes, suffix: bytes = b"") -> bytes:
        """Return `KEY_BYTES` bytes that identify a long `text` together with a short `suffix`."""
        return sha256(self.compute_tag(text) + suffix).digest()[:KEY_BYTES]


class PromptHasher:
    """Hashes a prompt piece by piece. The results do not depend on how it is split into pieces."""

    __slots__ = ("_compute_tag", "_tags", "_tail", "checksum")

    def __init__(self, keyed_hash: KeyedHash, is_retained: bool) -> None:
        self._compute_tag = keyed_hash.compute_tag
        # The salt keeps a retained prompt from extending one whose text will be dropped.
        self._tags = b"r" if is_retained else b"t"
        self._tail = b""
        self.checksum = xxh3_64()
        """Has no key and no salt, so it is the same after a change of the secret."""

    def add_bytes(self, data: bytes | memoryview) -> None:
        self.checksum.update(data)
        start = BLOCK_BYTES - len(self._tail)
        if len(data) < start:
            self._tail += data
            return
        compute_tag, view = self._compute_tag, memoryview(data)
        end = len(data) - (len(data) - start) % BLOCK_BYTES
        self._tags += compute_tag(self._tail + view[:start])
        for index in range(start, end, BLOCK_BYTES):
            self._tags += compute_tag(view[index : index + BLOCK_BYTES])
        self._tail = bytes(view[end:])

    def add_messages(self, messages: Sequence[EncodedMessage], separator: bytes) -> None:
        """Add each message and `separator`. A first message that is a view is not copied."""
        if messages and isinstance(messages[0], memoryview):
            self.add_bytes(messages[0])
            self.add_bytes(separator.join([b"", *messages[1:], b""]))
        elif messages:
            self.add_bytes(separator.join([*messages, b""]))

    def compute_key(self, suffix: bytes = b"") -> bytes:
        """Return the key of the added text together with `suffix`, which is not added."""
        tags = self._tags + b"+" + self._compute_tag(suffix) if suffix else self._tags
        return sha256(self._compute_tag(self._tail) + tags).digest()[:KEY_BYTES]
