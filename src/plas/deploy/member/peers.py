"""Exchanges `MemberStatus` with the other members."""

import asyncio
import secrets
from contextlib import suppress

from plas.deploy.member.context import TICK_S, MemberContext
from plas.deploy.member.status import MemberStatus
from plas.protocol import rpc
from plas.runtime.config import StoreMemberSettings
from plas.runtime.ports import join_address
from plas.runtime.security import build_credentials

STATUS_TIMEOUT_S = 1.5


class PeerStatuses:
    """The latest status of each reachable peer."""

    def __init__(self) -> None:
        self._statuses: dict[str, MemberStatus] = {}
        self.nonce = secrets.token_hex(8)
        self.primary_status_count = 0
        """How many statuses of a member that is, or is becoming, the primary have arrived."""

    def get_statuses(self) -> list[MemberStatus]:
        """Return the statuses of the reachable peers, all read after the last `renew_nonce`."""
        return [status for status in self._statuses.values() if self.nonce in status.echoed_nonces]

    def are_superseded(self, earlier_statuses: list[MemberStatus]) -> bool:
        """Return whether each of these peers has since sent another status, or timed out."""
        return all(self._statuses.get(status.name) is not status for status in earlier_statuses)

    def get_nonces(self) -> list[str]:
        return [status.nonce for status in self._statuses.values()]

    def is_reachable(self, name: str) -> bool:
        return name in self._statuses

    def is_lost(self, name: str) -> bool:
        """Tell whether the peer can neither acknowledge a commit nor be relied on in etcd."""
        return name not in self._statuses or self._statuses[name].is_disabled()

    def renew_nonce(self) -> None:
        self.nonce = secrets.token_hex(8)

    def record_status(self, status: MemberStatus) -> None:
        self._statuses[status.name] = status
        if status.is_promoting or status.database.state == "primary":
            self.primary_status_count += 1

    def forget_peer(self, name: str) -> None:
        self._statuses.pop(name, None)


class Peers(PeerStatuses):
    """Each member connects to the others, and receives their statuses on those connections."""

    def __init__(self, context: MemberContext) -> None:
        super().__init__()
        self._context = context
        self._credentials = build_credentials(context.config, context.cell)
        self._subscribers: set[rpc.Connection] = set()

    def publish_status(self, status: MemberStatus) -> None:
        for connection in self._subscribers:
            connection.send_now([status])

    async def start_server(self) -> asyncio.Server:
        member = self._context.member
        return await rpc.serve(
            join_address(member.host, member.status_port),
            self._credentials,
            MemberStatus,
            lambda connection, _messages: connection.close(),
            self._subscribers.discard,
            self._subscribers.add,
        )

    async def follow_peer(self, peer: StoreMemberSettings) -> None:
        while True:
            with suppress(OSError, rpc.HandshakeError):
                await self._receive_statuses(peer)
            self.forget_peer(peer.name)
            await asyncio.sleep(TICK_S)

    async def _receive_statuses(self, peer: StoreMemberSettings) -> None:
        queue: asyncio.Queue[MemberStatus | None] = asyncio.Queue()
        connection = await rpc.connect(
            join_address(peer.host, peer.status_port),
            self._credentials,
            MemberStatus,
            lambda _connection, statuses: queue.put_nowait(statuses[-1]),
            lambda _connection: queue.put_nowait(None),
        )
        try:
            while True:
                async with asyncio.timeout(STATUS_TIMEOUT_S):
                    status = await queue.get()
                if status is None:
                    return
                self.record_status(status)
        finally:
            connection.close()
