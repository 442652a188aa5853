"""Reads the protocol versions of schedulers and store processes from their handshakes."""

import asyncio
from collections.abc import Iterator

import msgspec

from plas.protocol import rpc
from plas.protocol.versions import Versions
from plas.runtime.config import CellSettings
from plas.runtime.ports import join_address

PROBE_TIMEOUT_S = 2.0
"""Above the timeout of a TCP connection, and below that of a handshake."""


class SilentNodeError(OSError):
    """The node accepts connections but states no version, as a paused one does."""


def iterate_servers(settings: CellSettings) -> Iterator[tuple[str, str]]:
    """Return the role and the address of each configured scheduler and store member."""
    for address in settings.schedulers:
        yield "scheduler", address
    for member in settings.store_members:
        yield "store member", join_address(member.host, member.status_port)


async def fetch_versions(address: str, credentials: rpc.Credentials) -> Versions | None:
    """Return what the node states, even if it rejects this one. Raises `OSError`."""
    try:
        async with asyncio.timeout(PROBE_TIMEOUT_S) as timeout:
            connection = await rpc.connect(
                address, credentials, msgspec.Raw, lambda *_: None, lambda _: None
            )
    except rpc.HandshakeError as error:
        return error.peer_versions
    except OSError as error:
        raise SilentNodeError("it states no version") if timeout.expired() else error from None
    connection.close()
    return connection.peer_versions
