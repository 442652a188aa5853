"""Show a cluster's engines, programs and shard owners.

Exits with 1 if a shard cannot serve: its owner does not answer, it has no engine, or its store is
down.
"""

import argparse
import json
from typing import Any

from plas.cli.gateway_options import add_gateway_arguments, connect_to_gateway
from plas.deploy.status_client import fetch_cluster_status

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
        status = fetch_cluster_status(client, url)
    print(json.dumps(status, indent=2) if arguments.json else format_status(url, status))
    return 1 if status["unavailable_shard_count"] else 0


def format_status(url: str, status: dict[str, Any]) -> str:
    summary = (
        "Cluster   {url}, time scale {time_scale:g}\n"
        "Policy    {policy}, promotion after {promotion_threshold_s:g} s, "
        "progress bound {progress_bound_s:g} s\n"
        "Cells     {cell_count}\n"
        "Shards    {shard_count} per cell, {unavailable_shard_count} unavailable\n"
        "Engines   {engine_count:,} serving\n"
        "Programs  {live_program_count:,} live\n"
        "Calls     {running_call_count:,} on engines, {waiting_call_count:,} waiting"
    ).format(url=url, **status)
    if not status["shards"]:
        return summary
    rows = [list(SHARD_COLUMNS.values())] + [
        ["unavailable" if shard[field] is None else str(shard[field]) for field in SHARD_COLUMNS]
        for shard in status["shards"]
    ]
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join([summary, "", *("  ".join(map(str.rjust, row, widths)) for row in rows)])
