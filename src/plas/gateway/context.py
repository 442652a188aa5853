"""What the handlers of one gateway share."""

import hmac
import logging
import operator
import ssl
import time
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import Any

from msgspec.structs import replace

from plas.gateway.authentication import Authenticator
from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.http.request_queue import RequestQueue
from plas.gateway.http.router import ErrorSender, Router
from plas.gateway.http.server import HttpLimits, HttpServer, compute_connection_limit
from plas.gateway.http.socket_exchange import SocketExchange
from plas.gateway.identifiers import CALL_ID_HEADERS, COMPLETION_PATHS
from plas.gateway.owners import Owners
from plas.gateway.prompts import PromptEncoder
from plas.gateway.timers import TimerWheel
from plas.gateway.tracing import assign_request_ids, log_access
from plas.protocol.multiplex import SHED_HEADER
from plas.runtime.config import ClusterConfig
from plas.runtime.security import renew_server_context
from plas.runtime.work_budget import WorkBudget

HEALTH_PATH = "/health"
MAX_COPY_BYTES_PER_ITERATION = 1 << 20
_SHED_HEADER = SHED_HEADER.encode()

logger = logging.getLogger(__name__)


class Gateway:
    """Handlers read `config`, `authenticator` and `prompts` per request: a reload replaces them."""

    def __init__(self, config: ClusterConfig, cell: int, send_error: ErrorSender) -> None:
        if not config.get_shard_count(cell):  # The cell is retired.
            cell = next(filter(config.get_shard_count, range(len(config.cells))), cell)
        self.send_error = send_error
        tag_input = f"public fleet tag {config.fleet_id}".encode()
        self.fleet_tag = hmac.digest(config.secret.encode(), tag_input, "sha256")[:8].hex()
        self.owners = Owners(config, cell)
        self.timers: TimerWheel[Callable[[], None]] = TimerWheel(operator.call)
        self.router = Router(send_error, self._identify_tenant)
        self.multiplexed_router = Router(identify_tenant=self._identify_tenant)
        self.server = HttpServer(self._handle_request, HttpLimits(), self._reject_request)
        self._completion_queue = RequestQueue(self.server, self.router.dispatch)
        self.owners.translate_prompt = self._completion_queue.translate_prompt
        self.owners.large_results.compute_unsent_share = self.server.compute_unsent_share
        self.server.can_be_repeat = _names_call
        self.tls_context: ssl.SSLContext | None = None
        self.monitors: list[Callable[[], Coroutine[Any, Any, None]]] = []
        """Loops that poll the shards, which the gateway's process runs while it serves."""
        self.copy_budget = WorkBudget(MAX_COPY_BYTES_PER_ITERATION)
        self.next_upload_times: dict[str, float] = {}
        """By tenant, when its next large body or copy can start. A missing tenant's can at once."""
        self.first_canonical_call_at: float | None = None
        """The monotonic time of its first call without an ID that had a former root."""
        self.proxy_checked_at: float | None = None
        """The monotonic time of the last health check by a proxy that sheds gateways."""
        self.is_stopping = False
        self.owners.on_slot_map_change = self._apply_slot_map
        self.apply_config(config)

    def apply_config(self, config: ClusterConfig) -> None:
        """Use the keys, limits and certificate of `config`."""
        if config.tls is not None:
            self.tls_context = renew_server_context(config.tls, self.tls_context)
        unknown_tenants = config.tenants.keys() - config.auth.api_keys.values()
        if unknown_tenants and config.auth.api_keys:
            logger.warning("`tenants` names %s, which no API key maps to", sorted(unknown_tenants))
        self.config = config
        self.authenticator = Authenticator(config.auth)
        self.prompts = PromptEncoder(
            config.limits,
            self.authenticator.is_enabled,
            config.get_min_compressed_bytes(),
            config.secret,
            config.auth.allowed_media_hosts,
        )
        self.owners.apply_config(config)
        self.server.log_access = log_access if config.gateway.access_log else None
        self.server.identify_uploader = (
            self._identify_uploader if self.authenticator.is_enabled else None
        )
        self.server.limits = HttpLimits(
            body_bytes=config.limits.body_bytes,
            repeat_body_bytes=max(config.limits.body_bytes, self.server.limits.repeat_body_bytes),
            buffered_bytes=config.gateway.buffered_bytes,
            unsent_bytes=config.gateway.unsent_bytes,
            connection_count=config.gateway.connection_count or compute_connection_limit(),
            transfer_timeout_s=config.gateway.transfer_timeout_s,
            idle_timeout_s=config.gateway.idle_timeout_s,
            response_start_timeout_s=config.gateway.response_start_timeout_s,
        )
        self._apply_slot_map()
        self._fail_revoked_requests()

    def _fail_revoked_requests(self) -> None:
        """End each open request of a removed key, unless it only awaits its own admitted call.

        A poll could otherwise return later calls, and a submission follow its tenant's deletion.
        """
        is_revoked = self.authenticator.is_revoked
        for operation in list(self.owners.cells.iterate_operations()):
            exchange = operation.get_exchange()
            if exchange is not None and not operation.is_admitted and is_revoked(exchange):
                self.owners.fail(operation, _build_revocation_error())
        for router in (self.router, self.multiplexed_router):
            router.fail_tasks(is_revoked, _build_revocation_error())

    def _apply_slot_map(self) -> None:
        """An earlier limit can have admitted a call, whose repeat the server must read."""
        limits = self.server.limits
        body_bytes = max(limits.repeat_body_bytes, self.owners.slot_map.max_body_bytes)
        self.server.limits = replace(limits, repeat_body_bytes=body_bytes)

    def is_degraded(self) -> bool:
        return self.owners.cells.own_link.directory.is_degraded()

    def _identify_uploader(self, exchange: Exchange) -> str:
        """A client without a key must not occupy the memory that all tenants share."""
        return self.authenticator.identify_caller(exchange)[0]

    def _identify_tenant(self, exchange: Exchange) -> None:
        if self.authenticator.is_enabled:
            with suppress(HttpError):  # The handler decides which keys its route accepts.
                self.authenticator.get_tenant(exchange)

    def _handle_request(self, exchange: Exchange) -> None:
        can_shed = exchange.headers.get(_SHED_HEADER) == b"1"
        if can_shed and exchange.path == HEALTH_PATH:
            self.proxy_checked_at = time.monotonic()
        if can_shed and self.is_degraded():
            # A status would reach the client if nginx had no other gateway left.
            assert isinstance(exchange, SocketExchange) and exchange.connection is not None
            exchange.connection.abort()
            return
        if not self.authenticator.is_enabled and exchange.path != HEALTH_PATH:
            try:
                self.authenticator.check_origin(exchange)
            except HttpError as error:
                self._reject_request(exchange, error)
                return
        assign_request_ids(exchange)
        if exchange.path in COMPLETION_PATHS:
            self._completion_queue.dispatch(exchange)
        else:
            self.router.dispatch(exchange)

    def _reject_request(self, exchange: Exchange, error: HttpError) -> None:
        assign_request_ids(exchange)
        self.send_error(exchange, error)

    @property
    def cell(self) -> int:
        return self.owners.cells.own_cell


def _build_revocation_error() -> HttpError:
    return HttpError(401, "invalid_api_key", "the API key of this request was removed")


def _names_call(exchange: Exchange) -> bool:
    """Return whether the request submits a call under an ID that its client has chosen."""
    if exchange.path in COMPLETION_PATHS:
        return any(map(exchange.headers.get, CALL_ID_HEADERS))
    return exchange.method == "PUT"
