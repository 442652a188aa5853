"""Decides which member can become the primary without losing an acknowledged commit.

A commit is acknowledged once two of the three members have flushed it. Any two members that have
not lost their disks therefore hold all acknowledged commits, and so do all three if one has.
"""

from collections.abc import Iterable
from itertools import combinations

from plas.deploy.member.disk import SLOW_FLUSH_S
from plas.deploy.member.status import MemberStatus, Position
from plas.store.postgres.replication import MEMBER_COUNT

QUORUM_SIZE = 2


def choose_candidate(statuses: Iterable[MemberStatus]) -> str | None:
    """Return the member that should take the leader key, if enough members lack a primary."""
    voters = [status for status in statuses if _can_vote(status) and status.lacks_primary]
    fast_voters = [voter for voter in voters if voter.flush_s < SLOW_FLUSH_S]
    return min(_list_eligible_names(fast_voters) or _list_eligible_names(voters), default=None)


def can_promote(candidate: MemberStatus, peers: Iterable[MemberStatus]) -> bool:
    """Tell whether `candidate` holds every commit that any earlier primary can acknowledge.

    Only peers that follow `candidate` count. An earlier primary that is still running is left with
    no standby that could acknowledge a commit which `candidate` lacks, so no clock is involved.
    """
    followers = [
        peer
        for peer in peers
        if peer.database.upstream == candidate.name or not peer.database.has_data()
    ]
    voters = [status for status in (candidate, *followers) if _can_vote(status)]
    quorums = [voters, *map(list, combinations(voters, QUORUM_SIZE))]
    return any(candidate.name in _list_eligible_names(quorum) for quorum in quorums)


def is_outranked(candidate: MemberStatus, peers: Iterable[MemberStatus]) -> bool:
    return any(_can_vote(peer) and _get_rank(peer) > _get_rank(candidate) for peer in peers)


def must_copy_to_confirm(member: MemberStatus, peers: list[MemberStatus]) -> bool:
    """Tell whether the primary's promotion can be confirmed only if `member` copies its data.

    A member whose own promotion was interrupted cannot confirm another one. If both standbys are
    in that state, the one with the lower rank has no acknowledged commit that the others lack.
    """
    unconfirmed = [status for status in (member, *peers) if status.database.promoted_at]
    standbys = [status for status in unconfirmed if status.database.state != "primary"]
    if (len(unconfirmed), len(standbys)) != (MEMBER_COUNT, MEMBER_COUNT - 1):
        return False
    return member is min(standbys, key=lambda standby: (_get_rank(standby), standby.name))


def _can_vote(status: MemberStatus) -> bool:
    database = status.database
    return not database.has_data() or (database.state == "standby" and database.is_replay_idle)


def _get_rank(status: MemberStatus) -> Position:
    # No commit is acknowledged on a timeline whose promotion is unconfirmed.
    return status.database.promoted_at or status.database.position


def _list_eligible_names(voters: list[MemberStatus]) -> list[str]:
    standbys = [voter for voter in voters if voter.database.has_data()]
    intact_count = sum(
        standby.is_caught_up and standby.database.promoted_at is None for standby in standbys
    )
    if intact_count < QUORUM_SIZE and len(voters) < MEMBER_COUNT:
        return []
    if len({standby.database.system_id for standby in standbys}) != 1:
        return []
    highest_rank = max(map(_get_rank, standbys))
    return [standby.name for standby in standbys if _get_rank(standby) == highest_rank]
