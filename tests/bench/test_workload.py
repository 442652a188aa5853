import json
import os
import subprocess

import msgspec
import pytest

from plas.bench.metadata import ScoringWindow, WorkloadMetadata
from plas.bench.outcomes import compute_program_cost
from plas.bench.workload import read_workload, scan_workload, write_workload
from plas.cli.main import main
from plas.runtime.children import PLAS_COMMAND
from plas.runtime.config import ConfigError


def build_call(call_id, depends_on=(), parent=None, **fields):
    call = {"call_id": call_id, "depends_on": depends_on, "parent": parent, "delay_s": 0.0}
    return call | {"new_tokens": 400, "output_tokens": 120} | fields


def build_line(program_id="p1", calls=None, **fields):
    program = {
        "program_id": program_id,
        "tenant": "t1",
        "arrival_s": 5.0,
        "prefix": [{"id": "system", "tokens": 1500}],
        "calls": [build_call("c0"), build_call("c1", ["c0"], "c0")] if calls is None else calls,
    }
    return json.dumps(program | fields)


def read_text(tmp_path, text):
    path = tmp_path / "workload.jsonl"
    path.write_bytes(text.encode())
    return list(read_workload(path))


def test_bom_crlf_blank_lines_and_unknown_fields_are_accepted(tmp_path):
    expected = read_text(tmp_path, f"{build_line('p1')}\n{build_line('p2')}\n")
    text = f"\ufeff{build_line('p1', note='x')}\r\n\r\n  \r\n{build_line('p2')}"
    assert read_text(tmp_path, text) == expected


def test_unselected_programs_are_skipped_without_validation(tmp_path):
    path = tmp_path / "workload.jsonl"
    path.write_text(f"{build_line('p1', calls=[])}\n{build_line('p2')}\n")
    programs = read_workload(
        path, lambda header: (header.tenant, header.program_id) == ("t1", "p2")
    )
    assert [program.program_id for program in programs] == ["p2"]
    assert list(read_workload(path, lambda header: False)) == []


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        (build_line("p2")[:-9], "truncated"),
        pytest.param('{"note":' + "[" * 100_000, "recursion", id="nested"),
        ("[]", "Expected `object`"),
        (build_line("p2", []), "calls"),
        (build_line("p2", arrival_s=4), "sort the file"),
        (build_line("p2", arrival_s="nan"), "arrival_s"),
        (build_line("p2", arrival_s=1799350869), "not a Unix time"),
        (build_line("p1"), "'p1' is repeated"),
        (build_line("p\x1f2"), "program_id"),
        (build_line("p2", prefix=[{"id": "system", "tokens": 7}]), "7 tokens here and 1500"),
        (build_line("p2", [build_call("a"), build_call("a")]), "'a' is repeated"),
        (build_line("p2", [build_call("a", ["b"]), build_call("b")]), "not an earlier call"),
        (build_line("p2", [build_call("a"), build_call("b", [], "a")]), "indirect dependency"),
        (build_line("p2", [build_call("a", output_tokens=0)]), "output_tokens"),
        (build_line("p2", [build_call("a", delay_s=-1)]), "delay_s"),
        (build_line("p2", [{"call_id": "a"}]), "missing required field"),
    ],
)
def test_error_names_the_line_and_the_cause(tmp_path, line, cause):
    with pytest.raises(ConfigError, match=f"line 3: .*{cause}"):
        read_text(tmp_path, f"{build_line()}\n\n{line}\n")


def test_missing_and_empty_files_are_errors(tmp_path):
    with pytest.raises(ConfigError, match="No such file"):
        scan_workload(tmp_path / "missing.jsonl")
    with pytest.raises(ConfigError, match="has no programs"):
        read_text(tmp_path, "\n")


def test_pipe_is_refused_before_a_run(tmp_path):
    os.mkfifo(tmp_path / "pipe")
    with pytest.raises(ConfigError, match="must be a regular file"):
        scan_workload(tmp_path / "pipe")


def test_metadata_survives_a_round_trip(tmp_path):
    programs = read_text(tmp_path, f"{build_line('p1')}\n{build_line('p2')}")
    metadata = WorkloadMetadata("swing", 3, 0.5, 16, (), ScoringWindow(1, 2, 3))
    write_workload(tmp_path / "copy.jsonl", programs, metadata)
    summary = scan_workload(tmp_path / "copy.jsonl")
    assert (summary.metadata, summary.program_count, summary.call_count) == (metadata, 2, 4)


def test_sweep_runs_different_files_that_have_equal_metadata(tmp_path):
    paths = [tmp_path / "one.jsonl", tmp_path / "two.jsonl"]
    programs = read_text(tmp_path, f"{build_line('p1')}\n{build_line('p2')}")
    for program_count, path in enumerate(paths, 1):
        write_workload(path, programs[:program_count], WorkloadMetadata("claude-code", 0))
    options = ["--policies=plas", "--workers=1", f"--output-dir={tmp_path}"]
    assert main(["sweep", *map(str, paths), *options]) == 0
    reports = [json.loads(path.read_text()) for path in tmp_path.glob("*.json")]
    counts = {report["workload"]["scenario"]: report["program_count"] for report in reports}
    assert counts == {"claude-code": 1, str(paths[1]): 2}


def test_standard_output_is_not_truncated(tmp_path):
    path = tmp_path / "output"
    path.write_text("existing\n")
    with path.open("a") as file:
        command = [*PLAS_COMMAND, "workload", "generate", "swing", "--duration-s=5"]
        subprocess.run(command, stdout=file, check=True)
    assert path.read_text().startswith('existing\n{"program_id":"p0"')


def test_failed_write_keeps_the_existing_file(tmp_path):
    programs = read_text(tmp_path, build_line())

    def generate_programs():
        yield from programs * 2
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        write_workload(tmp_path / "workload.jsonl", generate_programs())
    assert list(read_workload(tmp_path / "workload.jsonl")) == programs
    assert os.listdir(tmp_path) == ["workload.jsonl"]


def test_alone_time_is_the_critical_path_and_service_is_the_sum(tmp_path):
    def compute_step_by_step(cached_tokens, new_tokens, output_tokens):
        prefill_s = 13e-6 * new_tokens + 0.31e-9 * new_tokens * (cached_tokens + new_tokens / 2)
        contexts = range(cached_tokens + new_tokens + 1, cached_tokens + new_tokens + output_tokens)
        service_s = prefill_s + sum(100e-6 + 8.2e-9 * context for context in contexts)
        return service_s, service_s + 0.008 * (-(-new_tokens // 8192) + output_tokens - 1)

    calls = [
        build_call("root", new_tokens=9000, delay_s=1.0),
        build_call("fast", ["root"], "root", delay_s=0.5),
        build_call("slow", ["root"], "root", delay_s=7.0),
        build_call("join", ["fast", "slow"], "root"),
    ]
    [program] = read_text(tmp_path, build_line(calls=calls))
    root_service_s, root_s = compute_step_by_step(1500, 9000, 120)
    child_service_s, child_s = compute_step_by_step(10_620, 400, 120)
    cost = compute_program_cost(msgspec.structs.replace(program, cold_prefix_tokens=0))
    assert cost.alone_s == pytest.approx(1 + root_s + 7 + 2 * child_s)
    assert cost.service_s == pytest.approx(root_service_s + 3 * child_service_s)
    cold_cost = compute_program_cost(program)
    cold_root_s = compute_step_by_step(0, 10_500, 120)[1]
    assert cold_cost.alone_s == pytest.approx(cost.alone_s - root_s + cold_root_s)
    assert cold_cost.service_s == cost.service_s


def test_prefix_part_is_cold_only_in_the_first_program_of_the_file_that_uses_it(tmp_path):
    prefix = [{"id": "system", "tokens": 1500}, {"id": "repository", "tokens": 500}]
    programs = read_text(tmp_path, f"{build_line('p1')}\n{build_line('p2', prefix=prefix)}")
    assert [program.cold_prefix_tokens for program in programs] == [1500, 500]
    selected = read_workload(tmp_path / "workload.jsonl", lambda header: header.program_id == "p2")
    assert list(selected) == programs[1:]
