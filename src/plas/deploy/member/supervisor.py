"""Keeps one member's etcd and Patroni running, and replaces data that cannot catch up."""

import asyncio
import logging
import secrets
import signal
import subprocess
import sys
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack

import msgspec

from plas.deploy.member.certificates import write_certificates
from plas.deploy.member.commit_log import CommitLogScan
from plas.deploy.member.context import TICK_S, MemberContext, wait_until
from plas.deploy.member.damage_check import DamageCheck
from plas.deploy.member.database import Database
from plas.deploy.member.disk import DiskMonitor
from plas.deploy.member.etcd import EtcdMember
from plas.deploy.member.etcd_client import EtcdClient
from plas.deploy.member.failover import Failover
from plas.deploy.member.limits import LimitUpdater
from plas.deploy.member.patroni import (
    CONFIG_KEY,
    build_cluster_settings,
    check_parameters,
    write_patroni_config,
    write_tls_parameters,
)
from plas.deploy.member.peers import Peers
from plas.deploy.member.processes import MemberError, run_process
from plas.deploy.member.restarts import (
    PatroniSession,
    complete_restart,
    prepare_restart,
    wait_until_restartable,
)
from plas.deploy.member.stalls import Stall, StallDetector, read_activity
from plas.deploy.member.status import list_ready_names
from plas.deploy.member.zeroed_pages import PageScan, TailScan
from plas.protocol.statistics import ConfigStatus
from plas.runtime.config import ConfigError
from plas.store.postgres.replication import choose_first_primary

RESTART_DELAY_S = 0.5
DAMAGE_CHECK_INTERVAL_S = 2.0
FOREIGN_DATABASE_INTERVAL_S = 10.0

logger = logging.getLogger(__name__)


class MemberSupervisor:
    def __init__(self, context: MemberContext) -> None:
        self._context = context
        self._cluster_settings = msgspec.json.encode(build_cluster_settings(context)).decode()
        check_parameters(context)
        self._promotion_socket_name = f"plas-promotion-{secrets.token_hex(8)}"
        self._rewind_socket_name = f"plas-rewind-{secrets.token_hex(8)}"
        self._peers = Peers(context)
        self._database = Database(context)
        self._database.prepare_start()
        context.check_ports()
        context.prepare_directories()
        write_certificates(context)
        self._patroni_config_path = write_patroni_config(
            context, self._promotion_socket_name, self._rewind_socket_name
        )
        self._etcd_client = EtcdClient(context)
        self._etcd = EtcdMember(context, self._peers, self._etcd_client)
        self._disk = DiskMonitor(context.run_directory / "probe")
        self._failover = Failover(
            context, self._peers, self._database, self._etcd, self._etcd_client, self._disk
        )
        self._stalls = StallDetector(self._failover, self._database)
        self._damage_checks = [
            DamageCheck(context, self._peers, self._database, self._failover, scan_type)
            for scan_type in (CommitLogScan, TailScan, PageScan)
        ]
        self._failover.delays_promotion = lambda: any(
            check.delays_promotion() for check in self._damage_checks
        )
        self._limits = LimitUpdater(context, self._peers, self._failover)
        self._patroni: subprocess.Popen[bytes] | None = None
        self._is_draining = False

    async def run(self, readiness_address: tuple[str, int] | None = None) -> None:
        """Run until cancelled. Raises `OSError` if the status port is taken."""
        async with AsyncExitStack() as stack:
            stack.push_async_callback(self._etcd_client.close)
            stack.push_async_callback(self._database.close)
            stack.callback((await self._peers.start_server()).close)
            for name, answer_hook in (
                (self._promotion_socket_name, self._failover.answer_promotion_hook),
                (self._rewind_socket_name, self._answer_rewind_hook),
            ):
                stack.callback((await asyncio.start_unix_server(answer_hook, f"\0{name}")).close)
            try:
                async with asyncio.TaskGroup() as tasks:
                    for peer in self._context.peers:
                        tasks.create_task(self._peers.follow_peer(peer))
                    tasks.create_task(self._failover.publish_statuses())
                    tasks.create_task(self._failover.run_elections())
                    tasks.create_task(self._disk.run_probes(self._failover.is_primary_slow))
                    tasks.create_task(self._database.run_writeback())
                    for check in self._damage_checks:
                        tasks.create_task(check.run())
                    tasks.create_task(self._limits.run())
                    tasks.create_task(self._repeat(self._etcd.run_session))
                    tasks.create_task(self._repeat(self._run_patroni))
                    if readiness_address:
                        from plas.runtime.readiness import serve_readiness

                        tasks.create_task(serve_readiness(readiness_address, self._is_ready))
            except* ConfigError as errors:
                raise errors.exceptions[0] from None

    def _is_ready(self) -> bool:
        """Tell whether this member could take part in a failover, as `plas status` requires."""
        own = self._failover.status
        primary = own if own.database.is_confirmed_primary() else self._failover.find_primary()
        others = [status for status in (own, *self._peers.get_statuses()) if status is not primary]
        return primary is not None and own.name in list_ready_names(primary, others)

    def set_config_status(self, status: ConfigStatus) -> None:
        self._failover.config_problem = status.problem

    def renew_certificate(self) -> None:
        try:
            write_tls_parameters(self._context)
        except OSError as error:
            raise ConfigError(f"cannot copy the certificate for PostgreSQL: {error}") from error
        self._database.reload_files()

    async def drain(self) -> None:
        """Shut PostgreSQL down cleanly, so that its next start needs no crash recovery."""
        await wait_until_restartable(self._peers, self._failover)
        self._is_draining = True
        if self._patroni is not None and self._patroni.poll() is None:
            self._patroni.terminate()
            # Patroni does not get to this while it waits for an etcd without quorum.
            await self._database.shut_down()
            self._patroni.send_signal(signal.SIGINT)
            await asyncio.to_thread(self._patroni.wait)
            await prepare_restart(self._context, self._peers, self._failover, self._etcd_client)

    async def _answer_rewind_hook(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        """Let pg_rewind start once the member's commits would survive the loss of its source."""
        try:
            if self._failover.needs_fallback():
                if not await self._database.fallback.has_space():
                    raise MemberError("the disk has no space for a fallback copy")
                logger.warning("the third member lacks commits; keeping a fallback copy")
                await self._database.fallback.save_by_copy(reader.at_eof)
            writer.write(b"y")
        except (ConfigError, MemberError, OSError) as error:
            logger.error("cannot prepare the rewind: %s", error)
        finally:
            writer.close()

    async def _repeat(self, step: Callable[[], Awaitable[None]]) -> None:
        while not self._is_draining:
            try:
                await step()
            except (MemberError, OSError) as error:
                if not self._is_draining:
                    logger.warning("%s", error)
                await asyncio.sleep(RESTART_DELAY_S)

    async def _run_patroni(self) -> None:
        self._database.prepare_start()
        await self._prepare_data()
        if self._context.is_disk_full():
            logger.error("waiting for free space in %s", self._context.state_directory)
            await wait_until(lambda: not self._context.is_disk_full())
        await wait_until(lambda: self._etcd.status.has_quorum)
        session = PatroniSession(self._etcd, self._failover)
        await complete_restart(self._context, self._failover, self._etcd_client)
        settings, revision = await self._etcd_client.read_key(CONFIG_KEY)
        if settings != self._cluster_settings:
            await self._etcd_client.replace_key(CONFIG_KEY, revision, self._cluster_settings)
        log_offset = self._database.get_log_size()
        command = [sys.executable, "-P", "-m", "patroni", str(self._patroni_config_path)]
        async with run_process(self._context, "patroni", command) as patroni:
            self._patroni = patroni
            stall = asyncio.create_task(
                self._stalls.wait_for_stall(lambda: read_activity(patroni.pid))
            )
            try:
                await wait_until(
                    lambda: (
                        (stall.done() and not self._is_draining)
                        or patroni.poll() is not None
                        or session.needs_restart()
                    )
                )
            finally:
                is_stalled = not stall.cancel()
            needs_fallback = self._failover.needs_fallback()  # While the position is known.
            if is_stalled and stall.result() is Stall.DAMAGED:
                await self._stalls.send_remaining_wal()
        if not is_stalled:
            raise MemberError(f"Patroni ended; see {self._context.log_directory / 'patroni.log'}")
        logger.warning("%s", stall.result().value)
        if stall.result() is Stall.CANNOT_START and self._database.has_fatal_damage(log_offset):
            self._disable_data()
        if stall.result() is Stall.DAMAGED and await self._stalls.wait_for_successor():
            await self._database.discard(self._failover.needs_fallback())
        elif stall.result().requires_copy():
            await self._database.discard(needs_fallback)

    def _disable_data(self) -> None:
        """Vote as an empty member, since damage keeps PostgreSQL from ever starting on this data.

        Other failures must not count: this disk could hold commits that an old one lacks.
        """
        states = [peer.database.state for peer in self._peers.get_statuses()]
        if states == ["standby"] * len(self._context.peers):
            logger.warning("the data is too damaged to start; waiting for a primary to copy")
            self._context.rewind_marker_path.touch()

    def _has_foreign_database(self) -> bool:
        """It is never discarded, because it can be the only copy of the data before a restore."""
        local, primary = self._database.read_directory_status(), self._failover.find_primary()
        if primary is None or not local.has_data():
            return False
        return local.system_id != primary.database.system_id

    async def _prepare_data(self) -> None:
        """Return once the directory holds a database, or is empty and a primary can fill it."""
        # Patroni would publish a damaged system ID in etcd, where it stops the peers' Patroni.
        while (
            self._database.read_directory_status().has_data()
            and await self._database.is_control_file_damaged()
        ):
            logger.warning("pg_control is damaged; the member needs a copy of the primary's data")
            await asyncio.sleep(DAMAGE_CHECK_INTERVAL_S)
            if (primary := self._failover.find_primary()) is None:
                self._disable_data()
            elif await self._stalls.can_copy_from(primary.name):
                await self._database.discard(self._failover.needs_fallback())
        while self._has_foreign_database():
            logger.error(
                "%s holds another database than the primary's, such as one from before a restore; "
                "stop this member and move that directory away, so that it copies the primary's",
                self._context.state_directory,
            )
            await asyncio.sleep(FOREIGN_DATABASE_INTERVAL_S)
        while not (local := self._database.read_directory_status()).has_data():
            peers = self._peers.get_statuses()
            if any(peer.database.state == "primary" for peer in peers):
                return await self._database.discard()
            if self._database.fallback.exists():
                logger.warning("there is no primary to copy; restoring the fallback copy")
                return await self._database.restore_fallback()
            if sum(peer.database.state == "empty" for peer in peers) == len(self._context.peers):
                if local.system_id:
                    return  # A base backup that an operator has restored.
                context = self._context
                first_primary = choose_first_primary(context.members.values(), context.cell)
                if local.state == "empty" and context.member.name == first_primary:
                    logger.info("all members are empty; creating the database")
                    await self._database.create()
            await asyncio.sleep(TICK_S)
