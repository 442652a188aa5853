"""Each check passes a correct history and catches a history that is broken in one way."""

import json
from dataclasses import dataclass, field

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.bench.checker.evidence import Evidence, LedgerLine
from plas.bench.checker.verdict import check_evidence
from plas.bench.history import (
    Bounds,
    Failure,
    HistoryWriter,
    Outage,
    Pending,
    ProvedBounds,
    Result,
    Stall,
    Streamed,
    Submitted,
    Total,
    read_history,
)
from plas.cli.main import main

KEY = ("tenant", "program")
GRANT_US = 250_000
BOUND_S = 240.0


def build_result(at, call_id, sequence, digest=None, status="completed"):
    return Result(at, *KEY, call_id, status, digest or f"text-{call_id}", 20, sequence, 1000)


def build_line(at, call_id, service_us, attempt=1, engine="host-0/0", decode_tokens=None):
    decode_tokens = service_us // 100 if decode_tokens is None else decode_tokens
    return LedgerLine(*KEY, call_id, attempt, engine, at, decode_tokens, service_us)


@dataclass
class Run:
    """Without changes: a chain of calls a and b, with 2,000 microseconds of work each."""

    records: list = field(
        default_factory=lambda: [
            Bounds(1.0, BOUND_S, GRANT_US),
            Submitted(0.0, *KEY, "a"),
            Pending(1.0, *KEY, "a", 10),
            Total(1.6, *KEY, 1.5, GRANT_US),
            build_result(3.0, "a", 1),
            Submitted(4.0, *KEY, "b", ("a",)),
            Streamed(7.0, *KEY, "b", "text-b", True),
            build_result(7.0, "b", 0),
            build_result(9.0, "a", 1),
            build_result(9.0, "b", 2),
            Total(10.0, *KEY, 9.5, 4000),
        ]
    )
    ledger: list = field(
        default_factory=lambda: [
            build_line(1.0, "a", 1000),
            build_line(2.0, "a", 2000),
            build_line(5.0, "b", 1000),
            build_line(6.0, "b", 2000),
        ]
    )

    def set_final_total(self, service_us):
        self.records[10] = Total(10.0, *KEY, 9.5, service_us)

    def retry_call_b(self, lost_engine_prefixes=("host-0/",)):
        """Call b loses its engine after 1,000 microseconds, and is charged its ceiling."""
        self.ledger[3] = build_line(6.0, "b", 1000, attempt=2, engine="host-1/0")
        self.records.append(Outage("kill", "host-0", 5.1, 5.9, lost_engine_prefixes))
        self.set_final_total(2000 + GRANT_US + 1000)

    def add_call_c(self, *records):
        self.records += [Submitted(20.0, *KEY, "c"), *records]

    def check(self, max_clock_skew_s=0.0):
        return check_evidence(Evidence(self.records, self.ledger, max_clock_skew_s))

    def list_failed_checks(self, max_clock_skew_s=0.0):
        return sorted({violation.check for violation in self.check(max_clock_skew_s).violations})


def test_correct_history_passes_and_reports_its_coverage():
    verdict = Run().check()
    assert verdict.violations == []
    coverage = verdict.coverage
    assert (coverage.calls, coverage.reread_calls, coverage.complete_streams) == (2, 2, 1)
    assert (coverage.totals, coverage.settled_totals, coverage.exact_totals) == (2, 1, 1)


@pytest.mark.parametrize(
    ("expected_check", "record"),
    [
        ("P1", build_result(11.0, "a", 1, digest="another execution")),
        ("P1", build_result(11.0, "a", 1, status="cancelled")),
        ("P1", build_result(11.0, "b", 1)),
        ("P1", Failure(11.0, *KEY, "a", 404)),
        ("P1", Pending(11.0, *KEY, "a", 3)),
        ("P3", Total(1.6, *KEY, 1.5, 999)),
        ("P3", Total(8.0, *KEY, 7.5, 0)),
        ("P4", Failure(2.0, *KEY, "a", 404)),
        ("P4", Failure(4.5, *KEY, "b", 429)),
        ("P4", Submitted(20.0, *KEY, "never answered")),
        ("P4", Pending(20.0, *KEY, "admitted and dropped")),
        ("stream", Streamed(8.0, *KEY, "a", "repeated or missing text", True)),
    ],
)
def test_one_wrong_record_fails_exactly_its_check(expected_check, record):
    run = Run()
    run.records.append(record)
    assert run.list_failed_checks() == [expected_check]


def test_interrupted_stream_may_differ_from_the_result():
    run = Run()
    run.records.append(Streamed(5.5, *KEY, "b", "a lost preview", False))
    assert run.list_failed_checks() == []


def test_complete_stream_acknowledges_its_call():
    run = Run()
    run.add_call_c(Streamed(21.0, *KEY, "c", "text-c", True), Failure(22.0, *KEY, "c", 404))
    assert run.list_failed_checks() == ["P1"]


@pytest.mark.parametrize("sequences", [(2, 1), (1, 1), (1, 3), (2, 3)])
def test_reordered_repeated_or_skipped_sequence_violates_order(sequences):
    run = Run()
    run.records[4] = build_result(3.0, "a", sequences[0])
    run.records[8] = build_result(9.0, "a", sequences[0])
    run.records[9] = build_result(9.0, "b", sequences[1])
    assert run.list_failed_checks() == ["P2"]


def test_rejection_of_a_new_program_passes_unless_an_engine_ran_its_call():
    run = Run([Bounds(1.0, BOUND_S, GRANT_US), Submitted(0.0, *KEY, "a")], [])
    run.records.append(Failure(0.1, *KEY, "a", 429))
    assert run.list_failed_checks() == []
    run.ledger.append(build_line(1.0, "a", 1000))
    assert run.list_failed_checks() == ["P4"]


def add_wait_seen_by_client(run, wait_s):
    end = 21.0 + wait_s
    run.add_call_c(
        Pending(21.0, *KEY, "c", 5), Pending(end, *KEY, "c", 5), build_result(end + 1, "c", 3)
    )


def add_wait_seen_in_ledger(run, wait_s):
    end = 21.0 + wait_s
    run.add_call_c(build_result(end + 1, "c", 3))
    # Prefill is work, but not progress.
    run.ledger += [build_line(100.0, "c", 500, decode_tokens=0), build_line(end, "c", 1000)]


@pytest.mark.parametrize("add_wait", [add_wait_seen_by_client, add_wait_seen_in_ledger])
@pytest.mark.parametrize(
    ("wait_s", "time_scale", "outages", "expected"),
    [
        (BOUND_S - 1, 1.0, [], []),
        (BOUND_S + 1, 1.0, [], ["P5"]),
        (BOUND_S - 1, 2.0, [], ["P5"]),
        (BOUND_S + 9, 1.0, [(30.0, 40.0)], []),
        (BOUND_S + 11, 1.0, [(30.0, 40.0), (32.0, 40.0), (0.0, 15.0)], ["P5"]),
    ],
)
def test_wait_is_bounded_apart_from_outages(add_wait, wait_s, time_scale, outages, expected):
    run = Run()
    run.records[0] = Bounds(time_scale, BOUND_S, GRANT_US)
    run.records += [Outage("pause", "scheduler", *interval) for interval in outages]
    add_wait(run, wait_s)
    assert run.list_failed_checks() == expected


def list_violations_of_proved_bound(run, *later_samples):
    samples = [ProvedBounds(0.0, [(2048, 200.0), (None, 800.0)]), *later_samples]
    evidence = Evidence(run.records + samples, run.ledger)
    return [item.check for item in check_evidence(evidence, enforces_target=False).violations]


@pytest.mark.parametrize("add_wait", [add_wait_seen_by_client, add_wait_seen_in_ledger])
@pytest.mark.parametrize(
    ("wait_s", "prompt_tokens", "expected"),
    [(199, 2000, []), (201, 2000, ["P5"]), (799, 60_000, []), (801, 60_000, ["P5"])],
)
def test_proved_bound_depends_on_the_prompt(add_wait, wait_s, prompt_tokens, expected):
    run = Run()
    add_wait(run, wait_s)
    run.records[-1].prompt_tokens = prompt_tokens
    assert list_violations_of_proved_bound(run) == expected


@pytest.mark.parametrize(
    ("wait_s", "prompt_tokens", "expected"),
    [(215, 2000, []), (221, 2000, ["P5"]), (1000, 250_000, []), (1200, 250_000, ["P5"])],
)
def test_reported_bound_cannot_exceed_that_of_the_configuration(wait_s, prompt_tokens, expected):
    run = Run()
    add_wait_seen_by_client(run, wait_s)
    run.records[-1].prompt_tokens = prompt_tokens
    assert list_violations_of_proved_bound(run, ProvedBounds(1.0, [(None, 43_000.0)])) == expected


def test_command_takes_the_limits_from_a_configuration_file(tmp_path):
    run = Run()
    add_wait_seen_by_client(run, 1500)
    run.records[-1].prompt_tokens = 60_000
    run.records.append(ProvedBounds(0.0, [(None, 43_000.0)]))
    arguments, config_path = write_run(run, tmp_path), tmp_path / "settings.toml"
    config_path.write_text("batch_pause_s = 0.0\n[limits]\nactive_programs_per_engine = 1280\n")
    assert main(arguments) == 1
    assert main([*arguments, "--config", str(config_path)]) == 0
    assert main([*arguments, "--engine-speeds", "1,0.5"]) == 0


@pytest.mark.parametrize(("cancelled_at", "expected"), [(170.0, []), (30.0, ["P5"])])
def test_cancelling_a_promoted_call_restarts_its_programs_wait(cancelled_at, expected):
    run = Run()
    add_wait_seen_by_client(run, 300)
    run.records += [
        Submitted(20.0, *KEY, "d"),
        build_result(cancelled_at, "d", 0, status="cancelled"),
    ]
    assert list_violations_of_proved_bound(run) == expected


@pytest.mark.parametrize("time_scale", [1, 40])
@pytest.mark.parametrize(
    ("gap_s", "waited_s", "expected"), [(119, 0, []), (110, 0, ["rerun"]), (110, 10, [])]
)
def test_rerun_margin_is_in_model_seconds(time_scale, gap_s, waited_s, expected):
    run = Run()
    run.records[0] = Bounds(time_scale, 10_000.0, GRANT_US, promotion_threshold_s=120.0)
    run.add_call_c(build_result(200.0, "c", 3))
    run.ledger += [
        msgspec.structs.replace(build_line(21.0, "c", 500), waited_s=waited_s),
        build_line(21.0 + gap_s / time_scale, "c", 1000, attempt=2),
    ]
    assert run.list_failed_checks() == expected


@pytest.mark.parametrize(("loss_at", "expected"), [(100.0, []), (900.0, ["P5"])])
def test_proved_bound_rises_with_a_loss_of_engines_during_the_wait(loss_at, expected):
    run = Run()
    add_wait_seen_by_client(run, 240)
    run.ledger.append(build_line(6.0, "other", 0, engine="host-1/0"))
    run.ledger[-1].program_id = "other"
    run.records.append(Outage("kill", "host-1", loss_at, loss_at + 1, ("host-1/",)))
    samples = [ProvedBounds(loss_at - 5, [(None, 200.0)]), ProvedBounds(loss_at, [(None, 400.0)])]
    assert list_violations_of_proved_bound(run, *samples) == expected


@pytest.mark.parametrize("add_wait", [add_wait_seen_by_client, add_wait_seen_in_ledger])
@pytest.mark.parametrize("has_outage", [False, True])
@pytest.mark.parametrize(("raised_at", "expected"), [(19.0, []), (24.0, []), (26.0, ["P5"])])
def test_call_keeps_the_bound_at_its_admission(add_wait, has_outage, raised_at, expected):
    run = Run()
    add_wait(run, 210)
    run.records += [Outage("kill", "gateway", 25.5, 26.5)] * has_outage
    sample = ProvedBounds(raised_at, [(None, 400.0)])
    assert list_violations_of_proved_bound(run, sample) == expected


@pytest.mark.parametrize(
    ("depends_on", "result_at", "expected"),
    [((), 170.0, []), ((), 30.0, ["P5"]), (("c",), 400.0, ["P5"])],
    ids=["sibling runs", "sibling ends early", "dependent is blocked"],
)
def test_token_of_any_call_is_progress_of_its_program(depends_on, result_at, expected):
    run = Run()
    add_wait_seen_by_client(run, 300)
    run.records += [Submitted(20.0, *KEY, "d", depends_on), build_result(result_at, "d", 0)]
    assert list_violations_of_proved_bound(run) == expected


def test_wait_for_a_dependency_is_not_a_lack_of_progress():
    run = Run()
    run.add_call_c(build_result(1000.0, "c", 3), Submitted(20.0, *KEY, "d", ("c",)))
    run.records += [Pending(at, *KEY, "d") for at in (21.0, 999.0, 1001.0)]
    run.records.append(build_result(1002.0, "d", 4))
    assert run.list_failed_checks() == []


def test_stalls_are_attributed_to_the_faults_that_they_overlap():
    run = Run()
    run.retry_call_b()
    run.records += [
        Outage("pause", "a", 10.0, 15.0, live_programs_per_engine=20.0),
        Outage("pause", "b", 20.0, 25.0, live_programs_per_engine=90.0),
        Stall(9.9, 12.9),
        Stall(20.0, 21.0),
        Stall(21.0, 23.0),
        Stall(30.0, 30.5),
    ]
    assert [msgspec.structs.astuple(summary) for summary in run.check().stalls] == [
        ("no fault", 0, 0.0, 0.5, 0, 0.0, 0.0, 0.0),
        ("kill", 1, 0.0, 0.0, 0, 0.0, 0.9, 0.9),
        ("pause", 2, 2.5, 3.0, 1, 2.0, 0.0, 0.0),
    ]


@settings(derandomize=True, max_examples=50, deadline=None)
@given(st.randoms(), st.booleans())
def test_verdict_does_not_depend_on_the_order_of_records(rng, is_broken):
    run = Run()
    run.retry_call_b()
    if is_broken:
        run.records += [Failure(11.0, *KEY, "a", 404), Total(8.0, *KEY, 7.5, 0)]
    rng.shuffle(run.records)
    assert run.list_failed_checks() == (["P1", "P3"] if is_broken else [])


def write_run(run, directory):
    """Return the arguments of `plas check`. The records are spread over two files."""
    paths = [directory / "first.jsonl", directory / "second.jsonl"]
    for index, path in enumerate(paths):
        with HistoryWriter(path) as history:
            for record in run.records[index::2]:
                history.write(record)
    (directory / "ledger").mkdir()
    content = msgspec.json.Encoder().encode_lines(run.ledger) + b'{"tenant": "cut sho'
    (directory / "ledger" / "host.jsonl").write_bytes(content)
    return ["check", *map(str, paths), "--ledger", str(directory / "ledger")]


def test_command_merges_files_and_skips_a_torn_ledger_line(tmp_path, capsys):
    assert main(write_run(Run(), tmp_path)) == 0
    assert capsys.readouterr().out.endswith("no violations\n")


def test_command_reads_a_file_once_whatever_its_names(tmp_path):
    arguments = write_run(Run(), tmp_path)
    assert main([*arguments, "--ledger", str(tmp_path / "ledger" / ".." / "ledger")]) == 0


def test_command_accepts_a_bom_and_blank_lines(tmp_path):
    arguments, path = write_run(Run(), tmp_path / "new"), tmp_path / "new" / "first.jsonl"
    path.write_text(f"{path.read_text()}\r\n \n", encoding="utf-8-sig")
    assert main(arguments) == 0


def test_command_does_not_skip_another_kind_of_file_as_a_torn_line(tmp_path, capsys):
    arguments = write_run(Run(), tmp_path)
    (tmp_path / "second.jsonl").write_text('{"program_id": "p1"}')
    assert main(arguments) == 2
    assert "second.jsonl, line 1" in capsys.readouterr().err


def test_command_does_not_skip_a_file_with_cr_line_endings_as_a_torn_line(tmp_path, capsys):
    arguments, path = write_run(Run(), tmp_path), tmp_path / "second.jsonl"
    path.write_text(path.read_text(), newline="\r")
    assert main(arguments) == 2
    assert "second.jsonl, line 1" in capsys.readouterr().err


def test_last_line_can_be_truncated_at_any_byte(tmp_path):
    record = Submitted(1.5e-9, "é", "program", "b", ("a",))
    line, path = msgspec.json.encode(record), tmp_path / "history.jsonl"
    for length in range(len(line)):
        path.write_bytes(line + b"\n" + line[:length])
        assert list(read_history(path)) == [record]


def test_command_reports_a_violation(tmp_path, capsys):
    run = Run()
    run.set_final_total(1)
    report_path = tmp_path / "verdict.json"
    assert main([*write_run(run, tmp_path), "--report", str(report_path)]) == 1
    assert "VIOLATION P3 tenant/program" in capsys.readouterr().out
    assert json.loads(report_path.read_text())["violations"][0]["check"] == "P3"


@pytest.mark.parametrize(
    ("content", "message"),
    [(b"", "no Bounds record"), (b'{"type": "Result"}\n', "line 1"), (None, "cannot read")],
)
def test_command_names_the_cause_of_bad_input(tmp_path, capsys, content, message):
    path = tmp_path / "history.jsonl"
    if content is not None:
        path.write_bytes(content)
    assert main(["check", str(path)]) == 2
    assert message in capsys.readouterr().err


@pytest.mark.parametrize(("returned_at", "expected"), [(141.0, False), (130.0, True)])
def test_tokens_that_were_lost_with_their_engine_do_not_restart_the_wait(returned_at, expected):
    run = Run()
    run.records[0] = Bounds(1.0, BOUND_S, GRANT_US, promotion_threshold_s=120.0)
    run.add_call_c(Outage("kill", "host-0", 25.1, 26.0, ("host-0/",)))
    run.ledger += [
        build_line(25.0, "c", 1000),
        build_line(100.0, "c", 1000, attempt=2, engine="host-1/0", decode_tokens=0),
        build_line(returned_at, "c", 1000, attempt=3, engine="host-1/0"),
    ]
    assert ("rerun" in run.list_failed_checks()) == expected
