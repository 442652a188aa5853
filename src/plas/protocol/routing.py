"""Maps a program to its cell and shard. Stored data and SDKs depend on this mapping."""

from xxhash import xxh3_64_intdigest

ENGINES_PER_SHARD = 50
TENANT_SEPARATOR = "\x1f"
SUCCESSOR_SEPARATOR = "~plas-"
"""A program ID is hashed only up to this text, so a successor shares its predecessor's slot."""


def choose_shard_count(engine_count: int) -> int:
    """Return the default number of shards for a cell of `engine_count` engines."""
    return max(1, round(engine_count / ENGINES_PER_SHARD))


def build_program_key(tenant: str, program_id: str) -> str:
    """Join the two IDs. Neither can contain a control character, so the key is unambiguous."""
    return f"{tenant}{TENANT_SEPARATOR}{program_id}"


def split_program_key(key: str) -> tuple[str, str]:
    tenant, _, program_id = key.partition(TENANT_SEPARATOR)
    return tenant, program_id


def hash_program(tenant: str, program_id: str) -> int:
    first_id = program_id.partition(SUCCESSOR_SEPARATOR)[0]
    return xxh3_64_intdigest(build_program_key(tenant, first_id).encode())


def locate_program(
    tenant: str, program_id: str, cell_count: int, shard_count: int
) -> tuple[int, int]:
    """Return the program's cell and shard in a fleet that has never been resized."""
    key_hash = hash_program(tenant, program_id)
    return (key_hash >> 32) % cell_count, (key_hash & 0xFFFFFFFF) % shard_count
