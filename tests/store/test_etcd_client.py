"""A member asks for the Raft leader once per term in which another member leads."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import httpx

from plas.deploy.member import etcd_client

PEER_URL = "https://peer"


def test_leadership_is_yielded_in_the_first_term_that_has_it(monkeypatch):
    etcd, paths = SimpleNamespace(term="1", leader="peer"), []

    def answer_request(request):
        paths.append(request.url.path.removeprefix("/v3/"))
        header = {"cluster_id": "1", "member_id": "own", "raft_term": etcd.term}
        members = [{"ID": "peer", "peerURLs": [PEER_URL]}]
        reply = {"header": header, "leader": etcd.leader, "members": members}
        return httpx.Response(200, json=reply)

    http = httpx.AsyncClient(base_url="https://etcd", transport=httpx.MockTransport(answer_request))
    monkeypatch.setattr(etcd_client, "create_http_client", lambda *_: http)

    async def run_checks():
        client, counts = etcd_client.EtcdClient(Mock()), []
        for etcd.term, etcd.leader in (("1", "peer"), ("2", None), ("2", "own")):
            paths.clear()
            for _ in range(3):
                await client.read_key("health")
                await client.yield_leadership(PEER_URL)
            names = "maintenance/status", "maintenance/transfer-leadership"
            counts.append(tuple(map(paths.count, names)))
        await client.close()
        return counts

    assert asyncio.run(run_checks()) == [(1, 0), (3, 0), (3, 3)]
