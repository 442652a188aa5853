"""Keeps the engine hosts of a retired model until its admitted calls have ended."""

import math
import time
from collections.abc import Callable, Collection
from typing import Any

import httpx

from plas.deploy.status_client import fetch_cluster_status
from plas.launcher.topology import ClusterPlan

STATUS_INTERVAL_S = 1.0


def list_drained_models(status: dict[str, Any]) -> set[str]:
    """Return the retired models that the `/v1/cluster` reply `status` proves to have no open call.

    Its counts omit the calls of an unreachable shard, and those that a resize is moving.
    """
    if status["unreachable_shard_count"] or status["is_resizing"]:
        return set()
    return {
        model["name"]
        for model in status["models"]
        if model["is_retired"] and not (model["running_call_count"] or model["waiting_call_count"])
    }


class RetiredHosts:
    def __init__(self, create_client: Callable[[], httpx.Client]) -> None:
        self._create_client = create_client
        self._host_models: dict[str, str] = {}
        """By name, the model of each engine host of any plan. No plan reuses a name."""
        self._url = ""
        self._retired_models: Collection[str] = ()
        self._next_check_at = -math.inf

    def apply_plan(self, plan: ClusterPlan, retired_models: Collection[str]) -> None:
        placements = plan.placements.items()
        self._host_models |= {name: p.model for name, p in placements if p.role == "engine"}
        self._url, self._retired_models = plan.url, retired_models

    def select_needed_hosts(self, removed_names: Collection[str]) -> set[str]:
        """Return the processes among `removed_names` that a retired model's calls can need."""
        models = self._host_models
        names = {name for name in removed_names if models.get(name) in self._retired_models}
        if not names or time.monotonic() < self._next_check_at:
            return names
        try:
            with self._create_client() as client:
                drained_models = list_drained_models(fetch_cluster_status(client, self._url))
        except httpx.HTTPError:
            drained_models = set()
        self._next_check_at = time.monotonic() + STATUS_INTERVAL_S
        return {name for name in names if models[name] not in drained_models}
