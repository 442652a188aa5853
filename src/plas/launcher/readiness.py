"""Asks the gateways of a local cluster whether it has the planned engines and models."""

from collections.abc import Iterable
from contextlib import suppress
from typing import Any

import httpx
import msgspec

from plas.deploy.status_client import fetch_cluster_status
from plas.launcher.topology import ClusterPlan, Placement
from plas.protocol.models import ModelEntry, ModelTable
from plas.runtime.config import ClusterConfig
from plas.runtime.models import is_config_applied


def is_serving(
    client: httpx.Client, url: str, engine_count: int, needs_all_shards: bool = True
) -> bool:
    try:
        status = fetch_cluster_status(client, url)
    except httpx.HTTPError:
        return False
    has_shards = not (needs_all_shards and status["unavailable_shard_count"])
    return bool(status["engine_count"] >= engine_count and has_shards)


def count_expected_engines(client: httpx.Client, plan: ClusterPlan) -> int:
    """Leave out the cells that an interrupted resize has started, but that are not in the map."""
    try:
        cells = fetch_cluster_status(client, plan.url, "local")["cells"]
    except httpx.HTTPError:
        return plan.topology.engine_count
    mapped_cells = {index for index, cell in enumerate(cells) if cell["shard_count"]}
    hosts = (host for host in plan.placements.values() if host.cell not in mapped_cells)
    return plan.topology.engine_count - sum(host.engine_count for host in hosts)


def fetch_models(client: httpx.Client, url: str) -> list[dict[str, Any]]:
    """Return the models that the gateway at `url` knows, or none if it does not answer."""
    try:
        return list(fetch_cluster_status(client, url, "local")["models"])
    except httpx.HTTPError:
        return []


def has_configured_models(client: httpx.Client, url: str, config: ClusterConfig) -> bool:
    """A shard admits no call of a gateway that has a later table, so only gateways are asked."""
    models = msgspec.convert(
        [
            [model[field] for field in ModelEntry.__struct_fields__]
            for model in fetch_models(client, url)
        ],
        tuple[ModelEntry, ...],
    )
    return bool(models) and is_config_applied(ModelTable(1, models), config)


def have_all_servers_enrolled(client: httpx.Client, plan: ClusterPlan) -> bool:
    """A count of engines does not show this, because a server can have several ranks."""
    try:
        missing_urls = _list_missing_urls(fetch_cluster_status(client, plan.url))
    except httpx.HTTPError:
        return False
    return all(map(missing_urls.isdisjoint, plan.topology.server_urls.values()))


def count_ranks_per_server(client: httpx.Client, plan: ClusterPlan) -> float:
    """Return the mean number of engines of a server of `plan`, or 1 if that is unknown."""
    with suppress(httpx.HTTPError):
        if server_count := sum(map(len, plan.topology.server_urls.values())):
            status = fetch_cluster_status(client, plan.url)
            return max(1.0, float(status["engine_count"]) / server_count)
    return 1.0


def have_replacements_started(
    client: httpx.Client,
    previous: ClusterPlan,
    plan: ClusterPlan,
    answered_urls: Iterable[str],
    ranks_per_server: float,
) -> bool:
    """Return whether the new engine hosts serve in every cell from which `plan` removes a host.

    `ranks_per_server` is that of `previous`. A server's new host can be in any cell.
    """

    def get_scope(host: Placement) -> int | None:
        return None if plan.topology.server_urls else host.cell

    removed = [previous.placements[name] for name in previous.placements.keys() - plan.placements]
    added = [plan.placements[name] for name in plan.placements.keys() - previous.placements]
    replaced = {(get_scope(p), p.model) for p in removed if p.engine_count}
    served_models = {p.model for p in plan.placements.values() if p.engine_count}
    for cell, _ in replaced & {(get_scope(p), p.model) for p in added}:
        hosts = [p for p in (*previous.placements.values(), *added) if get_scope(p) == cell]
        hosts = [host for host in hosts if host.model in served_models]
        urls = {url for host in plan.placements.values() for url in host.server_urls}
        absent_urls = {url for host in hosts for url in host.server_urls}
        absent_urls -= urls.intersection(answered_urls)
        counts = (
            (host.engine_count - len(absent_urls & set(host.server_urls)))
            * (1 if host in added else ranks_per_server)
            for host in hosts
        )
        try:
            status = fetch_cluster_status(client, plan.url, cell)
        except httpx.HTTPError:
            return False
        if status["engine_count"] < int(sum(counts)) or _list_missing_urls(status) - absent_urls:
            return False
    return True


def _list_missing_urls(status: dict[str, Any]) -> set[str]:
    """Return the servers of which any rank does not serve."""
    return {url.partition("#")[0] for urls in status["missing_servers"].values() for url in urls}
