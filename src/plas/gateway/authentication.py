"""API keys, operator keys and tenants."""

import base64
from functools import lru_cache
from hashlib import sha256
from urllib.parse import urlsplit

from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.identifiers import find_header_id
from plas.runtime.config import AuthSettings, compute_key_digest
from plas.runtime.security import is_loopback

DEFAULT_TENANT = "default"


class Authenticator:
    """Keys are looked up by their SHA-256 digest, so timing reveals nothing about a valid key."""

    def __init__(self, settings: AuthSettings) -> None:
        self._tenants = {compute_key_digest(key): name for key, name in settings.api_keys.items()}
        self._operator_digests = set(map(compute_key_digest, settings.operator_keys))
        self._allowed_hosts = frozenset(host.lower() for host in settings.allowed_hosts)
        self.is_enabled = bool(self._tenants)

    def check_origin(self, exchange: Exchange) -> None:
        """Raise for a request that a web page of another site can have sent.

        Without API keys, only listening on loopback protects a gateway, and the user's browser can
        reach loopback. A cross-site request carries the page's `Origin`, and a request after DNS
        rebinding carries the page's `Host`.
        """
        host, origin = exchange.headers.get(b"host", b""), exchange.headers.get(b"origin")
        if host and not _is_allowed_host(host, self._allowed_hosts):
            raise HttpError(
                403,
                "host_not_allowed",
                f"without API keys, `Host` must be a loopback address or in `auth.allowed_hosts`, "
                f"not {host[:100].decode('latin-1')!r}",
            )
        if origin is not None and not (host and origin.lower().endswith(b"://" + host.lower())):
            raise HttpError(
                403,
                "origin_not_allowed",
                f"without API keys, the `Origin` {origin[:100].decode('latin-1')!r} is not allowed",
            )

    def get_tenant(self, exchange: Exchange) -> str:
        """Return the request's tenant, and store it in `exchange.tenant`."""
        if not self.is_enabled:
            exchange.tenant = find_header_id(exchange.headers, (b"x-tenant-id",)) or DEFAULT_TENANT
            return exchange.tenant
        # A browser adds a saved Basic password to the requests of other sites' pages too.
        is_ambient = b"origin" in exchange.headers and _split_authorization(exchange)[0] == b"basic"
        for digest in () if is_ambient else _hash_presented_keys(exchange):
            if digest in self._tenants:
                exchange.tenant, exchange.key_digest = self._tenants[digest], digest
                return exchange.tenant
        raise HttpError(
            401,
            "invalid_api_key",
            "send a valid API key as `Authorization: Bearer KEY` or `x-api-key: KEY`",
            headers=b"WWW-Authenticate: Bearer\r\n",
        )

    def is_revoked(self, exchange: Exchange) -> bool:
        """Return whether earlier settings have given the request a tenant that these do not."""
        has_tenant = self.is_enabled and bool(exchange.tenant)
        return has_tenant and self._tenants.get(exchange.key_digest) != exchange.tenant

    def is_operator(self, exchange: Exchange) -> bool:
        """Return whether the request has an operator key, or no key of any kind is configured."""
        if not self.is_enabled and not self._operator_digests:
            return True
        return not self._operator_digests.isdisjoint(_hash_presented_keys(exchange))

    def identify_caller(self, exchange: Exchange) -> tuple[str, bool]:
        """Return the tenant, empty for a key that has none, and whether it is an operator."""
        is_operator = self.is_operator(exchange)
        try:
            return self.get_tenant(exchange), is_operator
        except HttpError:
            if not is_operator:
                raise
            return "", True

    def check_operator(self, exchange: Exchange) -> None:
        if self.is_operator(exchange):
            return
        has_tenant_key = any(digest in self._tenants for digest in _hash_presented_keys(exchange))
        # A browser asks for another password only after status 401.
        if has_tenant_key and _split_authorization(exchange)[0] != b"basic":
            raise HttpError(403, "operator_key_required", "this route requires an operator key")
        raise HttpError(
            401,
            "invalid_api_key",
            "send an operator key as `Authorization: Bearer KEY` or as the Basic password",
            headers=b'WWW-Authenticate: Basic realm="plas"\r\n',
        )


@lru_cache(maxsize=32)
def _is_allowed_host(host_header: bytes, allowed_hosts: frozenset[str]) -> bool:
    try:
        host = urlsplit("//" + host_header.decode()).hostname or ""
    except ValueError:
        return False
    return is_loopback(host) or host in allowed_hosts


def _split_authorization(exchange: Exchange) -> tuple[bytes, bytes]:
    """Return the scheme of the `Authorization` header in lowercase, and its credentials."""
    scheme, _, credentials = exchange.headers.get(b"authorization", b"").partition(b" ")
    return scheme.lower(), credentials


def _hash_presented_keys(exchange: Exchange) -> list[bytes]:
    scheme, key = _split_authorization(exchange)
    if scheme == b"basic":
        try:
            key = base64.b64decode(key).partition(b":")[2]
        except ValueError:
            key = b""
    keys = (key, exchange.headers.get(b"x-api-key"))
    return [sha256(key.strip()).digest() for key in keys if key]
