"""After a reload, a node trusts both renewed and earlier certificates of its peers."""

import ssl
from datetime import UTC, datetime, timedelta
from ipaddress import ip_address
from unittest.mock import Mock

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from plas.protocol import rpc
from plas.runtime.config import CellSettings, ClusterConfig, TlsSettings
from plas.runtime.security import build_credentials, build_tls_contexts, renew_credentials

pytestmark = pytest.mark.anyio

CURVE = ec.SECP256R1()
HOST_NAMES = x509.SubjectAlternativeName([x509.IPAddress(ip_address("127.0.0.1"))])


def write_self_signed_certificate(path, key):
    name, now = x509.Name.from_rfc4514_string("CN=node"), datetime.now(UTC)
    period = now - timedelta(days=1), now + timedelta(days=1)
    certificate = (
        x509.CertificateBuilder(name, name, key.public_key(), x509.random_serial_number(), *period)
        .add_extension(HOST_NAMES, critical=False)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .sign(key, hashes.SHA256())
    )
    encoding, key_format = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    key_bytes = key.private_bytes(encoding, key_format, serialization.NoEncryption())
    path.write_bytes(key_bytes + certificate.public_bytes(encoding))


def create_node(path, key):
    write_self_signed_certificate(path, key)
    tls = TlsSettings(certificate_file=str(path), key_file=str(path), ca_file=str(path))
    credentials = build_credentials(ClusterConfig([CellSettings()], tls=tls), 0)
    # `renew_credentials` skips these, like those of another process.
    peer = rpc.Credentials(credentials.secret, credentials.layout, build_tls_contexts(tls)[0])
    return tls, credentials, peer


async def can_connect(client_credentials, server_credentials):
    async with await rpc.serve("127.0.0.1:0", server_credentials, int, Mock(), Mock()) as server:
        address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        try:
            connection = await rpc.connect(address, client_credentials, int, Mock(), Mock())
        except ssl.SSLCertVerificationError:
            return False
        connection.close()
        return True


@pytest.mark.parametrize("has_new_key", [False, True])
async def test_node_reaches_peers_before_and_after_their_renewal(tmp_path, has_new_key):
    path, key = tmp_path / "node.pem", ec.generate_private_key(CURVE)
    tls, credentials, peer = create_node(path, key)
    write_self_signed_certificate(path, ec.generate_private_key(CURVE) if has_new_key else key)
    for _ in range(3):
        renew_credentials(tls)
    assert await can_connect(credentials, credentials)
    assert await can_connect(credentials, peer)
    assert len(credentials.client_contexts) == 2
    _, stranger, _ = create_node(tmp_path / "other.pem", ec.generate_private_key(CURVE))
    assert not await can_connect(credentials, stranger)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a peer can have rejected its renewal"
)
async def test_reload_ends_the_trust_in_a_removed_authority(tmp_path):
    path = tmp_path / "node.pem"
    tls, credentials, peer = create_node(path, ec.generate_private_key(CURVE))
    write_self_signed_certificate(path, ec.generate_private_key(CURVE))
    renew_credentials(tls)
    assert not await can_connect(credentials, peer)
