"""Runs the member's etcd, whose data never outlasts the supervisor's process.

Raft is unsafe if a member votes from an old or empty disk under its former identity. Here a member
that starts either joins the running etcd cluster under a new identity, or bootstraps a new one
with both peers. Nothing that etcd holds is needed after that, so it never waits for the disk.
"""

import asyncio
import logging
import secrets
import shutil
import socket
import subprocess
from contextlib import suppress
from pathlib import Path

from plas.deploy.member.context import LOOPBACK, TICK_S, MemberContext, wait_until
from plas.deploy.member.etcd_client import EtcdClient
from plas.deploy.member.etcd_proxy import run_proxy
from plas.deploy.member.peers import Peers
from plas.deploy.member.processes import MemberError, run_process
from plas.deploy.member.status import EtcdStatus, MemberStatus
from plas.runtime.config import StoreMemberSettings
from plas.runtime.files import sync_path
from plas.runtime.ports import join_address

JOIN_TIMEOUT_S = 5.0
QUORUM_TIMEOUT_S = 20.0
CHECK_INTERVAL_S = 0.25
QUORUM_STATUS_DELAY_S = 5.0
"""A status can show a lost quorum for two timeouts of `EtcdClient`, which this exceeds."""

logger = logging.getLogger(__name__)


def get_peer_url(member: StoreMemberSettings) -> str:
    return f"https://{join_address(member.host, member.etcd_peer_port)}"


def read_etcd_version(program: Path) -> tuple[int, int]:
    """Return the major and minor version. The output starts with `etcd Version: 3.5.30`."""
    output = subprocess.check_output([program, "--version"], env={}, text=True)
    major, minor, *_ = output.split()[2].split(".")
    return int(major), int(minor)


def _sync_files(data_directory: Path) -> None:
    """Fail unless all writes of etcd have survived. The page cache outlasts its process."""
    if not any(data_directory.glob("member/wal/*.wal")):
        raise MemberError("etcd has no log to resume")
    for path in data_directory.rglob("*"):
        sync_path(path)


class EtcdMember:
    _resumed_session_id: str | None = None

    def __init__(self, context: MemberContext, peers: Peers, client: EtcdClient) -> None:
        self._context = context
        self._peers = peers
        self._client = client
        self._version = read_etcd_version(context.etcd_program)
        if self._version < (3, 5):
            logger.warning(
                "etcd %d.%d is past its end of life; install 3.5 or later", *self._version
            )
        self.status = EtcdStatus(secrets.token_hex(8))
        self.is_beside_primary = False
        self._quorum_timeout_s = QUORUM_TIMEOUT_S
        """Doubles each time it expires, so that etcd can start on an arbitrarily slow machine."""

    async def run_session(self) -> None:
        """Join or bootstrap an etcd cluster. Raises `MemberError` once etcd must restart."""
        data_directory = self._context.run_directory / "etcd"
        shutil.rmtree(data_directory, ignore_errors=True)
        try:
            await self._wait_for_admission()
            command = self._build_command(data_directory)
            addresses = [(peer.host, peer.etcd_peer_port) for peer in self._context.peers]
            async with run_proxy(addresses) as proxy_url:
                while True:
                    async with run_process(
                        self._context, "etcd", command, proxy_url=proxy_url
                    ) as process:
                        self.status.is_running = True
                        await self._watch_quorum(process)
                    if self._version < (3, 5):  # It can keep a vote in its own buffer.
                        raise MemberError("etcd has crashed, and is too old to resume")
                    await self._wait_for_resumption()
                    await asyncio.to_thread(_sync_files, data_directory)
        finally:
            self.status = EtcdStatus(secrets.token_hex(8))

    async def _wait_for_resumption(self) -> None:
        """Return if a crashed etcd must resume, because no quorum could admit a new one."""
        self.status.has_quorum = False
        earlier_statuses = self._peers.get_statuses()  # A peer can have gone silent just now.
        await wait_until(lambda: self._peers.are_superseded(earlier_statuses))
        while any(self._peers.is_lost(peer.name) for peer in self._context.peers):
            await asyncio.sleep(CHECK_INTERVAL_S)
            if not self._context.is_disk_full():
                self._resumed_session_id = self.status.session_id
                return logger.warning("etcd has crashed while a member is lost; resuming it")
        raise MemberError("etcd has crashed; see logs/etcd.log")

    async def _wait_for_admission(self) -> None:
        # A member that is added and then cannot start would take the quorum from a single peer.
        await wait_until(lambda: not self._context.is_disk_full())
        while True:
            token = self._compute_bootstrap_token()
            peers = self._peers.get_statuses()
            if token and all(
                peer.etcd.bootstrap_token == token or not peer.etcd.is_running for peer in peers
            ):
                logger.info("bootstrapping a new etcd cluster")
                self.status.bootstrap_token = token
                return
            for peer in peers:
                if peer.etcd.has_quorum:
                    return await self._request_admission(peer.name)
            await asyncio.sleep(TICK_S)

    async def _request_admission(self, seed_member: str) -> None:
        logger.info("joining the etcd cluster of %s", seed_member)
        self.status.seed_member = seed_member
        try:
            async with asyncio.timeout(JOIN_TIMEOUT_S):
                while not (seed_status := self._find_admission()):
                    await asyncio.sleep(TICK_S)
        except TimeoutError:
            raise MemberError(
                f"{seed_member} did not add this member to its etcd cluster"
            ) from None
        # A seed member that restarts would take a remaining request for a new one.
        self.status.seed_member = None
        self.status.removed_names = seed_status.removed_names

    def _find_admission(self) -> EtcdStatus | None:
        for peer in self._peers.get_statuses():
            if self.status.session_id in peer.etcd.admitted_session_ids.values():
                return peer.etcd
        return None

    def _compute_bootstrap_token(self) -> str | None:
        peers = self._peers.get_statuses()
        if len(peers) < len(self._context.peers):
            return None
        return "-".join(sorted([self.status.session_id, *(peer.etcd.session_id for peer in peers)]))

    async def _watch_quorum(self, process: subprocess.Popen[bytes]) -> None:
        """Return if etcd has crashed on data that it can use again."""
        loop, had_quorum = asyncio.get_running_loop(), False
        deadline = loop.time() + self._quorum_timeout_s
        while process.poll() is None:
            self.status.has_quorum = await self._has_quorum()
            token = self._compute_bootstrap_token()
            peers = self._peers.get_statuses()
            if self.status.has_quorum or token is None:
                # Without both peers no new cluster can start, so this one is kept.
                deadline = loop.time() + self._quorum_timeout_s
            elif loop.time() > deadline:
                self._quorum_timeout_s *= 2
                raise MemberError(f"etcd has had no quorum for {self._quorum_timeout_s / 2} s")
            elif token != self.status.bootstrap_token and not any(p.etcd.is_running for p in peers):
                raise MemberError("both peers have left the etcd cluster")
            if self.status.has_quorum:
                self._quorum_timeout_s, had_quorum = QUORUM_TIMEOUT_S, True
                await self._serve_peers()
            await asyncio.sleep(CHECK_INTERVAL_S)
        if process.returncode == 0 or not await self._can_resume(had_quorum):
            raise MemberError(f"etcd exited with code {process.returncode}; see logs/etcd.log")

    async def _can_resume(self, had_quorum: bool) -> bool:
        """The data can be the cause of an early crash, so it stays only if no quorum is left."""
        if had_quorum or self._context.is_disk_full():
            return True
        if self._resumed_session_id != self.status.session_id:
            return False
        await asyncio.sleep(QUORUM_STATUS_DELAY_S)
        return not any(peer.etcd.has_quorum for peer in self._peers.get_statuses())

    async def _has_quorum(self) -> bool:
        try:
            await self._client.read_key("health")
        except MemberError:
            return False
        return True

    async def _serve_peers(self) -> None:
        for peer in self._peers.get_statuses():
            peer_url = get_peer_url(self._context.members[peer.name])
            with suppress(MemberError):
                if (
                    peer.etcd.seed_member == self._context.member.name
                    and self.status.admitted_session_ids.get(peer.name) != peer.etcd.session_id
                ):
                    await self._client.replace_member(peer_url)
                    self.status.removed_names = await self._list_removed_names()
                    self.status.admitted_session_ids[peer.name] = peer.etcd.session_id
                elif peer.etcd.has_quorum and self._is_better_leader(peer):
                    await self._client.yield_leadership(peer_url)

    async def _list_removed_names(self) -> tuple[str, ...]:
        peers, has_member = self._context.peers, self._client.has_member
        return tuple([peer.name for peer in peers if not await has_member(get_peer_url(peer))])

    def _is_better_leader(self, peer: MemberStatus) -> bool:
        """Prefer a Raft leader that reaches more members, since only those have a quorum.

        Then prefer a standby, or a failover would first wait for a Raft election.
        """
        unreachable_count = sum(not self._peers.is_reachable(p.name) for p in self._context.peers)
        peer_cost = len(peer.unreachable_names), peer.database.state == "primary"
        return peer_cost < (unreachable_count, self.is_beside_primary)

    def _build_command(self, data_directory: Path) -> list[str | Path]:
        context, member = self._context, self._context.member
        client_url = f"https://{LOOPBACK}:{member.etcd_client_port}"
        # etcd listens only on an IP address, not on a host name.
        ip_address = str(socket.getaddrinfo(member.host, None)[0][4][0])
        listen_address = join_address(ip_address, member.etcd_peer_port)
        members = [m for m in context.members.values() if m.name not in self.status.removed_names]
        cluster = ",".join(f"{m.name}={get_peer_url(m)}" for m in members)
        experimental = "experimental-" if self._version < (3, 6) else ""
        options = {
            "name": member.name,
            "data-dir": data_directory,
            "listen-client-urls": client_url,
            "advertise-client-urls": client_url,
            "listen-peer-urls": f"https://{listen_address}",
            "initial-advertise-peer-urls": get_peer_url(member),
            "initial-cluster": cluster,
            "initial-cluster-state": "new" if self.status.bootstrap_token else "existing",
            "initial-cluster-token": self.status.bootstrap_token or "unused",
            "strict-reconfig-check": "false",
            "pre-vote": "true",
            "unsafe-no-fsync": "true",
            "auto-compaction-retention": "10m",
            "logger": "zap",
            "log-level": "error",
            # A certificate proves the secret, whichever address its holder connects from.
            f"{experimental}peer-skip-client-san-verification": "true",
        }
        for prefix in ("", "peer-"):
            options[f"{prefix}cert-file"] = options[f"{prefix}key-file"] = context.certificate_path
            options[f"{prefix}trusted-ca-file"] = context.authority_path
            options[f"{prefix}client-cert-auth"] = "true"
        return [context.etcd_program, *(f"--{name}={value}" for name, value in options.items())]
