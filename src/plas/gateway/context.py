"""What the handlers of one gateway share."""

import operator
from collections.abc import Callable

from plas.gateway.authentication import Authenticator
from plas.gateway.http.router import ErrorSender, Router
from plas.gateway.http.server import HttpLimits, HttpServer, compute_connection_limit
from plas.gateway.owners import Owners
from plas.gateway.prompts import PromptEncoder
from plas.gateway.timers import TimerWheel
from plas.runtime.config import ClusterConfig


class Gateway:
    def __init__(self, config: ClusterConfig, cell: int, send_error: ErrorSender) -> None:
        self.config = config
        self.cell = cell
        self.send_error = send_error
        self.authenticator = Authenticator(config.auth)
        self.prompts = PromptEncoder(
            config.limits, self.authenticator.is_enabled, config.gateway.min_compressed_bytes
        )
        self.owners = Owners(config, cell)
        self.timers: TimerWheel[Callable[[], None]] = TimerWheel(operator.call)
        self.router = Router(send_error)
        limits = HttpLimits(
            body_bytes=config.limits.body_bytes,
            buffered_bytes=config.gateway.buffered_bytes,
            connection_count=config.gateway.connection_count or compute_connection_limit(),
            transfer_timeout_s=config.gateway.transfer_timeout_s,
            idle_timeout_s=config.gateway.idle_timeout_s,
        )
        self.server = HttpServer(self.router.dispatch, limits, send_error)
