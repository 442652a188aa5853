"""Credentials of a node, and the rule for binding beyond loopback."""

import asyncio
import base64
import ipaddress
import logging
import os
import re
import ssl
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from functools import cache
from pathlib import Path

from cryptography import x509

from plas.protocol.rpc import Credentials, split_address
from plas.runtime.cluster_secret import GUESSABLE_SECRET_MESSAGE, is_guessable_secret
from plas.runtime.config import ClusterConfig, ConfigError, TlsSettings

PROBE_INTERVAL_S = 1.0
PROBE_TIMEOUT_S = 1.0
MAX_PROBE_FAILURES = 60
"""A peer that fails this many probes in a row, under every trusted authority, counts as gone."""

logger = logging.getLogger(__name__)
_PEM_CERTIFICATE = re.compile(rb"CERTIFICATE-----([^-]+)-----END")


class _TlsState:
    """What this process has last accepted of its TLS files. All its `Credentials` share it."""

    def __init__(self, tls: TlsSettings) -> None:
        self.server_tls, client_context = build_tls_contexts(tls)
        authorities = _read_authorities(tls)
        self.peer_addresses: set[str] = set()
        self.client_contexts: dict[frozenset[bytes], ssl.SSLContext] = {}
        self.authority_fd = os.memfd_create("authorities")
        self.set_client_contexts({authorities: client_context})

    def set_client_contexts(self, contexts: dict[frozenset[bytes], ssl.SSLContext]) -> None:
        self.client_contexts.clear()
        self.client_contexts.update(contexts)
        with open(os.memfd_create("authorities"), "w") as file:
            for authority in frozenset[bytes]().union(*contexts):
                file.write(ssl.DER_cert_to_PEM_cert(base64.b64decode(authority)))
            file.flush()
            os.dup2(file.fileno(), self.authority_fd, inheritable=False)


_get_tls_state = cache(_TlsState)


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def is_wildcard(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_unspecified
    except ValueError:
        return False


def check_listen_address(config: ClusterConfig, address: str) -> None:
    """Reject an address beyond loopback unless the fleet has API keys and a cluster secret."""
    try:
        host, _ = split_address(address)
    except ValueError as error:
        raise ConfigError(str(error)) from error
    if not is_loopback(host) and not (config.secret and config.auth.api_keys):
        raise ConfigError(
            f"listening on {address} requires `secret` and `auth.api_keys` in the configuration"
        )
    if not is_loopback(host) and is_guessable_secret(config.secret):
        logger.warning("listening on %s although %s", address, GUESSABLE_SECRET_MESSAGE)


def build_tls_contexts(tls: TlsSettings) -> tuple[ssl.SSLContext, ssl.SSLContext]:
    """Return a server context and a client context."""
    server_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    _load_certificate(tls, server_context)
    with _convert_file_errors(tls):
        return server_context, ssl.create_default_context(cafile=tls.ca_file)


def check_certificate(tls: TlsSettings, host: str | None) -> None:
    """Raise `ConfigError` unless a node that connects to `host` accepts the certificate.

    If `host` is None, only the validity period is checked.
    """
    server_context, client_context = build_tls_contexts(tls)
    if host is None:
        check_validity_period(tls.certificate_file, read_certificate(tls))
        return
    to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server, server_hostname=host)
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    try:
        for peer in (client, server) * 3:  # No handshake takes more round trips.
            with suppress(ssl.SSLWantReadError):
                peer.do_handshake()
    except ssl.SSLError as error:
        raise ConfigError(
            f"the certificate {tls.certificate_file} must be valid for {host} and signed by "
            f"{tls.ca_file}: {error}"
        ) from error


def read_certificate(tls: TlsSettings) -> bytes:
    with _convert_file_errors(tls):
        return Path(tls.certificate_file).read_bytes()


def check_validity_period(certificate_file: str, content: bytes) -> None:
    try:
        certificate = x509.load_pem_x509_certificate(content)
    except ValueError as error:
        raise ConfigError(f"cannot load the certificate {certificate_file}: {error}") from error
    start, end = certificate.not_valid_before_utc, certificate.not_valid_after_utc
    if not start <= datetime.now(UTC) <= end:
        raise ConfigError(f"the certificate {certificate_file} is valid only from {start} to {end}")


def is_certificate_valid(tls: TlsSettings, host: str | None) -> bool:
    with suppress(ConfigError):
        check_certificate(tls, host)
        return True
    return False


def renew_server_context(tls: TlsSettings, context: ssl.SSLContext | None) -> ssl.SSLContext:
    """Return `context`, or a new one, with the certificate that the files of `tls` now hold."""
    new_context, _ = build_tls_contexts(tls)  # A failed load would leave `context` without a key.
    if context is not None:
        _load_certificate(tls, context)
    return context or new_context


def build_credentials(
    config: ClusterConfig, cell: int, get_fleet_version: Callable[[], int] = int
) -> Credentials:
    """Return the credentials for connections within, or into, `cell`."""
    layout = (
        f"cell {cell} of {config.get_initial_cell_count()}, "
        f"{config.shard_count} initial shards, fleet_id {config.fleet_id!r}"
    )
    credentials = Credentials(config.secret, layout, get_fleet_version=get_fleet_version)
    if config.tls:
        state = _get_tls_state(config.tls)
        credentials.server_tls, credentials.peer_addresses = state.server_tls, state.peer_addresses
        credentials.client_contexts = state.client_contexts
    return credentials


def get_authority_path(tls: TlsSettings) -> str:
    """Return a file of the authorities that this process trusts, which only it can open.

    libpq reads its file at each connection, and `ca_file` can hold what a reload has rejected.
    """
    return f"/proc/self/fd/{_get_tls_state(tls).authority_fd}"


def renew_credentials(tls: TlsSettings) -> None:
    """Give all `Credentials` of this process the certificate and the authorities of `tls`.

    If `ca_file` has only lost authorities, no others are trusted from now on. If it has replaced
    them, a peer can have rejected its new certificate, so they remain for `expire_authorities`.
    """
    _, client_context = build_tls_contexts(tls)  # Invalid files raise before any change.
    authorities, state = _read_authorities(tls), _get_tls_state(tls)
    _load_certificate(tls, state.server_tls)
    contexts = dict(state.client_contexts)
    if authorities < next(reversed(contexts)):
        contexts.clear()
    contexts.pop(authorities, None)
    state.set_client_contexts(contexts | {authorities: client_context})


async def expire_authorities(tls: TlsSettings) -> None:
    """End the trust in replaced authorities once no peer presents a certificate that needs one."""
    state = _get_tls_state(tls)
    if len(contexts := list(state.client_contexts.values())) > 1:
        await asyncio.gather(*(_wait_for_renewal(item, contexts) for item in state.peer_addresses))
        state.set_client_contexts(dict([state.client_contexts.popitem()]))
        logger.info("only the authorities in `tls.ca_file` are trusted from now on")


async def _wait_for_renewal(address: str, contexts: list[ssl.SSLContext]) -> None:
    """Return once the last of `contexts` accepts the peer at `address`, or that peer is gone."""
    failure_count, has_warned = 0, False
    while failure_count < MAX_PROBE_FAILURES and not await _probe_peer(address, contexts[-1]):
        await asyncio.sleep(PROBE_INTERVAL_S)
        failure_count += 1
        if any([await _probe_peer(address, context) for context in contexts[:-1]]):
            if not has_warned:
                logger.warning("trusting a replaced authority until %s has renewed", address)
            failure_count, has_warned = 0, True


async def _probe_peer(address: str, context: ssl.SSLContext) -> bool:
    """Return whether a TLS handshake with `address` succeeds."""
    try:
        async with asyncio.timeout(PROBE_TIMEOUT_S):
            transport, _ = await asyncio.get_running_loop().create_connection(
                asyncio.Protocol, *split_address(address), ssl=context
            )
    except OSError:
        return False
    transport.abort()
    return True


def _load_certificate(tls: TlsSettings, context: ssl.SSLContext) -> None:
    with _convert_file_errors(tls):
        context.load_cert_chain(tls.certificate_file, tls.key_file)


def _read_authorities(tls: TlsSettings) -> frozenset[bytes]:
    """Return the base64 text of each certificate in `ca_file`."""
    with _convert_file_errors(tls):
        blocks = _PEM_CERTIFICATE.findall(Path(tls.ca_file).read_bytes())
    return frozenset(b"".join(block.split()) for block in blocks)


@contextmanager
def _convert_file_errors(tls: TlsSettings) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise ConfigError(f"cannot load the TLS files of {tls}: {error}") from error
