"""The rules by which members choose and admit a primary."""

from types import SimpleNamespace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.deploy.member.database import Database
from plas.deploy.member.election import can_promote, choose_candidate, is_data_redundant
from plas.deploy.member.patroni import format_standby_names
from plas.deploy.member.status import DatabaseStatus, EtcdStatus, MemberStatus, summarize_store
from plas.runtime.config import StoreMemberSettings


def build_status(
    name: str, lsn: int | None, is_caught_up: bool = True, lacks_primary: bool = True, **fields
) -> MemberStatus:
    standby = {"system_id": 1, "position": (1, lsn), "is_replay_idle": True, "upstream": "a"}
    database = DatabaseStatus(**{"state": "standby", **standby, **fields})
    if lsn is None:
        database = DatabaseStatus("empty")
    return MemberStatus(name, "", [], database, EtcdStatus(""), is_caught_up, False, lacks_primary)


def test_two_members_that_have_caught_up_elect_the_longer_log() -> None:
    assert choose_candidate([build_status("a", 5), build_status("b", 6)]) == "b"
    assert choose_candidate([build_status("b", 6), build_status("a", 6)]) == "a"
    assert choose_candidate([build_status("a", 9), build_status("b", 0, position=(2, 1))]) == "b"


def test_member_that_still_hears_the_primary_blocks_the_election() -> None:
    assert (
        choose_candidate([build_status("a", 5), build_status("b", 5, lacks_primary=False)]) is None
    )


def test_restarted_member_counts_only_with_all_present() -> None:
    statuses = [build_status("a", 5), build_status("b", 5, is_caught_up=False)]
    assert choose_candidate(statuses) is None
    assert choose_candidate([*statuses, build_status("c", 7, is_caught_up=False)]) == "c"
    assert choose_candidate([*statuses, build_status("c", None)]) == "a"
    assert choose_candidate([*statuses, build_status("c", 0, is_replay_idle=False)]) is None
    assert choose_candidate([*statuses, build_status("c", 7, system_id=2)]) is None


def test_unconfirmed_timeline_does_not_outrank_acknowledged_commits() -> None:
    unconfirmed = build_status("a", 0, position=(2, 99), promoted_at=(1, 5))
    others = [build_status(name, 0, position=(2, 8)) for name in "bc"]
    assert choose_candidate([unconfirmed, others[0]]) is None
    assert choose_candidate([unconfirmed, *others]) == "b"


def test_promotion_waits_until_a_peer_has_left_the_old_primary() -> None:
    candidate = build_status("a", 5)
    assert not can_promote(candidate, [build_status("b", 5, upstream="c")])
    assert not can_promote(candidate, [build_status("b", 6)])
    assert can_promote(candidate, [build_status("b", 5)])


@settings(derandomize=True, max_examples=300, deadline=None)
@given(st.data())
def test_candidate_holds_every_acknowledged_commit(data: st.DataObject) -> None:
    lsns = {name: data.draw(st.integers(0, 3)) for name in "abc"}
    acknowledged_lsn = sorted(lsns.values())[1]
    restarted = data.draw(st.sets(st.sampled_from("abc")))
    for name in sorted(restarted)[:1]:  # One member can have an old or empty disk.
        lsns[name] = data.draw(st.none() | st.integers(0, lsns[name]))
    present = data.draw(st.sets(st.sampled_from("abc")))
    candidate = choose_candidate(build_status(n, lsns[n], n not in restarted) for n in present)
    assert lsns[candidate] >= acknowledged_lsn if candidate else len(present) < 3


@settings(derandomize=True, max_examples=100, deadline=None)
@given(st.integers(0, 2), st.integers(0, 2))
def test_only_one_of_two_stalled_standbys_finds_its_data_redundant(lsn_b, lsn_c) -> None:
    primary = build_status("a", 0, state="primary", position=(2, 9), promoted_at=(1, 2))
    b, c = build_status("b", lsn_b), build_status("c", lsn_c)
    assert is_data_redundant(b, [primary, c]) == (lsn_b <= lsn_c)
    assert is_data_redundant(c, [primary, b]) == (lsn_c < lsn_b)
    assert not is_data_redundant(b, [primary])
    assert not is_data_redundant(b, [c])


@pytest.mark.parametrize(("lag_bytes", "unready_count"), [(32 << 20, 0), ((32 << 20) + 1, 1)])
def test_standby_is_unready_if_it_lags_by_more_than_wal_keep_size(lag_bytes, unready_count) -> None:
    fields = {"standby_names": format_standby_names("bc"), "wal_keep_bytes": 32 << 20}
    statuses = [
        build_status("a", 1 << 30, state="primary", **fields),
        build_status("b", 1 << 30, is_streaming=True),
        build_status("c", (1 << 30) - lag_bytes, is_streaming=True),
    ]
    for status in statuses:
        status.etcd.has_quorum = True
    assert summarize_store(statuses[0], statuses[1:]).unready_member_count == unready_count


def test_upstream_is_found_although_patroni_writes_its_host_in_lower_case(tmp_path) -> None:
    member = StoreMemberSettings(name="b", host="DB2.Example.com")
    context = SimpleNamespace(
        members={"b": member},
        state_directory=tmp_path,
        postgres_directory=tmp_path,
        log_directory=tmp_path,
    )
    assert Database(context)._find_member_name("host=db2.example.com port=5432") == "b"
