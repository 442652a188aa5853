"""The fleet's models, and the names by which requests select them. See journal/several-models.md.

The table is part of the slot map, so one compare-and-set decides each version for all cells.
"""

from collections.abc import Container, Sequence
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
    """A retired model admits no call."""


class ModelTable(msgspec.Struct, array_like=True, frozen=True):
    version: int = 0
    models: tuple[ModelEntry, ...] = (ModelEntry(),)
    """A model keeps its index for ever, because response IDs contain it."""
    replaced_models: tuple[tuple[ModelEntry, ...], ...] = ()
    """The latest earlier values of `models`, by which a scheduler recognizes a stale file."""
    legacy_model_indexes: dict[int, int] = {}
    """By cell, in a table of release 0.3.0 or 0.4.0. See `SlotMap.needs_migration`."""
    may_have_earlier_calls: bool = True
    """False if the fleet began with store schema 12 or later, so no call needs an old lookup."""

    def list_served_names(self) -> list[str]:
        return [model.name for model in self.models if not model.is_retired]

    def describe_unknown_name(self, name: str) -> str:
        """Return the message of the error `model_not_found`."""
        cause = f"no model or alias matches {name!r}" if name else "the request has no `model`"
        return f"{cause}; the fleet serves {self.list_served_names()}"

    def get_model_name(self, index: int) -> str:
        """Return "" for an unknown `index`, which a client can have supplied."""
        return self.models[index].name if 0 <= index < len(self.models) else ""

    def get_model_index(self, name: str) -> int:
        """A `name` that the table lacks is an earlier one of the first model."""
        return next((index for index, model in enumerate(self.models) if model.name == name), 0)


def find_model(
    models: Sequence[ModelEntry], requested_name: str, variants: Sequence[Container[str]] = ()
) -> int | None:
    """Return the index of the model that has the name, exactly that alias, or that variant.

    Otherwise the longest matching glob decides. `variants` has the indexes of `models`. Among
    models with the variant, one without an alias is last, because a rollout has moved those.
    """
    served = {index: model for index, model in enumerate(models) if not model.is_retired}
    for index, model in served.items():
        if model.name == requested_name:
            return index
        if model.accepts_any_name:
            return None if any(other.name == requested_name for other in models) else index
    if not requested_name and len(served) == 1:
        return min(served)
    matches = [
        (0 if alias == requested_name else 2, -len(alias), index)
        for index, model in served.items()
        for alias in model.aliases
        if fnmatchcase(requested_name, alias)
    ]
    matches += (
        (1, int(not served[index].aliases), index)
        for index, names in enumerate(variants)
        if index in served and requested_name in names
    )
    return min(matches)[-1] if matches else None
