"""The one path from a gateway to shard owners: routing, resends and timeouts."""

import asyncio
import logging
import math
from copy import copy
from functools import partial

from msgspec.structs import replace

from plas.cluster.config import ClusterConfig, ConfigError
from plas.cluster.directory import Directory
from plas.gateway.errors import convert_error
from plas.gateway.pending import FutureOperation, Operation, ShardQueue
from plas.http.exchange import HttpError, build_internal_error
from plas.protocol import calls
from plas.protocol.calls import AnyReply, GetStats, Request, Submit, Wait
from plas.protocol.engines import CommandFrame
from plas.protocol.routing import locate_program

UNAVAILABLE_RETRY_AFTER_S = 0.5
CLOCK_RESOLUTION_S = 0.002
FINAL_STATUSES = frozenset(("completed", "cancelled", "failed"))
# A wrong guess of the base also changes `body_hash`, so a resubmission can look like a reused ID.
BASE_ERROR_CODES = ("base_unknown", "call_id_reused")

logger = logging.getLogger(__name__)


class Owners:
    """Connects to another cell at the first request for it. Cells fail independently."""

    def __init__(self, config: ClusterConfig, cell: int) -> None:
        self._config = config
        self._settings = config.gateway
        self._loop = asyncio.get_running_loop()
        self._directories: dict[int, Directory] = {}
        self._queues: dict[int, list[ShardQueue]] = {}
        self._other_cell_tasks: list[asyncio.Task[None]] = []
        self._operations_by_id: dict[int, Operation] = {}
        self._last_request_id = 0
        self.buffered_bytes = 0
        self._cell = cell
        self._add_cell(cell)
        self.pending_count = 0
        self.resend_count = 0

    async def run(self) -> None:
        """Run until cancelled. Raises `ConfigError` if this gateway's own cell refuses it."""
        try:
            await self._directories[self._cell].run()
        finally:
            for task in self._other_cell_tasks:
                task.cancel()

    def get_directory(self, cell: int) -> Directory:
        if cell not in self._directories:
            self._add_cell(cell)
            self._other_cell_tasks.append(asyncio.create_task(self._run_other_cell(cell)))
        return self._directories[cell]

    def locate(self, request: Request) -> int:
        """Set `request.shard` and return the cell."""
        cell, request.shard = locate_program(
            request.tenant, request.program_id, len(self._config.cells), self._config.shard_count
        )
        return cell

    def start(
        self,
        operation: Operation,
        cell: int,
        request: Request | GetStats,
        wait_s: float = math.inf,
    ) -> None:
        """After `wait_s`, a waiting request is replaced by one that is answered at once."""
        settings = self._settings
        if (
            self.pending_count >= settings.pending_request_count
            or self.buffered_bytes + operation.buffered_bytes > settings.buffered_bytes
        ):
            raise _build_unavailable_error(
                "gateway_overloaded",
                f"the gateway is at its limit of {settings.pending_request_count} pending requests "
                f"or {settings.buffered_bytes} buffered bytes",
            )
        if cell not in self._queues:
            self.get_directory(cell)
        operation.request = request
        operation.queue = self._queues[cell][request.shard]
        operation.queue.operations[operation] = None
        self.pending_count += 1
        self.buffered_bytes += operation.buffered_bytes
        operation.unconfirmed_since = now = self._loop.time()
        operation.wait_deadline = now + wait_s
        delay_s = min(wait_s, settings.outcome_timeout_s)
        operation.timer = self._loop.call_later(delay_s, self._check_deadlines, operation)
        self._send(operation)

    def cancel(self, operation: Operation) -> None:
        """Drop a pending operation without a result. Its call continues."""
        if operation in operation.queue.operations:
            self._unsubscribe(operation)
            self._remove(operation)

    def fail(self, operation: Operation, error: HttpError) -> None:
        self.cancel(operation)
        operation.handle_error(error)

    async def fetch(self, cell: int, request: Request | GetStats, timeout_s: float) -> AnyReply:
        """Return the reply to a request that does not wait. Raises `HttpError`."""
        operation = FutureOperation(self._loop.create_future())
        self.start(operation, cell, request)
        try:
            async with asyncio.timeout(timeout_s):
                return await operation.future
        except TimeoutError:
            raise _build_timeout_error(request.shard, timeout_s) from None
        finally:
            self.cancel(operation)

    def end_long_polls(self) -> None:
        """Answer every request that has a `wait_s` as if that time had passed."""
        for operation in self._list_operations():
            if operation.wait_deadline < math.inf:
                self._stop_waiting(operation)

    def fail_all(self) -> None:
        for operation in self._list_operations():
            message = "the gateway is shutting down; resubmit the same call ID"
            self.fail(operation, _build_unavailable_error("gateway_stopping", message))

    def _list_operations(self) -> list[Operation]:
        queues = (queue for queues in self._queues.values() for queue in queues)
        return [operation for queue in queues for operation in queue.operations]

    def _add_cell(self, cell: int) -> None:
        directory = Directory(self._config, cell, self._receive, partial(self._resend_all, cell))
        self._directories[cell] = directory
        self._queues[cell] = [ShardQueue(owner) for owner in directory.owners]

    async def _run_other_cell(self, cell: int) -> None:
        while True:
            try:
                await self._directories[cell].run()
            except ConfigError as error:
                logger.error("cannot use cell %d: %s", cell, error)
                await asyncio.sleep(1.0)

    def _send(self, operation: Operation) -> None:
        connection = operation.connection = operation.queue.owner.connection
        if connection is None:
            return
        # Each send has a new ID, so that late replies to an earlier one are dropped.
        request = operation.request
        self._last_request_id = request.request_id = self._last_request_id + 1
        self._operations_by_id[request.request_id] = operation
        operation.send_count += 1
        connection.send(request)
        if type(request) is calls.GetResults and request.wait:
            operation.unconfirmed_since = None  # It gets no reply before a result.

    def _unsubscribe(self, operation: Operation) -> None:
        request, connection = operation.request, operation.connection
        if connection is None:
            return
        del self._operations_by_id[request.request_id]
        operation.connection = None
        if isinstance(request, Request) and getattr(request, "wait", False):
            connection.send(
                calls.Unsubscribe(
                    request.request_id, request.shard, request.tenant, request.program_id
                )
            )

    def _resend(self, operation: Operation, request: Request | GetStats) -> None:
        self._unsubscribe(operation)
        operation.request = request
        if operation.unconfirmed_since is None:
            operation.unconfirmed_since = self._loop.time()
        self._send(operation)

    def _resend_all(self, cell: int, shard: int) -> None:
        queue = self._queues[cell][shard]
        for operation in queue.operations:
            self.resend_count += operation.send_count > 0 and queue.owner.connection is not None
            # The previous message can still be in the outbox of a connection.
            self._resend(operation, copy(operation.request))

    def _stop_waiting(self, operation: Operation) -> None:
        operation.wait_deadline = math.inf
        request = operation.request
        wait = False if type(request) is calls.GetResults else Wait.NONE
        self._resend(operation, replace(request, wait=wait))

    def _remove(self, operation: Operation) -> None:
        del operation.queue.operations[operation]
        self.pending_count -= 1
        self._release_buffer(operation)
        operation.timer.cancel()

    def _release_buffer(self, operation: Operation) -> None:
        self.buffered_bytes -= operation.buffered_bytes
        operation.buffered_bytes = 0
        operation.submit_whole_prompt = None

    def _check_deadlines(self, operation: Operation) -> None:
        now = self._loop.time() + CLOCK_RESOLUTION_S
        if now >= operation.wait_deadline:
            self._stop_waiting(operation)
        timeout_s = self._settings.outcome_timeout_s
        deadline = (operation.unconfirmed_since or now) + timeout_s
        if now >= deadline:
            self.fail(operation, _build_timeout_error(operation.request.shard, timeout_s))
        else:
            delay_s = min(deadline, operation.wait_deadline) - now + CLOCK_RESOLUTION_S
            operation.timer = self._loop.call_later(delay_s, self._check_deadlines, operation)

    def _receive(self, reply: AnyReply | CommandFrame) -> None:
        assert not isinstance(reply, CommandFrame)
        operation = self._operations_by_id.get(reply.request_id)
        if operation is None:
            return
        try:
            self._apply_reply(operation, reply)
        except Exception:
            # Raising would close the connection, and with it fail every request on it.
            logger.exception("cannot deliver a %s", type(reply).__name__)
            self.fail(operation, build_internal_error())

    def _apply_reply(self, operation: Operation, reply: AnyReply) -> None:
        if type(reply) is calls.TextDelta:
            operation.handle_progress(reply)
        elif type(reply) is calls.Error:
            self._receive_error(operation, reply)
        elif (
            type(reply) is calls.CallState
            and reply.call.status not in FINAL_STATUSES
            and getattr(operation.request, "wait", False)
        ):
            self._confirm_call(operation, reply)
        else:
            del self._operations_by_id[reply.request_id]
            self._remove(operation)
            operation.handle_reply(reply)

    def _confirm_call(self, operation: Operation, reply: calls.CallState) -> None:
        operation.unconfirmed_since = None
        request = operation.request
        if type(request) is Submit:
            # The call is durable, so a resend needs only its ID.
            operation.request = calls.GetCall(
                request.request_id,
                request.shard,
                request.tenant,
                request.program_id,
                reply.call.call_id,
                request.wait,
            )
            self._release_buffer(operation)
        operation.handle_progress(reply)

    def _receive_error(self, operation: Operation, error: calls.Error) -> None:
        del self._operations_by_id[error.request_id]
        operation.connection = None
        if error.code == "not_owner":  # The next owner's announcement triggers the resend.
            operation.unconfirmed_since = operation.unconfirmed_since or self._loop.time()
        elif error.code in BASE_ERROR_CODES and (submit := operation.submit_whole_prompt):
            self.cancel(operation)
            try:
                submit()
            except HttpError as request_error:
                operation.handle_error(request_error)
        else:
            self.fail(operation, convert_error(error, self._config.time_scale))


def _build_unavailable_error(code: str, message: str) -> HttpError:
    return HttpError(503, code, message, UNAVAILABLE_RETRY_AFTER_S)


def _build_timeout_error(shard: int, timeout_s: float) -> HttpError:
    return _build_unavailable_error(
        "outcome_unknown",
        f"no owner of shard {shard} answered within {timeout_s:g} s; resubmit the same request",
    )
