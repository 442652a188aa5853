"""Takes each address of a DNS name as one server."""

import asyncio
import socket
from urllib.parse import urlsplit

from plas.engine.discovery.source import DiscoveryError, ReportUrls
from plas.runtime.ports import join_address

POLL_INTERVAL_S = 0.5


async def poll_addresses(url: str, report_urls: ReportUrls) -> None:
    """Report `url` once for each address of its host. A name that does not exist has no server."""
    parts, loop = urlsplit(url), asyncio.get_running_loop()
    port = parts.port or (443 if parts.scheme == "https" else 80)
    while True:
        try:
            entries = await loop.getaddrinfo(parts.hostname, port, type=socket.SOCK_STREAM)
        except (OSError, UnicodeError) as error:
            if error.args[0] not in (socket.EAI_NONAME, socket.EAI_NODATA):
                raise DiscoveryError(f"cannot resolve {parts.hostname}: {error}") from error
            entries = []
        # A dual-stack server has an address of each family, and must count once.
        entries = [entry for entry in entries if entry[0] == socket.AF_INET] or entries
        addresses = (join_address(str(entry[4][0]), port) for entry in entries)
        report_urls({parts._replace(netloc=address).geturl() for address in addresses})
        await asyncio.sleep(POLL_INTERVAL_S)
