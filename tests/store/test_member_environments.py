"""Members with TLS on the loopback address, and with unusual paths."""

import pytest

from plas.store.connect import create_store
from tests.store.members import create_tls_settings, wait_for_redundancy, write_unreplicated_wal
from tests.store.servers import StoreServers
from tests.store.writer import run_writer

pytestmark = pytest.mark.anyio


async def test_members_restart_with_a_certificate_for_only_their_address(tmp_path):
    with StoreServers(tmp_path, True, tls=create_tls_settings(tmp_path)) as servers:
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
