"""Which call a request selects in a program that a migration has merged."""

import pytest

from plas.protocol.call_keys import hash_id
from plas.protocol.calls import GetCall, Submit
from plas.protocol.models import ModelEntry, ModelTable
from plas.protocol.sampling import Sampling
from plas.scheduler.core.merged_programs import hash_deleted_model, resolve_call_ids
from plas.scheduler.core.submission import RequestError, build_duplicate_id, find_submitted_call
from plas.scheduler.state.commits import encode_record
from plas.scheduler.state.entities import PoolMember, create_program
from plas.scheduler.state.records import CallSummary
from tests.scheduler.shard_harness import Harness

SMALL = ModelEntry("small", ("side",), False)
BEFORE_ROLLOUT = (ModelEntry("old", ("main",), False), SMALL)
AFTER_ROLLOUT = (ModelEntry("old", (), False, True), SMALL, ModelEntry("new", ("main",), False))
BODY_HASHES = {"old": 1, "small": 2, "new": 3}


@pytest.fixture
def pools():
    harness = Harness(spec_fields={"model": "old"})
    harness.shard.apply_model_table(ModelTable(2, AFTER_ROLLOUT, (BEFORE_ROLLOUT,)), harness.now)
    return harness.shard.pools


def build_program(models, deleted_part_hashes=b""):
    """Each of `models` has a call `c0` of release 0.3.0, which stored no name."""
    program = create_program("t\0p", "t", "p", 0.0)
    program.record.deleted_part_hashes = deleted_part_hashes
    for index, model in enumerate(models):
        call_id = build_duplicate_id("c0", model) if index else "c0"
        fields = (BODY_HASHES[model], 0, None, False, b"", b"", 0, (0, 0, 0))
        summary = CallSummary(call_id, index + 1, "completed", *fields, model=model)
        program.history[call_id] = encode_record(summary)
        program.members[model] = PoolMember("t", "p", model)
    return program


def build_submit(call_id, name, body_hash=0, **fields):
    ids = (0, 0, "t", "p", call_id)
    return Submit(*ids, body_hash, b"", b"", Sampling(1), model_name=name, **fields)


def test_moved_alias_selects_the_duplicate_in_its_former_model(pools):
    program = build_program(["small", "old"])
    program.record.alias_models["main"] = "new"
    request = resolve_call_ids(pools, program, GetCall(0, 0, "t", "p", "c0", model_name="main"))
    assert request.call_id == build_duplicate_id("c0", "old")


def test_resubmission_can_be_compared_with_every_duplicate(pools):
    program = build_program(["new", "old"])
    with pytest.raises(RequestError) as error:
        find_submitted_call(program, resolve_call_ids(pools, program, build_submit("c0", "main")))
    [duplicate] = error.value.build_reply(0).stored_call.duplicates
    request = resolve_call_ids(pools, program, build_submit("c0", "main", duplicate.body_hash))
    assert find_submitted_call(program, request).model == "old"


@pytest.mark.parametrize("has_ids", [False, True])
@pytest.mark.parametrize("name", ["old", "main"])
def test_deleted_call_neither_runs_again_nor_is_replaced_by_a_duplicate(pools, name, has_ids):
    id_hashes = hash_id("c0") + hash_id("c1") if has_ids else b""
    program = build_program(["small"], hash_deleted_model("old", has_ids) + id_hashes)
    for request in (
        GetCall(0, 0, "t", "p", "c0", model_name=name),
        build_submit("c1", name),
        build_submit("child", "small", parent="c0", parent_model=name),
    ):
        with pytest.raises(RequestError, match="deleted part"):
            resolve_call_ids(pools, program, request)
    for request in (
        GetCall(0, 0, "t", "p", "c0", model_name="side"),
        build_submit("child", "new", parent="c0"),
        build_submit("c0", "small", parent="c0", parent_model=name),
    ):
        assert resolve_call_ids(pools, program, request) == request


def test_deleted_call_keeps_an_alias_that_its_program_has_bound_again(pools):
    stored_by_release_4 = bytes.fromhex("405a285471fc4ac9")  # For the call c0 under the name main.
    hashes = hash_deleted_model("old", True) + hash_id("c0") + stored_by_release_4
    program = build_program(["new"], hashes)
    program.record.alias_models["main"] = "new"
    with pytest.raises(RequestError, match="deleted part"):
        resolve_call_ids(pools, program, GetCall(0, 0, "t", "p", "c0", model_name="main"))
    assert resolve_call_ids(pools, program, GetCall(0, 0, "t", "p", "c0", model_name="new"))
