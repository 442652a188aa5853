"""The base classes of wire messages."""

import msgspec


class Message(msgspec.Struct, array_like=True, gc=False, tag=True):
    """Encoded as a msgpack array, so a new field goes last and has a default."""


class Reply(Message):
    request_id: int
