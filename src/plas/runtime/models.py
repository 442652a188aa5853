"""Derives the next version of the model table from the configuration."""

from msgspec.structs import replace

from plas.protocol.models import ModelEntry, ModelTable
from plas.runtime.config import ClusterConfig, ConfigError, ModelSettings

MAX_REPLACED_TABLE_COUNT = 100


def plan_model_table(
    table: ModelTable, config: ClusterConfig, stored_name: str = "", has_served: bool = False
) -> ModelTable:
    """Return the table that `config` states, which is `table` itself if that has applied it.

    `stored_name` is the model that a shard has served before the table has named one. A shard of
    release 0.1.0 `has_served` without storing a name. Raises `ConfigError` if `config` omits a
    model that is not retired.
    """
    previous_models = (
        (ModelEntry(stored_name),) if stored_name and not table.version else table.models
    )
    names = [model.name for model in previous_models]
    configured_names = config.list_model_names() or names[:1]
    is_replaceable = not names[0] or config.model or len(configured_names) == 1
    if len(names) == 1 and names[0] not in configured_names and is_replaceable:
        names = configured_names[:1]
    for name, model in zip(names, previous_models, strict=True):
        if name not in configured_names and not model.is_retired:
            raise ConfigError(
                f"the configuration omits the model {name!r}; to stop serving it, set "
                f"`retired = true` in [models.{name}]. If you have removed it since the "
                "schedulers started, you can send them SIGHUP instead"
            )
    served_names = [
        n for n in configured_names if not config.models.get(n, ModelSettings()).retired
    ]
    accepts_any_name = len(served_names) == 1 and config.accepts_any_model_name
    models = tuple(
        ModelEntry(
            name,
            tuple(config.models.get(name, ModelSettings()).aliases),
            accepts_any_name=accepts_any_name
            and name in served_names
            and name not in config.models,
            is_retired=name not in served_names,
        )
        for name in dict.fromkeys(names + configured_names)
    )
    if models == table.models:
        return table
    replaced_models = table.replaced_models
    if previous_models[0].name and previous_models not in replaced_models:
        replaced_models = (*replaced_models, previous_models)[-MAX_REPLACED_TABLE_COUNT:]
    return replace(
        table,
        version=table.version + 1,
        models=models,
        replaced_models=replaced_models,
        may_have_earlier_calls=table.may_have_earlier_calls if table.version else has_served,
    )


def add_omitted_models(table: ModelTable, config: ClusterConfig, is_retired: bool) -> ClusterConfig:
    """Return `config` with an entry without aliases for each served model that it omits.

    A model cannot accept every name beside other served ones, so it gets all their aliases instead.
    """
    if not config.list_model_names():
        config = replace(config, model=table.models[0].name)
    names = config.list_model_names()
    omitted_names = (name for name in table.list_served_names() if name not in names)
    models = config.models | dict.fromkeys(omitted_names, ModelSettings(retired=is_retired))
    name, *other_names = (name for name in names if name not in config.list_retired_names())
    if config.accepts_any_model_name and not (is_retired or other_names or name in models):
        aliases = [alias for item in table.models if not item.is_retired for alias in item.aliases]
        models[name] = ModelSettings(aliases)
    return replace(config, models=models)


def is_former_config(table: ModelTable, config: ClusterConfig) -> bool:
    """Return whether `config` names the models as an earlier version of `table` did."""
    return any(
        is_config_applied(replace(table, models=models), config) for models in table.replaced_models
    )


def is_config_applied(table: ModelTable, config: ClusterConfig) -> bool:
    """Return whether `table` names its models as `config` does."""
    try:
        return bool(table.version) and plan_model_table(table, config) is table
    except ConfigError:
        return False
