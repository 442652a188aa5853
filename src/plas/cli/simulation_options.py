"""The options with which `simulate` and `plan` describe the engines, the policy and the clients."""

import argparse
import math

import msgspec

from plas.bench.metadata import WorkloadMetadata
from plas.bench.simulator.settings import (
    SimulationSettings,
    build_default_settings,
    replace_profiles,
)
from plas.cli import options
from plas.deploy.policies import check_policy_settings
from plas.protocol.cost_model import CostModel
from plas.runtime.config import ConfigError


def add_simulation_arguments(parser: argparse.ArgumentParser) -> None:
    """Add the options that `build_simulation_settings` reads."""
    options.add_preset_argument(parser, default=None)
    options.add_policy_arguments(parser)
    parser.add_argument(
        "--engine-speeds",
        type=options.parse_speeds,
        metavar="X,Y,...",
        help="relative speeds, repeated over the engines (default: as generated, else 1)",
    )
    parser.add_argument(
        "--cost-error",
        type=_parse_cost_error,
        action="append",
        default=[],
        metavar="NAME=FACTOR",
        help="multiply one coefficient of the cost model that the policy sees; can be repeated",
    )
    add_behavior_arguments(parser)


def add_behavior_arguments(parser: argparse.ArgumentParser) -> None:
    """Add the options that `apply_behavior_arguments` reads."""
    for option, description in (
        ("--stock-engines", "simulate stock vLLM servers behind the adapter, as with --server-url"),
        ("--no-finish", "like stock clients, never report the end of a program"),
        ("--drop-refused", "rejected programs leave instead of retrying"),
    ):
        parser.add_argument(option, action="store_true", help=description)


def apply_behavior_arguments(
    arguments: argparse.Namespace, settings: SimulationSettings
) -> SimulationSettings:
    return msgspec.structs.replace(
        settings,
        has_stock_engines=arguments.stock_engines,
        sends_finish=not arguments.no_finish,
        drops_refused=arguments.drop_refused,
    )


def _parse_cost_error(text: str) -> tuple[str, float]:
    name, _, factor = text.partition("=")
    if name not in CostModel.__struct_fields__:
        names = ", ".join(CostModel.__struct_fields__)
        raise argparse.ArgumentTypeError(f"unknown coefficient {name!r}; expected one of {names}")
    return name, options.parse_positive_float(factor)


def _apply_cost_errors(cost_model: CostModel, factors: dict[str, float]) -> CostModel | None:
    coefficients = msgspec.structs.asdict(cost_model)
    for name, factor in factors.items():
        value = coefficients[name]
        coefficients[name] = math.ceil(value * factor) if isinstance(value, int) else value * factor
    return CostModel(**coefficients) if factors else None


def build_simulation_settings(
    arguments: argparse.Namespace,
    metadata: WorkloadMetadata,
    engine_count: int,
    model_weights: dict[str, float],
) -> SimulationSettings:
    """Return the settings that `metadata` implies, overridden by the options that were given."""
    policy = options.build_policy_settings(arguments)
    check_policy_settings(policy)
    defaults = build_default_settings(
        metadata, engine_count, arguments.engine_preset, model_weights
    )
    if arguments.stock_engines and arguments.cost_error:
        raise ConfigError("--stock-engines does not support --cost-error")
    if arguments.cost_error and defaults.model_engines:
        raise ConfigError("--cost-error requires a workload without metadata.model_engines")
    if speeds := arguments.engine_speeds:
        profiles = replace_profiles(defaults.model_engines, engine_speeds=speeds)
        defaults = msgspec.structs.replace(defaults, engine_speeds=speeds, model_engines=profiles)
    return msgspec.structs.replace(
        apply_behavior_arguments(arguments, defaults),
        policy=policy,
        policy_cost_model=_apply_cost_errors(defaults.cost_model, dict(arguments.cost_error)),
    )
