"""Credentials of a node, and the rule for binding beyond loopback."""

import ipaddress
import re
import ssl
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from weakref import WeakSet

from cryptography import x509

from plas.protocol.base import PROTOCOL_VERSION
from plas.protocol.rpc import Credentials, split_address
from plas.runtime.config import ClusterConfig, ConfigError, TlsSettings

_all_credentials: WeakSet[Credentials] = WeakSet()
"""Those of this process that use TLS, which its listeners and links keep while they run."""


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


def build_tls_contexts(tls: TlsSettings) -> tuple[ssl.SSLContext, ssl.SSLContext]:
    """Return a server context and a client context."""
    try:
        server_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        server_context.load_cert_chain(tls.certificate_file, tls.key_file)
        return server_context, ssl.create_default_context(cafile=tls.ca_file)
    except OSError as error:
        raise ConfigError(f"cannot load the TLS files of {tls}: {error}") from error


def check_certificate(tls: TlsSettings, host: str | None) -> None:
    """Raise `ConfigError` unless a node that connects to `host` accepts the certificate.

    If `host` is None, only the validity period is checked.
    """
    server_context, client_context = build_tls_contexts(tls)
    if host is None:
        _check_validity_period(tls.certificate_file)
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


def _check_validity_period(certificate_file: str) -> None:
    try:
        certificate = x509.load_pem_x509_certificate(Path(certificate_file).read_bytes())
    except (OSError, ValueError) as error:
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
        context.load_cert_chain(tls.certificate_file, tls.key_file)
    return context or new_context


def build_credentials(config: ClusterConfig, cell: int) -> Credentials:
    """Return the credentials for connections within, or into, `cell`."""
    layout = (
        f"protocol {PROTOCOL_VERSION}, cell {cell} of {config.get_initial_cell_count()}, "
        f"{config.shard_count} initial shards, fleet_id {config.fleet_id!r}"
    )
    credentials = Credentials(config.secret, layout)
    if config.tls:
        _load_tls_files(config.tls, credentials)
        _all_credentials.add(credentials)
    return credentials


def renew_credentials(tls: TlsSettings) -> None:
    """Give all `Credentials` of this process the certificate of `tls`, and add its authorities.

    Earlier authorities remain, because a peer can have rejected its new certificate.
    """
    build_tls_contexts(tls)  # Invalid files raise `ConfigError` before any change.
    for credentials in list(_all_credentials):
        _load_tls_files(tls, credentials)


def _load_tls_files(tls: TlsSettings, credentials: Credentials) -> None:
    _, client_context = build_tls_contexts(tls)
    authorities = Path(tls.ca_file).read_bytes()
    credentials.server_tls = renew_server_context(tls, credentials.server_tls)
    credentials.client_contexts[authorities] = client_context


def parse_protocol_version(layout: bytes) -> int | None:
    """Return the version in a peer's `Credentials.layout`, which every release puts first."""
    match = re.match(rb"protocol (\d{1,9}),", layout)
    return int(match[1]) if match else None
