"""Lets a member that stops cleanly rejoin while another member is lost or has a full disk.

It removes itself and the lost member from etcd. The third one then has a quorum by itself, so no
election can omit it, and its leader key tells the returning member whom to catch up with.
"""

import asyncio
import logging
from contextlib import suppress

import msgspec

from plas.deploy.member.context import MemberContext, wait_until
from plas.deploy.member.etcd import EtcdMember, get_peer_url
from plas.deploy.member.etcd_client import EtcdClient
from plas.deploy.member.failover import Failover
from plas.deploy.member.peers import STATUS_TIMEOUT_S, Peers
from plas.deploy.member.processes import MemberError
from plas.deploy.member.status import SoleStandby

ATTEMPT_COUNT = 5
RETRY_DELAY_S = 0.5
MAX_STOP_DELAY_S = 20.0
"""Exceeds the default `wal_sender_timeout`."""

logger = logging.getLogger(__name__)


class PatroniSession:
    """Tracks the etcd sessions that one run of Patroni may use."""

    def __init__(self, etcd: EtcdMember, failover: Failover) -> None:
        self._etcd = etcd
        self._failover = failover
        self._etcd_status = etcd.status

    def needs_restart(self) -> bool:
        """Patroni must not carry its view of one etcd cluster over to the next.

        A caught-up standby whose etcd only rejoins keeps running, since a restart ends its vote.
        """
        if (etcd_status := self._etcd.status) is self._etcd_status:
            return False
        status = self._failover.status
        is_caught_up_standby = status.is_caught_up and status.database.state == "standby"
        if etcd_status.bootstrap_token or not is_caught_up_standby:
            return True
        if etcd_status.is_running:
            self._etcd_status = etcd_status
        return False


async def wait_until_restartable(peers: Peers, failover: Failover) -> None:
    """Delay a stop beside a lost member until `prepare_restart` can do without that member."""
    get_time = asyncio.get_running_loop().time
    earlier_statuses, started_at = peers.get_statuses(), get_time()

    def can_stop() -> bool:
        statuses = peers.get_statuses()
        if not peers.are_superseded(earlier_statuses):
            return False  # That peer can have gone silent just now.
        survivors = [status for status in statuses if not status.is_disabled()]
        if len(survivors) != 1:
            return True
        [survivor] = survivors
        if statuses == survivors and not survivor.unreachable_names:
            # After this time, only one link is cut.
            return get_time() - started_at > 2 * STATUS_TIMEOUT_S
        etcd = failover.status.etcd
        if etcd.is_running and survivor.etcd.is_running and not etcd.has_quorum:
            return False
        return (
            failover.sole_standby is not None
            or failover.status.database.state != "primary"
            or not survivor.database.is_following(failover.status)
        )

    with suppress(TimeoutError):
        async with asyncio.timeout(MAX_STOP_DELAY_S):
            await wait_until(can_stop)


async def prepare_restart(
    context: MemberContext, peers: Peers, failover: Failover, client: EtcdClient
) -> None:
    """Patroni and PostgreSQL must have ended, and must not start again in this process."""
    for _ in range(ATTEMPT_COUNT):
        try:
            return await _leave_etcd(context, peers, failover, client)
        except MemberError as error:  # The lost member can have been the Raft leader.
            logger.info("cannot leave the etcd cluster: %s", error)
            await asyncio.sleep(RETRY_DELAY_S)


async def _leave_etcd(
    context: MemberContext, peers: Peers, failover: Failover, client: EtcdClient
) -> None:
    statuses = [status for status in peers.get_statuses() if not status.is_disabled()]
    lost_peers = [peer for peer in context.peers if peers.is_lost(peer.name)]
    if not (statuses and lost_peers and failover.status.etcd.is_running):
        return
    [survivor], [lost] = statuses, lost_peers
    is_link_cut = not (peers.is_reachable(lost.name) or lost.name in survivor.unreachable_names)
    if is_link_cut or not survivor.etcd.is_running:
        return
    if failover.sole_standby is not None and survivor.database.state == "standby":
        value = msgspec.json.encode(failover.sole_standby).decode()
        await client.replace_key(_get_key(context), 0, value)
    elif survivor.database.state != "primary":
        return
    logger.info("%s is lost; leaving the etcd cluster to %s", lost.name, survivor.name)
    for member in (lost, context.member):
        await client.remove_member(get_peer_url(member))


async def complete_restart(context: MemberContext, failover: Failover, client: EtcdClient) -> None:
    """Must succeed before each start of Patroni, since a record holds only for the next run."""
    if value := await client.pop_key(_get_key(context)):
        failover.sole_standby = msgspec.json.decode(value, type=SoleStandby)


def _get_key(context: MemberContext) -> str:
    return f"sole_standby/{context.member.name}"
