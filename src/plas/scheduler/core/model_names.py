"""Records and compares the model names under which a program's part has acknowledged its calls."""

from plas.protocol.call_keys import hash_id
from plas.protocol.calls import CallMatch, FindCall, Submit
from plas.protocol.models import ModelTable, NameMatch, find_model
from plas.scheduler.core.state import OpenCall, Program
from plas.scheduler.core.submission import (
    UNRECORDED_MODEL_NAME,
    find_call,
    has_recorded_model_names,
    has_used_model_name,
)
from plas.scheduler.core.tombstones import MAX_RESUBMISSION_COUNT, Tombstone, hash_call_name

MAX_MODEL_NAME_COUNT = 64


class LivePart:
    """A part that is not deleted. The empty name stands for a request without `model`."""

    def __init__(self, program: Program) -> None:
        self._program = program

    def has_call(self, call_id: str) -> bool:
        return call_id in self._program.history or call_id in self._program.open_calls

    def has_recorded_names(self) -> bool:
        return has_recorded_model_names(self._program)

    def has_name(self, name: str) -> bool:
        return name in self._program.model_names

    def has_call_name(self, call_id: str, name: str) -> bool | None:
        """Return whether the call was acknowledged under `name`, or None if that is unrecorded."""
        call, resubmissions = find_call(self._program, call_id), self._program.resubmission_hashes
        assert call is not None
        first_hash = (call.record if isinstance(call, OpenCall) else call).model_name_hash
        name_hash = hash_id(name)
        if name_hash == first_hash or hash_call_name(call_id, name_hash) in resubmissions:
            return True
        return False if first_hash and len(resubmissions) < MAX_RESUBMISSION_COUNT else None


def read_part(program: Program) -> LivePart | Tombstone:
    return Tombstone(program.deleted_id_hashes) if program.is_deleted else LivePart(program)


def may_have_used_name(part: LivePart | Tombstone, name: str) -> bool:
    return not name or part.has_name(name) or not part.has_recorded_names()


def match_call(part: LivePart | Tombstone, call_id: str, name: str) -> NameMatch:
    if not part.has_call(call_id):
        return NameMatch.NO_CALL
    if has_name := part.has_call_name(call_id, name):
        return NameMatch.CALL
    if has_name is None and (part.has_name(name) or not part.has_recorded_names()):
        return NameMatch.UNRECORDED
    return NameMatch.PART if may_have_used_name(part, name) else NameMatch.UNUSED


def continues_alias(table: ModelTable, model_index: int, program: Program, alias: str) -> bool:
    """Return whether this part, whose calls omit `model`, can continue a retired part's `alias`."""
    if program.model_names != ("",) or find_model(table.models, alias) != model_index:
        return False
    return any(table.models[step.model_index].is_retired for step in table.build_route(alias))


def build_call_match(
    table: ModelTable | None, model_index: int, program: Program, request: FindCall
) -> CallMatch:
    part, name = read_part(program), request.model_name
    match = match_call(part, request.call_id, name)
    is_used = may_have_used_name(part, name)
    if table is not None and continues_alias(table, model_index, program, name):
        is_used, match = True, NameMatch.PART if match == NameMatch.UNUSED else match
    if request.is_successor and not part.has_name(name) and match != NameMatch.CALL:
        match = min(match, NameMatch.UNUSED)
    return CallMatch(
        request.request_id,
        match,
        may_have_used_name=is_used,
        is_deleted=program.is_deleted,
        lacks_call_ids=program.is_deleted and not program.deleted_id_hashes,
    )


def adds_model_name(table: ModelTable | None, program: Program, request: Submit) -> bool:
    """Return whether `request` has a present name of this model that `program` can still record."""
    step = request.route_step
    if table is None or step is None or step.table_version != table.version:
        return False
    is_new_name = not has_used_model_name(program, step.requested_name)
    return is_new_name and len(program.model_names) < MAX_MODEL_NAME_COUNT


def find_resubmission_hash(program: Program, request: Submit) -> bytes:
    """Return the entry that `request` adds to `program.resubmission_hashes`, or else b""."""
    step = request.route_step
    if step is None or len(program.resubmission_hashes) >= MAX_RESUBMISSION_COUNT:
        return b""
    if match_call(LivePart(program), request.call_id, step.requested_name) > NameMatch.PART:
        return b""
    return hash_call_name(request.call_id, hash_id(step.requested_name))


def record_model_name(program: Program, request: Submit) -> None:
    """Keep `program` in this model for the requested name, before it counts the admitted call.

    A program without names had a call while the fleet accepted any name, and keeps it for all.
    """
    step, names = request.route_step, program.model_names
    if step is None:
        program.model_names = ()
    elif step.requested_name not in names:
        if program.call_count and not names:
            names = (UNRECORDED_MODEL_NAME,)
        program.model_names = (*names, step.requested_name)
