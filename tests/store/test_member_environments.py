"""Members with TLS on the loopback address, and with unusual paths."""

import pytest
import trustme

from plas.runtime.config import TlsSettings
from plas.store.connect import create_store
from tests.store.members import wait_for_redundancy, write_unreplicated_wal
from tests.store.servers import HOST, StoreServers
from tests.store.writer import run_writer

pytestmark = pytest.mark.anyio


async def test_members_restart_with_a_certificate_for_only_their_address(tmp_path):
    authority = trustme.CA()
    authority.cert_pem.write_to_path(ca_file := str(tmp_path / "ca.pem"))
    pem = authority.issue_cert(HOST).private_key_and_cert_chain_pem
    pem.write_to_path(pem_file := str(tmp_path / "server.pem"))
    with StoreServers(tmp_path, True, tls=TlsSettings(pem_file, pem_file, ca_file)) as servers:
        async with run_writer(create_store(servers.config, 0)) as writer:
            members = await wait_for_redundancy(servers)
            for member in members:
                member.kill()
            for member in members:
                member.start()
            await writer.wait_for_commits()


async def test_members_copy_and_rewind_in_a_path_with_a_space(tmp_path):
    (directory := tmp_path / "data directory").mkdir()
    with StoreServers(directory, is_replicated=True) as servers:
        async with run_writer(create_store(servers.config, 0)) as writer:
            primary, *standbys = await wait_for_redundancy(servers)
            write_unreplicated_wal(servers, primary, standbys)
            primary.kill()
            await writer.wait_for_commits()
            primary.start()
            await wait_for_redundancy(servers)
