"""The checks against the servers' logs report each planted defect."""

import pytest

from tests.acceptance.digest_server import DigestServer, Run
from tests.acceptance.server_log import AnsweredTurn, check_reruns, check_service, mark_unread_runs

RUN_US = 1000 * (13 + 0.155) + 10 * 108.2


def build_turn(has_id, send_count=1):
    """A server completes the call from 10 s to 11 s, and again from 40 s."""
    runs = [Run(str(start), None, 1000, start, start + 1, 11, True) for start in (10, 40)]
    return AnsweredTurn(has_id, send_count, runs, runs[-1])


def build_fault(kind, started_at, ended_at):
    hosts = ["engine-0"] * (kind in ("kill-engine", "pause-engine"))
    return {"kind": kind, "started_at": started_at, "ended_at": ended_at, "engine_hosts": hosts}


@pytest.mark.parametrize("has_id", [False, True])
@pytest.mark.parametrize(
    ("faults", "is_excused"),
    [
        ([], False),
        ([("kill-engine", 10.5, 15)], True),
        ([("kill-engine", 1, 5)], False),
        ([("kill-engine", 20, 25)], False),
        ([("terminate-engine", 10.5, 15)], False),
        ([("kill-scheduler", 10.5, 15)], False),
        ([("kill-gateway", 10.5, 15)], False),
        ([("pause-store", 10.5, 19), ("kill-engine", 20, 25)], True),
    ],
)
def test_only_a_fault_that_hits_a_run_excuses_its_rerun(has_id, faults, is_excused):
    faults = [build_fault(*fault) for fault in faults]
    assert any(check_reruns(build_turn(has_id), faults)) != is_excused


@pytest.mark.parametrize("has_id", [False, True])
def test_lost_reply_or_new_request_excuses_only_a_call_without_an_id(has_id):
    assert any(check_reruns(build_turn(has_id), [build_fault("kill-gateway", 11, 12)])) == has_id
    assert any(check_reruns(build_turn(has_id, send_count=2), [])) == has_id


@pytest.mark.parametrize(("has_id", "run_count"), [(False, 1), (True, 2)])
def test_service_must_cover_the_logged_runs(has_id, run_count):
    assert not any(check_service([build_turn(has_id)], run_count * RUN_US))
    assert any(check_service([build_turn(has_id)], run_count * RUN_US - 10))


@pytest.mark.parametrize(("heads", "is_excused"), [(["10", "40"], False), (["40"], True)])
def test_run_that_its_host_has_cancelled_at_its_end_can_be_repeated(tmp_path, heads, is_excused):
    server, turn = DigestServer(), build_turn(has_id=True)
    server.runs["digest"] = turn.runs
    (tmp_path / "engine-0.log").write_text("".join(f"read result {head}\n" for head in heads))
    mark_unread_runs(server, tmp_path)
    assert any(check_reruns(turn, [])) != is_excused
