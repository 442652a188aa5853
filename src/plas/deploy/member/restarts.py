"""Lets a member that stops cleanly rejoin while another member is lost.

It removes itself and the lost member from etcd. The third one then has a quorum by itself, so no
election can omit it, and its leader key tells the returning member whom to catch up with.
"""

import asyncio
import logging

import msgspec

from plas.deploy.member.context import MemberContext
from plas.deploy.member.etcd import get_peer_url
from plas.deploy.member.etcd_client import EtcdClient
from plas.deploy.member.failover import Failover
from plas.deploy.member.peers import Peers
from plas.deploy.member.processes import MemberError
from plas.deploy.member.status import SoleStandby

ATTEMPT_COUNT = 5
RETRY_DELAY_S = 0.5

logger = logging.getLogger(__name__)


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
    statuses = peers.get_statuses()
    lost_peers = [peer for peer in context.peers if not peers.is_reachable(peer.name)]
    if not (statuses and lost_peers and failover.status.etcd.is_running):
        return
    [survivor], [lost] = statuses, lost_peers
    if lost.name not in survivor.unreachable_names or not survivor.etcd.is_running:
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
