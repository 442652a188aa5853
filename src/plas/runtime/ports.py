"""Reserves the TCP ports of a local cluster, so that clusters can start in parallel."""

import errno
import random
import socket
from contextlib import ExitStack

from plas.runtime.config import ConfigError

# Below Linux's ephemeral range, so no outgoing connection takes a port while the cluster is down.
AUTOMATIC_PORTS = range(16384, 32768)
MAX_ALLOCATION_ATTEMPTS = 1000


class PortInUseError(ConfigError):
    pass


class PortReservations(ExitStack):
    """Holds each port until exit, which covers the restarts of the process that listens on it.

    A reservation is a bound socket that does not listen; a server with `SO_REUSEADDR` can still
    bind the port. So could another cluster, which a Unix socket in the abstract namespace excludes.
    """

    def reserve_port(self, host: str, port: int) -> None:
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        try:
            with ExitStack() as sockets:
                sockets.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0plas-port-{port}")
                reservation = sockets.enter_context(socket.socket(family))
                reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                reservation.bind((host, port))
                self.push(sockets.pop_all())
        except (OSError, OverflowError) as error:
            if isinstance(error, OSError) and error.errno == errno.EADDRINUSE:
                raise PortInUseError(f"port {port} on {host} is already in use") from error
            raise ConfigError(f"cannot listen on port {port} of {host}: {error}") from error

    def allocate_port(self, host: str, preferred_port: int | None = None) -> int:
        """Reserve `preferred_port` if it is free, or else any free port."""
        candidates = random.sample(AUTOMATIC_PORTS, MAX_ALLOCATION_ATTEMPTS)
        for port in [preferred_port, *candidates] if preferred_port else candidates:
            try:
                self.reserve_port(host, port)
            except PortInUseError:
                continue
            return port
        raise ConfigError(f"found no free port in {AUTOMATIC_PORTS} on {host}")


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
