"""Asks the servers of `plas up` which models they serve."""

import ssl
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated

import httpx
import msgspec

PROBE_TIMEOUT_S = 3.0
PROBE_INTERVAL_S = 1.0
MAX_CONCURRENT_PROBES = 64


class _Model(msgspec.Struct):
    id: Annotated[str, msgspec.Meta(pattern=r"^[^\x00]*\Z")]
    """It can become an argument of an engine host."""


class _ModelList(msgspec.Struct):
    data: list[_Model]


class ServerModels:
    def __init__(self, urls: Sequence[str], api_key: str | None) -> None:
        self.by_url: dict[str, list[str]] = {}
        """The last answer of each server that has answered. It is replaced, never changed."""
        self._urls = urls
        self._api_key = api_key

    def refresh_all(self) -> None:
        answers = fetch_server_models(self._urls, self._api_key)
        self.by_url = self.by_url | answers

    def wait_for_late_servers(self) -> None:
        """Return once every server has answered. It runs in a thread, because probes can block."""
        while urls := [url for url in self._urls if url not in self.by_url]:
            time.sleep(PROBE_INTERVAL_S)
            if answers := fetch_server_models(urls, self._api_key):
                self.by_url = self.by_url | answers


def fetch_server_models(urls: Sequence[str], api_key: str | None) -> dict[str, list[str]]:
    """Return the names that each server lists. A server that lists none is omitted."""
    headers = {b"Authorization": f"Bearer {api_key}".encode()} if api_key else None

    def fetch_names(url: str) -> list[str]:
        try:
            response = client.get(f"{url.rstrip('/').removesuffix('/v1')}/v1/models")
            body = response.raise_for_status().content
            return [model.id for model in msgspec.json.decode(body, type=_ModelList).data]
        except (
            httpx.HTTPError,
            httpx.InvalidURL,
            msgspec.DecodeError,
            UnicodeError,
            RecursionError,
        ):
            return []  # The engine host reports the cause.

    if not urls:
        return {}
    tls_context = ssl.create_default_context()  # An engine host trusts the same authorities.
    with (
        httpx.Client(
            headers=headers, timeout=PROBE_TIMEOUT_S, verify=tls_context, trust_env=False
        ) as client,
        ThreadPoolExecutor(MAX_CONCURRENT_PROBES) as pool,
    ):
        results = zip(urls, pool.map(fetch_names, urls), strict=True)
        return {url: names for url, names in results if names}
