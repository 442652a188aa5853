"""Maps a program to its cell and shard. Stored data and SDKs depend on this mapping."""

import re

from xxhash import xxh3_64_intdigest

ENGINES_PER_SHARD = 50
TENANT_SEPARATOR = "\x1f"
SUCCESSOR_SEPARATOR = "~plas-"
"""A program ID is hashed only up to this text, so a successor shares its predecessor's slot."""
SESSION_SEPARATOR = "\x1e"
"""Precedes the session's hash in the *stored ID* of an explicit program that began in a session.

Such a program has the session's slot, and its own slot has a forwarding record. No client can send
this character. See journal/session-programs.md.
"""
# A tombstone of release 0.4.0 holds hashes of 8 bytes, so it never has this length.
_match_forwarding_record = re.compile(f"{SESSION_SEPARATOR}([0-9a-f]{{16}})".encode()).fullmatch


def choose_shard_count(engine_count: int) -> int:
    """Return the default number of shards for a cell of `engine_count` engines."""
    return max(1, round(engine_count / ENGINES_PER_SHARD))


def build_program_key(tenant: str, program_id: str) -> str:
    """Join the two IDs. Neither can contain a control character, so the key is unambiguous."""
    return f"{tenant}{TENANT_SEPARATOR}{program_id}"


def split_program_key(key: str) -> tuple[str, str]:
    tenant, _, program_id = key.partition(TENANT_SEPARATOR)
    return tenant, program_id


def hash_session(tenant: str, session_root: str) -> str:
    """Return the hash of the slot of the session's inferred programs, in hexadecimal."""
    return f"{hash_program(tenant, session_root):016x}"


def build_stored_id(program_id: str, session_hash: str) -> str:
    return f"{program_id}{SESSION_SEPARATOR}{session_hash}"


def get_public_id(stored_id: str) -> str:
    """Return the program ID that clients use."""
    return stored_id.partition(SESSION_SEPARATOR)[0]


def get_session_hash(stored_id: str) -> str:
    """Return "" unless `build_stored_id` has built `stored_id`."""
    return stored_id.partition(SESSION_SEPARATOR)[2]


def encode_forwarding_record(session_hash: str) -> bytes:
    return f"{SESSION_SEPARATOR}{session_hash}".encode()


def decode_forwarding_record(tombstone_state: bytes) -> str:
    """Return the session's hash, or "" for any other tombstone."""
    match = _match_forwarding_record(tombstone_state)
    return match[1].decode() if match else ""


def hash_program(tenant: str, program_id: str) -> int:
    if SESSION_SEPARATOR in program_id:
        return int(get_session_hash(program_id), 16)
    first_id = program_id.partition(SUCCESSOR_SEPARATOR)[0]
    return xxh3_64_intdigest(build_program_key(tenant, first_id).encode())


def locate_program(
    tenant: str, program_id: str, cell_count: int, shard_count: int
) -> tuple[int, int]:
    """Return the program's cell and shard in a fleet that has never been resized."""
    key_hash = hash_program(tenant, program_id)
    return (key_hash >> 32) % cell_count, (key_hash & 0xFFFFFFFF) % shard_count
