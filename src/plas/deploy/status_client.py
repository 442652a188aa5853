"""Reads `/v1/cluster` of a gateway, for `plas up` and `plas status`."""

import ssl
from typing import Any

import httpx


def create_status_client(api_key: str | None, ca_file: str | None) -> httpx.Client:
    """Proxy variables are ignored, so that an operator key goes to the gateway only."""
    return httpx.Client(
        headers={b"Authorization": f"Bearer {api_key}".encode()} if api_key else None,
        verify=ssl.create_default_context(cafile=ca_file),
        timeout=5.0,
        trust_env=False,
    )


def fetch_cluster_status(
    client: httpx.Client, url: str, cell: int | str | None = None
) -> dict[str, Any]:
    """Raises `httpx.HTTPError`, or `ValueError` if the reply is not JSON."""
    parameters = {} if cell is None else {"cell": cell}
    response = client.get(f"{url.rstrip('/')}/v1/cluster", params=parameters)
    status: dict[str, Any] = response.raise_for_status().json()
    return status
