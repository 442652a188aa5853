"""A member whose disk holds another database, as one from before a restore does."""

import pytest

from tests.store.members import wait_for_redundancy
from tests.store.servers import StoreServers, wait_until

pytestmark = pytest.mark.anyio


async def test_member_keeps_another_database_and_says_how_to_rejoin(tmp_path):
    for name in ("former", "current"):
        (tmp_path / name).mkdir()
    with StoreServers(tmp_path / "former", is_replicated=True) as servers:
        former_member, *_ = await wait_for_redundancy(servers)
    with StoreServers(tmp_path / "current", is_replicated=True) as servers:
        _, member, _ = await wait_for_redundancy(servers)
        member.stop()
        member.replace_disk(former_member.data_directory)
        control_path = member.data_directory / "member/postgres/global/pg_control"
        control_data = control_path.read_bytes()
        member.start()
        await wait_until(lambda: "holds another database" in member.log_path.read_text())
        assert control_path.read_bytes() == control_data
        member.stop()
        member.replace_disk(None)
        member.start()
        await wait_for_redundancy(servers)
