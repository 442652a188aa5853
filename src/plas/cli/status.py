"""Show a cluster's engines, programs and shard owners.

Exits with 1, and says why, if a shard cannot serve, a node is missing or has not applied its file,
or a store member is not ready for a failover. Wait for 0 between the steps of a rolling restart.
With --url, it first waits up to 45 s for nodes that have just stopped, which can be restarting.
"""

import argparse
import json
import math
import sys
import time
from collections.abc import Iterator
from typing import Any

import httpx

from plas.cli.gateway_options import add_gateway_arguments, connect_to_gateway
from plas.deploy.status_client import fetch_cluster_status
from plas.runtime.health import (
    MAX_LISTED_HOSTS,
    describe_node_reports,
    iterate_problems,
    list_served_models,
)

POLL_INTERVAL_S = 0.2
STORE_STATUS_TIMEOUT_S = 5.0
NODE_REPORT_TIMEOUT_S = 4.0
"""Exceeds the time for which nodes disagree after a start, a stop or a reload."""
DEPARTURE_TIMEOUT_S = 45.0
"""Above the time after which a scheduler counts a node that has ended as removed."""
SHARD_COLUMNS = {
    "cell": "cell",
    "shard": "shard",
    "state": "state",
    "owner": "owner",
    "epoch": "epoch",
    "engine_count": "engines",
    "live_program_count": "programs",
    "running_call_count": "running",
    "waiting_call_count": "waiting",
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_gateway_arguments(parser)
    parser.add_argument("--json", action="store_true", help="print the reply of GET /v1/cluster")


def run(arguments: argparse.Namespace) -> int:
    with connect_to_gateway(arguments) as (client, url):
        status = fetch_current_status(client, url)
        deadline = time.monotonic() + NODE_REPORT_TIMEOUT_S
        while status.get("node_problems") and time.monotonic() < deadline:
            time.sleep(POLL_INTERVAL_S)
            status = fetch_current_status(client, url)
        stopping_nodes: list[str] = []
        has_other_problem = any(iterate_problems(status | {"missing_nodes": {}}))
        # `plas up` restarts its own processes, and removes some at each resize.
        if arguments.url and status.get("departed_nodes") and not has_other_problem:
            stopping_nodes = wait_for_restarts(client, url, status["departed_nodes"])
            status = fetch_current_status(client, url)
    descriptions = [problem.description for problem in iterate_problems(status)]
    descriptions += (f"{node} is stopping" for node in stopping_nodes)
    if not status["shards"]:
        descriptions.append(
            f"the API key of tenant {status['tenant']!r} cannot see the fleet's nodes; pass an "
            "operator key with --api-key"
        )
    problems = [f"Problem   {description}" for description in descriptions]
    if arguments.json:
        print(json.dumps(status, indent=2))
        sys.stderr.writelines(f"{problem}\n" for problem in problems)
    else:
        print(format_status(url, status), *[""] * bool(problems), *problems, sep="\n")
    return 1 if problems else 0


def wait_for_restarts(client: httpx.Client, url: str, nodes: list[str]) -> list[str]:
    """Return those of `nodes` that have neither returned nor been absent for long enough."""
    print(f"waiting for the return of {', '.join(nodes[:MAX_LISTED_HOSTS])}", file=sys.stderr)
    deadline = time.monotonic() + DEPARTURE_TIMEOUT_S
    while nodes and time.monotonic() < deadline:
        time.sleep(POLL_INTERVAL_S)
        departed_nodes = fetch_cluster_status(client, url)["departed_nodes"]
        nodes = [node for node in nodes if node in departed_nodes]
    return nodes


def fetch_current_status(client: httpx.Client, url: str) -> dict[str, Any]:
    """Wait for readings of the stores that are newer than this call, or else mark them unknown.

    An older reading can still count a member that the operator has just stopped.
    """
    started_at = time.monotonic()
    while True:
        elapsed_s = time.monotonic() - started_at
        status = fetch_cluster_status(client, url)
        stores = [
            store for store in status.get("replicated_stores", ()) if store["age_s"] > elapsed_s
        ]
        if not stores or status["unavailable_shard_count"]:
            return status
        if elapsed_s > STORE_STATUS_TIMEOUT_S:
            for store in stores:
                store["unready_member_count"] = None
            return status
        time.sleep(POLL_INTERVAL_S)


def describe_tiers(model: dict[str, Any]) -> Iterator[str]:
    """Describe the loads of recent contexts. Metrics also have those of older ones."""
    for kind, tier in model.get("tiers", {}).items():
        if count := tier["engine_count"]:
            slow_count = tier["slow_engine_count"]
            yield (
                f"{model['name']}: {kind} on {count:,} of {model['engine_count']:,} engines, "
                f"{tier['hit_ratios'][0]:.0%} hits, {1e6 * tier['load_token_s'][0]:.1f} ms per "
                "1,000 tokens" + f", {slow_count:,} slower than a recompute" * bool(slow_count)
            )


def describe_version(status: dict[str, Any]) -> str:
    version, node_versions = status["fleet_version"], status["node_versions"]
    if (next_version := max(node_versions, default=0)) <= version:
        return str(version)
    nodes = "some" if version in node_versions else "all"
    return f"{version}, not finalized; {nodes} serving nodes support {next_version}"


def format_status(url: str, status: dict[str, Any]) -> str:
    bound_s = status["worst_case_bound_s"]
    summary = (
        "Cluster   {url}, time scale {time_scale:g}\n"
        "Policy    {policy}, promotion after {promotion_threshold_s:g} s, "
        "progress bound {bound}\n"
        "Cells     {cell_count}\n"
        "Shards    {shard_count} per cell, {unavailable_shard_count} unavailable\n"
        "Engines   {engine_count:,} serving\n"
        "Programs  {live_program_count:,} live\n"
        "Calls     {running_call_count:,} on engines, {waiting_call_count:,} waiting"
    ).format(url=url, bound=f"{math.ceil(bound_s):,} s" if bound_s else "none", **status)
    summary += f"\nVersion   {describe_version(status)}"
    if any(status.get("batch", {}).values()):
        summary += (
            "\nBatch     {live_program_count:,} live programs with {open_call_count:,} open calls, "
            "{queued_program_count:,} waiting for admission"
        ).format_map(status["batch"])
    if len(models := list_served_models(status)) > 1:
        line_format = (
            "\nModel     {name}: {engine_count:,} engines, {running_call_count:,} calls on "
            "engines, {waiting_call_count:,} waiting"
        )
        summary += "".join(map(line_format.format_map, models))
    summary += "".join(f"\nTier      {line}" for model in models for line in describe_tiers(model))
    failure_format = (
        "\nFailure   {node} of cell {cell}: {count:,} of unit {unit}, last {last_cause}"
    )
    summary += "".join(map(failure_format.format_map, status.get("contained_failures", ())))
    pending_changes = describe_node_reports(status.get("pending_changes", ()))
    summary += "".join(f"\nPending   {description}" for description in pending_changes)
    if count := status.get("unreachable_shard_count"):
        summary += f"\nPartial   these counts lack {count} of the shards, which did not answer"
    if not status["shards"]:
        return summary
    rows = [list(SHARD_COLUMNS.values())] + [
        ["unavailable" if shard[field] is None else str(shard[field]) for field in SHARD_COLUMNS]
        for shard in status["shards"]
    ]
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join([summary, "", *("  ".join(map(str.rjust, row, widths)) for row in rows)])
