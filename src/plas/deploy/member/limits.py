"""Applies a lower value of a setting, such as `max_connections`, that no standby can lower.

Every member starts as a standby, with at least the last primary's value. The primary therefore
restarts once without an election, and the standbys follow one at a time.
"""

import asyncio
import logging

import httpx

from plas.deploy.member.context import MemberContext, wait_until
from plas.deploy.member.etcd_client import create_http_client
from plas.deploy.member.failover import Failover
from plas.deploy.member.patroni import build_cluster_settings
from plas.deploy.member.peers import Peers
from plas.deploy.member.status import DatabaseStatus

RESTART_TIMEOUT_S = 30
RETRY_DELAY_S = 1.0

logger = logging.getLogger(__name__)


class LimitUpdater:
    def __init__(self, context: MemberContext, peers: Peers, failover: Failover) -> None:
        self._context = context
        self._peers = peers
        self._failover = failover
        parameters = build_cluster_settings(context)["postgresql"]["parameters"].items()
        self._values = {name.lower(): int(v) for name, v in parameters if str(v).isdecimal()}

    async def run(self) -> None:
        """Restart PostgreSQL at most once, so that a value which Patroni rejects causes no loop."""
        failover, must_repeat = self._failover, True
        while must_repeat:
            await wait_until(self._check_restart)
            failover.is_primary_restarting = failover.status.database.state == "primary"
            reply = await self._request_restart()
            failover.is_primary_restarting = False
            if must_repeat := reply is None or "already in progress" in reply:
                await asyncio.sleep(RETRY_DELAY_S)
        failover.has_pending_restart = False
        logger.warning("restart of PostgreSQL for lower `postgres_parameters`: %s", reply)

    async def _request_restart(self) -> str | None:
        """Return None if Patroni has not got the request, as while it starts."""
        port = self._context.member.patroni_port
        try:
            async with create_http_client(self._context, port, RESTART_TIMEOUT_S) as client:
                return (await client.post("/restart", json={"timeout": RESTART_TIMEOUT_S})).text
        except (httpx.ConnectError, httpx.ConnectTimeout):
            return None
        except (httpx.HTTPError, OSError) as error:
            return repr(error)

    def _check_restart(self) -> bool:
        """Publish whether a restart would help, and return whether it is this member's turn."""
        failover = self._failover
        status, primary = failover.status, failover.find_primary()
        local = status.database
        if primary is None:
            can_lower = is_current = local.is_confirmed_primary()
        else:
            can_lower = local.is_following(primary) and not self._exceeds_values(primary.database)
            is_current = local.is_replay_idle and local.position >= primary.database.position
        failover.has_pending_restart = can_lower and self._exceeds_values(local)
        names = [s.name for s in (status, *self._peers.get_statuses()) if s.has_pending_restart]
        return (
            failover.has_pending_restart
            and min(names, default=None) == status.name
            and is_current
            and failover.can_peers_take_over()
        )

    def _exceeds_values(self, database: DatabaseStatus) -> bool:
        return any(value > self._values.get(name, value) for name, value in database.limits.items())
