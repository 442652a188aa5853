"""Derives the next version of the model table from the configuration."""

from msgspec.structs import replace

from plas.protocol.models import ModelEntry, ModelTable
from plas.protocol.slots import SlotMap, add_model_slots
from plas.runtime.config import ClusterConfig, ConfigError, ModelSettings


def plan_model_table(
    slot_map: SlotMap, config: ClusterConfig, stored_name: str = "", has_served: bool = False
) -> ModelTable:
    """Return the table that `config` states, which equals that of `slot_map` if it is applied.

    `stored_name` is the model that a shard has served before the table has named one. A shard of
    release 0.1.0 `has_served` without storing a name. Raises `ConfigError` if `config` omits a
    model, or gives a cell that has programs to another model.
    """
    table = slot_map.model_table
    previous_models = table.models
    if not table.version and stored_name:
        previous_models = (ModelEntry(stored_name),)
    cells_by_name = config.group_cells_by_model()
    served_count = sum(not config.models.get(n, ModelSettings()).retired for n in cells_by_name)
    accepts_any_name = served_count == 1 and config.accepts_any_model_name
    entries: dict[int, ModelEntry] = {}
    model_indexes = dict(table.model_indexes)
    for name, cells in cells_by_name.items():
        index = _find_model_index(slot_map, name, cells, is_only_model=len(cells_by_name) == 1)
        if index is None:
            index = max(len(previous_models) - 1, *entries, 0) + 1
            model_indexes |= dict.fromkeys(cells, index)
        used_indexes = {table.get_model_index(cell) for cell in cells if cell in slot_map.cells}
        if index in entries or used_indexes - {index}:
            raise ConfigError(
                f"one of the cells {cells} of model {name!r} has the programs of another model; "
                "add a new cell instead"
            )
        settings = config.models.get(name, ModelSettings())
        entries[index] = ModelEntry(
            name or previous_models[0].name,
            tuple(settings.aliases),
            accepts_any_name=accepts_any_name and name not in config.models,
            is_retired=settings.retired,
        )
    for index, model in enumerate(previous_models):
        if index not in entries:
            raise ConfigError(
                f"model {model.name!r} has no cell; keep one for its results, and set "
                f"`retired = true` in [models.{model.name}]"
            )
    models = tuple(entries[index] for index in range(len(entries)))
    if has_served and not previous_models[0].name:
        previous_models = (ModelEntry(models[0].name),)
    former_models = table.former_models
    if previous_models[0].name and previous_models not in (models, *former_models):
        former_models += (previous_models,)
    may_have_earlier_calls = table.may_have_earlier_calls if table.version else has_served
    planned = ModelTable(
        table.version, models, former_models, model_indexes, may_have_earlier_calls
    )
    return table if planned == table else replace(planned, version=table.version + 1)


def _find_model_index(
    slot_map: SlotMap, name: str, cells: list[int], is_only_model: bool
) -> int | None:
    """Return None for a new model. Another name for the cells of a model replaces that model."""
    table = slot_map.model_table
    if is_only_model and len(table.models) == 1:
        return 0
    indexes = [index for index, model in enumerate(table.models) if model.name == name]
    indexes += [table.get_model_index(cell) for cell in cells if cell in slot_map.cells]
    return indexes[0] if indexes else None


def omit_added_models(planned: ModelTable, current: ModelTable) -> ModelTable:
    """Return the part of `planned` that cannot wait for the end of a resize, or else `current`.

    The resize waits for engines of each served model, which a retired or replaced one has lost. An
    alias that moves to an added model keeps its model meanwhile.
    """
    pairs = list(zip(current.models, planned.models, strict=False))
    if all((old.name, old.is_retired) == (new.name, new.is_retired) for old, new in pairs):
        return current
    added_names = {name for m in planned.models[len(pairs) :] for name in (m.name, *m.aliases)}
    models = tuple(
        replace(new, aliases=(*new.aliases, *sorted(added_names.intersection(old.aliases))))
        for old, new in pairs
    )
    return replace(planned, models=models, model_indexes=current.model_indexes)


def is_config_applied(slot_map: SlotMap, config: ClusterConfig) -> bool:
    """Return whether the table of `slot_map` names its models as `config` does."""
    try:
        table = plan_model_table(slot_map, config)
    except ConfigError:
        return False
    return bool(table.models[0].name) and table.models == slot_map.model_table.models


def assign_cells(slot_map: SlotMap, cell_models: dict[int, str]) -> ModelTable:
    """Return the table for a resize to the cells of `cell_models`, which changes no model."""
    table = slot_map.model_table
    indexes = {model.name: index for index, model in enumerate(table.models)}
    names = set(cell_models.values())
    if len(indexes) == len(names) == 1:
        return table
    if names != indexes.keys():
        raise ConfigError(
            f"the fleet has the models {sorted(indexes)}, but the cells with shards have "
            f"{sorted(names)}; a resize keeps a cell for each model, and a reload adds a model"
        )
    for cell, name in cell_models.items():
        if cell in slot_map.cells and table.get_model_index(cell) != indexes[name]:
            raise ConfigError(f"cell {cell} has the programs of another model than {name!r}")
    model_indexes = {cell: indexes[name] for cell, name in cell_models.items()}
    return replace(table, model_indexes=table.model_indexes | model_indexes)


def apply_model_table(slot_map: SlotMap, table: ModelTable, config: ClusterConfig) -> SlotMap:
    """Return the successor of `slot_map` that has `table`, and the cells of its new models.

    No resize can be in progress if `table` adds a model.
    """
    cells, assignment = dict(slot_map.cells), slot_map.assignment
    for index in range(len(slot_map.model_table.models), len(table.models)):
        new_cells = {
            cell: entry
            for cell, entry in config.build_cell_entries().items()
            if table.get_model_index(cell) == index
        }
        assignment = add_model_slots(assignment, slot_map.count_model_slots(), new_cells)
        cells |= new_cells
    version = slot_map.version + 1
    return replace(slot_map, version=version, cells=cells, assignment=assignment, model_table=table)
