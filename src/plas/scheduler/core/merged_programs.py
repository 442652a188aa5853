"""Serves a program whose parts in several models a migration has merged.

Two parts can have had the same call ID, and a part can have been deleted before the others.
"""

from typing import TypeVar

from msgspec.structs import replace

from plas.protocol.call_keys import DIGEST_BYTES, hash_id, split_bytes
from plas.protocol.calls import CancelCall, GetCall, GetPrompt, Submit
from plas.protocol.models import find_model
from plas.scheduler.core.call_index import get_call_digest
from plas.scheduler.core.submission import RequestError, list_calls_with_id
from plas.scheduler.pools.registry import ModelPools
from plas.scheduler.state.entities import Program
from plas.scheduler.state.records import CallRecord, CallSummary

CallRequest = Submit | GetCall | CancelCall | GetPrompt
R = TypeVar("R", bound=CallRequest)


def hash_deleted_model(model: str, has_call_ids: bool) -> bytes:
    """Return an entry of `deleted_part_hashes`. A tombstone of release 0.3.0 lacks call IDs."""
    return hash_id(f"\x04{has_call_ids:d}{model}")


def hash_deleted_call(call_id: str, name: str) -> bytes:
    """Return the entry that release 0.4.0 has stored for a call that was submitted under `name`."""
    return hash_id(f"\x02{hash_id(name).hex()}\x02{call_id}")


def resolve_call_ids(pools: ModelPools, program: Program, request: R) -> R:
    """Return `request` with the stored IDs of the calls that it names. Raises `RequestError`."""
    if program.record.deleted_part_hashes:
        _check_deleted_parts(pools, program, request)
    if len(program.members) < 2:
        return request
    name = request.model_name

    def select_id(call_id: str, name: str = name) -> str:
        calls = _select_calls(pools, program, list_calls_with_id(program, call_id), name)
        return calls[0].call_id if calls else call_id

    calls = list_calls_with_id(program, request.call_id)
    if isinstance(request, Submit):
        hashes = request.body_hash, request.body_mac
        equal_calls = [call for call in calls if (call.body_hash, call.body_mac) == hashes]
        calls = _select_calls(pools, program, equal_calls or calls, name)
        request = replace(
            request,
            parent=request.parent and select_id(request.parent, request.parent_model or name),
            depends_on=tuple(map(select_id, request.depends_on)),
            call_digest=get_call_digest(request),
        )
    else:
        calls = _select_calls(pools, program, calls, name)
        if len(calls) > 1 and not isinstance(request, GetPrompt):  # A host sends the stored ID.
            raise RequestError(
                "model_required",
                f"the models {[call.model for call in calls]} each have a call "
                f"{request.call_id!r} of program {program.program_id!r}; name one in the query "
                "parameter `model`",
            )
    return replace(request, call_id=calls[0].call_id) if calls else request


def _select_calls(
    pools: ModelPools, program: Program, calls: list[CallRecord | CallSummary], name: str
) -> list[CallRecord | CallSummary]:
    """Return the one of `calls` that `name` selects, or else all of them."""
    if len(calls) < 2 or not name:
        return calls
    models = (name, program.record.alias_models.get(name), *_list_named_models(pools, name))
    selected = [call for call in calls if call.model_name_hash == hash_id(name)]
    selected += (call for model in models for call in calls if call.model == model)
    return selected[:1] or calls


def _list_named_models(pools: ModelPools, name: str) -> list[str]:
    """Return the model that `name` selects now, and then those that it has selected before."""
    tables = (pools.table.models, *reversed(pools.table.replaced_models)) if pools.table else ()
    indexes = ((models, find_model(models, name)) for models in tables)
    return [models[index].name for models, index in indexes if index is not None]


def _check_deleted_parts(pools: ModelPools, program: Program, request: CallRequest) -> None:
    """A deleted call must neither run again, nor be mistaken for another model's with its ID."""
    hashes = set(split_bytes(program.record.deleted_part_hashes, DIGEST_BYTES))
    references = [(request.call_id, request.model_name)]
    if isinstance(request, Submit) and not list_calls_with_id(program, request.call_id):
        references += ((call_id, request.model_name) for call_id in request.depends_on)
        if request.parent:
            references.append((request.parent, request.parent_model or request.model_name))
    for call_id, name in references:
        models = own_models = {name, program.record.alias_models.get(name, name)}
        if name and name not in program.record.alias_models and pools.get_served(name) is None:
            models = {name, *_list_named_models(pools, name)}  # A tombstone has no aliases.
        had_id = hash_id(call_id) in hashes
        lacks_ids = any(hash_deleted_model(model, False) in hashes for model in models)
        if calls := list_calls_with_id(program, call_id):
            has_ids = any(hash_deleted_model(model, True) in hashes for model in models)
            is_foreign = own_models.isdisjoint(call.model for call in calls)
            is_deleted = (lacks_ids or (has_ids and had_id)) and is_foreign
            is_deleted |= bool(name) and hash_deleted_call(call_id, name) in hashes
            is_deleted &= all(call.model_name_hash != hash_id(name) for call in calls)
        elif call_id != request.call_id:
            continue  # The admission reports an unknown dependency.
        elif isinstance(request, Submit) and (request.is_inferred or request.is_indexed):
            is_deleted = request.is_indexed  # The call index has the calls of an inferred part.
        else:
            is_deleted = had_id or lacks_ids
        if is_deleted:
            message = f"call {call_id!r} belongs to a deleted part of {program.program_id!r}"
            raise RequestError("program_deleted", message)
