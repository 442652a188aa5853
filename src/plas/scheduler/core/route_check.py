"""Decides whether a shard's model is the one for a new call. No other code admits by model."""

from plas.protocol.call_keys import DIGEST_BYTES, hash_id, split_bytes
from plas.protocol.calls import GetCall, NameFilteredRequest, ProgramRequest, SearchRequest, Submit
from plas.protocol.models import ModelTable, RouteMode, RouteObstacle, find_model
from plas.scheduler.core.state import OpenCall, Program
from plas.scheduler.core.submission import (
    UNRECORDED_MODEL_NAME,
    RequestError,
    find_call,
    has_used_model_name,
)

MAX_MODEL_NAME_COUNT = 64
# In a tombstone. No call ID has a control character.
_HAS_NAMES_ID = "\x00"
_NAME_ID_PREFIX = "\x01"
_NAMED_CALL_PREFIX = "\x02"


def check_search(
    table: ModelTable | None, model_index: int, program: Program, request: ProgramRequest
) -> None:
    """Raise `RequestError` if the gateway can have omitted a model, or asked the wrong one."""
    version = request.table_version if isinstance(request, SearchRequest) else None
    if version is not None and table and version < table.version and table.needs_routes():
        raise _build_table_error()
    name = request.required_model_name if isinstance(request, NameFilteredRequest) else ""
    if name and table is not None and not table.has_model(name):
        if not _matches_alias(table, model_index, program, name):
            raise _build_unused_name_error(program, name)
    elif name and program.call_count and name not in program.model_names:
        names = (item for item in program.model_names if item != UNRECORDED_MODEL_NAME)
        first_name = next(names, "")
        if not (first_name or program.is_deleted or isinstance(request, GetCall)):
            raise RequestError(
                "model_required",
                f"program {request.program_id!r} has a part outside the model {name!r} without "
                "a model name; omit the query parameter `model`, or name that part's model",
            )
        raise _build_unused_name_error(program, name)


def check_unnamed_call(table: ModelTable | None, program: Program, request: Submit) -> None:
    """Raise `other_model` if `request` names no model, but this part's call of that ID did.

    Another model can have the call itself. If none does, the route returns to this one.
    """
    step = request.route_step
    if table is None or step is None or step.requested_name or step.mode != RouteMode.JOIN:
        return
    if (
        not step.is_second_pass
        and not program.is_inferred
        and _has_named_call(program, request.call_id)
    ):
        if step.table_version != table.version:
            raise _build_table_error()
        raise _build_model_error(RouteObstacle.CALL_POSSIBLY_DELETED)  # No step may admit it.


def build_tombstone(program: Program) -> bytes:
    """Return the `deleted_id_hashes` of an explicit program."""
    ids = [*program.history, *program.open_calls]
    if _has_recorded_names(program):
        ids += (_HAS_NAMES_ID, *(_NAME_ID_PREFIX + name for name in program.model_names))
    if any(program.model_names) and not _has_only_named_calls(program):
        call_ids = (*program.history, *program.open_calls)
        ids += (_NAMED_CALL_PREFIX + item for item in call_ids if _has_named_call(program, item))
    return b"".join(map(hash_id, ids))


def has_deleted_call(program: Program, call_id: str, model_name: str) -> bool:
    hashes = set(split_bytes(program.deleted_id_hashes, DIGEST_BYTES))
    return _has_tombstone_name(hashes, model_name) and hash_id(call_id) in hashes


def check_deleted_program(table: ModelTable | None, program: Program, request: Submit) -> None:
    """Raise `other_model` if a later step of the route can have the call, or its program."""
    step = request.route_step
    if step is None:
        return
    if step.mode == RouteMode.CREATE and step.obstacle != RouteObstacle.CALL_POSSIBLY_DELETED:
        return  # Only that obstacle adds a second pass after this step.
    check_unnamed_call(table, program, request)
    if has_deleted_call(program, request.call_id, step.requested_name):
        return
    if table is not None and step.table_version != table.version:
        raise _build_table_error()
    if program.deleted_id_hashes:
        raise _build_model_error(RouteObstacle.PROGRAM_DELETED)
    raise _build_model_error(RouteObstacle.CALL_POSSIBLY_DELETED)


def continues_retired_part(table: ModelTable | None, program: Program, request: Submit) -> bool:
    """Return whether `program` must remain, because a rollback would return `request` to it."""
    step = request.route_step
    if table is None or step is None or step.table_version != table.version:
        return False
    is_continued = program.call_count > 0 and not (program.is_finished or request.is_inferred)
    return is_continued and table.models[step.model_index].is_retired


def check_route(table: ModelTable | None, program: Program, request: Submit) -> None:
    """Raise `RequestError` unless the route of `request` lets `program` admit it."""
    step = request.route_step
    if table is None or (step is None and not table.needs_routes()):
        return
    if step is None or step.table_version != table.version:
        raise _build_table_error()
    name, names = step.requested_name, program.model_names
    if step.mode == RouteMode.CONTINUE and request.is_inferred and not program.expects_calls():
        raise RequestError("program_finished", "a successor can have used the model")
    is_pinned = program.call_count > 0 and has_used_model_name(program, name)
    if step.mode < (RouteMode.CONTINUE if is_pinned else RouteMode.CREATE):
        is_finished = is_pinned and program.is_finished and not request.is_inferred
        raise _build_model_error(
            RouteObstacle.PROGRAM_FINISHED if is_finished else RouteObstacle.NONE
        )
    if step.obstacle == RouteObstacle.CALL_POSSIBLY_DELETED or (
        step.obstacle and not program.call_count
    ):
        raise _build_model_error(step.obstacle)
    if not name and step.mode == RouteMode.CONTINUE and _lacks_dependency(program, request):
        raise _build_model_error(RouteObstacle.UNKNOWN_DEPENDENCY)
    if name and name not in names and len(names) >= MAX_MODEL_NAME_COUNT:
        raise RequestError(
            "program_too_large",
            f"program {program.program_id!r} has used {len(names)} names for one model, and the "
            f"limit is {MAX_MODEL_NAME_COUNT}",
        )


def adds_model_name(table: ModelTable | None, program: Program, request: Submit) -> bool:
    """Return whether `request` has a present name of this model that `program` can still record."""
    step = request.route_step
    if table is None or step is None or step.table_version != table.version:
        return False
    is_new_name = not has_used_model_name(program, step.requested_name)
    return is_new_name and len(program.model_names) < MAX_MODEL_NAME_COUNT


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


def _matches_alias(table: ModelTable, model_index: int, program: Program, alias: str) -> bool:
    """Return whether this part has used `alias`, or can continue its part in a retired model."""
    if program.is_deleted:
        return _has_tombstone_name(set(split_bytes(program.deleted_id_hashes, DIGEST_BYTES)), alias)
    if program.model_names == ("",) and find_model(table.models, alias) == model_index:
        return any(table.models[step.model_index].is_retired for step in table.build_route(alias))
    return has_used_model_name(program, alias)


def _has_tombstone_name(hashes: set[bytes], name: str) -> bool:
    matches_any_name = not name or hash_id(_HAS_NAMES_ID) not in hashes
    return matches_any_name or hash_id(_NAME_ID_PREFIX + name) in hashes


def _has_recorded_names(program: Program) -> bool:
    return bool(program.model_names) and program.model_names[0] != UNRECORDED_MODEL_NAME


def _has_only_named_calls(program: Program) -> bool:
    return _has_recorded_names(program) and "" not in program.model_names


def _has_named_call(program: Program, call_id: str) -> bool:
    """Return whether the request of this part's call `call_id` is known to have named a model."""
    if (call := find_call(program, call_id)) is not None:
        record = call.record if isinstance(call, OpenCall) else call
        return record.has_model_name or _has_only_named_calls(program)
    hashes = set(split_bytes(program.deleted_id_hashes, DIGEST_BYTES))
    if hash_id(_HAS_NAMES_ID) in hashes and hash_id(_NAME_ID_PREFIX) not in hashes:
        return hash_id(call_id) in hashes
    return hash_id(_NAMED_CALL_PREFIX + call_id) in hashes


def _lacks_dependency(program: Program, request: Submit) -> bool:
    call_ids = filter(None, (request.parent, *request.depends_on))
    return any(item not in program.history and item not in program.open_calls for item in call_ids)


def _build_model_error(obstacle: RouteObstacle) -> RequestError:
    return RequestError("other_model", "the call belongs to another model", obstacle=obstacle)


def _build_unused_name_error(program: Program, name: str) -> RequestError:
    message = f"program {program.program_id!r} has no call for the model {name!r}"
    return RequestError("program_not_found", message)


def _build_table_error() -> RequestError:
    return RequestError("other_model_table", "the gateway has another model table")
