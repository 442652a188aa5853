"""The rules by which a migration merges the parts of a program."""

from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from plas.admin.claims import fit_slot_map
from plas.admin.migration.parts import Part, merge_records, order_results, renumber_calls
from plas.protocol.calls import Call, Timing
from plas.protocol.slots import Assignment, CellEntry, build_initial_map
from plas.scheduler.state.records import CallSummary, ProgramRecord, get_client_id

START_UNIX_S = 1_800_000_000


def build_part(model, calls, clock_shift_s=0.0, **fields):
    """Each of `calls` is an ID and a start in seconds. Each call extends the previous one."""
    admitted_at = START_UNIX_S + clock_shift_s
    record = ProgramRecord(admitted_at, len(calls), 10, 10, 0, 0, 0.0, "", False, [], [], **fields)
    part, parent = Part(model, record, [], 1.0), None
    for index, (call_id, start_s) in enumerate(calls, 1):
        summary = CallSummary(
            call_id, index, "completed", 0, 0, parent, True, b"", b"", 0, (1, 0, 9)
        )
        result = Call(call_id, "completed", index, 0, 0, 0, 0, 1, Timing(start_s, elapsed_s=0.01))
        result.created_unix_s = int(START_UNIX_S + start_s)
        part.summaries.append(summary)
        part.results.append(result)
        parent = call_id
    return part


@settings(derandomize=True)
@given(st.lists(st.tuples(st.sampled_from("abc"), st.integers(0, 9)), min_size=1, unique=True))
def test_merged_calls_keep_their_order_and_their_parents(calls):
    calls_by_model = {}
    for position, (model, number) in enumerate(calls):
        calls_by_model.setdefault(model, []).append((f"c{number}", position / 10))
    parts = [build_part(model, items) for model, items in sorted(calls_by_model.items())]
    summaries = [summary for summary, _ in order_results(parts)]
    renumber_calls(parts)
    assert [(item.model, int(get_client_id(item)[1:])) for item in summaries] == calls
    assert sorted(item.index for item in summaries) == list(range(1, len(calls) + 1))
    earlier_models = {}
    for summary in summaries:
        assert summary.call_id not in earlier_models
        assert summary.parent is None or earlier_models[summary.parent] == summary.model
        earlier_models[summary.call_id] = summary.model
    assert merge_records(parts, {}, []).attained_service_us == 10 * len(parts)


def test_order_ignores_the_clock_shift_of_a_takeover():
    parts = [build_part("a", [("a0", 0), ("a1", 8)], 3600), build_part("b", [("b0", 4)])]
    assert [summary.call_id for summary, _ in order_results(parts)] == ["a0", "b0", "a1"]


def test_call_whose_text_was_dropped_cannot_become_a_parent():
    calls = [("c0", 0), ("c1", 1)]
    parts = [build_part("a", calls), build_part("b", calls, dropped_prompt_count=1)]
    renumber_calls(parts)
    assert [call.is_volatile for part in parts for call in part.summaries] == [0, 0, 1, 0]


def test_alias_stays_with_the_first_served_model_that_has_used_it():
    parts = [build_part(model, [("c0", 0)], model_names=("agent", model)) for model in "abc"]
    assert merge_records(parts, {}, ["a"]).alias_models == {"agent": "b"}


def test_recovery_ignores_the_further_slots_of_a_backup_from_before_the_migration():
    initial = build_initial_map([CellEntry(1)] * 2)
    boundaries, shards = initial.assignment.boundaries, initial.assignment.shards
    assignment = Assignment([*boundaries, 2 * boundaries[-1]], [*shards, (2, 0)])
    migrated = replace(initial, version=9)
    fit = fit_slot_map({0: replace(initial, assignment=assignment), 1: migrated}, migrated, [0, 1])
    assert fit.slot_map.assignment == migrated.assignment
