"""Delays an offline migration of the store until no node of another release is alive.

A migration cannot be undone, and it stops every earlier scheduler. A scheduler or
`plas recover` starts one.
"""

import asyncio
import logging
import time
from collections.abc import Iterator
from contextlib import closing, nullcontext, suppress
from itertools import starmap

from plas.protocol import rpc
from plas.protocol.versions import MIN_PROTOCOL_VERSION, Versions
from plas.protocol.wire import ToScheduler
from plas.runtime.config import ClusterConfig, ConfigError
from plas.runtime.probes import SilentNodeError, fetch_versions, iterate_servers
from plas.runtime.security import build_credentials
from plas.store.interface import PendingMigration, Store

POLL_INTERVAL_S = 0.5
OBSERVATION_S = 3.0
"""Each release sends a heartbeat, or repeats a rejected connection, twice in this time or more."""
RESTART_ALLOWANCE_S = 10.0
"""The silence that is required once a node has been seen, which may only be restarting."""

logger = logging.getLogger(__name__)


class MigrationGuard:
    """Observes what released nodes do anyway, because they know nothing of this guard.

    A scheduler sends heartbeats to the store. It and a store member state their version to whoever
    connects. A gateway or an engine host keeps connecting to the schedulers, so also to `address`,
    which a command does not have.
    """

    def __init__(self, config: ClusterConfig, cell: int, address: str | None, store: Store) -> None:
        self._config = config
        self._cell = cell
        self._address = address
        self._store = store
        self._deadline = 0.0
        self._reported_reasons: set[str] = set()

    async def wait_until_safe(self) -> None:
        """Return when `Store.open` may be called. Raises the errors of `Store`."""
        if (pending := await self._store.read_pending_migration()) is None:
            return
        self._deadline = max(self._deadline, time.monotonic() + OBSERVATION_S)
        servers = list(self._iterate_servers())
        with closing(await self._listen(self._address)) if self._address else nullcontext():
            while pending is not None:
                # The last round starts after the deadline, in case this process was paused.
                started_at = time.monotonic()
                probes = starmap(self._probe_server, servers)
                await asyncio.gather(asyncio.sleep(POLL_INTERVAL_S), *probes)
                pending = await self._observe_heartbeats(pending)
                if pending is not None and started_at >= self._deadline:
                    logger.info("migrating the store from version %d", pending.stored_version)
                    return

    async def _listen(self, address: str) -> asyncio.Server:
        def check_peer(connection: rpc.Connection) -> None:
            self._check_version(f"a node on {connection.get_peer_host()}", connection.peer_versions)

        try:
            return await rpc.serve(
                address,
                build_credentials(self._config, self._cell),
                ToScheduler,
                on_messages=lambda connection, _messages: connection.close(),
                on_close=lambda _connection: None,
                on_open=check_peer,
                on_rejection=check_peer,
            )
        except OSError as error:
            raise ConfigError(f"cannot listen on {address}: {error}") from error

    async def _observe_heartbeats(self, previous: PendingMigration) -> PendingMigration | None:
        pending = await self._store.read_pending_migration()
        if pending is not None:
            for name, _ in pending.heartbeat_counts.items() - previous.heartbeat_counts.items():
                self._postpone(f"scheduler {name} uses schema version {pending.stored_version}")
        return pending

    def _iterate_servers(self) -> Iterator[tuple[str, rpc.Credentials]]:
        """Use only the configuration. The addresses in a copied store belong to another fleet."""
        for cell, settings in enumerate(self._config.cells):
            credentials = build_credentials(self._config, cell)
            for _, address in iterate_servers(settings):
                yield address, credentials

    async def _probe_server(self, address: str, credentials: rpc.Credentials) -> None:
        with suppress(OSError):
            try:
                versions = await fetch_versions(address, credentials)
                self._check_version(f"the node at {address}", versions)
            except SilentNodeError:
                self._postpone(f"the node at {address} accepts connections but states no version")

    def _check_version(self, node: str, versions: Versions | None) -> None:
        if versions is not None and versions.min_version < MIN_PROTOCOL_VERSION:
            self._postpone(f"{node} has {versions.describe_range()}")

    def _postpone(self, reason: str) -> None:
        self._deadline = time.monotonic() + RESTART_ALLOWANCE_S
        if reason not in self._reported_reasons:
            self._reported_reasons.add(reason)
            logger.warning(
                "the store's migration waits until every node of another release has stopped: %s",
                reason,
            )
