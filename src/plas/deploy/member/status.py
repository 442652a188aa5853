"""What the members tell each other."""

from typing import Literal

import msgspec

from plas.protocol.statistics import StoreStatus
from plas.store.postgres.replication import MEMBER_COUNT

Position = tuple[int, int]
"""The timeline and the LSN of the end of a member's WAL."""

NO_POSITION: Position = (0, 0)
WAL_SEGMENT_BYTES = 16 << 20


class DatabaseStatus(msgspec.Struct, frozen=True):
    state: Literal["empty", "copying", "unavailable", "standby", "primary"]
    """`copying` is a base backup that has not been started, or a rewind that is inconsistent."""
    system_id: int = 0
    position: Position = NO_POSITION
    is_replay_idle: bool = False
    """A standby's `position` can be below the end of its WAL unless this is set."""
    upstream: str | None = None
    """The only member from which a standby can receive WAL."""
    is_streaming: bool = False
    started_at: float | None = None
    """Identifies one run of PostgreSQL."""
    standby_names: str = ""
    """The setting `synchronous_standby_names`."""
    connected_names: tuple[str, ...] = ()
    """The `application_name` of each replication connection to this member."""
    promoted_at: Position | None = None
    """Where a promotion left the old timeline, until a peer is known to have the new one.

    Another member can create a different timeline with the same number.
    """
    wal_keep_bytes: int = 0
    """The setting `wal_keep_size`. A standby keeps no more WAL for a peer that lags behind it."""
    limits: dict[str, int] = {}
    """The settings for which a standby needs at least the primary's value."""
    has_invalid_slot: bool = False
    is_damaged: bool = False
    """This run of PostgreSQL has read a damaged page."""

    def has_data(self) -> bool:
        return self.state not in ("empty", "copying")

    def is_confirmed_primary(self) -> bool:
        return self.state == "primary" and self.promoted_at is None

    def is_following(self, primary: "MemberStatus") -> bool:
        """Tell whether this standby streams from `primary` and its WAL is a prefix of that WAL."""
        return (
            self.is_streaming
            and self.upstream == primary.name
            and self.promoted_at is None
            and self.position[0] == primary.database.position[0]
        )


class EtcdStatus(msgspec.Struct):
    session_id: str
    """Random for each start of the member's etcd, which never reuses its data."""
    is_running: bool = False
    has_quorum: bool = False
    bootstrap_token: str | None = None
    """Set if this etcd was started as one of the first members of a new etcd cluster."""
    seed_member: str | None = None
    """The member that is asked to add this one to its etcd cluster."""
    admitted_session_ids: dict[str, str] = {}
    """By member name, the last session that this member has added as a seed member."""
    removed_names: tuple[str, ...] = ()
    """The members that were not in the etcd cluster when this member joined or last added one."""


class SoleStandby(msgspec.Struct, frozen=True):
    """Beyond `position`, only the member `name` can acknowledge a primary's commits."""

    name: str
    position: Position


class MemberStatus(msgspec.Struct, frozen=True):
    name: str
    nonce: str
    echoed_nonces: list[str]
    """The peers' nonces as of before `database` was read. They prove that it is recent."""
    database: DatabaseStatus
    etcd: EtcdStatus
    is_caught_up: bool
    """Since it started, the member has caught up with a primary, so its disk is not an old one."""
    is_promoting: bool
    lacks_primary: bool
    is_disk_full: bool = False
    flush_s: float = 0.0
    """The current latency of a durable write to the member's disk."""
    disk_space: tuple[int, int] = (0, 0)
    """The free and the total bytes of the member's disk."""
    store: StoreStatus = msgspec.field(default_factory=StoreStatus)
    """The result of `summarize_store`, if the member is the primary."""
    unreachable_names: list[str] = []
    """The peers from which no status arrives."""
    has_damaged_data: bool = False
    """Since the member started, some run of PostgreSQL has read damage in its current data."""
    former_sole_standby: SoleStandby | None = None
    """Set if the last run of PostgreSQL that replicated ended as a primary with a sole standby."""
    has_pending_restart: bool = False
    """PostgreSQL is about to restart, to lower its `limits`."""
    config_problem: str = ""
    """Its `ConfigStatus.problem`."""
    protocol_version: int = 0
    """0 stands for version 5."""

    def is_disabled(self) -> bool:
        """Tell whether a full disk leaves only the supervisor running, or soon will."""
        is_running = self.etcd.is_running and self.database.state in ("standby", "primary")
        return self.is_disk_full and not is_running


def _list_synchronous(primary: MemberStatus, peers: list[MemberStatus]) -> list[MemberStatus]:
    names = primary.database.standby_names
    return [p for p in peers if p.database.is_following(primary) and f'"{p.name}"' in names]


def list_ready_names(primary: MemberStatus, peers: list[MemberStatus]) -> list[str]:
    """Return the members that could take part in a failover, also `primary`."""
    reachable_names = {member.name for member in (primary, *peers)}
    # After a failover, a standby with more lag would first have to copy the whole database.
    min_lsn = primary.database.position[1] - max(primary.database.wal_keep_bytes, WAL_SEGMENT_BYTES)
    return [
        member.name
        for member in (primary, *_list_synchronous(primary, peers))
        if member.is_caught_up
        and (member is primary or not member.has_damaged_data)
        and not member.has_pending_restart
        and member.etcd.has_quorum
        and not reachable_names.intersection(member.unreachable_names)
        and member.database.position[1] >= min_lsn
    ]


def summarize_store(primary: MemberStatus, peers: list[MemberStatus]) -> StoreStatus:
    """Describe the disk with the least free space, and the standbys that follow `primary`."""
    standbys = [peer for peer in peers if peer.database.is_following(primary)]
    lsns = [member.database.position[1] for member in (primary, *standbys)]
    free_bytes, total_bytes = min(member.disk_space for member in (primary, *peers))
    return StoreStatus(
        disk_free_bytes=free_bytes,
        disk_total_bytes=total_bytes,
        standby_count=len(standbys),
        synchronous_standby_count=len(_list_synchronous(primary, peers)),
        replication_lag_bytes=lsns[0] - min(lsns),
        unready_member_count=MEMBER_COUNT - len(list_ready_names(primary, peers)),
        node_problems={m.name: m.config_problem for m in (primary, *peers) if m.config_problem},
        member_versions={member.name: member.protocol_version for member in (primary, *peers)},
    )
