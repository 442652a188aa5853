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
    candidates = _list_candidates(fast_voters) or _list_candidates(voters)
    candidates.sort(key=lambda candidate: (candidate.has_damaged_data, candidate.name))
    return max(candidates, key=_get_rank).name if candidates else None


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
    return _wins_quorum(candidate, list(filter(_can_vote, (candidate, *followers))))


def is_outranked(candidate: MemberStatus, peers: Iterable[MemberStatus]) -> bool:
    return any(_can_vote(peer) and _get_rank(peer) > _get_rank(candidate) for peer in peers)


def is_data_redundant(member: MemberStatus, peers: list[MemberStatus]) -> bool:
    """Tell whether a primary and the third member both hold every commit that `member` holds.

    Of two standbys that do not follow the primary, at most one finds its data redundant. A damaged
    standby never does, because the other standby can be about to replace its data too.
    """
    primaries = [peer for peer in peers if peer.database.state == "primary"]
    standbys = [peer for peer in peers if peer.database.state == "standby"]
    is_damaged_standby = member.has_damaged_data and member.database.state == "standby"
    if is_damaged_standby or not (primaries and standbys):
        return False
    [primary], [standby] = primaries, standbys
    if standby.database.is_following(primary):
        return _get_rank(standby) >= _get_rank(member)
    return (
        member.database.state == "standby"
        and member.database.is_replay_idle
        and member.database.system_id == standby.database.system_id
        and (_get_rank(standby), standby.name) > (_get_rank(member), member.name)
    )


def _list_candidates(voters: list[MemberStatus]) -> list[MemberStatus]:
    """A member counts only on the voters that it reaches, so all members choose the same one."""
    return [
        candidate
        for candidate in voters
        if _wins_quorum(candidate, [v for v in voters if v.name not in candidate.unreachable_names])
    ]


def _wins_quorum(candidate: MemberStatus, voters: list[MemberStatus]) -> bool:
    quorums = [voters, *map(list, combinations(voters, QUORUM_SIZE))]
    return any(candidate.name in _list_eligible_names(quorum) for quorum in quorums)


def _can_vote(status: MemberStatus) -> bool:
    database = status.database
    return not database.has_data() or (database.state == "standby" and database.is_replay_idle)


def _get_rank(status: MemberStatus) -> Position:
    # No commit is acknowledged on a timeline whose promotion is unconfirmed.
    return status.database.promoted_at or status.database.position


def _are_former_commits_intact(member: MemberStatus, voters: list[MemberStatus]) -> bool:
    """Tell whether `voters` hold every commit of the crashed primary `member`, whatever it lost."""
    sole_standby = member.former_sole_standby
    return (
        sole_standby is not None
        and any(voter.name == sole_standby.name and voter.is_caught_up for voter in voters)
        and max(map(_get_rank, voters)) >= sole_standby.position
    )


def _list_eligible_names(voters: list[MemberStatus]) -> list[str]:
    standbys = [voter for voter in voters if voter.database.has_data()]
    intact_count = sum(
        (standby.is_caught_up or _are_former_commits_intact(standby, standbys))
        and standby.database.promoted_at is None
        for standby in standbys
    )
    if intact_count < QUORUM_SIZE and len(voters) < MEMBER_COUNT:
        return []
    if len({standby.database.system_id for standby in standbys}) != 1:
        return []
    highest_rank = max(map(_get_rank, standbys))
    return [standby.name for standby in standbys if _get_rank(standby) == highest_rank]
