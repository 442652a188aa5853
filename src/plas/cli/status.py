"""Show a cluster's engines, programs and shard owners.

Exits with 1 if a shard is unavailable.
"""

import argparse
import json
import os
from pathlib import Path
from typing import Any

import httpx

from plas.cli.options import parse_url
from plas.client.asynchronous import DEFAULT_URL
from plas.deploy.data_directory import CONFIG_FILE, PROCESSES_FILE, read_process_list
from plas.deploy.status_client import create_status_client, fetch_cluster_status
from plas.deploy.topology import DEFAULT_DATA_DIR
from plas.runtime.config import ConfigError, load_config

SHARD_COLUMNS = {
    "cell": "cell",
    "shard": "shard",
    "owner": "owner",
    "epoch": "epoch",
    "engine_count": "engines",
    "live_program_count": "programs",
    "running_call_count": "running",
    "waiting_call_count": "waiting",
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    target = parser.add_mutually_exclusive_group()
    target.add_argument(
        "--url",
        type=parse_url,
        help=f"a gateway (default: that of ./{DEFAULT_DATA_DIR} if it exists, else {DEFAULT_URL})",
    )
    target.add_argument(
        "--data-dir",
        type=Path,
        metavar="DIR",
        help="directory of a `plas up`, which supplies the URL, the operator key and the CA file",
    )
    parser.add_argument(
        "--api-key",
        default=os.environ.get("PLAS_API_KEY"),
        metavar="KEY",
        help="an operator key shows the shards too (default: $PLAS_API_KEY)",
    )
    parser.add_argument("--ca-file", metavar="FILE", help="certificate authority of the gateway")
    parser.add_argument("--json", action="store_true", help="print the reply of GET /v1/cluster")


def run(arguments: argparse.Namespace) -> int:
    url, api_key, ca_file = arguments.url or DEFAULT_URL, arguments.api_key, arguments.ca_file
    data_dir = arguments.data_dir or DEFAULT_DATA_DIR
    if arguments.data_dir or (not arguments.url and (data_dir / PROCESSES_FILE).exists()):
        url = read_process_list(data_dir).url
        config = load_config(data_dir / CONFIG_FILE)
        api_key = api_key or next(iter(config.auth.operator_keys), None)
        ca_file = ca_file or (config.tls.ca_file if config.tls else None)
    try:
        with create_status_client(api_key, ca_file) as client:
            status = fetch_cluster_status(client, url)
    except httpx.HTTPStatusError as error:
        reply = f"{error.response.status_code} {error.response.text[:300]!r}"
        raise ConfigError(f"{url} answered {reply}") from error
    except (httpx.HTTPError, httpx.InvalidURL, OSError, ValueError) as error:
        raise ConfigError(f"cannot read the status of {url}: {error}") from error
    print(json.dumps(status, indent=2) if arguments.json else format_status(url, status))
    return 1 if status["unavailable_shard_count"] else 0


def format_status(url: str, status: dict[str, Any]) -> str:
    summary = (
        "Cluster   {url}, time scale {time_scale:g}\n"
        "Policy    {policy}, promotion after {promotion_threshold_s:g} s, "
        "progress bound {progress_bound_s:g} s\n"
        "Cells     {cell_count}\n"
        "Shards    {shard_count} per cell, {unavailable_shard_count} unavailable\n"
        "Engines   {engine_count:,}\n"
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
