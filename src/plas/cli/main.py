"""Schedules agent programs on a fleet of serving engines by least attained service."""

import argparse
import importlib
import io
import os
import resource
import signal
import sys
from importlib.metadata import version

from plas.runtime.config import ConfigError
from plas.runtime.logs import configure_logging

SERVER_COMMANDS = ("up", "gateway", "scheduler", "engine", "store")
CLIENT_COMMANDS = ("demo", "status", "replay", "bench", "peers", "chaos", "check")
COMMANDS = (
    "demo",
    *SERVER_COMMANDS,
    "init",
    "status",
    "backup",
    "restore",
    "recover",
    "migrate",
    "reload",
    "resize",
    "upgrade",
    "workload",
    "replay",
    "simulate",
    "plan",
    "sweep",
    "compare",
    "bench",
    "peers",
    "chaos",
    "check",
)
LOG_LEVELS = ("debug", "info", "warning", "error")


def build_parser(argv: list[str]) -> argparse.ArgumentParser:
    """Import only the command that `argv` names, so that a server does not load NumPy."""
    parser = argparse.ArgumentParser(prog="plas", description=__doc__)
    parser.add_argument("--version", action="version", version=f"plas {version('plas')}")
    subparsers = parser.add_subparsers(dest="command", required=True, metavar="COMMAND")
    for name in argv[:1] if argv and argv[0] in COMMANDS else COMMANDS:
        module = importlib.import_module(f"plas.cli.{name}")
        description = module.__doc__ or ""
        subparser = subparsers.add_parser(
            name, help=description.partition("\n")[0], description=description
        )
        module.add_arguments(subparser)
        subparser.set_defaults(run_command=module.run)
        if name in SERVER_COMMANDS:
            subparser.add_argument(
                "--log-level", choices=LOG_LEVELS, default="info", help="default: %(default)s"
            )
    return parser


def main(argv: list[str] | None = None) -> int:
    argv = sys.argv[1:] if argv is None else argv
    if isinstance(sys.stdout, io.TextIOWrapper) and sys.stdout.encoding == "ascii":
        sys.stdout.reconfigure(encoding="utf-8", errors="surrogateescape")  # Names can be any text.
    arguments = build_parser(argv).parse_args(argv)
    if arguments.command in SERVER_COMMANDS:
        os.umask(0o077)  # Data files hold prompts, results and credentials.
        # SIGHUP requests a reload. A handler, unlike SIG_IGN, is not inherited by child programs.
        signal.signal(signal.SIGHUP, lambda _number, _frame: None)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGHUP])
    configure_logging(getattr(arguments, "log_level", "warning"))
    # Each waiting call can hold a socket, and the usual soft limit is 1,024.
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    try:
        if arguments.command in CLIENT_COMMANDS and not os.getenv("PLAS_API_KEY", "").isprintable():
            raise ConfigError("$PLAS_API_KEY contains a control character")
        exit_code: int = arguments.run_command(arguments)
    except (ConfigError, OSError) as error:
        if isinstance(error, OSError) and error.filename is None:
            raise  # Without a path, the message does not name the cause.
        print(f"plas {arguments.command}: error: {error}", file=sys.stderr)
        return 2
    except KeyboardInterrupt:
        return 128 + signal.SIGINT
    return exit_code
