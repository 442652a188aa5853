"""The format of `Submit.request_hash`. Stored calls depend on it. See journal/request-hash.md.

A hash is an unkeyed checksum of a request, a key ID, and a keyed hash of the same bytes. The keyed
hash excludes a constructed collision, and the checksum outlives a change of the key.
"""

CHECKSUM_BYTES = 8
KEY_ID_BYTES = 4
KEYED_HASH_BYTES = 12

_KEY_ID = slice(CHECKSUM_BYTES, CHECKSUM_BYTES + KEY_ID_BYTES)


def is_same_request(stored_hash: bytes | None, request_hash: bytes) -> bool:
    """A call without a hash matches no request."""
    if not stored_hash:
        return False
    if stored_hash[_KEY_ID] == request_hash[_KEY_ID]:
        return stored_hash == request_hash
    return stored_hash[:CHECKSUM_BYTES] == request_hash[:CHECKSUM_BYTES]
