"""`plas check` on histories with rejections, abandoned calls, outages and several tenants."""

import httpx
import pytest

from plas.bench.checker.reread import reread_history
from plas.bench.history import (
    Abandoned,
    Bounds,
    Failure,
    HistoryWriter,
    Outage,
    Pending,
    Result,
    Stall,
    Submitted,
    Total,
    read_history,
)
from plas.bench.workload import WorkloadCall, WorkloadProgram, write_workload
from plas.deploy.local import LocalCluster
from tests.bench.test_checker import (
    BOUND_S,
    GRANT_US,
    KEY,
    Run,
    add_wait_seen_by_client,
    build_line,
    build_result,
    list_violations_of_proved_bound,
)
from tests.bench.test_live_commands import PROCESS_ARGUMENTS, run_command


def build_rejected_run(resubmitted_at, *records):
    rejection = [Submitted(0.0, *KEY, "a"), Failure(1.0, *KEY, "a", 429)]
    resubmission = Submitted(resubmitted_at, *KEY, "a")
    return Run([Bounds(1.0, BOUND_S, GRANT_US), resubmission, *rejection, *records], [])


@pytest.mark.parametrize(("resubmitted_at", "expected"), [(2.0, ["P5"]), (2000.0, [])])
def test_wait_starts_with_the_submission_after_a_rejection(resubmitted_at, expected):
    run = build_rejected_run(resubmitted_at, build_result(2003.0, "a", 1))
    run.ledger.append(build_line(2002.0, "a", 2000))
    assert run.list_failed_checks() == list_violations_of_proved_bound(run) == expected


@pytest.mark.parametrize(("resubmitted_at", "expected"), [(2.0, []), (150.0, ["rerun"])])
def test_time_before_the_admission_excuses_no_rerun(resubmitted_at, expected):
    run = build_rejected_run(resubmitted_at, build_result(152.0, "a", 1))
    run.records.append(Outage("kill", "host-0", 10.0, 11.0, ("host-0/",)))
    run.ledger.append(build_line(151.0, "a", 2000, attempt=2))
    assert run.list_failed_checks() == expected


@pytest.mark.parametrize("engine", ["host-1/0", "host-0/0"])
def test_attempt_that_runs_again_after_its_result_is_a_rerun(engine):
    run = Run()
    run.ledger[2:] = [build_line(6.0, "b", 2000), build_line(57.0, "b", 2000, engine=engine)]
    assert "rerun" in run.list_failed_checks()


@pytest.mark.parametrize(
    ("records", "expected"),
    [
        ([], ["P4"]),
        ([Abandoned(22.0, *KEY, "c")], []),
        ([Abandoned(22.0, *KEY, "c"), Pending(23.0, *KEY, "c", 6)], ["P4"]),
        ([Abandoned(22.0, *KEY, "c"), Failure(23.0, *KEY, "c", 404)], ["P4"]),
        ([Abandoned(22.0 + BOUND_S, *KEY, "c")], ["P5"]),
    ],
)
def test_call_needs_no_result_only_if_its_client_stopped_waiting(records, expected):
    run = Run()
    run.add_call_c(Pending(21.0, *KEY, "c", 5), *records)
    run.ledger.append(build_line(20.5, "c", 500))
    assert run.list_failed_checks() == expected


@pytest.mark.parametrize("has_ledger", [False, True])
@pytest.mark.parametrize("is_read_again", [False, True])
@pytest.mark.parametrize("wait_s", [1, 2 * BOUND_S])
def test_abandoned_call_without_any_trace_is_excused_only_within_the_bound(
    has_ledger, is_read_again, wait_s
):
    run = Run() if has_ledger else Run(ledger=None)
    run.add_call_c(Abandoned(20.0 + wait_s, *KEY, "c"))
    if is_read_again:
        run.records.append(Failure(1000.0, *KEY, "c", 404))
    assert bool(run.list_failed_checks()) == (wait_s > BOUND_S)


@pytest.mark.parametrize(
    ("lost_engine_prefixes", "stall_s", "expected"),
    [((), 5, ["P5"]), ((), 15, []), (("host-0/",), 5, [])],
)
def test_outage_excuses_only_the_stall_that_probes_have_measured(
    lost_engine_prefixes, stall_s, expected
):
    run = Run()
    run.records.append(Outage("kill", "node", 30.0, 200.0, lost_engine_prefixes))
    run.records += [Stall(30.0, 30.0 + stall_s), Stall(31.0, 35.0), Stall(210.0, 240.0)]
    add_wait_seen_by_client(run, BOUND_S + 8)
    assert run.list_failed_checks() == expected


def test_stopped_replay_passes_and_another_tenants_key_is_an_error(tmp_path, monkeypatch):
    settings_path, history_path = tmp_path / "settings.toml", tmp_path / "history.jsonl"
    settings_path.write_text('[auth]\napi_keys = { key-a = "a", key-b = "b" }\n')
    call = WorkloadCall("c0", (), None, 0.0, 400, 20_000)
    write_workload(tmp_path / "workload.jsonl", [WorkloadProgram("p", "a", 0.0, (), [call])])
    options = ("--engines", 1, "--config", settings_path, *PROCESS_ARGUMENTS)
    with LocalCluster(tmp_path / "data", *options) as cluster:
        run_command(
            *("replay", tmp_path / "workload.jsonl", "--url", cluster.url, "--api-key", "key-a"),
            *("--history", history_path, "--stop-s", 5),
        )
        assert Abandoned in map(type, read_history(history_path))
        assert run_command("check", history_path).stdout.endswith("no violations\n")
        monkeypatch.setenv("PLAS_API_KEY", "key-b")
        process = run_command("check", history_path, "--url", cluster.url)
    assert process.returncode == 2
    assert "belongs to tenant 'b'" in process.stderr


@pytest.mark.parametrize(
    ("reread_records", "expected"),
    [([], ["evidence"]), ([Failure(1000.0, *KEY, "c", 404)], ["P4"])],
)
def test_long_unstreamed_call_without_a_ledger_needs_a_reread(reread_records, expected):
    run = Run(ledger=None)
    run.add_call_c(Abandoned(20.0 + 2 * BOUND_S, *KEY, "c"), *reread_records)
    assert run.list_failed_checks() == expected


@pytest.mark.anyio
async def test_reread_records_the_open_calls_that_the_history_lacks(tmp_path):
    history_path, output_path = tmp_path / "history.jsonl", tmp_path / "reread.jsonl"
    with HistoryWriter(history_path) as history:
        history.write(Submitted(0.0, "default", "p", "known"))
    with LocalCluster(tmp_path / "data", "--engines", 1, *PROCESS_ARGUMENTS) as cluster:
        for call_id, token_count, wait_s in (("known", 1, 60), ("unknown", 200_000, 0)):
            body = {"messages": [{"role": "user", "content": call_id}], "max_tokens": token_count}
            url = f"{cluster.url}/v1/programs/p/calls/{call_id}?wait_s={wait_s}"
            httpx.put(url, json=body | {"ignore_eos": True}, timeout=90).raise_for_status()
        await reread_history([history_path], [cluster.url], output_path, 5.0)
    records = list(read_history(output_path))
    assert [record.attempt_count for record in records if isinstance(record, Result)] == [1]
    assert {record.call_id for record in records if isinstance(record, Pending)} == {"unknown"}
    assert {record.open_call_count for record in records if isinstance(record, Total)} == {1}
