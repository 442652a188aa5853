"""Decides whether a shard's model is the one for a new call. No other code admits by model."""

from plas.protocol.calls import Submit
from plas.protocol.models import ModelTable, RouteMode
from plas.scheduler.core.state import Program
from plas.scheduler.core.submission import RequestError, has_used_model_name

MAX_MODEL_NAME_COUNT = 64


def check_route(table: ModelTable | None, program: Program, request: Submit) -> None:
    """Raise `RequestError` unless the route of `request` lets `program` admit it."""
    step = request.route_step
    if table is None or (step is None and not table.needs_routes()):
        return
    if step is None or step.table_version != table.version:
        raise RequestError("other_model_table", "the gateway has another model table")
    name, names = step.requested_name, program.model_names
    if step.mode == RouteMode.CONTINUE and request.is_inferred and not program.expects_calls():
        raise RequestError("program_finished", "a successor can have used the model")
    is_pinned = program.call_count > 0 and has_used_model_name(program, name)
    if step.mode < (RouteMode.CONTINUE if is_pinned else RouteMode.CREATE):
        raise RequestError("other_model", "the call belongs to another model")
    if not is_pinned and len(names) >= MAX_MODEL_NAME_COUNT:
        raise RequestError(
            "program_too_large",
            f"program {program.program_id!r} has used {len(names)} names for one model, and the "
            f"limit is {MAX_MODEL_NAME_COUNT}",
        )


def record_model_name(program: Program, request: Submit) -> None:
    """Keep `program` in this model for the requested name, before it counts the admitted call.

    A program without names had a call while the fleet accepted any name, and keeps it for all.
    """
    step, names = request.route_step, program.model_names
    if step is None:
        program.model_names = ()
    elif (names or not program.call_count) and step.requested_name not in names:
        program.model_names = (*names, step.requested_name)
