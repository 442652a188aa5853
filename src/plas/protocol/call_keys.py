"""The keys of the call index, which maps the call IDs of inferred programs to their programs.

A key is a hash of the tenant and the program's root, followed by a digest of the call ID. A request
determines its root, and with it the shard, so every submission of a call computes the same key.
Stored data depends on these functions. See journal/call-index.md.
"""

import re
from collections.abc import Iterable
from hashlib import blake2b

from xxhash import xxh3_64_digest

from plas.protocol.routing import SUCCESSOR_SEPARATOR, TENANT_SEPARATOR, split_program_key

DIGEST_BYTES = 8
CALL_KEY_BYTES = 2 * DIGEST_BYTES
ANY_CALL = b""
"""As the ID hash of a migrated key, matches every call ID that a client has chosen."""
CANONICAL_KEY_VERSION = 6
"""From this fleet version on, a new call's root does not depend on the encoding of its opening, its
key in a session not on `prompt_cache_key`, and its hashes not on ignored fields."""
_DERIVED_ROOT = "prompt-[0-9a-f]{16}"
GENERATED_CALL_ID_PREFIX = "plas-"
GENERATED_CALL_ID = re.compile(f"{GENERATED_CALL_ID_PREFIX}[0-9a-f]{{20}}(?:-({_DERIVED_ROOT}))?")
"""The ID that a gateway gives to a call without one. It can end with its program's root."""
_match_derived_root = re.compile(_DERIVED_ROOT).fullmatch


def is_generated_call_id(call_id: str) -> bool:
    return GENERATED_CALL_ID.fullmatch(call_id) is not None


def describe_expired_call(call_id: str) -> str:
    return (
        f"call {call_id!r} is no longer stored; only a gateway can give an ID of this form to a "
        "new call"
    )


def get_root(program_key: str) -> str:
    """Return the part of a program's key or ID that it shares with its successors."""
    id_start = program_key.find(TENANT_SEPARATOR) + 1
    return program_key[:id_start] + program_key[id_start:].partition(SUCCESSOR_SEPARATOR)[0]


def build_successor_id(program_id: str, call_digest: bytes) -> str:
    """Return the ID of the program that the call with `call_digest` starts after `program_id`."""
    return f"{get_root(program_id)}{SUCCESSOR_SEPARATOR}{call_digest.hex()}"


def has_derived_root(program_key: str) -> bool:
    """Return whether the root of a program's key or ID is a hash, and not a session's ID."""
    return _match_derived_root(get_root(program_key).rpartition(TENANT_SEPARATOR)[2]) is not None


def hash_id(text: str) -> bytes:
    return blake2b(text.encode(), digest_size=DIGEST_BYTES).digest()


def compute_call_digest(call_id: str, prompt_cache_key: str | None = None) -> bytes:
    """Return the call's digest, which also ends the ID of a program that the call starts."""
    return xxh3_64_digest(f"{call_id}\n{prompt_cache_key}".encode())


def compute_alias_digest(reply_alias: bytes) -> bytes:
    """Return the digest under which an idle program is indexed by its last reply."""
    return xxh3_64_digest(reply_alias, seed=2)


def build_call_keys(program_key: str, digests: Iterable[bytes]) -> list[bytes]:
    root_hash = hash_id(get_root(program_key))
    return [root_hash + digest for digest in digests]


def build_shared_keys(program_key: str, digests: Iterable[bytes]) -> list[bytes]:
    """Return the keys of store schema 11 if they differ: it cut a tenant's name like an ID."""
    prefix, separator, _ = split_program_key(program_key)[0].partition(SUCCESSOR_SEPARATOR)
    return [hash_id(prefix) + digest for digest in digests] if separator else []


def compute_migrated_digest(program_key: str, id_hash: bytes) -> bytes:
    """Return the digest of a call of store schema 6 to 9, with `id_hash = hash_id(call_id)`.

    Those schemas lack the `prompt_cache_key`, and a call ID was unique only within its program.
    """
    return xxh3_64_digest(id_hash + program_key.encode())


def compute_model_digest(digest: bytes, model_name: str) -> bytes:
    """Return a further digest of a call of release 0.3.0 or 0.4.0, with an index per model."""
    return xxh3_64_digest(digest + model_name.encode(), seed=1)


def build_migrated_keys(program_key: str, id_hashes: Iterable[bytes]) -> list[bytes]:
    """Return the keys of a program of store schema 6 to 9 whose call IDs have `id_hashes`."""
    digests = [compute_migrated_digest(program_key, id_hash) for id_hash in id_hashes]
    return build_call_keys(program_key, digests + list_first_digests(program_key))


def list_first_digests(program_key: str) -> list[bytes]:
    """Return the digest of the call that started the program, if the program's ID contains it."""
    try:
        digest = bytes.fromhex(program_key[len(get_root(program_key) + SUCCESSOR_SEPARATOR) :])
    except ValueError:
        return []
    return [digest] if len(digest) == DIGEST_BYTES else []


def split_bytes(data: bytes, length: int) -> list[bytes]:
    return [data[start : start + length] for start in range(0, len(data), length)]
