"""Takes each address of a DNS name as one server."""

import asyncio
import contextlib
import socket
from pathlib import Path
from urllib.parse import urlsplit

from plas.engine.discovery.dns_subsets import AddressTracker
from plas.engine.discovery.source import DiscoveryError, ReportUrls
from plas.runtime.ports import join_address

POLL_INTERVAL_S = 0.5
RESOLVER_CONFIG_PATH = Path("/etc/resolv.conf")


class DnsSource:
    """A `Source` that reports `url` once for each address of its host."""

    def __init__(self, url: str) -> None:
        self._url = urlsplit(url)
        self._family: socket.AddressFamily | None = None
        """That of the addresses in the latest answer."""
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
        lookup therefore has one family, and each absolute name must confirm that the known
        addresses are gone. IPv4 is first, because a dual-stack server must count once.
        """
        name = self._url.hostname or ""
        for family in (socket.AF_INET, socket.AF_INET6):
            addresses = await _look_up_name(name, family)
            if not addresses and family == self._family:
                for absolute_name in _list_absolute_names(name):
                    addresses = addresses or await _look_up_name(absolute_name, family)
            if addresses:
                self._family = family
                return addresses
        self._family = None
        return set()


def _list_absolute_names(name: str) -> list[str]:
    """Return the names that the resolver tries for a relative `name`."""
    if name.endswith("."):
        return []
    domains: list[str] = []
    with contextlib.suppress(OSError):
        lines = RESOLVER_CONFIG_PATH.read_text(errors="replace").splitlines()
        for keyword, *values in filter(None, map(str.split, lines)):
            domains = values if keyword in ("search", "domain") else domains
    return [f"{name}.{domain}".rstrip(".") + "." for domain in (*domains, "")]


async def _look_up_name(name: str, family: socket.AddressFamily) -> set[str]:
    loop = asyncio.get_running_loop()
    try:
        entries = await loop.getaddrinfo(name, None, family=family, type=socket.SOCK_STREAM)
    except (OSError, UnicodeError) as error:
        if error.args[0] in (socket.EAI_NONAME, socket.EAI_NODATA, socket.EAI_ADDRFAMILY):
            return set()
        raise DiscoveryError(f"cannot resolve {name}: {error}") from error
    return {str(entry[4][0]) for entry in entries}
