"""Hashes of prompts, for which no client can construct a collision.

See journal/gateway-keyed-hash.md.
"""

from collections.abc import Callable, Sequence
from functools import partial
from hashlib import sha256

import msgspec
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from xxhash import xxh3_64, xxh3_64_digest, xxh3_64_intdigest

BLOCK_BYTES = 32 * 1024
KEY_BYTES = 16
KEY_ID_BYTES = 4
CHECKSUM_BYTES = 10
"""Of the unkeyed checksum that ends a `Submit.body_mac`."""

EncodedMessage = bytes | memoryview | msgspec.Raw

_KEYED_BYTES = KEY_ID_BYTES + KEY_BYTES
_NONCE = bytes(12)


def is_same_request(stored_hash: bytes, request_hash: bytes) -> bool:
    """Compare two results of `hash_request`. Under different secrets, only the checksums count."""
    has_same_key = stored_hash[:KEY_ID_BYTES] == request_hash[:KEY_ID_BYTES]
    start = 0 if has_same_key else _KEYED_BYTES
    return bool(stored_hash) and stored_hash[start:] == request_hash[start:]


def matches_body_mac(stored_mac: bytes, body_mac: bytes) -> bool:
    """Compare as much as `stored_mac` has, and under different secrets only the unkeyed suffix."""
    start = 0 if stored_mac[:KEY_ID_BYTES] == body_mac[:KEY_ID_BYTES] else _KEYED_BYTES
    return body_mac[start:].startswith(stored_mac[start:])


def bind_parent_program(body_mac: bytes, program_id: str, *, binds_keyed_hash: bool) -> bytes:
    """Return a `Submit.body_mac` whose unkeyed checksum also covers `program_id`."""
    bound_mac, spans = bytearray(body_mac), [slice(-CHECKSUM_BYTES, None)]
    if binds_keyed_hash:
        spans.append(slice(KEY_ID_BYTES, _KEYED_BYTES))
    for span in spans:
        digest = sha256(body_mac[span] + program_id.encode()).digest()
        bound_mac[span] = digest[: len(body_mac[span])]
    return bytes(bound_mac)


def bind_instructions(body_mac: bytes, instructions: str) -> bytes:
    """Return a `Submit.body_mac` whose keyed hash also covers `instructions`, if there are any."""
    if not instructions:
        return body_mac
    digest = sha256(body_mac[:_KEYED_BYTES] + instructions.encode()).digest()
    return body_mac[:KEY_ID_BYTES] + digest[:KEY_BYTES] + body_mac[_KEYED_BYTES:]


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

    def hash_request(self, route: str, body: bytes) -> bytes:
        """Return a `Submit.request_hash`, on whose format stored calls depend.

        Its keyed hash excludes a constructed collision, and its checksum outlives the secret.
        """
        checksum = xxh3_64_digest(body, xxh3_64_intdigest(route.encode()))
        return self.key_id + self.compute_digest(body, route.encode()) + checksum

    def compute_prompt_keys(
        self,
        preamble: bytes,
        items: Sequence[EncodedMessage],
        separator: bytes,
        base_count: int,
        base_suffix: bytes | None,
        suffix: bytes,
    ) -> tuple[bytes, bytes, int]:
        """Return the key of a base, the key of a prompt, and a checksum without key or suffix.

        The prompt is `preamble`, each item followed by `separator`, and the short `suffix`. The
        base has `base_count` items and `base_suffix`; if that is None, its key is empty. A first
        item that is a view can span several items of the base, and is not copied.
        """
        compute_tag, checksum = self.compute_tag, xxh3_64(preamble)
        tags = b"1" + compute_tag(preamble) if preamble else b"0"
        pieces = [*items, b""]
        if type(view := pieces[0]) is memoryview:
            end = len(view) - len(view) % BLOCK_BYTES
            for start in range(0, end, BLOCK_BYTES):
                checksum.update(block := view[start : start + BLOCK_BYTES])
                tags += compute_tag(block)
            pieces[0] = view[end:]
        text = memoryview(separator.join(pieces))
        checksum.update(text)
        new_items = items[base_count:]
        base_length = len(text) - sum(map(len, new_items)) - len(new_items) * len(separator)
        keys, start = [], 0
        for end, ending in ((base_length, base_suffix), (len(text), suffix)):
            while end - start >= BLOCK_BYTES:
                tags += compute_tag(text[start : start + BLOCK_BYTES])
                start += BLOCK_BYTES
            if ending is None:
                keys.append(b"")
            else:
                data = b"%c%b%b%b" % (len(ending), ending, tags, compute_tag(text[start:end]))
                keys.append(sha256(data).digest()[:KEY_BYTES])
        return keys[0], keys[1], checksum.intdigest()
