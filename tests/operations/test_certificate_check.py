"""A node checks a new certificate before a reload applies it."""

from datetime import UTC, datetime
from unittest.mock import Mock, patch

import pytest
import trustme

from plas.runtime.config import CellSettings, ClusterConfig, TlsSettings
from plas.runtime.reload import start_reloading

pytestmark = pytest.mark.anyio


@pytest.mark.parametrize(
    ("own_host", "new_name", "not_after", "is_applied"),
    [
        ("127.0.0.1", "127.0.0.1", None, True),
        ("127.0.0.1", "localhost", None, False),
        ("0.0.0.0", "localhost", None, True),
        (None, "localhost", None, True),
        (None, "127.0.0.1", datetime(2020, 1, 1, tzinfo=UTC), False),
        ("0.0.0.0", "127.0.0.1", datetime(2020, 1, 1, tzinfo=UTC), False),
    ],
)
async def test_reload_applies_only_a_usable_certificate(
    tmp_path, own_host, new_name, not_after, is_applied
):
    authority, path, ca_path = trustme.CA(), str(tmp_path / "node.pem"), str(tmp_path / "ca.pem")
    authority.cert_pem.write_to_path(ca_path)
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(path)
    tls = TlsSettings(certificate_file=path, key_file=path, ca_file=ca_path)
    config, loop, apply_config = ClusterConfig([CellSettings()], tls=tls), Mock(), Mock()
    with patch("asyncio.get_running_loop", lambda: loop):
        start_reloading(config, None, lambda: config, apply_config, [own_host])
    if own_host is None:  # A gateway's clients can trust another authority.
        authority = trustme.CA()
    certificate = authority.issue_cert(new_name, not_after=not_after)
    certificate.private_key_and_cert_chain_pem.write_to_path(path)
    _, handle_hangup = loop.add_signal_handler.call_args.args
    await handle_hangup()
    assert apply_config.called == is_applied
