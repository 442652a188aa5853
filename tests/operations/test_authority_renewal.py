"""After a reload, a node trusts an earlier authority only until its peers have renewed."""

import asyncio
import ssl
from contextlib import asynccontextmanager
from datetime import UTC, datetime, timedelta
from ipaddress import ip_address
from pathlib import Path
from unittest.mock import Mock, patch

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from plas.protocol import rpc
from plas.runtime import security
from plas.runtime.config import CellSettings, ClusterConfig, TlsSettings
from plas.runtime.reload import start_reloading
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


def install_reload_handler(tls):
    """Return the function that SIGHUP would call."""
    config = ClusterConfig([CellSettings()], tls=tls)
    with patch("asyncio.get_running_loop") as get_loop:
        get_loop().create_task = asyncio.create_task
        start_reloading(config, None, lambda: config, Mock())
    return get_loop().add_signal_handler.call_args.args[1]


async def wait_until(condition):
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.01)


@asynccontextmanager
async def serve_peer(credentials):
    async with await rpc.serve("127.0.0.1:0", credentials, int, Mock(), Mock()) as server:
        yield f"127.0.0.1:{server.sockets[0].getsockname()[1]}"


async def can_reach(credentials, address):
    try:
        connection = await rpc.connect(address, credentials, int, Mock(), Mock())
    except ssl.SSLCertVerificationError:
        return False
    connection.close()
    return True


async def can_connect(client_credentials, server_credentials):
    async with serve_peer(server_credentials) as address:
        return await can_reach(client_credentials, address)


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


async def test_new_link_ignores_files_that_a_reload_has_rejected(tmp_path):
    tls, _, peer = create_node(path := tmp_path / "node.pem", ec.generate_private_key(CURVE))
    reload_node, accepted = install_reload_handler(tls), path.read_bytes()
    path.write_text("invalid")
    await reload_node()
    credentials = build_credentials(ClusterConfig([CellSettings()], tls=tls), 0)
    assert await can_connect(credentials, peer)
    assert await can_connect(credentials, credentials)
    authorities = Path(security.get_authority_path(tls)).read_bytes()
    assert x509.load_pem_x509_certificates(authorities) == x509.load_pem_x509_certificates(accepted)


async def test_new_link_trusts_a_replaced_authority(tmp_path):
    tls, _, peer = create_node(path := tmp_path / "node.pem", ec.generate_private_key(CURVE))
    authority_path = Path(security.get_authority_path(tls))
    write_self_signed_certificate(path, ec.generate_private_key(CURVE))
    renew_credentials(tls)
    assert await can_connect(build_credentials(ClusterConfig([CellSettings()], tls=tls), 0), peer)
    assert len(x509.load_pem_x509_certificates(authority_path.read_bytes())) == 2


@pytest.mark.parametrize("adds_authority_first", [False, True])
async def test_reload_ends_the_trust_in_a_removed_authority(tmp_path, adds_authority_first):
    path, new_path = tmp_path / "node.pem", tmp_path / "new.pem"
    tls, credentials, peer = create_node(path, ec.generate_private_key(CURVE))
    reload_node = install_reload_handler(tls)
    write_self_signed_certificate(new_path, ec.generate_private_key(CURVE))
    if adds_authority_first:
        marker = b"-----BEGIN CERTIFICATE"
        path.write_bytes(new_path.read_bytes() + marker + path.read_bytes().partition(marker)[2])
        await reload_node()
    new_path.replace(path)
    await reload_node()
    if not adds_authority_first:
        await wait_until(lambda: len(credentials.client_contexts) == 1)
    assert len(credentials.client_contexts) == 1
    assert await can_connect(credentials, credentials)
    assert not await can_connect(credentials, peer)


@pytest.mark.parametrize("is_peer_stopped", [False, True])
async def test_replaced_authority_is_trusted_only_while_a_peer_needs_it(
    tmp_path, monkeypatch, is_peer_stopped
):
    monkeypatch.setattr(security, "PROBE_INTERVAL_S", 0.0)
    monkeypatch.setattr(security, "PROBE_TIMEOUT_S", 60.0)
    monkeypatch.setattr(security, "MAX_PROBE_FAILURES", 3)
    monkeypatch.setattr(security, "_probe_peer", probe := Mock(wraps=security._probe_peer))
    path = tmp_path / "node.pem"
    tls, credentials, peer = create_node(path, ec.generate_private_key(CURVE))
    impostor = rpc.Credentials(peer.secret, peer.layout, build_tls_contexts(tls)[0])
    reload_node = install_reload_handler(tls)
    async with serve_peer(peer) as address:
        assert await can_reach(credentials, address)
        for _ in range(2):
            write_self_signed_certificate(path, ec.generate_private_key(CURVE))
            await reload_node()
            probe.reset_mock()
            await wait_until(lambda: probe.call_count > 20)
            assert await can_reach(credentials, address)
        if not is_peer_stopped:
            peer.server_tls.load_cert_chain(path)
            await wait_until(lambda: len(credentials.client_contexts) == 1)
            assert await can_reach(credentials, address)
    await wait_until(lambda: len(credentials.client_contexts) == 1)
    assert not await can_connect(credentials, impostor)
