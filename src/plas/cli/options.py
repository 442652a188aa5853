"""Options that several commands share."""

import argparse
import math
import os
from pathlib import Path

import msgspec

from plas.client.connection import parse_endpoint
from plas.protocol.cost_model import ENGINE_PRESETS
from plas.protocol.rpc import split_address
from plas.protocol.settings import PolicySettings

DEFAULT_ENGINE_COUNT = 16
DEFAULT_POLICY = PolicySettings()


def parse_address(text: str) -> tuple[str, int]:
    try:
        return split_address(text)
    except ValueError as error:
        raise argparse.ArgumentTypeError(str(error)) from error


def add_readiness_argument(parser: argparse.ArgumentParser, condition: str) -> None:
    parser.add_argument(
        "--readiness-listen",
        type=parse_address,
        metavar="HOST:PORT",
        help=f"answer `GET /ready` there, with 200 while {condition} and 503 otherwise",
    )


def parse_positive_int(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"expected a positive integer, got {text!r}")
    return int(text)


def parse_non_negative_int(text: str) -> int:
    if not text.isdecimal():
        raise argparse.ArgumentTypeError(f"expected an integer of at least 0, got {text!r}")
    return int(text)


def parse_non_negative_float(text: str) -> float:
    try:
        value = float(text)
    except ValueError:
        raise argparse.ArgumentTypeError(f"expected a number, got {text!r}") from None
    if not 0 <= value < math.inf:
        raise argparse.ArgumentTypeError(f"expected a finite number of at least 0, got {text!r}")
    return value


def parse_positive_float(text: str) -> float:
    value = parse_non_negative_float(text)
    if value == 0:
        raise argparse.ArgumentTypeError(f"expected a number above 0, got {text!r}")
    return value


def parse_url(text: str) -> str:
    try:
        return parse_endpoint(text).url
    except ValueError as error:
        raise argparse.ArgumentTypeError(str(error)) from error


def parse_speeds(text: str) -> tuple[float, ...]:
    return tuple(map(parse_positive_float, text.split(",")))


def parse_parameter(text: str) -> tuple[str, float | str]:
    name, _, value = text.partition("=")
    if not name or not value:
        raise argparse.ArgumentTypeError(f"expected NAME=VALUE, got {text!r}")
    try:
        return name, float(value)
    except ValueError:
        return name, value


def parse_output_path(text: str) -> Path:
    """Reject a path that cannot be written now, rather than after a long run."""
    path = Path(text)
    existing_path = next(item for item in (path, *path.absolute().parents) if os.path.exists(item))
    # The path itself must not be a directory, and its nearest existing ancestor must be one.
    if existing_path.is_dir() == (existing_path == path) or not os.access(existing_path, os.W_OK):
        raise argparse.ArgumentTypeError(f"cannot write a file at {text!r}")
    return path


def add_preset_argument(
    parser: argparse.ArgumentParser, default: str | None = "small-cache"
) -> None:
    parser.add_argument(
        "--engine-preset",
        choices=list(ENGINE_PRESETS),
        default=default,
        help=f"caches of each engine (default: {default or 'as recorded, else small-cache'})",
    )


def add_fleet_arguments(parser: argparse.ArgumentParser) -> None:
    """Add the options of a live fleet: its engines and its policy."""
    parser.add_argument(
        "--engines",
        type=parse_positive_int,
        default=DEFAULT_ENGINE_COUNT,
        metavar="N",
        help="number of engines (default: %(default)s)",
    )
    add_preset_argument(parser)
    add_policy_arguments(parser)


def add_policy_arguments(parser: argparse.ArgumentParser) -> None:
    """Add the options that `build_policy_settings` reads."""
    parser.add_argument("--policy", metavar="NAME", help=f"policy (default: {DEFAULT_POLICY.name})")
    parser.add_argument(
        "--promotion-threshold-s",
        type=parse_positive_float,
        metavar="S",
        help="wait after which a call gets top priority "
        f"(default: {DEFAULT_POLICY.promotion_threshold_s:g})",
    )
    parser.add_argument(
        "--policy-parameter",
        type=parse_parameter,
        action="append",
        default=[],
        metavar="NAME=VALUE",
        help="override one parameter of the policy; can be repeated",
    )


def build_policy_settings(
    arguments: argparse.Namespace, defaults: PolicySettings = DEFAULT_POLICY
) -> PolicySettings:
    """Return `defaults`, overridden by the options that were given."""
    return msgspec.structs.replace(
        defaults,
        name=arguments.policy or defaults.name,
        promotion_threshold_s=arguments.promotion_threshold_s or defaults.promotion_threshold_s,
        parameters=defaults.parameters | dict(arguments.policy_parameter),
    )
