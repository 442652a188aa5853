"""The connections between the members' etcd processes."""

import asyncio
import multiprocessing
import os
import subprocess
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from urllib.parse import urlsplit

import psutil
import pytest

from plas.bench.chaos.sandbox import Sandbox
from plas.deploy.member.etcd_proxy import run_proxy
from plas.runtime.config import AuthSettings
from tests.store.members import wait_for_redundancy
from tests.store.servers import HOST, StoreServers, wait_until

MEMBER_HOST = "192.168.50.1"
"""etcd uses no proxy for a loopback address."""


async def partition_and_heal(servers):
    ports = {member.etcd_peer_port for member in servers.members}

    def count_connections():
        connections = psutil.net_connections("tcp")
        return sum(c.status == "ESTABLISHED" and c.raddr.port in ports for c in connections)

    *_, stopped = await wait_for_redundancy(servers)
    stopped.kill()  # All three would restart an etcd without a quorum, which ends its connections.
    assert count_connections() > 0
    chain = f"type filter hook input priority 0; tcp dport {ports} drop"
    rules = f"table ip partition {{\nchain input {{\n{chain}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    await wait_until(lambda: count_connections() == 0)
    subprocess.run(["nft", "delete", "table", "ip", "partition"], check=True)
    await wait_until(count_connections)
    stopped.start()
    await wait_for_redundancy(servers)


def run_in_sandbox(directory):
    Sandbox()
    subprocess.run(["ip", "address", "add", MEMBER_HOST, "dev", "lo"], check=True)
    auth = AuthSettings(api_keys={"key": "tenant"})
    with StoreServers(directory, is_replicated=True, host=MEMBER_HOST, auth=auth) as servers:
        asyncio.run(partition_and_heal(servers))


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces require root")
def test_no_connection_of_etcd_outlasts_a_partition(tmp_path):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        executor.submit(run_in_sandbox, tmp_path).result()


@pytest.mark.anyio
@pytest.mark.parametrize(
    ("authority", "expected"),
    [
        ("LocalHost:{port}", b"HTTP/1.1 200 OK\r\n\r\nreply"),
        ("127.0.0.1:{port}", b""),
        ("localhost:port", b""),
    ],
)
async def test_proxy_connects_only_to_a_peer(authority, expected):
    def send_reply(_reader, writer):
        writer.write(b"reply")
        writer.close()

    with closing(await asyncio.start_server(send_reply, HOST, 0)) as server:
        port = server.sockets[0].getsockname()[1]
        async with run_proxy([("LOCALHOST", port)]) as url:
            reader, writer = await asyncio.open_connection(HOST, urlsplit(url).port)
            with closing(writer):
                writer.write(f"CONNECT {authority.format(port=port)} HTTP/1.1\r\n\r\n".encode())
                assert await reader.read() == expected
