"""Takes each address of a DNS name as one server."""

import asyncio
import socket
from urllib.parse import urlsplit

from plas.engine.discovery.dns_subsets import AddressTracker
from plas.engine.discovery.source import DiscoveryError, ReportUrls
from plas.runtime.ports import join_address

POLL_INTERVAL_S = 0.5


class DnsSource:
    """A `Source` that reports `url` once for each address of its host."""

    def __init__(self, url: str) -> None:
        self._url = urlsplit(url)
        self._absolute_name: str | None = None
        """The canonical name in the latest answer with addresses."""
        self._tracker = AddressTracker()

    async def __call__(self, report_urls: ReportUrls) -> None:
        url, loop = self._url, asyncio.get_running_loop()
        port = url.port or (443 if url.scheme == "https" else 80)
        while True:
            addresses = self._tracker.merge_answer(await self._resolve_addresses(), loop.time())
            report_urls({url._replace(netloc=join_address(a, port)).geturl() for a in addresses})
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _resolve_addresses(self) -> set[str]:
        """Raises `DiscoveryError` unless the resolver has answered.

        glibc hides a failed query behind the empty answer of another family or search domain. Each
        lookup therefore has one family, and the absolute name must confirm an empty result. IPv4 is
        first, because a dual-stack server must count once.
        """
        for family in (socket.AF_INET, socket.AF_INET6):
            for name in filter(None, (self._url.hostname, self._absolute_name)):
                if addresses := await self._look_up_name(name, family):
                    return addresses
        return set()

    async def _look_up_name(self, name: str, family: socket.AddressFamily) -> set[str]:
        try:
            entries = await asyncio.get_running_loop().getaddrinfo(
                name, None, family=family, type=socket.SOCK_STREAM, flags=socket.AI_CANONNAME
            )
        except (OSError, UnicodeError) as error:
            if error.args[0] in (socket.EAI_NONAME, socket.EAI_NODATA, socket.EAI_ADDRFAMILY):
                return set()
            raise DiscoveryError(f"cannot resolve {name}: {error}") from error
        if canonical_name := entries[0][3]:
            self._absolute_name = f"{canonical_name.rstrip('.')}."
        return {str(entry[4][0]) for entry in entries}
