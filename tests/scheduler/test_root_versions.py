"""A finalization changes the keys of new calls, and lets no call ID be admitted under two."""

import pytest
from msgspec.structs import replace

from plas.protocol import calls
from plas.protocol.call_keys import CANONICAL_KEY_VERSION, compute_call_digest
from plas.protocol.moves import Redirect
from plas.protocol.slots import CellEntry, build_initial_map
from tests.scheduler.guarded_shard import fail_over_with_map
from tests.scheduler.test_inferred_programs import submit

FORMER_VERSION = CANONICAL_KEY_VERSION - 1


def set_fleet_version(harness, version):
    fail_over_with_map(harness, replace(build_initial_map([CellEntry(1)]), fleet_version=version))
    harness.host.commands.clear()
    harness.host.attach()


def submit_with_cache_key(harness, cache_key):
    digest = compute_call_digest("c", cache_key)
    fields = {"alias": b"session", "is_session_alias": True, "retry_key": b""}
    fields |= {"call_digest": digest if cache_key else b""}
    return submit(harness, f"session~plas-{digest.hex()}", "c", ends_program=True, **fields)


def test_no_call_is_admitted_under_a_former_root_after_a_lookup_there(harness):
    def look_up_call(call_id):
        return submit(harness, "p", call_id, is_lookup=True, root_version=CANONICAL_KEY_VERSION)

    set_fleet_version(harness, FORMER_VERSION)
    assert isinstance(look_up_call("early"), Redirect)
    assert isinstance(submit(harness, "p", "early", root_version=FORMER_VERSION), calls.Admitted)
    set_fleet_version(harness, CANONICAL_KEY_VERSION)
    assert isinstance(look_up_call("early"), calls.Admitted)
    assert isinstance(submit(harness, "p", "early", root_version=FORMER_VERSION), calls.Admitted)
    assert look_up_call("late").code == "call_not_found"
    assert submit(harness, "p", "late", root_version=FORMER_VERSION).code == "root_outdated"


@pytest.mark.parametrize("version", [FORMER_VERSION, CANONICAL_KEY_VERSION])
def test_key_in_a_session_omits_the_cache_key_only_after_the_finalization(harness, version):
    set_fleet_version(harness, version)
    program_id = submit_with_cache_key(harness, "a").program_id
    [program] = harness.shard.programs.live.values()
    stored_key = "a" if version == FORMER_VERSION else None
    assert program.open_calls["c"].record.digest == compute_call_digest("c", stored_key)
    harness.host.complete_next()
    set_fleet_version(harness, CANONICAL_KEY_VERSION)
    for cache_key in ["a"] if version == FORMER_VERSION else ["a", "b", None]:
        reply = submit_with_cache_key(harness, cache_key)
        assert (reply.program_id, reply.call.status) == (program_id, "completed")


def test_generated_id_that_is_absent_under_a_former_root_is_not_taken_for_expired(harness):
    """A gateway that has just started can still have the former version."""
    set_fleet_version(harness, CANONICAL_KEY_VERSION)
    call_id, fields = "plas-" + "0" * 20, {"request_hash": b"hash", "retry_key": b""}
    replies = [
        submit(harness, "p", call_id, root_version=version, **fields)
        for version in (FORMER_VERSION, CANONICAL_KEY_VERSION)
    ]
    assert [reply.code for reply in replies] == ["root_outdated", "program_deleted"]
