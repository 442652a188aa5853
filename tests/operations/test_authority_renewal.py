"""After a reload, a node trusts exactly the authorities of its `ca_file`."""

import asyncio
import ssl
from datetime import UTC, datetime, timedelta

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from plas.runtime.config import CellSettings, ClusterConfig, TlsSettings
from plas.runtime.security import build_credentials, renew_credentials


def write_self_signed_certificate(path, key):
    name, now = x509.Name.from_rfc4514_string("CN=node"), datetime.now(UTC)
    period = now - timedelta(days=1), now + timedelta(days=1)
    certificate = (
        x509.CertificateBuilder(name, name, key.public_key(), x509.random_serial_number(), *period)
        .add_extension(x509.SubjectAlternativeName([x509.DNSName("node")]), critical=False)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .sign(key, hashes.SHA256())
    )
    encoding, key_format = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    key_bytes = key.private_bytes(encoding, key_format, serialization.NoEncryption())
    path.write_bytes(key_bytes + certificate.public_bytes(encoding))


async def is_trusted(client_credentials, server_context):
    server = await asyncio.start_server(
        lambda _, writer: writer.close(), "127.0.0.1", 0, ssl=server_context
    )
    async with server:
        address, context = server.sockets[0].getsockname(), client_credentials.client_tls
        try:
            _, writer = await asyncio.open_connection(*address, ssl=context, server_hostname="node")
        except ssl.SSLCertVerificationError:
            return False
        writer.close()
        await writer.wait_closed()
        return True


@pytest.mark.anyio
@pytest.mark.parametrize("has_new_key", [False, True])
async def test_renewed_certificate_replaces_the_trusted_one(tmp_path, has_new_key):
    path, key = tmp_path / "node.pem", ec.generate_private_key(ec.SECP256R1())
    write_self_signed_certificate(path, key)
    tls = TlsSettings(certificate_file=str(path), key_file=str(path), ca_file=str(path))
    credentials = build_credentials(ClusterConfig([CellSettings()], tls=tls), 0)
    old_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    old_context.load_cert_chain(path)
    assert await is_trusted(credentials, old_context)
    write_self_signed_certificate(path, ec.generate_private_key(key.curve) if has_new_key else key)
    renew_credentials(tls)
    assert await is_trusted(credentials, credentials.server_tls)
    assert not await is_trusted(credentials, old_context)
