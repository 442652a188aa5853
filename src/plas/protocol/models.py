"""The fleet's models, and the names by which requests select them. See journal/several-models.md.

The table is part of the slot map, so one compare-and-set decides each version for all cells.
"""

from collections.abc import Sequence
from enum import IntEnum
from fnmatch import fnmatchcase

import msgspec


class ModelEntry(msgspec.Struct, array_like=True, frozen=True):
    name: str = ""
    """Empty until the configuration or the fleet's first engine names the model."""
    aliases: tuple[str, ...] = ()
    """Glob patterns of other names."""
    accepts_any_name: bool = True
    """True for the only model of a fleet whose configuration does not list it."""
    is_retired: bool = False
    """A retired model keeps its results, and admits no call."""


class RouteMode(IntEnum):
    """What a shard can do with a call. Each mode includes the lower ones."""

    JOIN = 0  # Answer the resubmission of a call that it has admitted.
    CONTINUE = 1  # Admit the call to a program that has already used the requested name.
    CREATE = 2  # Admit the call to any program, or to a new one.


class RouteObstacle(IntEnum):
    """Why a model that has the program has declined a call. Each value overrides the lower ones.

    After any of them, a later step of the route admits the call only to an existing program.
    """

    NONE = 0
    UNKNOWN_DEPENDENCY = 1
    PROGRAM_FINISHED = 2
    PROGRAM_DELETED = 3
    CALL_POSSIBLY_DELETED = 4  # The tombstone has no call IDs, so no step admits the call.


class NameMatch(IntEnum):
    """How closely a model name selects the call that one part of a program has for a call ID."""

    NO_CALL = 0
    UNUSED = 1  # No call of the part has used the name.
    PART = 2  # Only other calls of the part have used the name.
    UNRECORDED = 3  # The call can have used the name, but only its part's names are recorded.
    CALL = 4  # The call was acknowledged under the name.


class RouteStep(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """One attempt to submit a call to the shards of a model."""

    model_index: int
    mode: RouteMode
    requested_name: str
    table_version: int
    """A shard admits and declines calls only under its own version, so that two gateways with
    different versions cannot run one call in two models."""
    obstacle: RouteObstacle = RouteObstacle.NONE
    """The highest one of the earlier steps."""
    is_second_pass: bool = False
    """The route returns to a model that admits nothing, because no other has the call ID."""


class ModelTable(msgspec.Struct, array_like=True, frozen=True):
    version: int = 0
    models: tuple[ModelEntry, ...] = (ModelEntry(),)
    """A model keeps its index, which selects its range of slots."""
    former_models: tuple[tuple[ModelEntry, ...], ...] = ()
    """The earlier values of `models`, oldest first. Programs that began under them remain."""
    model_indexes: dict[int, int] = {}
    """By cell. The other cells serve the first model."""
    may_have_earlier_calls: bool = True
    """False if the fleet began with store schema 12 or later, so no call needs an old lookup."""

    def get_model_index(self, cell: int) -> int:
        return self.model_indexes.get(cell, 0)

    def get_cell_model(self, cell: int) -> ModelEntry:
        return self.models[self.get_model_index(cell)]

    def list_served_names(self) -> list[str]:
        return [model.name for model in self.models if not model.is_retired]

    def has_model(self, name: str) -> bool:
        """Return whether `name` is that of a served or retired model, and so not only an alias."""
        return any(model.name == name for model in self.models)

    def needs_routes(self) -> bool:
        """Return whether the name in a request matters."""
        return len(self.models) > 1 or not self.models[0].accepts_any_name

    def build_route(self, requested_name: str) -> list[RouteStep]:
        """Return the steps that a call tries in order. An empty name stands for none.

        A name that has always meant one model takes one step. Otherwise the call ID is looked up
        in each model that the name has meant, before a program of any of them can admit the call.
        """
        target = find_model(self.models, requested_name)
        modes = self._find_former_models(requested_name)
        if target is not None:
            modes.pop(target, None)
            modes[target] = RouteMode.CREATE
        admitting_steps = [step for step in modes.items() if step[1] != RouteMode.JOIN]
        steps = [(index, RouteMode.JOIN) for index in modes]
        if admitting_steps:
            steps.remove((admitting_steps[0][0], RouteMode.JOIN))
        return [RouteStep(*step, requested_name, self.version) for step in steps + admitting_steps]

    def _find_former_models(self, requested_name: str) -> dict[int, RouteMode]:
        """Return the models that can have a program for `requested_name`, by their indexes."""
        if not requested_name:
            return {
                index: RouteMode.JOIN if model.is_retired else RouteMode.CONTINUE
                for index, model in enumerate(self.models)
            }
        modes: dict[int, RouteMode] = {}
        names = {model.name for model in self.models}
        for models in self.former_models:
            if (index := find_model(models, requested_name)) is None:
                continue
            former, current = models[index], self.models[index]
            is_served = current.name == former.name and not current.is_retired
            # A model that accepted any name has not recorded which names its programs have used.
            is_reassigned = former.accepts_any_name and requested_name in names - {former.name}
            mode = RouteMode.CONTINUE if is_served and not is_reassigned else RouteMode.JOIN
            modes[index] = max(mode, modes.get(index, mode))
        return modes


def find_model(models: Sequence[ModelEntry], requested_name: str) -> int | None:
    """Return the index of the model with that name, or else with the longest matching alias."""
    served = {index: model for index, model in enumerate(models) if not model.is_retired}
    for index, model in served.items():
        if model.name == requested_name:
            return index
        if model.accepts_any_name:
            return None if any(other.name == requested_name for other in models) else index
    if not requested_name and len(served) == 1:
        return min(served)
    matches = [
        (alias != requested_name, -len(alias), index)
        for index, model in served.items()
        for alias in model.aliases
        if fnmatchcase(requested_name, alias)
    ]
    return min(matches)[-1] if matches else None
