"""The base class of wire messages."""

import msgspec

PROTOCOL_VERSION = 5
"""Also raised by a release that only changes the store's schema: a migration waits for every node
of another protocol version to stop."""


class Message(msgspec.Struct, array_like=True, gc=False, tag=True):
    """Encoded as a msgpack array, so a new field goes last and has a default."""
