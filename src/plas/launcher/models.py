"""Decides which models `plas up` serves, and which engines each of them gets."""

import dataclasses
import logging
from collections.abc import Mapping

from plas.deploy.data_directory import CellSize, Identity
from plas.launcher.topology import split_evenly
from plas.protocol.engines import SIMULATED_MODEL
from plas.runtime.config import ConfigError, ModelSettings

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
    """Update the models and the engine counts of `identity`, and return the `models` table.

    A directory of release 0.1.0 or 0.2.0 does not record its model. Its `served_models` stays empty
    until the running cluster has reported the stored one.
    """
    identity.accepts_any_name &= not is_new
    previous_names = identity.served_models
    real_names = {*identity.real_models, *identity.server_models.values()}
    identity.server_models = _select_server_models(identity, options)
    unidentified_urls = [url for url in options.server_urls if url not in identity.server_models]
    names = _list_served_names(identity, options)
    if not (previous_names or options.server_model or (is_new and names)):
        _size_cells(identity, options.server_urls)
        _allow_any_name(identity, options.server_urls, unidentified_urls)
        return {}
    known_names = [*previous_names, *identity.retired_models]
    if previous_names and not identity.is_restored:  # A backup can precede a retired model.
        _check_retired_names({*known_names, *names, *identity.server_models.values()}, options)
    if set(previous_names).isdisjoint(names):
        is_stated = options.server_model or options.listed_models
        if not (names and (is_stated or previous_names in ([], [SIMULATED_MODEL]))):
            _report_missing_models(previous_names, names, options)
            identity.server_models, names = {}, previous_names
        elif len(known_names) <= 1 and options.listed_models.keys().isdisjoint(known_names):
            identity.accepts_any_name, known_names = False, []  # It is replaced, and not retired.
    if options.server_urls:
        real_names.update(names)
    identity.real_models = sorted(real_names - {SIMULATED_MODEL})
    if not options.server_urls and (misused := [n for n in names if n in identity.real_models]):
        raise ConfigError(
            f"real servers have served the models {misused} of the data directory, and simulated "
            "engines would complete their calls with random text; pass --server-url"
        )
    all_names = dict.fromkeys((*known_names, *names, *options.listed_models))
    identity.served_models = [name for name in all_names if name in names]
    identity.retired_models = [name for name in all_names if name not in names]
    _size_cells(identity, options.server_urls)
    if len(names) == 1 and names[0] not in options.listed_models:
        _allow_any_name(identity, options.server_urls, unidentified_urls)
    else:
        identity.accepts_any_name = False
    return (
        dict.fromkeys(identity.served_models[1:], ModelSettings())
        | dict(options.listed_models)
        | dict.fromkeys(identity.retired_models, ModelSettings(retired=True))
    )


def group_servers(identity: Identity, urls: list[str]) -> dict[str, list[str]]:
    """Return each served model's servers. Those of no known model wait in the first one's host."""
    served_names = identity.served_models or [""]
    urls_by_model: dict[str, list[str]] = {name: [] for name in served_names}
    for url in urls:
        if (name := identity.server_models.get(url)) not in identity.retired_models:
            urls_by_model[name if name in urls_by_model else served_names[0]].append(url)
    return urls_by_model


def check_server_resize(previous: list[CellSize], planned: list[CellSize]) -> None:
    """Raise `ConfigError` if a resize changes the number of engines, which are real servers."""
    if len({sum(cell.target_engine_count for cell in cells) for cells in (previous, planned)}) > 1:
        raise ConfigError("with --server-url, the number of engines cannot change")


def _allow_any_name(identity: Identity, urls: list[str], unidentified_urls: list[str]) -> None:
    """Begin to accept any name, unless one can belong to a server that has never answered."""
    identity.accepts_any_name |= len(urls) < 2 or not unidentified_urls
    if not identity.accepts_any_name:
        logger.warning(
            "unknown model names get 404 until the servers %s report their models; "
            "--server-model states that all servers have one model",
            unidentified_urls,
        )


def _select_server_models(identity: Identity, options: ModelOptions) -> dict[str, str]:
    """A server that does not answer keeps its model, so that an outage retires none."""
    known_names = {*options.listed_models, *identity.served_models, *identity.retired_models}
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
    names = [*identity.server_models.values(), *listed_names]
    if not options.server_urls:
        names = names or [options.server_model or SIMULATED_MODEL]
    elif any(url not in identity.server_models for url in options.server_urls):
        # A server that has never answered can have any of them.
        names += (name for name in identity.served_models if name != SIMULATED_MODEL)
    else:
        known_names = {*identity.server_models.values(), *identity.served_models}
        if unknown_names := sorted(set(listed_names) - known_names - set(identity.retired_models)):
            raise ConfigError(
                f"[models] lists {unknown_names}, but the servers report "
                f"{sorted(set(identity.server_models.values()))}; other names go in `aliases`"
            )
    retired_names = options.listed_models.keys() - listed_names
    return [name for name in dict.fromkeys(names) if name not in retired_names]


def _check_retired_names(known_names: set[str], options: ModelOptions) -> None:
    if unknown_names := sorted(options.listed_models.keys() - known_names):
        raise ConfigError(f"[models] retires {unknown_names}, which the cluster has never served")


def _report_missing_models(previous: list[str], names: list[str], options: ModelOptions) -> None:
    message = (
        f"the data directory serves {previous}, but the engines have {names}; to change the "
        "model, name the new one with --server-model or in [models]"
    )
    if not options.server_urls:
        raise ConfigError(message)
    if names:
        logger.warning(message)


def _size_cells(identity: Identity, server_urls: list[str]) -> None:
    if server_urls:
        _divide_servers(identity, sum(map(len, group_servers(identity, server_urls).values())))
        return
    for cell in identity.cell_sizes:
        if cell.engine_count and cell.model_engine_counts.keys() != set(identity.served_models):
            _divide_engines(cell, identity.served_models)


def _divide_servers(identity: Identity, server_count: int) -> None:
    cells = [cell for cell in identity.cell_sizes if cell.shard_count]
    for index, cell in enumerate(cells):
        cell.target_engine_count = split_evenly(server_count, len(cells), index)
        # A cell without engines still runs, because it has results.
        cell.engine_count, cell.model_engine_counts = max(1, cell.target_engine_count), {}


def _divide_engines(cell: CellSize, names: list[str]) -> None:
    """An added model gets as many engines as the first one, and a retired one loses its own."""
    if previous := cell.model_engine_counts:
        first_count = next(iter(previous.values()))
        counts = {name: previous.get(name, first_count) for name in names}
    else:
        counts = {
            name: max(split_evenly(cell.engine_count, len(names), index), 1)
            for index, name in enumerate(names)
        }
    cell.model_engine_counts, cell.engine_count = counts, sum(counts.values())
    cell.target_engine_count = cell.engine_count if cell.shard_count else 0
