"""Takes a call through the steps of its route, until a shard of some model accepts it."""

from functools import lru_cache

from msgspec.structs import replace

from plas.gateway.errors import convert_error
from plas.gateway.http.exchange import HttpError
from plas.protocol.calls import Error, ErrorCode
from plas.protocol.models import ModelTable, RouteMode, RouteObstacle, RouteStep, find_model

MAX_CACHED_ROUTE_COUNT = 1024
ROUTE_ERROR_CODES: tuple[ErrorCode, ...] = ("other_model", "other_model_table")
DELETED_ERROR = Error(0, "program_deleted", "the program was deleted")
_OBSTACLE_ERRORS = {
    RouteObstacle.UNKNOWN_DEPENDENCY: Error(
        0, "unknown_dependency", "no model has admitted all dependencies of the call"
    ),
    RouteObstacle.PROGRAM_FINISHED: Error(
        0, "program_finished", "the program is finished and takes no new call"
    ),
    RouteObstacle.PROGRAM_DELETED: DELETED_ERROR,
    RouteObstacle.CALL_POSSIBLY_DELETED: DELETED_ERROR,
}


class ModelRoutes:
    """The routes of one version of the model table. A step of None selects the only model."""

    def __init__(self, table: ModelTable) -> None:
        self.table = table
        self._needs_routes = table.needs_routes()
        self._get_route = lru_cache(MAX_CACHED_ROUTE_COUNT)(table.build_route)
        self._successor_indexes: dict[str, set[int]] = {}
        """By name, the models that took a model's calls while it was retired."""
        for models in table.former_models:
            for model in models:
                if model.is_retired and (index := find_model(models, model.name)) is not None:
                    self._successor_indexes.setdefault(model.name, set()).add(index)

    def select_first_step(
        self, requested_name: str, min_mode: RouteMode = RouteMode.JOIN, is_explicit: bool = False
    ) -> RouteStep | None:
        """Skip the steps below `min_mode`, which the caller knows to have no effect.

        With `is_explicit`, a retired model is never skipped: the program can have ended there.
        """
        if not self._needs_routes:
            return None
        for step in self._get_route(requested_name):
            is_retired = self.table.models[step.model_index].is_retired
            if step.mode >= min_mode or (is_explicit and is_retired):
                return step
        raise self.build_unknown_model_error(requested_name)

    def select_next_step(
        self,
        requested_name: str,
        step: RouteStep | None,
        code: ErrorCode,
        obstacle: RouteObstacle = RouteObstacle.NONE,
    ) -> RouteStep | None:
        """Return the step that follows one of `ROUTE_ERROR_CODES`.

        A shard and a gateway with different tables exchange them, so a restart soon succeeds.
        """
        if code == "other_model_table" or step is None or step.table_version != self.table.version:
            return self.select_first_step(requested_name)
        obstacle = max(obstacle, step.obstacle)
        if remaining_steps := self._list_remaining_steps(step, obstacle):
            return replace(remaining_steps[0], obstacle=obstacle)
        if obstacle:
            raise convert_error(_OBSTACLE_ERRORS[obstacle], time_scale=1.0)
        raise self.build_unknown_model_error(requested_name)

    def is_last_step(self, step: RouteStep | None, obstacle: RouteObstacle) -> bool:
        """`obstacle` is that of the error with which `step` has ended."""
        if step is None or step.table_version != self.table.version:
            return not self._needs_routes
        return not self._list_remaining_steps(step, max(obstacle, step.obstacle))

    def _list_remaining_steps(self, step: RouteStep, obstacle: RouteObstacle) -> list[RouteStep]:
        route = self._get_route(step.requested_name)
        if obstacle == RouteObstacle.CALL_POSSIBLY_DELETED:
            admitting_indexes = {item.model_index for item in route if item.mode != RouteMode.JOIN}
            repeated_steps = (item for item in route if item.model_index not in admitting_indexes)
            route = [*route, *(replace(item, is_second_pass=True) for item in repeated_steps)]
        return route[route.index(replace(step, obstacle=RouteObstacle.NONE)) + 1 :]

    def select_model_index(self, requested_name: str) -> int:
        """Return the model that a new program for `requested_name` gets."""
        if not self._needs_routes:
            return 0
        if (index := find_model(self.table.models, requested_name)) is None:
            raise self.build_unknown_model_error(requested_name)
        return index

    def list_model_indexes(self, requested_name: str) -> list[int]:
        """Return the named model and its successors, the models of an alias, or for "", all."""
        if not self._needs_routes:
            return [0]
        if requested_name in self.table.list_served_names():  # A deletion must not reach others.
            index = self.select_model_index(requested_name)
            return sorted({index, *self._successor_indexes.get(requested_name, ())})
        if route := self._get_route(requested_name):
            return sorted({step.model_index for step in route})
        raise self.build_unknown_model_error(requested_name)

    def list_former_indexes(self, alias: str) -> list[int]:
        """Return the other models that `alias` has selected, except by accepting any name."""
        indexes = {
            index
            for models in self.table.former_models
            if (index := find_model(models, alias)) is not None
            and not models[index].accepts_any_name
        }
        return sorted(indexes - {find_model(self.table.models, alias)})

    def is_successor(self, model_index: int, name: str) -> bool:
        """Return whether `name` belongs to another model than `model_index`, which it reaches."""
        return self.table.models[model_index].name != name and self.table.has_model(name)

    def build_unknown_model_error(self, requested_name: str) -> HttpError:
        cause = (
            f"no model or alias matches {requested_name[:256]!r}"
            if requested_name
            else "the request has no `model`"
        )
        message = f"{cause}; the fleet serves {self.table.list_served_names()}"
        return HttpError(404, "model_not_found", message)
