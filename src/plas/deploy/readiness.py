"""Asks the gateways of a local cluster whether it has the planned engines and models."""

from collections.abc import Iterable
from typing import Any

import httpx

from plas.deploy.status_client import fetch_cluster_status
from plas.deploy.topology import ClusterPlan
from plas.runtime.config import ClusterConfig, ModelSettings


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
    """Return the models that the gateway at `url` routes to, or none if it does not answer."""
    try:
        return list(fetch_cluster_status(client, url, "local")["models"])
    except httpx.HTTPError:
        return []


def has_configured_models(client: httpx.Client, url: str, config: ClusterConfig) -> bool:
    models = fetch_models(client, url)
    listed = {
        model["name"]: ModelSettings(model["aliases"], model["is_retired"])
        for model in models
        if not model["accepts_any_name"]
    }
    expected = {name: ModelSettings() for name in config.group_cells_by_model()} | config.models
    return {model["name"] for model in models} == expected.keys() and (
        config.models.items() <= listed.items() <= expected.items()
    )


def have_replacements_started(
    client: httpx.Client, previous: ClusterPlan, plan: ClusterPlan, answered_urls: Iterable[str]
) -> bool:
    """Return whether the new engine hosts serve in every cell from which `plan` removes a host."""
    removed = [previous.placements[name] for name in previous.placements.keys() - plan.placements]
    added = [plan.placements[name] for name in plan.placements.keys() - previous.placements]
    replaced = {(p.cell, p.simulated_model) for p in removed if p.engine_count}
    for cell, _ in replaced & {(p.cell, p.simulated_model) for p in added}:
        hosts = [host for host in (*previous.placements.values(), *added) if host.cell == cell]
        urls = {url for p in plan.placements.values() if p.cell == cell for url in p.server_urls}
        absent_urls = {url for host in hosts for url in host.server_urls}
        absent_urls -= urls.intersection(answered_urls)
        counts = (host.engine_count - len(absent_urls & set(host.server_urls)) for host in hosts)
        try:
            status = fetch_cluster_status(client, plan.url, cell)
        except httpx.HTTPError:
            return False
        if status["engine_count"] < sum(counts):
            return False
    return True
