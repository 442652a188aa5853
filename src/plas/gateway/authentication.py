"""API keys, operator keys and tenants."""

import base64
from hashlib import sha256

from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.identifiers import check_id, find_header_id
from plas.runtime.config import AuthSettings, ConfigError

DEFAULT_TENANT = "default"


class Authenticator:
    """Keys are looked up by their SHA-256 digest, so timing reveals nothing about a valid key."""

    def __init__(self, settings: AuthSettings) -> None:
        if "" in settings.api_keys or "" in settings.operator_keys:
            raise ConfigError("`auth` contains an empty key")
        try:
            self._tenants = {
                _hash_key(key.encode()): check_id(tenant, "a tenant in `auth.api_keys`")
                for key, tenant in settings.api_keys.items()
            }
        except HttpError as error:
            raise ConfigError(error.message) from None
        self._operator_digests = {_hash_key(key.encode()) for key in settings.operator_keys}
        self.is_enabled = bool(self._tenants)

    def get_tenant(self, exchange: Exchange) -> str:
        if not self.is_enabled:
            return find_header_id(exchange.headers, (b"x-tenant-id",)) or DEFAULT_TENANT
        for digest in _hash_presented_keys(exchange):
            if digest in self._tenants:
                return self._tenants[digest]
        raise HttpError(
            401,
            "invalid_api_key",
            "send a valid API key as `Authorization: Bearer KEY` or `x-api-key: KEY`",
            headers=b"WWW-Authenticate: Bearer\r\n",
        )

    def check_operator(self, exchange: Exchange) -> None:
        """Raise unless the request has an operator key, or no key of any kind is configured."""
        if not self.is_enabled and not self._operator_digests:
            return
        digests = _hash_presented_keys(exchange)
        if not self._operator_digests.isdisjoint(digests):
            return
        if any(digest in self._tenants for digest in digests):
            raise HttpError(403, "operator_key_required", "this route requires an operator key")
        raise HttpError(
            401,
            "invalid_api_key",
            "send an operator key as `Authorization: Bearer KEY` or as the Basic password",
            headers=b'WWW-Authenticate: Basic realm="plas"\r\n',
        )


def _hash_key(key: bytes) -> bytes:
    return sha256(key).digest()


def _hash_presented_keys(exchange: Exchange) -> list[bytes]:
    scheme, _, key = exchange.headers.get(b"authorization", b"").partition(b" ")
    if scheme.lower() == b"basic":
        try:
            key = base64.b64decode(key).partition(b":")[2]
        except ValueError:
            key = b""
    keys = (key, exchange.headers.get(b"x-api-key"))
    return [_hash_key(key.strip()) for key in keys if key]
