"""Options of `engine` and `up` that enrol real servers in place of simulated engines."""

import argparse
import os
from functools import partial
from typing import get_args
from urllib.parse import urlsplit

from plas.cli.options import parse_positive_int
from plas.engine.adapter.server_info import ServerKind, ServerSettings
from plas.engine.discovery.dns import DnsSource
from plas.engine.discovery.source import Source
from plas.runtime.config import ConfigError

API_KEY_VARIABLE = "PLAS_SERVER_API_KEY"


def parse_server_url(text: str) -> str:
    url = urlsplit(text)
    if url.scheme not in ("http", "https") or not url.hostname or url.username or url.port == 0:
        raise argparse.ArgumentTypeError(
            f"expected http://HOST:PORT or https://HOST:PORT; a key goes in ${API_KEY_VARIABLE}"
        )
    return text


def add_server_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("real servers, in place of simulated engines").add_argument
    add(
        "--server-url",
        type=parse_server_url,
        action="append",
        default=[],
        metavar="URL",
        help="enrol this OpenAI-compatible server as an engine, with the API key in "
        f"${API_KEY_VARIABLE}; can be repeated",
    )
    add(
        "--server-kind",
        choices=get_args(ServerKind),
        help="which extensions the servers have (default: what each server reports)",
    )
    add(
        "--server-model",
        metavar="NAME",
        help="the model of all these engines (default: the cell's, or else what each reports)",
    )
    add(
        "--server-concurrency",
        type=parse_positive_int,
        metavar="N",
        help="the most open requests per server (default: as many as it is found to run at once)",
    )
    add(
        "--server-cache-tokens",
        type=parse_positive_int,
        metavar="N",
        help="capacity of each server's KV cache (default: what each server reports)",
    )


def add_discovery_arguments(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("discovery of real servers, in place of --server-url")
    source = group.add_mutually_exclusive_group()
    source.add_argument(
        "--server-dns",
        type=parse_server_url,
        metavar="URL",
        help="each address of this URL's host name is a server",
    )
    source.add_argument(
        "--server-selector",
        metavar="SELECTOR",
        help="each ready Kubernetes pod with these labels is a server",
    )
    group.add_argument(
        "--server-namespace",
        default="default",
        metavar="NAME",
        help="namespace of the selected pods (default: %(default)s)",
    )
    group.add_argument(
        "--server-port",
        type=int,
        choices=range(1, 65536),
        default=8000,
        metavar="PORT",
        help="HTTP port of the selected pods (default: %(default)s)",
    )


def build_discovery_source(arguments: argparse.Namespace) -> Source | None:
    if arguments.server_dns is None and arguments.server_selector is None:
        return None
    if arguments.server_url or arguments.standalone:
        raise ConfigError(
            "--server-dns and --server-selector exclude --server-url and --standalone"
        )
    if arguments.server_dns:
        return DnsSource(arguments.server_dns)
    if not arguments.server_selector.strip():
        raise ConfigError("--server-selector is empty, and would select every pod")
    try:
        from plas.engine.discovery.kubernetes import watch_pods
    except ModuleNotFoundError as error:
        raise ConfigError(f"--server-selector requires plas[kubernetes]: {error}") from error
    namespace, port = arguments.server_namespace, arguments.server_port
    return partial(watch_pods, namespace, arguments.server_selector, port)


def build_server_settings(arguments: argparse.Namespace, url: str) -> ServerSettings:
    return ServerSettings(
        url,
        kind=arguments.server_kind,
        api_key=os.environ.get(API_KEY_VARIABLE),
        concurrency=arguments.server_concurrency,
        cache_tokens=arguments.server_cache_tokens,
    )


def format_server_arguments(arguments: argparse.Namespace) -> list[str]:
    """Return the options except the URLs again, for the command line of an engine host."""
    if not arguments.server_url:
        return []
    return [
        f"--server-{name.replace('_', '-')}={value}"
        for name in ("kind", "model", "concurrency", "cache_tokens")
        if (value := getattr(arguments, f"server_{name}")) is not None
    ]
