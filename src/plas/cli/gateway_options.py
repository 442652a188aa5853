"""Options by which an operator's command finds a running gateway."""

import argparse
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import httpx

from plas.cli.options import parse_url
from plas.client.asynchronous import DEFAULT_URL
from plas.deploy.data_directory import CONFIG_FILE, PROCESSES_FILE, read_process_list
from plas.deploy.status_client import create_status_client
from plas.launcher.topology import DEFAULT_DATA_DIR
from plas.runtime.config import ConfigError, load_config


def add_gateway_arguments(parser: argparse.ArgumentParser) -> None:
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
        metavar="KEY",
        help="an operator key (default: that of the `plas up`, else $PLAS_API_KEY)",
    )
    parser.add_argument("--ca-file", metavar="FILE", help="certificate authority of the gateway")


@contextmanager
def connect_to_gateway(arguments: argparse.Namespace) -> Iterator[tuple[httpx.Client, str]]:
    """Yield a client and the gateway's URL. A failed request becomes a `ConfigError`."""
    url, api_key, ca_file = arguments.url or DEFAULT_URL, arguments.api_key, arguments.ca_file
    data_dir = arguments.data_dir or DEFAULT_DATA_DIR
    if arguments.data_dir or (not arguments.url and (data_dir / PROCESSES_FILE).exists()):
        url = read_process_list(data_dir).url
        config = load_config(data_dir / CONFIG_FILE)
        api_key = api_key or config.auth.find_plain_operator_key()
        ca_file = ca_file or (config.tls.ca_file if config.tls else None)
    api_key = api_key or os.environ.get("PLAS_API_KEY")
    try:
        with create_status_client(api_key, ca_file) as client:
            yield client, url
    except httpx.HTTPStatusError as error:
        reply = f"{error.response.status_code} {error.response.text[:300]!r}"
        raise ConfigError(f"{url} answered {reply}") from error
    except (httpx.HTTPError, httpx.InvalidURL, OSError, ValueError) as error:
        raise ConfigError(f"cannot read the status of {url}: {error}") from error
