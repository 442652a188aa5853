"""The calls that the supervisor makes to its own etcd, through etcd's JSON gateway."""

import ssl
from base64 import b64decode, b64encode
from typing import Any

import httpx

from plas.deploy.member.context import LOOPBACK, MemberContext
from plas.deploy.member.processes import MemberError

REQUEST_TIMEOUT_S = 2.0
CONFIRMATION_KEY = "confirmation"
"""Only written, since etcd serves a transaction without a write as a read."""

RaftTerm = tuple[str | None, str | None, str | None]
"""The IDs of the etcd cluster and of this member, and the term, which has at most one leader."""


def _encode(text: str) -> str:
    return b64encode(text.encode()).decode()


def create_http_client(context: MemberContext, port: int, timeout_s: float) -> httpx.AsyncClient:
    """Return a client for the member's own etcd or Patroni."""
    tls_context = ssl.create_default_context(cafile=context.authority_path)
    tls_context.load_cert_chain(context.certificate_path)
    url = f"https://{LOOPBACK}:{port}"
    return httpx.AsyncClient(base_url=url, verify=tls_context, timeout=timeout_s, trust_env=False)


class EtcdClient:
    """Every method raises `MemberError` if etcd is down or has no quorum."""

    def __init__(self, context: MemberContext) -> None:
        port = context.member.etcd_client_port
        self._http = create_http_client(context, port, REQUEST_TIMEOUT_S)
        self._last_term: RaftTerm | None = None
        self._follower_term: RaftTerm | None = None
        """The last term in which another member was known to lead."""

    async def read_key(self, key: str) -> tuple[str | None, int]:
        """Return the value and the revision of `key`, or `None` and 0. It needs a quorum."""
        for entry in (await self._post("kv/range", key=_encode(key))).get("kvs", []):
            return b64decode(entry.get("value", "")).decode(), int(entry["mod_revision"])
        return None, 0

    async def confirm_value(self, key: str, value: str) -> bool:
        """Compare through the Raft log, because a read can be stale after a process pause."""
        reply = await self._post(
            "kv/txn",
            compare=[{"key": _encode(key), "target": "VALUE", "value": _encode(value)}],
            success=[{"request_put": {"key": _encode(CONFIRMATION_KEY)}}],
        )
        return bool(reply.get("succeeded"))

    async def replace_key(self, key: str, revision: int, value: str) -> bool:
        """Write `key` if it still has `revision`."""
        reply = await self._post(
            "kv/txn",
            compare=[{"key": _encode(key), "target": "MOD", "mod_revision": revision}],
            success=[{"request_put": {"key": _encode(key), "value": _encode(value)}}],
        )
        return bool(reply.get("succeeded"))

    async def pop_key(self, key: str) -> str | None:
        """Delete `key`, and return the value that it had."""
        reply = await self._post("kv/deleterange", key=_encode(key), prev_kv=True)
        for entry in reply.get("prev_kvs", []):
            return b64decode(entry["value"]).decode()
        return None

    async def remove_member(self, peer_url: str) -> None:
        for member_id in await self._find_member_ids(peer_url):
            await self._post("cluster/member/remove", ID=member_id)

    async def replace_member(self, peer_url: str) -> None:
        """Give the member at `peer_url` a new identity, which has cast no vote and holds no log."""
        await self.remove_member(peer_url)
        await self._post("cluster/member/add", peerURLs=[peer_url])

    async def has_member(self, peer_url: str) -> bool:
        """Answer from this etcd's own state, without a quorum."""
        return bool(await self._find_member_ids(peer_url))

    async def yield_leadership(self, peer_url: str) -> None:
        """If this etcd is the Raft leader, make the member at `peer_url` the leader."""
        if self._last_term and self._last_term == self._follower_term:
            return
        earlier_term, status = self._last_term, await self._post("maintenance/status")
        if status.get("leader") == status["header"]["member_id"]:
            for member_id in await self._find_member_ids(peer_url):
                await self._post("maintenance/transfer-leadership", targetID=member_id)
        elif status.get("leader") and earlier_term == self._last_term:
            self._follower_term = earlier_term

    async def close(self) -> None:
        await self._http.aclose()

    async def _find_member_ids(self, peer_url: str) -> list[str]:
        members = (await self._post("cluster/member/list"))["members"]
        return [member["ID"] for member in members if peer_url in member["peerURLs"]]

    async def _post(self, path: str, **fields: Any) -> Any:
        try:
            response = await self._http.post(f"/v3/{path}", json=fields)
        except (httpx.HTTPError, OSError) as error:
            raise MemberError(f"etcd request {path} failed: {error!r}") from error
        if response.is_error:
            raise MemberError(f"etcd request {path} failed: {response.text}")
        reply = response.json()
        header = reply.get("header", {})
        self._last_term = header.get("cluster_id"), header.get("member_id"), header.get("raft_term")
        return reply
