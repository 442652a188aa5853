import gzip
import json
import lzma
import tarfile
import zipfile

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.bench.metadata import ScoringWindow
from plas.bench.outcomes import compute_program_cost
from plas.bench.workload import read_workload, scan_workload
from plas.cli.main import main


def build_request(start_s, hash_ids, output_tokens=10, stop="tool_use"):
    request = {"t": start_s, "type": "n", "in": 64 * len(hash_ids), "out": output_tokens}
    return request | {"hash_ids": list(hash_ids), "stop": stop, "api_time": 1.0}


def write_trace(path, requests):
    trace = {"id": path.stem, "block_size": 64, "tool_tokens": 128, "system_tokens": 64}
    path.write_text(json.dumps(trace | {"requests": requests}))
    return path


def import_traces(path, *arguments):
    output_path = path.parent / "workload.jsonl"
    command = ["workload", "import", path, "-o", output_path, *arguments]
    assert main(list(map(str, command))) == 0
    programs = [msgspec.structs.replace(item, metadata=None) for item in read_workload(output_path)]
    return sorted(programs, key=lambda program: program.program_id)


def describe_calls(program):
    return [(c.depends_on, c.parent, c.delay_s, c.new_tokens) for c in program.calls]


def test_each_user_request_becomes_a_program_on_the_earlier_history(tmp_path, capsys):
    requests = [
        build_request(0, range(10)),
        build_request(5000, range(15), stop="end_turn"),
        build_request(5010, range(20)),
        build_request(5013, [0, 1, 2, *range(100, 105)]),
    ]
    first, second = import_traces(write_trace(tmp_path / "a.json", requests[:3]))
    assert [part.tokens for part in first.prefix] == [128, 64]
    assert describe_calls(first) == [((), None, 0, 448), (("c0",), "c0", 900, 310)]
    assert second.prefix[:2] == first.prefix
    assert (second.prefix[2].tokens, describe_calls(second)) == (768, [((), None, 0, 320)])
    assert "1 pauses clipped to --max-delay-s" in capsys.readouterr().err

    _, rewritten = import_traces(write_trace(tmp_path / "a.json", requests))
    assert (rewritten.prefix, rewritten.calls[1].prefix) == (second.prefix, first.prefix)
    assert describe_calls(rewritten) == [((), None, 0, 320), (("c0",), None, 2, 320)]


def test_subagent_is_a_branch_that_the_next_call_waits_for(tmp_path):
    branch = [build_request(0, range(50, 55)), build_request(3, range(50, 58), stop="end_turn")]
    subagent = {"t": 2, "type": "subagent", "requests": branch}
    requests = [build_request(0, range(10)), subagent, build_request(10, range(12))]
    [program] = import_traces(write_trace(tmp_path / "a.json", requests))
    assert describe_calls(program)[1:] == [
        (("c0",), None, 1, 320),
        (("c1",), "c1", 2, 182),
        (("c0", "c2"), "c0", 4, 118),
    ]


def test_archive_directory_and_file_with_a_bom_give_the_same_workload(tmp_path):
    (tmp_path / "traces").mkdir()
    path = write_trace(tmp_path / "traces" / "a.json", [build_request(0, range(10))])
    expected = import_traces(path)
    path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes())
    with tarfile.open(tmp_path / "traces.tar.xz", "w:xz") as archive:
        archive.add(path, "traces/a.json")
    assert import_traces(tmp_path / "traces.tar.xz") == import_traces(path.parent) == expected


def test_subagent_that_shares_nothing_does_not_discard_the_history(tmp_path):
    subagents = [
        {"t": 22 + index, "type": "subagent", "requests": [build_request(0, [500, 501, index])]}
        for index in range(2)
    ]
    requests = [build_request(0, range(100), stop="end_turn"), build_request(20, range(101))]
    _, program = import_traces(write_trace(tmp_path / "a.json", requests + subagents))
    assert [call.new_tokens for call in program.calls] == [64, 64, 64]
    assert program.calls[1].prefix == program.calls[2].prefix
    assert [call.cold_prefix_tokens for call in program.calls] == [0, 128, 0]


def test_compressed_files_are_read_and_other_files_are_counted(tmp_path, capsys):
    (directory := tmp_path / "traces").mkdir()
    first, second = (
        write_trace(tmp_path / name, [build_request(0, range(10))]) for name in ("a.json", "b.json")
    )
    (directory / "a.json.gz").write_bytes(gzip.compress(first.read_bytes()))
    with zipfile.ZipFile(directory / "more.zip", "w") as archive:
        archive.writestr("b.json.xz", lzma.compress(second.read_bytes()))
    (directory / "README.md").write_text("text")
    assert [program.tenant for program in import_traces(directory)] == ["a", "b"]
    assert "1 files skipped" in capsys.readouterr().err


def test_mooncake_requests_form_programs_by_their_block_hashes(tmp_path):
    rows = [
        (1000, 1600, [0, 1, 2, 3]),
        (2000, 1100, [0, 4, 5]),
        (31_000, 2100, [0, 1, 2, 6, 7]),
    ]
    fields = ("timestamp", "input_length", "hash_ids")
    lines = [json.dumps(dict(zip(fields, row, strict=True), output_length=100)) for row in rows]
    (path := tmp_path / "trace.jsonl").write_text("\r\n".join(lines))
    first, second = import_traces(path)
    assert (first.arrival_s, second.arrival_s) == (1, 2)
    assert first.prefix == second.prefix and first.prefix[0].tokens == 512
    delay_s = pytest.approx(29.2, abs=0.1)
    assert describe_calls(first) == [((), None, 0, 1088), (("c0",), "c0", delay_s, 400)]


def write_mooncake_trace(path, prompts, block_tokens, timestamps=None):
    """Each prompt is a list of hash IDs, of which the last covers half a block."""
    path.parent.mkdir(exist_ok=True)
    rows = [
        {
            "timestamp": timestamp,
            "input_length": len(hash_ids) * block_tokens - block_tokens // 2,
            "output_length": 1,
            "hash_ids": hash_ids,
        }
        for timestamp, hash_ids in zip(timestamps or range(len(prompts)), prompts, strict=True)
    ]
    path.write_text("\n".join(map(json.dumps, rows)))
    return path


@pytest.mark.parametrize("block_tokens", [4, 16, 64, 512, 1024])
def test_mooncake_block_size_is_inferred(tmp_path, block_tokens):
    prompts = [[*range(10), *range(100 * i, 100 * i + 30 + i)] for i in range(1, 5)]
    prompts.append([*prompts[0][:-1], *range(900, 910)])
    programs = import_traces(write_mooncake_trace(tmp_path / "t.jsonl", prompts, block_tokens))
    assert [len(program.calls) for program in programs] == [2, 1, 1, 1]
    assert {program.prefix for program in programs} == {programs[0].prefix}
    assert [part.tokens for part in programs[0].prefix] == [10 * block_tokens]


def test_equal_mooncake_blocks_after_different_text_are_not_shared(tmp_path):
    prompts = [[1, 7, 8, 3], [2, 7, 8, 4], [1, 7, 8, 5, 6], [2, 7, 8, 9, 10]]
    programs = import_traces(write_mooncake_trace(tmp_path / "t.jsonl", prompts, 16))
    assert [(program.prefix, len(program.calls)) for program in programs] == [((), 2), ((), 2)]


@pytest.mark.parametrize(
    ("block_tokens", "timestamp", "cause", "options"),
    [
        (100, 2000, "--block-tokens", ["--block-tokens", 100]),
        (16, 2.001, "--timestamp-unit", ["--timestamp-unit", "s"]),
    ],
)
def test_ambiguous_mooncake_trace_needs_an_option(
    tmp_path, capsys, block_tokens, timestamp, cause, options
):
    path = write_mooncake_trace(tmp_path / "t.jsonl", [[*range(9)]], block_tokens, [timestamp])
    assert main(["workload", "import", str(path)]) == 2
    assert cause in capsys.readouterr().err
    [program] = import_traces(path, *options)
    assert program.arrival_s == pytest.approx(2, abs=0.01)


@pytest.mark.parametrize("timestamp", [1_790_000_000, 1_790_000_000_000])
def test_mooncake_trace_with_unix_times_is_an_error(tmp_path, capsys, timestamp):
    path = write_mooncake_trace(tmp_path / "t.jsonl", [[1, 2]], 512, [timestamp])
    assert main(["workload", "import", str(path)]) == 2
    assert "not a Unix time" in capsys.readouterr().err


def write_program(path, tokens, **fields):
    call = {"call_id": "c", "depends_on": [], "parent": None, "delay_s": 0}
    program = {"program_id": "p", "tenant": "t", "arrival_s": 0, **fields}
    program["prefix"] = [{"id": "system", "tokens": tokens}]
    program["calls"] = [call | {"new_tokens": 5, "output_tokens": 5}]
    path.write_text(json.dumps(program))


@pytest.mark.parametrize(
    ("write_file", "program_count"),
    [
        (lambda path, n: write_mooncake_trace(path, [[0, 1, 2, 3], [0, 1, 4, *range(n)]], 16), 2),
        (lambda path, n: write_trace(path, [build_request(0, range(n))]), 1),
        (write_program, 1),
    ],
)
def test_different_files_with_one_name_stay_apart(tmp_path, write_file, program_count):
    for name, size in (("monday", 10), ("tuesday", 20), ("tuesday-copy", 20)):
        (tmp_path / "traces" / name).mkdir(parents=True)
        write_file(tmp_path / "traces" / name / "trace.json", size)
    programs = import_traces(tmp_path / "traces")
    assert len(programs) == 2 * program_count
    assert len({program.prefix[-1].id for program in programs}) == 2


def test_import_keeps_the_engines_of_a_recording(tmp_path, capsys):
    engines = {"cost_model": {"step_overhead_s": 0.05}, "cache_tokens": 9000}
    write_program(tmp_path / "a.jsonl", 10, metadata=engines)
    programs = import_traces(
        tmp_path / "a.jsonl", "--load", 0.5, "--engines", 1, "--duration-s", 50
    )
    metadata = scan_workload(tmp_path / "workload.jsonl").metadata
    assert (metadata.cost_model.step_overhead_s, metadata.cache_tokens) == (0.05, 9000)
    service_s = sum(compute_program_cost(item, metadata).service_s for item in programs)
    assert service_s == pytest.approx(25, rel=0.05)
    write_program(tmp_path / "b.jsonl", 20, metadata={"cache_tokens": 5000})
    assert main(["workload", "import", str(tmp_path / "a.jsonl"), str(tmp_path / "b.jsonl")]) == 2
    assert "different `cost_model`" in capsys.readouterr().err


def test_swing_of_converted_conversations_triples_the_arrival_rate(tmp_path):
    programs = import_traces(write_trace(tmp_path / "a.json", [build_request(0, range(10), 1000)]))
    (path := tmp_path / "programs.jsonl.xz").write_bytes(
        lzma.compress(msgspec.json.encode(programs))
    )
    programs = import_traces(path, "--swing", "--load", 0.1, "--engines", 1)
    phases_s = [program.arrival_s % 2400 for program in programs]
    base_rate = sum(phase_s < 1440 for phase_s in phases_s) / 1440
    peak_rate = sum(1680 <= phase_s < 2160 for phase_s in phases_s) / 480
    assert peak_rate / base_rate == pytest.approx(3, rel=0.1)
    assert scan_workload(tmp_path / "workload.jsonl").metadata.scoring == ScoringWindow(
        2400, 7200, 30_000
    )


def test_load_repeats_conversations_that_share_only_their_tools(tmp_path):
    path = write_trace(tmp_path / "a.json", [build_request(0, range(10), 1000)])
    programs = import_traces(path, "--load", 0.5, "--engines", 2, "--duration-s", 10)
    service_s = sum(compute_program_cost(program).service_s for program in programs)
    assert service_s == pytest.approx(10, rel=0.02)
    assert len({program.prefix[0] for program in programs}) == 1
    assert len({program.prefix[1] for program in programs}) == len(programs)


@pytest.mark.parametrize(
    ("name", "content", "cause"),
    [
        ("a.json", "{", "not a valid trace"),
        ("a.json", '{"id": "a", "block_size": 64, "requests": [{"t": 0}]}', "requests[0]"),
        ("a.json", '{"id": "a", "block_size": 64, "requests": []}', "no request"),
        ("a.tar.xz", "text", "cannot read"),
    ],
)
def test_invalid_trace_is_an_error_and_writes_nothing(tmp_path, capsys, name, content, cause):
    (tmp_path / name).write_text(content)
    assert main(["workload", "import", str(tmp_path / name), "-o", str(tmp_path / "out")]) == 2
    assert cause in capsys.readouterr().err
    assert not (tmp_path / "out").exists()


REQUESTS = st.builds(
    lambda start_s, shared_count, own_id, own_count, output_tokens, stop: build_request(
        start_s, [*range(shared_count), *[own_id] * own_count], output_tokens, stop
    ),
    st.integers(0, 5000),
    st.integers(0, 40),
    st.integers(100, 102),
    st.integers(0, 5),
    st.integers(0, 900),
    st.sampled_from(["tool_use", "tool_use", "end_turn", ""]),
)
SUBAGENTS = st.fixed_dictionaries(
    {"t": st.integers(0, 5000), "type": st.just("subagent"), "requests": st.lists(REQUESTS)}
)


@settings(derandomize=True, deadline=None, database=None, max_examples=100)
@given(REQUESTS, st.lists(REQUESTS | SUBAGENTS, max_size=12))
def test_any_trace_keeps_its_calls_and_fits_the_context_limit(tmp_path_factory, first, entries):
    path = write_trace(tmp_path_factory.mktemp("trace") / "a.json", [first, *entries])
    programs = import_traces(path, "--max-context-tokens", 1500)
    request_count = 1 + sum(len(entry.get("requests", [entry])) for entry in entries)
    assert sum(len(program.calls) for program in programs) == request_count
    for program in programs:
        context_tokens = {}
        for call in program.calls:
            context_tokens[None] = sum(part.tokens for part in program.get_call_prefix(call))
            added_tokens = call.new_tokens + call.output_tokens
            context_tokens[call.call_id] = context_tokens[call.parent] + added_tokens
        assert max(context_tokens.values()) <= 1500
