"""Starts the member's servers, without privileges and bound to the supervisor's lifetime."""

import asyncio
import os
import signal
import subprocess
import sys
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from pathlib import Path

from plas.deploy.member.context import IS_ROOT, UNPRIVILEGED_ID, MemberContext, wait_until
from plas.runtime.config import ConfigError

# PostgreSQL does not run as root. The one capability that remains lets `nobody` reach the
# interpreter and a data directory below one of root's private directories.
_DROP_PRIVILEGES = (
    f"--reuid={UNPRIVILEGED_ID}",
    f"--regid={os.getgid() or UNPRIVILEGED_ID}",  # Firewall rules can match on a chosen group.
    "--clear-groups",
    "--securebits=+no_setuid_fixup",
    "--inh-caps=-all,+dac_read_search",
    "--ambient-caps=-all,+dac_read_search",
    "--no-new-privs",
)
# A rewind or a backup would otherwise wait for hours on a source that has lost power.
LIBPQ_TIMEOUTS = {
    "connect_timeout": 5,
    "keepalives_idle": 3,
    "keepalives_interval": 1,
    "keepalives_count": 5,
    "tcp_user_timeout": 8000,
}
_OVERRIDING_VARIABLE_PREFIXES = ("PG", "PATRONI_", "ETCD_")


class MemberError(Exception):
    """A step failed that the supervisor will repeat."""


def build_unprivileged_command(command: Sequence[str | Path]) -> list[str | Path]:
    return ["setpriv", "--pdeathsig=KILL", *(_DROP_PRIVILEGES if IS_ROOT else ()), *command]


@asynccontextmanager
async def run_process(
    context: MemberContext,
    name: str,
    command: Sequence[str | Path],
    input_path: Path | None = None,
    proxy_url: str = "",
) -> AsyncIterator[subprocess.Popen[bytes]]:
    """Run `command` with its output in the log `name`. On exit, all its descendants have ended."""
    environment = {
        variable: value
        for variable, value in os.environ.items()
        if not variable.upper().startswith(_OVERRIDING_VARIABLE_PREFIXES)
        and not variable.upper().endswith("_PROXY")
    }
    service_path = context.run_directory / "pg_service.conf"
    if not service_path.exists():
        lines = "".join(f"{name}={value}\n" for name, value in LIBPQ_TIMEOUTS.items())
        context.write_private_file(service_path, f"[plas]\n{lines}".encode())
    environment |= {"PGSERVICEFILE": str(service_path), "PGSERVICE": "plas"}
    environment["HTTPS_PROXY"] = proxy_url
    environment["GOMAXPROCS"] = "1"  # With more, each message wakes several threads of etcd.
    reaper = [sys.executable, "-P", "-m", "plas.deploy.member.reaper", str(os.getpid())]
    with (
        (context.log_directory / f"{name}.log").open("ab") as log_file,
        open(input_path or os.devnull, "rb") as input_file,
    ):
        process = subprocess.Popen(
            [*reaper, *build_unprivileged_command(command)],
            stdin=input_file,
            stdout=log_file,
            stderr=log_file,
            env={**environment, "HOME": str(context.run_directory), "LC_ALL": "C.UTF-8"},
            pass_fds=context.inherited_fds,
            start_new_session=True,
            umask=0o077,
        )
    try:
        yield process
    finally:
        process.send_signal(signal.SIGINT)
        process.send_signal(signal.SIGCONT)
        await asyncio.to_thread(process.wait)


async def run_to_completion(
    context: MemberContext, name: str, command: Sequence[str | Path], input_path: Path | None = None
) -> None:
    async with run_process(context, name, command, input_path) as process:
        await wait_until(lambda: process.poll() is not None)
    if process.returncode != 0:
        raise ConfigError(
            f"{command[0]} exited with code {process.returncode}; "
            f"see {context.log_directory / name}.log"
        )
