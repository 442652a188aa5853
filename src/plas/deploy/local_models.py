"""Gives each model of `plas up` its own cells, and each server to the cells of its model."""

import dataclasses
import logging
from collections.abc import Mapping

from msgspec.structs import replace

from plas.deploy.data_directory import CellSize, Identity
from plas.deploy.topology import split_evenly
from plas.protocol.engines import SIMULATED_MODEL
from plas.protocol.routing import choose_shard_count
from plas.runtime.config import ConfigError, ModelSettings

SERVER_SIZE_ERROR = "with --server-url, the number of cells and engines cannot change"

logger = logging.getLogger(__name__)


@dataclasses.dataclass(frozen=True)
class ModelOptions:
    """What the operator has stated, and what the servers report."""

    server_urls: list[str]
    server_model: str | None
    listed_models: Mapping[str, ModelSettings]
    reported_models: Mapping[str, list[str]]
    """By URL, for the servers that have answered."""


def assign_models(
    identity: Identity, options: ModelOptions, is_new: bool
) -> dict[str, ModelSettings]:
    """Update the cells and `server_models` of `identity`, and return the `models` table.

    A directory of an earlier release does not record its model. Its cells keep the name "" until
    the running cluster has reported the stored one.
    """
    cells, options = identity.cell_sizes, _omit_absent_models(identity, options)
    identity.accepts_any_name &= not is_new
    if options.server_urls:
        _check_server_cells(cells)
    previous_names = [
        *dict.fromkeys(c.model for c in cells if c.shard_count and not c.is_model_retired)
    ]
    real_names = {*identity.real_models, *identity.server_models.values()}
    identity.server_models = _select_server_models(identity, options)
    unidentified_urls = [url for url in options.server_urls if url not in identity.server_models]
    names = _list_served_names(identity, options)
    is_unnamed = previous_names == [""]
    if is_unnamed and not (options.server_model or (is_new and names)):
        _size_cells(identity, options)
        _allow_any_name(identity, options.server_urls, unidentified_urls)
        return {}
    is_replacement = is_unnamed or not set(previous_names).intersection(names)
    is_stated = options.server_model or options.listed_models
    is_replaceable = is_stated or previous_names in ([""], [SIMULATED_MODEL])
    is_only_model = len({cell.model for cell in cells}) == 1
    if is_replacement and not (names and is_replaceable):
        _report_missing_models(previous_names, names, options)
        identity.server_models, names = {}, previous_names
    elif is_replacement and is_only_model and cells[0].model not in options.listed_models:
        identity.accepts_any_name = False
        for cell in cells:
            cell.model = names[0]
    if options.server_urls:
        real_names.update(names)
    identity.real_models = sorted(real_names - {SIMULATED_MODEL})
    if not options.server_urls and (misused := [n for n in names if n in identity.real_models]):
        raise ConfigError(
            f"real servers have served the models {misused} of the data directory, and simulated "
            "engines would complete their calls with random text; pass --server-url"
        )
    _add_cells(identity, names, is_new)
    for cell in cells:
        cell.is_model_retired = cell.model not in names
    _size_cells(identity, options)
    models = dict(options.listed_models)
    retired_names = (cell.model for cell in cells if cell.is_model_retired and cell.shard_count)
    models |= dict.fromkeys(retired_names, ModelSettings(retired=True))
    if len(names) == 1 and names[0] not in models:
        _allow_any_name(identity, options.server_urls, unidentified_urls)
    else:
        identity.accepts_any_name = False
    return models


def group_servers(identity: Identity, urls: list[str]) -> dict[str, list[str]]:
    """Return each served model's servers. Those of no known model wait in the first one's host."""
    served_names = [c.model for c in identity.cell_sizes if not c.is_model_retired]
    retired_names = {cell.model for cell in identity.cell_sizes}.difference(served_names)
    urls_by_model: dict[str, list[str]] = {name: [] for name in served_names}
    for url in urls:
        if (name := identity.server_models.get(url)) not in retired_names:
            urls_by_model[name if name in urls_by_model else served_names[0]].append(url)
    return urls_by_model


def check_server_resize(previous: list[CellSize], planned: list[CellSize]) -> None:
    """Raise `ConfigError` if a resize changes the number of engines, which are real servers."""
    if len({sum(cell.target_engine_count for cell in cells) for cells in (previous, planned)}) > 1:
        raise ConfigError(SERVER_SIZE_ERROR)


def _omit_absent_models(identity: Identity, options: ModelOptions) -> ModelOptions:
    """Ignore the table of each model that was both added and retired after a restored backup."""
    stored_names = {cell.model for cell in identity.cell_sizes if cell.shard_count}
    listed = options.listed_models
    names = {name for name, model in listed.items() if model.retired} - stored_names
    if identity.is_restored and "" not in stored_names:  # An unnamed cell can have any of them.
        identity.absent_models = sorted(names)
    names.intersection_update(identity.absent_models)
    models = {name: model for name, model in listed.items() if name not in names}
    return dataclasses.replace(options, listed_models=models)


def _allow_any_name(identity: Identity, urls: list[str], unidentified_urls: list[str]) -> None:
    """Begin to accept any name, unless one can belong to a server that has never answered."""
    identity.accepts_any_name |= len(urls) < 2 or not unidentified_urls
    if not identity.accepts_any_name:
        logger.warning(
            "unknown model names get 404 until the servers %s report their models; "
            "--server-model states that all servers have one model",
            unidentified_urls,
        )


def _check_server_cells(cells: list[CellSize]) -> None:
    names = [cell.model for cell in cells if cell.shard_count]
    if len(set(names)) < len(names):
        raise ConfigError(SERVER_SIZE_ERROR)


def _select_server_models(identity: Identity, options: ModelOptions) -> dict[str, str]:
    """A server that does not answer keeps its model, so that an outage retires none."""
    known_names = {*options.listed_models, *(cell.model for cell in identity.cell_sizes)}
    server_models = {}
    for url in options.server_urls:
        previous_name = identity.server_models.get(url)
        names = options.reported_models.get(url, [])
        preferred_names = [name for name in names if name in known_names] or names
        if options.server_model:
            server_models[url] = options.server_model
        elif names and previous_name not in names:
            server_models[url] = preferred_names[0]
        elif previous_name:
            server_models[url] = previous_name
    return server_models


def _list_served_names(identity: Identity, options: ModelOptions) -> list[str]:
    listed_names = [name for name, model in options.listed_models.items() if not model.retired]
    cells = [cell for cell in identity.cell_sizes if cell.model]
    names = [*identity.server_models.values(), *listed_names]
    if not options.server_urls:
        names = names or [options.server_model or SIMULATED_MODEL]
    elif any(url not in identity.server_models for url in options.server_urls):
        # A server that has never answered can have any of them.
        names += (c.model for c in cells if not c.is_model_retired and c.model != SIMULATED_MODEL)
    else:
        known_names = {*identity.server_models.values(), *(cell.model for cell in cells)}
        if unknown_names := sorted(options.listed_models.keys() - known_names):
            raise ConfigError(
                f"[models] lists {unknown_names}, but the servers report "
                f"{sorted(set(identity.server_models.values()))}; other names go in `aliases`"
            )
    retired_names = options.listed_models.keys() - listed_names
    return [name for name in dict.fromkeys(names) if name not in retired_names]


def _report_missing_models(previous: list[str], names: list[str], options: ModelOptions) -> None:
    message = (
        f"the data directory serves {previous}, but the engines have {names}; to change the "
        "model, name the new one with --server-model or in [models]"
    )
    if not options.server_urls:
        raise ConfigError(message)
    if names:
        logger.warning(message)


def _add_cells(identity: Identity, names: list[str], is_new: bool) -> None:
    """Each new model gets cells like those of the first one that was served until now."""
    cells = identity.cell_sizes
    active_cells = [cell for cell in cells if cell.shard_count]
    first_name = min(active_cells, key=lambda cell: cell.is_model_retired).model
    templates = [cell for cell in active_cells if cell.model == first_name]
    for name in names:
        if all(cell.model != name for cell in active_cells):
            cells += (replace(template, model=name) for template in templates)
            if server_count := [*identity.server_models.values()].count(name):
                cells[-1].shard_count = choose_shard_count(server_count)
    if is_new:
        for index, cell in enumerate(cells):
            _set_engine_count(cell, split_evenly(identity.engines_option, len(cells), index))


def _size_cells(identity: Identity, options: ModelOptions) -> None:
    urls_by_model = group_servers(identity, options.server_urls)
    for cell in identity.cell_sizes:
        if cell.shard_count and (options.server_urls or cell.is_model_retired):
            _set_engine_count(cell, len(urls_by_model.get(cell.model, ())))
            if 0 < cell.target_engine_count < cell.shard_count:
                raise ConfigError(
                    f"model {cell.model!r} has {cell.target_engine_count} servers for "
                    f"{cell.shard_count} shards; lower --shards, with `plas resize` if it has data"
                )
        elif cell.shard_count and not cell.target_engine_count:  # Its model is served again.
            _set_engine_count(cell, cell.shard_count)


def _set_engine_count(cell: CellSize, engine_count: int) -> None:
    """A cell without engines still runs, because it has results."""
    cell.engine_count, cell.target_engine_count = max(1, engine_count), engine_count
