"""Run other routers, or vLLM, on simulated engines, to compare them with plas.

The routers are not dependencies of plas. Install them in an environment of their own, and name
its interpreter with --python.
"""

import argparse
import shlex
import signal
import sys
import tempfile
from pathlib import Path
from typing import Any

import msgspec

from plas.bench.files import write_json_output
from plas.bench.peers.conversations import MIN_PROMPT_TOKENS, generate_conversations
from plas.bench.peers.cpu import VARIANTS, format_measurements, measure_cpu
from plas.bench.peers.deployment import deploy_peer
from plas.bench.peers.engines import Fleet, deploy_engines
from plas.bench.peers.routers import ROUTER_NAMES, RouterSettings
from plas.bench.workload import write_workload
from plas.cli.options import (
    add_preset_argument,
    parse_output_path,
    parse_positive_float,
    parse_positive_int,
)

DEFAULT_LOADS = [(2000, 2500.0), (60_000, 800.0), (250_000, 200.0)]

_object_decoder: msgspec.json.Decoder[dict[str, Any] | None] = msgspec.json.Decoder(dict | None)


def parse_json_object(text: str) -> dict[str, Any] | None:
    try:
        return _object_decoder.decode(text)
    except msgspec.DecodeError as error:
        raise argparse.ArgumentTypeError(f"expected a JSON object or null: {error}") from error


def parse_load(text: str) -> tuple[int, float]:
    prompt_tokens, _, calls_per_s = text.partition("@")
    if parse_positive_int(prompt_tokens) < MIN_PROMPT_TOKENS:
        raise argparse.ArgumentTypeError(f"TOKENS must be at least {MIN_PROMPT_TOKENS}")
    return int(prompt_tokens), parse_positive_float(calls_per_s)


def _add_router_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--router", choices=ROUTER_NAMES, default=ROUTER_NAMES[0], help="default: %(default)s")
    add("--python", default=sys.executable, help="interpreter that has the router installed")
    add("--router-arguments", type=shlex.split, default=[], metavar="TEXT", help="further options")
    add(
        "--program-scheduling",
        type=parse_json_object,
        default={},
        metavar="JSON",
        help="overrides of vllm-router's program scheduling configuration; null disables it",
    )


def _add_fleet_arguments(parser: argparse.ArgumentParser, fleet: Fleet) -> None:
    add = parser.add_argument
    add(
        "--vllm",
        metavar="PROGRAM",
        help="run this `vllm` executable with a sleeping worker, in place of standalone engines",
    )
    add("--vllm-arguments", type=shlex.split, default=[], metavar="TEXT", help="further options")
    add_preset_argument(parser, fleet.engine_preset)
    for option, parse, default in (
        ("--engines", parse_positive_int, fleet.engine_count),
        ("--engine-hosts", parse_positive_int, fleet.engine_host_count),
        ("--time-scale", parse_positive_float, fleet.time_scale),
    ):
        add(option, type=parse, default=default, metavar="N", help="default: %(default)s")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(dest="action", required=True, metavar="ACTION")
    description = "run a router for `plas replay --api chat`; prints `ready URL` once it serves"
    serve = actions.add_parser("serve", help=description, description=description)
    _add_router_arguments(serve)
    description = "run only the engines, for `plas up --server-url`; prints `ready URL...`"
    engines = actions.add_parser("engines", help=description, description=description)
    for action in (serve, engines):
        _add_fleet_arguments(action, Fleet(8))
        action.add_argument("--log-dir", type=Path, metavar="DIR", help="default: a temporary one")

    description = "measure the CPU time per call of a router and of plas, alternately"
    cpu = actions.add_parser("cpu", help=description, description=description)
    _add_router_arguments(cpu)
    _add_fleet_arguments(cpu, Fleet(400, "large-cache", 10.0, 2))
    cpu.add_argument(
        "--load",
        type=parse_load,
        action="append",
        metavar="TOKENS@RATE",
        help="mean prompt size and calls per wall second; can be repeated "
        f"(default: {' '.join(f'{tokens}@{rate:g}' for tokens, rate in DEFAULT_LOADS)})",
    )
    cpu.add_argument(
        "--variant", choices=list(VARIANTS), action="append", help="can be repeated (default: all)"
    )
    for option, default, purpose in (
        ("--duration-s", 15, "wall seconds in which programs arrive"),
        ("--repeats", 3, "runs of each variant, each on new conversations"),
        ("--workers", 2, "client processes"),
    ):
        cpu.add_argument(
            option,
            type=parse_positive_int,
            default=default,
            metavar="N",
            help=f"{purpose} (default: %(default)s)",
        )
    cpu.add_argument("--report", type=parse_output_path, metavar="FILE", help="write JSON")


def run(arguments: argparse.Namespace) -> int:
    fleet = Fleet(
        engine_count=arguments.engines,
        engine_preset=arguments.engine_preset,
        time_scale=arguments.time_scale,
        engine_host_count=arguments.engine_hosts,
        vllm_program=arguments.vllm,
        vllm_arguments=arguments.vllm_arguments,
    )
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="plas-peers-") as directory_name:
        directory = Path(directory_name)
        if arguments.action == "cpu":
            _compare_cpu(_build_router(arguments), fleet, arguments, directory)
        elif arguments.action == "engines":
            with deploy_engines(fleet, arguments.log_dir or directory) as engines:
                _wait_for_signal(engines.urls)
        else:
            router = _build_router(arguments)
            with deploy_peer(router, fleet, arguments.log_dir or directory) as deployment:
                _wait_for_signal([deployment.url])
    return 0


def _build_router(arguments: argparse.Namespace) -> RouterSettings:
    return RouterSettings(
        arguments.router, arguments.python, arguments.router_arguments, arguments.program_scheduling
    )


def _wait_for_signal(urls: list[str]) -> None:
    print("ready", *urls, flush=True)
    signal.pause()


def _compare_cpu(
    router: RouterSettings, fleet: Fleet, arguments: argparse.Namespace, directory: Path
) -> None:
    measurements = []
    for seed in range(arguments.repeats):
        for prompt_tokens, calls_per_s in arguments.load or DEFAULT_LOADS:
            path = directory / f"{prompt_tokens}@{calls_per_s:g}.jsonl"
            programs = generate_conversations(
                prompt_tokens,
                calls_per_s / fleet.time_scale,
                arguments.duration_s * fleet.time_scale,
                seed,
            )
            write_workload(path, programs)
            for variant in arguments.variant or VARIANTS:
                measurement = measure_cpu(path, variant, router, fleet, arguments.workers)
                print(msgspec.json.encode(measurement).decode(), file=sys.stderr)
                measurements.append(measurement)
    if arguments.report:
        write_json_output(arguments.report, measurements)
    print(format_measurements(measurements))
