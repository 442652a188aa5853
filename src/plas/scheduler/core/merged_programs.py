"""Serves a program whose parts in several models a migration has merged.

Two parts can have had the same call ID, and a part can have been deleted before the others.
"""

from typing import TypeVar

from msgspec.structs import replace

from plas.protocol.call_keys import DIGEST_BYTES, hash_id, split_bytes
from plas.protocol.calls import CancelCall, GetCall, GetPrompt, Submit
from plas.scheduler.core.call_index import get_call_digest
from plas.scheduler.core.state import OpenCall, Program
from plas.scheduler.core.submission import RequestError, find_call
from plas.scheduler.log.records import DUPLICATE_SEPARATOR, CallRecord, CallSummary
from plas.scheduler.pools.registry import ModelPools

CallRequest = Submit | GetCall | CancelCall | GetPrompt
R = TypeVar("R", bound=CallRequest)


def hash_deleted_model(model: str, has_call_ids: bool) -> bytes:
    """Return an entry of `deleted_part_hashes`. A tombstone of release 0.3.0 lacks call IDs."""
    return hash_id(f"\x04{has_call_ids:d}{model}")


def build_duplicate_id(call_id: str, model: str) -> str:
    return f"{call_id}{DUPLICATE_SEPARATOR}{model}"


def resolve_call_ids(pools: ModelPools, program: Program, request: R) -> R:
    """Return `request` with the stored IDs of the calls that it names. Raises `RequestError`."""
    if program.deleted_part_hashes:
        _check_deleted_parts(pools, program, request)
    if len(program.members) < 2:
        return request
    name = request.model_name

    def select_id(call_id: str, name: str = name) -> str:
        calls = _find_calls(pools, program, call_id, name)
        return calls[0].call_id if calls else call_id

    calls = _find_calls(pools, program, request.call_id, name)
    if isinstance(request, Submit):
        body_mac = request.body_mac
        calls.sort(key=lambda call: call.body_mac != body_mac)
        request = replace(
            request,
            parent=request.parent and select_id(request.parent, request.parent_model or name),
            depends_on=tuple(map(select_id, request.depends_on)),
            call_digest=get_call_digest(request),
        )
    elif len(calls) > 1 and not isinstance(request, GetPrompt):  # A host sends the stored ID.
        raise RequestError(
            "model_required",
            f"the models {[call.model for call in calls]} each have a call {request.call_id!r} of "
            f"program {program.program_id!r}; name one in the query parameter `model`",
        )
    return replace(request, call_id=calls[0].call_id) if calls else request


def _find_calls(
    pools: ModelPools, program: Program, call_id: str, name: str
) -> list[CallRecord | CallSummary]:
    """Return the call with `call_id` that `name` selects, or else all calls with that ID."""
    ids = (call_id, *(build_duplicate_id(call_id, model) for model in program.members))
    found = filter(None, (find_call(program, stored_id) for stored_id in ids))
    calls = [call.record if isinstance(call, OpenCall) else call for call in found]
    if len(calls) < 2 or not name:
        return calls
    pool = pools.resolve_name(name)
    models = (name, program.alias_models.get(name), pool and pool.model)
    selected = [call for call in calls if call.model_name_hash == hash_id(name)]
    selected += (call for model in models for call in calls if call.model == model)
    return selected[:1] or calls


def _check_deleted_parts(pools: ModelPools, program: Program, request: CallRequest) -> None:
    hashes, name = set(split_bytes(program.deleted_part_hashes, DIGEST_BYTES)), request.model_name
    pool = pools.resolve_name(name) if name else None
    models = {name, program.alias_models.get(name) or (pool.model if pool else name)}
    had_id = hash_id(request.call_id) in hashes
    if calls := _find_calls(pools, program, request.call_id, name):
        is_deleted = had_id and models.isdisjoint(call.model for call in calls)
        is_deleted &= any(hash_deleted_model(model, True) in hashes for model in models)
    elif isinstance(request, Submit) and (request.is_inferred or request.is_indexed):
        is_deleted = request.is_indexed  # The call index has the calls of an inferred part.
    else:
        is_deleted = had_id or any(hash_deleted_model(model, False) in hashes for model in models)
    if is_deleted:
        message = f"call {request.call_id!r} belongs to a deleted part of {program.program_id!r}"
        raise RequestError("program_deleted", message)
