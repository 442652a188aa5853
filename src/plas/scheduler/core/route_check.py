"""Decides whether a shard's model is the one for a new call. No other code admits by model."""

from plas.protocol.calls import NameFilteredRequest, ProgramRequest, SearchRequest, Submit
from plas.protocol.models import ModelTable, NameMatch, RouteMode, RouteObstacle
from plas.scheduler.core.model_names import (
    MAX_MODEL_NAME_COUNT,
    continues_alias,
    match_call,
    may_have_used_name,
    read_part,
)
from plas.scheduler.core.state import Program
from plas.scheduler.core.submission import UNRECORDED_MODEL_NAME, RequestError, has_used_model_name


def check_search(
    table: ModelTable | None, model_index: int, program: Program, request: ProgramRequest
) -> None:
    """Raise `RequestError` if the gateway can have omitted a model, or asked the wrong one."""
    version = request.table_version if isinstance(request, SearchRequest) else None
    if version is not None and table and version < table.version and table.needs_routes():
        raise _build_table_error()
    name = request.required_model_name if isinstance(request, NameFilteredRequest) else ""
    if name and table is not None and not table.has_model(name):
        is_used = may_have_used_name(read_part(program), name)
        if not (is_used or continues_alias(table, model_index, program, name)):
            raise _build_unused_name_error(program, name)
    elif name and program.call_count and name not in program.model_names:
        names = (item for item in program.model_names if item != UNRECORDED_MODEL_NAME)
        first_name = next(names, "")
        if not (first_name or program.is_deleted):
            raise RequestError(
                "model_required",
                f"program {request.program_id!r} has a part outside the model {name!r} without "
                "a model name; omit the query parameter `model`, or name that part's model",
            )
        raise _build_unused_name_error(program, name)


def check_call_name(table: ModelTable | None, program: Program, request: Submit) -> None:
    """Raise `other_model` if this part has the call ID of `request` under other names only.

    Another model can have the call itself. If none does, the route returns to this one.
    """
    step = request.route_step
    if table is None or step is None or step.mode != RouteMode.JOIN:
        return
    if step.is_second_pass or program.is_inferred:
        return
    if match_call(read_part(program), request.call_id, step.requested_name) == NameMatch.PART:
        if step.table_version != table.version:
            raise _build_table_error()
        raise _build_model_error(RouteObstacle.CALL_POSSIBLY_DELETED)  # No step may admit it.


def check_deleted_program(table: ModelTable | None, program: Program, request: Submit) -> None:
    """Raise `other_model` if a later step of the route can have the call, or its program."""
    step = request.route_step
    if step is None:
        return
    if step.mode == RouteMode.CREATE and step.obstacle != RouteObstacle.CALL_POSSIBLY_DELETED:
        return  # Only that obstacle adds a second pass after this step.
    check_call_name(table, program, request)
    if match_call(read_part(program), request.call_id, step.requested_name) >= NameMatch.PART:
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
