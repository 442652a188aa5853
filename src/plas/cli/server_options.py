"""Options of `engine` and `up` that enrol real servers in place of simulated engines."""

import argparse
import os
from typing import get_args
from urllib.parse import urlsplit

from plas.cli.options import parse_positive_int
from plas.engine.adapter.driver import ServerSettings
from plas.engine.adapter.requests import ServerKind

API_KEY_VARIABLE = "PLAS_SERVER_API_KEY"


def parse_server_url(text: str) -> str:
    url = urlsplit(text)
    if url.scheme not in ("http", "https") or not url.hostname or url.username or url.port == 0:
        raise argparse.ArgumentTypeError(
            f"expected http://HOST:PORT or https://HOST:PORT; a key goes in ${API_KEY_VARIABLE}"
        )
    return text


def add_server_arguments(parser: argparse.ArgumentParser) -> None:
    defaults = ServerSettings("")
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
        default=defaults.kind,
        help="which extensions the servers have (default: %(default)s, which uses none)",
    )
    add("--server-model", metavar="NAME", help="default: the first model that a server lists")
    add(
        "--server-concurrency",
        type=parse_positive_int,
        default=defaults.concurrency,
        metavar="N",
        help="open requests per server, at most as many as it runs at once (default: %(default)s)",
    )
    add(
        "--server-cache-tokens",
        type=parse_positive_int,
        metavar="N",
        help="capacity of each server's KV cache (default: that of --engine-preset)",
    )


def build_server_settings(arguments: argparse.Namespace) -> list[ServerSettings]:
    return [
        ServerSettings(
            url,
            arguments.server_kind,
            arguments.server_model,
            os.environ.get(API_KEY_VARIABLE),
            arguments.server_concurrency,
        )
        for url in arguments.server_url
    ]


def format_server_arguments(arguments: argparse.Namespace) -> list[str]:
    """Return the options again, for the command line of an engine host."""
    if not arguments.server_url:
        return []
    return [f"--server-url={url}" for url in arguments.server_url] + [
        f"--server-{name.replace('_', '-')}={value}"
        for name in ("kind", "model", "concurrency", "cache_tokens")
        if (value := getattr(arguments, f"server_{name}")) is not None
    ]
