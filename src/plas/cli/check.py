"""Check recorded histories, and the engines' ledgers, against the promises.

The exit code is 1 if a promise is violated. docs/promises.md defines each check.
"""

import argparse
import tempfile
from pathlib import Path

import uvloop

from plas.bench.checker.configured_bound import ConfiguredBound
from plas.bench.checker.evidence import load_evidence
from plas.bench.checker.reread import reread_history
from plas.bench.checker.verdict import check_evidence, publish_verdict
from plas.cli.options import parse_non_negative_float, parse_output_path, parse_speeds, parse_url
from plas.protocol.settings import Limits, PolicySettings, Settings
from plas.runtime.config import ConfigError, load_settings


class LimitsFile(Settings, frozen=True, forbid_unknown_fields=False):
    """The part that the configuration files of `plas up` and of the nodes have in common."""

    limits: Limits = Limits()
    policy: PolicySettings = PolicySettings()


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("histories", type=Path, nargs="+", metavar="HISTORY", help="files of `replay --history`")
    add(
        "--ledger",
        type=Path,
        action="append",
        default=[],
        metavar="DIR",
        help="directory with the ledgers of all engine hosts, such as DIR/ledger of "
        "`plas up --ledger`; can be repeated",
    )
    add(
        "--url",
        type=parse_url,
        action="append",
        default=[],
        help="first read every result and total again from this gateway, with $PLAS_API_KEY",
    )
    add(
        "--reread-out",
        type=parse_output_path,
        metavar="FILE",
        help="keep what --url read, as a further history",
    )
    add(
        "--timeout-s",
        type=parse_non_negative_float,
        default=300.0,
        metavar="S",
        help="how long --url waits for calls that are still open (default: %(default)s)",
    )
    add(
        "--max-clock-skew-s",
        type=parse_non_negative_float,
        default=0.0,
        metavar="S",
        help="largest difference between the clocks of clients and engine hosts (default: 0)",
    )
    add(
        "--progress-target",
        action="store_true",
        help="also require a token for every call within progress_bound_s, the target of admission",
    )
    add(
        "--config",
        type=Path,
        metavar="FILE",
        help="the cluster's configuration, which sets the progress bound (default: the "
        "default settings)",
    )
    add(
        "--engine-speeds",
        type=parse_speeds,
        default=(1.0,),
        metavar="X,Y,...",
        help="the engines' speeds, whose lowest sets the progress bound (default: 1)",
    )
    add("--report", type=parse_output_path, metavar="FILE", help="write the verdict as JSON")


def run(arguments: argparse.Namespace) -> int:
    if arguments.reread_out and not arguments.url:
        raise ConfigError("--reread-out requires --url")
    settings = load_settings(arguments.config, LimitsFile) if arguments.config else LimitsFile()
    paths: list[Path] = list({path.resolve(): path for path in arguments.histories}.values())
    with tempfile.TemporaryDirectory() as directory:
        if arguments.url:
            reread_path = arguments.reread_out or Path(directory) / "reread.jsonl"
            if reread_path.resolve() in (path.resolve() for path in paths):
                raise ConfigError(f"--reread-out {reread_path} would replace a history")
            uvloop.run(reread_history(paths, arguments.url, reread_path, arguments.timeout_s))
            paths.append(reread_path)
        evidence = load_evidence(paths, arguments.ledger, arguments.max_clock_skew_s)
    evidence.configured_bound = ConfiguredBound(
        settings.limits, arguments.engine_speeds, settings.policy.parameters
    )
    verdict = check_evidence(evidence, arguments.progress_target)
    publish_verdict(verdict, arguments.report)
    return int(bool(verdict.violations))
