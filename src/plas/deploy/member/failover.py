"""Publishes the member's status, and acts on the decisions of election.py."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress

import msgspec

from plas.deploy.member.context import TICK_S, MemberContext
from plas.deploy.member.database import Database
from plas.deploy.member.disk import SLOW_FLUSH_S, DiskMonitor, is_disk_slower
from plas.deploy.member.election import (
    can_promote,
    choose_candidate,
    is_data_redundant,
    is_outranked,
)
from plas.deploy.member.etcd import EtcdMember
from plas.deploy.member.etcd_client import EtcdClient
from plas.deploy.member.patroni import LEADER_KEY, format_standby_names
from plas.deploy.member.peers import Peers
from plas.deploy.member.processes import MemberError
from plas.deploy.member.status import (
    DatabaseStatus,
    MemberStatus,
    Position,
    SoleStandby,
    summarize_store,
)
from plas.protocol.versions import PROTOCOL_VERSION

# Counted in ticks, so that a pause of this process does not look like a lost primary.
FAILOVER_TICKS = 20
SLOW_DISK_TICKS = 30
BLOCKED_WAL_TICKS = 50
"""Applies while the primary's statuses arrive, but its WAL does not."""
CANDIDACY_TICKS = 30
"""For this long after taking the leader key, a member keeps the others from taking it."""
PROMOTION_TICKS = 100
STATUS_DELAY_S = 0.5

logger = logging.getLogger(__name__)


class Failover:
    def __init__(
        self,
        context: MemberContext,
        peers: Peers,
        database: Database,
        etcd: EtcdMember,
        etcd_client: EtcdClient,
        disk: DiskMonitor,
    ) -> None:
        self._context = context
        self._name = context.member.name
        self._peers = peers
        self._database = database
        self._etcd = etcd
        self._etcd_client = etcd_client
        self._disk = disk
        self._primary_age_ticks = FAILOVER_TICKS
        self._slow_disk_ticks = 0
        self._blocked_wal_ticks = 0
        self._primary_status_count = 0
        self._promoting_ticks = 0
        self._leader_revision = 0
        self._is_caught_up = False
        self._has_damaged_data = False
        self._catch_up_position: Position | None = None
        self._started_at: float | None = None
        self._standby_session_ids: dict[str, str] = {}
        """The members that may acknowledge this primary's commits, until they restart."""
        self._written_standby_names: list[str] | None = None
        """A new list after each change of `synchronous_standby_names`, and `None` during one."""
        self.sole_standby: SoleStandby | None = None
        self._former_sole_standby: SoleStandby | None = None
        self._has_replicated = False
        """A status of this run of PostgreSQL has shown it streaming, or as a primary."""
        self.config_problem = ""
        self.has_pending_restart = False
        self.is_primary_restarting = False
        """While this is set, the standbys hold no election."""
        self.delays_promotion: Callable[[], bool] = lambda: False
        self._status_nonce: str | None = None
        """This member's nonce as of before `status.database` was read."""
        self.status = self._build_status(database.read_file_status(), [])

    def find_primary(self) -> MemberStatus | None:
        peers = self._peers.get_statuses()
        primaries = [peer for peer in peers if peer.database.is_confirmed_primary()]
        return max(primaries, key=lambda peer: peer.database.position, default=None)

    def find_source(self) -> MemberStatus | None:
        """Return the primary to follow. An unconfirmed one needs a standby to confirm it."""
        primaries = (p for p in self._peers.get_statuses() if p.database.state == "primary")
        return self.find_primary() or next(primaries, None)

    def needs_fallback(self) -> bool:
        """Tell whether the member must keep its data until the replacement is usable."""
        return (
            self._database.read_directory_status().has_data()
            and not self._database.fallback.exists()
            and not is_data_redundant(self.status, self._peers.get_statuses())
        )

    def is_primary_slow(self) -> bool:
        return self._get_primary_flush_s() >= SLOW_FLUSH_S

    def can_peers_take_over(self) -> bool:
        peers = self._peers.get_statuses()
        return sum(p.is_caught_up and not p.is_disk_full for p in peers) == len(self._context.peers)

    def can_replace_damaged_primary(self) -> bool:
        """One intact standby suffices if this member can vote for it after its restart.

        An empty peer cannot copy damaged data, but it votes in an election of all three.
        """
        peers = self._peers.get_statuses()
        has_empty_peer = any(not p.database.has_data() and not p.database.system_id for p in peers)
        return self.can_peers_take_over() or (
            (has_empty_peer or (self.sole_standby is not None and self.status.etcd.has_quorum))
            and any(
                peer.is_caught_up
                and peer.database.is_following(self.status)
                and not (peer.is_disk_full or peer.has_damaged_data)
                for peer in peers
            )
        )

    def can_replace_damaged_standby(self, primary: MemberStatus) -> bool:
        """Tell whether this standby is the next one to copy `primary`, whose commits continue."""
        statuses = self.status, *self._peers.get_statuses()
        damaged_names = [status.name for status in statuses if status.has_damaged_data]
        return (
            min(damaged_names, default=None) == self._name
            and primary.name not in damaged_names
            and self.status.database.is_following(primary)
            and self.can_peers_take_over()
            and primary.store.synchronous_standby_count == len(self._context.peers)
        )

    async def is_leader(self, name: str) -> bool:
        """A deposed primary can still run, but it does not hold the leader key."""
        with suppress(MemberError):
            return await self._etcd_client.confirm_value(LEADER_KEY, name)
        return False

    async def publish_statuses(self) -> None:
        while True:
            nonce, echoed_nonces = self._peers.nonce, self._peers.get_nonces()
            written_names = self._written_standby_names
            database = await self._database.read_status()
            self._count_ticks(database)
            if not database.has_data() or database.started_at not in (None, self._started_at):
                # While PostgreSQL was down, its files can have been replaced or partly rewound.
                self._started_at = database.started_at
                self._is_caught_up, self._catch_up_position = False, None
                # Without `_has_replicated`, `_update_standby_names` kept the last run out of every
                # commit, so `_former_sole_standby` still holds.
                if self._has_replicated or self.sole_standby or not database.has_data():
                    self._former_sole_standby = self.sole_standby
                self.sole_standby = self._written_standby_names = None
                self._has_replicated = False
            self._has_replicated |= database.is_streaming or database.state == "primary"
            if written_names and written_names is self._written_standby_names:
                self._record_sole_standby(database, written_names)
            self._has_damaged_data = database.is_damaged or (
                self._has_damaged_data and self._database.read_directory_status().has_data()
            )
            if database.state != self.status.database.state:
                logger.info("the database's state is %s", database.state)
            self._etcd.is_beside_primary = database.state == "primary"
            self.status = self._build_status(database, echoed_nonces)
            self._status_nonce = nonce
            self._peers.publish_status(self.status)
            await asyncio.sleep(TICK_S)

    async def run_elections(self) -> None:
        while True:
            try:
                if self._is_candidate():
                    await self._take_leader_key()
                if self.status.database.state == "primary":
                    await self._update_standby_names()
                    if self.status.database.has_invalid_slot:
                        await self._database.create_slots()
                if not self._is_caught_up:
                    await self._check_catch_up()
            except (MemberError, OSError) as error:
                logger.debug("repeating a step of the election: %s", error)
            await asyncio.sleep(TICK_S)

    async def answer_promotion_hook(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        """Let Patroni promote once that is safe. It ends the hook if it loses the leader key."""
        self._peers.renew_nonce()
        self._standby_session_ids.clear()
        try:
            await self._set_standby_names([])
            has_slots = False
            while not reader.at_eof():
                status = self.status
                # A damaged primary that has given way restarts with the leader key.
                is_chosen = status.is_promoting or self._is_candidate()
                # A status read before the hook began can predate a crash that shortened the WAL.
                is_elected = (
                    self._status_nonce == self._peers.nonce
                    and can_promote(status, self._peers.get_statuses())
                    and (is_chosen or not status.has_damaged_data)
                )
                if is_elected and not self.delays_promotion():
                    logger.info("promoting at timeline and LSN %s", status.database.position)
                    self._promoting_ticks = PROMOTION_TICKS
                    self._database.record_promotion(status.database.position)
                    writer.write(b"y")
                    return await self._database.create_slots()
                if is_elected and not has_slots:  # A peer that gets all its WAL can take over.
                    await self._database.create_slots()
                    has_slots = True
                if is_outranked(status, self._peers.get_statuses()):
                    self._promoting_ticks = 0  # The peer can then take the leader key sooner.
                await asyncio.sleep(TICK_S / 4)
        except (MemberError, OSError) as error:
            logger.error("cannot prepare the promotion: %s", error)
        finally:
            writer.close()

    def _is_candidate(self) -> bool:
        return choose_candidate([self.status, *self._peers.get_statuses()]) == self._name

    def _build_status(self, database: DatabaseStatus, echoed_nonces: list[str]) -> MemberStatus:
        status = MemberStatus(
            name=self._name,
            nonce=self._peers.nonce,
            echoed_nonces=echoed_nonces,
            database=database,
            etcd=self._etcd.status,
            is_caught_up=self._is_caught_up,
            has_damaged_data=self._has_damaged_data,
            former_sole_standby=self._former_sole_standby,
            has_pending_restart=self.has_pending_restart,
            config_problem=self.config_problem,
            protocol_version=PROTOCOL_VERSION,
            is_promoting=self._promoting_ticks > 0 or self.is_primary_restarting,
            lacks_primary=(
                self._primary_age_ticks >= FAILOVER_TICKS
                or self._slow_disk_ticks >= SLOW_DISK_TICKS
                or self._blocked_wal_ticks >= BLOCKED_WAL_TICKS
            ),
            is_disk_full=self._context.is_disk_full(),
            flush_s=self._disk.get_flush_s(),
            disk_space=self._context.read_disk_space(),
            unreachable_names=[
                peer.name for peer in self._context.peers if not self._peers.is_reachable(peer.name)
            ],
        )
        if database.state != "primary":
            return status
        store = summarize_store(status, self._peers.get_statuses())
        return msgspec.structs.replace(status, store=store)

    def _count_ticks(self, database: DatabaseStatus) -> None:
        # Arriving WAL shows a primary that works, even if its supervisor is slow or stopped.
        has_new_wal = database.is_streaming and database.position != self.status.database.position
        has_new_status = self._primary_status_count != self._peers.primary_status_count
        self._primary_status_count = self._peers.primary_status_count
        self._primary_age_ticks = (
            0 if has_new_wal or has_new_status else self._primary_age_ticks + 1
        )
        self._promoting_ticks = 0 if database.state != "standby" else self._promoting_ticks - 1
        self._blocked_wal_ticks = self._blocked_wal_ticks + 1 if self._lacks_wal(database) else 0
        if any(peer.is_promoting for peer in (self.status, *self._peers.get_statuses())):
            self._slow_disk_ticks = self._blocked_wal_ticks = 0
        elif is_disk_slower(self._get_primary_flush_s(), self._disk.get_flush_s()):
            self._slow_disk_ticks = min(self._slow_disk_ticks + 1, 2 * SLOW_DISK_TICKS)
        else:
            self._slow_disk_ticks = max(self._slow_disk_ticks - 1, 0)

    def _lacks_wal(self, database: DatabaseStatus) -> bool:
        """Tell whether this standby waits for WAL of a running primary, and has received none."""
        source = self.find_source()
        return (
            source is not None
            and database.is_replay_idle
            and database.position == self.status.database.position
            and (not database.is_following(source) or database.position < source.database.position)
            and self._disk.get_flush_s() < SLOW_FLUSH_S
        )

    def _get_primary_flush_s(self) -> float:
        primary = self.find_primary()
        return primary.flush_s if primary and self.status.database.upstream == primary.name else 0.0

    async def _take_leader_key(self) -> None:
        leader, revision = await self._etcd_client.read_key(LEADER_KEY)
        if leader == self._name:
            return
        standbys = [p.name for p in self._peers.get_statuses() if p.database.state == "standby"]
        if leader in standbys and revision != self._leader_revision:
            # That standby can have taken the key just now. Its next status then tells so.
            self._leader_revision = revision
            return await asyncio.sleep(STATUS_DELAY_S)
        if await self._etcd_client.replace_key(LEADER_KEY, revision, self._name):
            logger.warning("took the leader key from %s", leader)
            self._promoting_ticks = CANDIDACY_TICKS

    async def _update_standby_names(self) -> None:
        """Let a standby acknowledge commits only once it has reached this primary's timeline.

        Until it is rewound, a diverged standby reports its own end of WAL as flushed, and
        PostgreSQL would take that as the acknowledgement of every commit below it.
        """
        for peer in self._peers.get_statuses():
            if peer.database.is_following(self.status):
                self._standby_session_ids[peer.name] = peer.etcd.session_id
            elif self._standby_session_ids.get(peer.name) != peer.etcd.session_id:
                self._standby_session_ids.pop(peer.name, None)
        self._remove_lost_standby()
        if self._standby_session_ids and self.status.database.promoted_at is not None:
            self._database.confirm_promotion()
        names = list(self._standby_session_ids)
        setting = self.status.database.standby_names
        if self._written_standby_names is None or setting != format_standby_names(names):
            await self._set_standby_names(names)

    def _remove_lost_standby(self) -> None:
        """Leave a sole standby, so that no election after a crash needs the lost one."""
        names = self._standby_session_ids
        lost_names = [name for name in names if self._peers.is_lost(name)]
        if len(lost_names) < len(names):
            for name in set(lost_names).difference(self.status.database.connected_names):
                del names[name]

    async def _set_standby_names(self, names: list[str]) -> None:
        self._written_standby_names = None
        if names:
            self.sole_standby = None
        await self._database.set_standby_names(names)
        self._written_standby_names = names

    def _record_sole_standby(self, database: DatabaseStatus, names: list[str]) -> None:
        # A WAL sender that is still connected can have an earlier list of names.
        other_names = {peer.name for peer in self._context.peers}.difference(names)
        if (
            self.sole_standby is None
            and len(names) == 1
            and database.is_confirmed_primary()
            and database.standby_names == format_standby_names(names)
            and other_names.isdisjoint(database.connected_names)
        ):
            logger.info("%s is the sole standby from %s", names[0], database.position)
            self.sole_standby = SoleStandby(names[0], database.position)

    async def _check_catch_up(self) -> None:
        database, primary = self.status.database, self.find_primary()
        if database.is_confirmed_primary():
            self._is_caught_up = True
        elif primary is None or not database.is_following(primary):
            return
        elif self._catch_up_position is None:
            if await self.is_leader(primary.name) and database.started_at == self._started_at:
                self._catch_up_position = primary.database.position
        elif database.position >= self._catch_up_position:
            logger.info("caught up with the primary %s", primary.name)
            self._is_caught_up = True
