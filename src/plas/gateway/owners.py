"""The one path from a gateway to shard owners: routing, resends and timeouts."""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress
from copy import copy
from functools import partial
from itertools import takewhile
from typing import cast

import msgspec
from msgspec.structs import replace

from plas.gateway.admission_waits import AdmissionWaits
from plas.gateway.capacity import Capacity
from plas.gateway.cells import CellLinks
from plas.gateway.errors import (
    build_removed_error,
    build_restore_error,
    build_timeout_error,
    build_unavailable_error,
    convert_error,
)
from plas.gateway.http.exchange import HttpError, convert_exception
from plas.gateway.large_results import LargeResults, ResultReply, is_large_result
from plas.gateway.moves import move_program
from plas.gateway.pending import FutureOperation, Operation, Resubmitter, ShardQueue
from plas.gateway.sessions import apply_session, forward_request, hide_stored_id
from plas.gateway.timers import TimerWheel
from plas.protocol import calls
from plas.protocol.calls import AnyReply, Request, Submit, Wait
from plas.protocol.engines import RoutedPreview
from plas.protocol.frames import CommandFrame
from plas.protocol.moves import Move, MoveNeeded, MoveOutcome, Redirect
from plas.protocol.routing import SESSION_SEPARATOR, split_program_key
from plas.protocol.slots import ShardAddress, SlotMap, SlotMapCache
from plas.protocol.wire import PeerRole, ShardRequest
from plas.runtime.config import ClusterConfig

REDIRECT_DELAY_S = 0.02
"""The pause before a resend while this gateway and a shard have different slot maps."""
DEFERRAL_S, DEFERRED_COUNT, DEFERRED_BYTES = 0.1, 512, 8 << 20
"""In each such interval, an overloaded shard gets this many rejected resends again."""
CLOCK_RESOLUTION_S = 0.002
COMPRESSION_DELAY_S, COMPRESSION_SHARE = 10.0, 0.25
"""A body is compressed after this time, while bodies fill this share of `buffered_bytes`. At a
peak, the tenth of the calls that wait so long has most of the bytes."""
RETURNED_RESULT_VERSION = 6
"""The first protocol version with `AbandonCall.is_waiting`."""

_decode_previews = msgspec.msgpack.Decoder(list[RoutedPreview]).decode


class Owners:
    def __init__(self, config: ClusterConfig, cell: int, role: PeerRole = "gateway") -> None:
        self._config = config
        self.settings = config.gateway
        self._min_table_version = int(bool(config.list_model_names()))
        """Version 0 gives every name to the first model, which the configuration can contradict."""
        self._loop = asyncio.get_running_loop()
        self._operations_by_id: dict[int, Operation] = {}
        self._last_request_id = 0
        self.slot_maps = SlotMapCache(config.build_initial_map(), self._apply_slot_map)
        self._moves: dict[Move, asyncio.Task[MoveOutcome]] = {}
        self._timers = TimerWheel(self._check_deadlines)
        self._admission_waits = AdmissionWaits(self._end_admission_wait)
        self.cells = CellLinks(config, cell, self.slot_maps, self._receive, self._resend_all, role)
        self.capacity = Capacity(config.gateway, self.slot_maps)
        self.large_results = LargeResults(
            self._deliver_large_result, self._fetch_again, self._try_return_result
        )
        self.resend_count = 0
        self.reply_count = 0
        self.on_slot_map_change: Callable[[], None] = lambda: None
        self.translate_prompt: Callable[[int, Callable[[], None]], None] = lambda _, job: job()
        """Takes the size of a body, and can delay the work on its whole prompt."""

    @property
    def slot_map(self) -> SlotMap:
        return self.slot_maps.current

    def apply_config(self, config: ClusterConfig) -> None:
        self._config = self.cells.config = config
        self.settings = self.capacity.settings = config.gateway

    def locate(self, request: Request) -> int:
        """Set `request.shard` and return the cell."""
        slot_map = self.slot_maps.current
        cell, request.shard = slot_map.locate_program(request.tenant, request.program_id)
        return cell

    def start(
        self,
        operation: Operation,
        cell: int,
        request: Request | ShardRequest,
        wait_s: float = math.inf,
        buffered_bytes: int = 0,
        resubmit: Resubmitter | None = None,
        session_hash: str = "",
    ) -> None:
        """After `wait_s`, a waiting request is replaced by one that is answered at once.

        `session_hash` is that of the session which a request names beside an explicit program.
        """
        operation.fallback_id = ""
        if session_hash and isinstance(request, Request):
            request, operation.fallback_id = apply_session(
                request, session_hash, self.cells, self.slot_map.get_fleet_version()
            )
            cell = self.locate(request)
        link, settings = self.cells.use_link(cell), self.settings
        queue = link.get_queue(request.shard)
        if buffered_bytes and (connection := queue.owner.connection) and connection.has_backlog():
            self.capacity.check_backlog(connection.count_backlog_bytes())
        has_key = self._config.auth.api_keys
        tenant = request.tenant if has_key and isinstance(request, Request) else None
        is_volatile = type(request) is calls.Submit and request.is_volatile
        self.capacity.add_operation(operation, link.usage, tenant, buffered_bytes, is_volatile)
        operation.request = request
        operation.resubmit = resubmit
        operation.is_admitted, operation.previewed_attempt = False, None
        operation.is_resent = False
        operation.map_version = self.slot_maps.current.version
        operation.queue = queue
        operation.owner_epoch = queue.owner.epoch
        queue.operations[operation] = None
        operation.unconfirmed_since = now = self._loop.time()
        operation.wait_deadline = now + wait_s
        delay_s = min(wait_s, settings.outcome_timeout_s, COMPRESSION_DELAY_S)
        operation.timer_slot = self._timers.add(operation, delay_s)
        self._send(operation)

    def cancel(self, operation: Operation) -> None:
        """Drop a pending operation without a result. Its call continues."""
        if operation in operation.queue.operations:
            can_be_answered = operation.unconfirmed_since or operation in self.large_results.entries
            self._unsubscribe(operation)
            self._remove(operation)
            if report := operation.build_abandonment():
                operation.queue.abandonments.add(report, self._loop.time())
                # The owner keeps no record of a resend that it answers from its store.
                if can_be_answered and (connection := operation.queue.owner.connection):
                    connection.send(report)

    def fail(self, operation: Operation, error: HttpError) -> None:
        self.cancel(operation)
        operation.handle_error(error)

    async def fetch(
        self, cell: int, request: Request | ShardRequest, timeout_s: float, buffered_bytes: int = 0
    ) -> AnyReply:
        """Return the reply to a request that does not wait. Raises `HttpError`."""
        if not self.slot_map.has_shard((cell, request.shard)):
            raise build_removed_error(request.shard)
        operation = FutureOperation(self._loop.create_future())
        self.start(operation, cell, request, buffered_bytes=buffered_bytes)
        try:
            async with asyncio.timeout(timeout_s):
                return await operation.future
        except TimeoutError:
            raise build_timeout_error(request.shard, timeout_s) from None
        finally:
            self.cancel(operation)

    def end_long_polls(self) -> None:
        """Answer every request with a `wait_s`, or that waits for admission, as at its timeout."""
        for operation in list(self.cells.iterate_operations()):
            if operation.wait_deadline < math.inf:
                self._stop_waiting(operation)
        self._admission_waits.drain()

    def _send(self, operation: Operation) -> None:
        connection = operation.connection = operation.queue.owner.connection
        if connection is None:
            return
        # Each send has a new ID, so that late replies to an earlier one are dropped.
        request = operation.request
        self._last_request_id = request.request_id = self._last_request_id + 1
        self._operations_by_id[request.request_id] = operation
        if isinstance(request, calls.ChangeRequest) and request.arrived_at is not None:
            arrived_at = operation.queue.owner.convert_time(request.arrived_at)
            request = replace(request, arrived_at=arrived_at)
        if type(request) is Submit or type(request) is calls.CountTokens:
            request.table_version = self.slot_map.model_table.version or self._min_table_version
        connection.send(request, len(request.content) if type(request) is Submit else 0)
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

    def _resend(self, operation: Operation, request: Request | ShardRequest) -> None:
        self._unsubscribe(operation)
        operation.request = request
        operation.is_resent |= request.request_id > 0
        if type(request) is Submit:
            request.is_first_send = False
        if operation.unconfirmed_since is None:
            operation.unconfirmed_since = self._loop.time()
        self._send(operation)

    def _resend_all(self, queue: ShardQueue) -> None:
        queue.abandonments.handle_owner_change(queue.owner.connection, self._loop.time())
        for operation in list(queue.operations):
            if operation not in queue.operations:  # It has ended with another of its request.
                continue
            if operation.owner_epoch != queue.owner.epoch and _needs_fence(operation.request):
                self.fail(operation, _build_owner_error())
                continue
            if self.large_results.is_waiting(operation):
                continue
            was_sent = operation.request.request_id > 0
            self.resend_count += was_sent and queue.owner.connection is not None
            # The previous message can still be in the outbox of a connection.
            self._resend(operation, copy(operation.request))

    def _defer_resend(self, operation: Operation) -> None:
        """An overload rejects only new work. The operation still has its deadline."""
        operation.unconfirmed_since = operation.unconfirmed_since or self._loop.time()
        if not operation.queue.deferred:
            self._loop.call_later(DEFERRAL_S, self._resend_deferred, operation.queue)
        if operation.is_admitted:
            operation.queue.deferred.appendleft(operation)
        else:
            operation.queue.deferred.append(operation)

    def _resend_deferred(self, queue: ShardQueue) -> None:
        count = size_bytes = 0
        while queue.deferred and count < DEFERRED_COUNT and size_bytes < DEFERRED_BYTES:
            operation = queue.deferred.popleft()
            if operation in queue.operations and operation.connection is None:
                self._resend(operation, copy(operation.request))
                count += 1
                size_bytes += len(getattr(operation.request, "content", b""))
        if queue.deferred:
            self._loop.call_later(DEFERRAL_S, self._resend_deferred, queue)

    def _reroute(self, operation: Operation, address: ShardAddress | None = None) -> None:
        """Resend a pending request for a program to `address`, or else to its slot's shard."""
        request, previous_queue = copy(operation.request), operation.queue
        if operation not in previous_queue.operations or not isinstance(request, Request):
            return
        if address is None or not self.slot_map.has_shard(address):
            address = self.slot_map.locate_program(request.tenant, request.program_id)
        is_moved = address != (previous_queue.cell, request.shard)
        # Only within one resize does a shard tell the next which changes have missed a program.
        resize = self.slot_map.resize
        is_same_resize = resize is not None and resize.resize_id <= operation.map_version + 1
        is_fenced = _needs_fence(request) or (
            isinstance(request, calls.ChangeRequest) and not is_same_resize
        )
        if is_moved and operation.map_version != self.slot_map.version and is_fenced:
            self.fail(operation, _build_owner_error())
            return
        cell, request.shard = address
        del previous_queue.operations[operation]
        operation.queue = self.cells.use_link(cell).get_queue(request.shard)
        operation.owner_epoch = operation.queue.owner.epoch
        operation.queue.operations[operation] = None
        self.capacity.change_cell(operation, previous_queue.cell_usage)
        self._resend(operation, request)

    def _apply_slot_map(self) -> None:
        for operation in self.cells.list_operations_of_removed_shards():
            if isinstance(operation.request, Request):
                self._reroute(operation)
            else:
                self.fail(operation, build_removed_error(operation.request.shard))
        self.cells.close_removed_links()
        self.on_slot_map_change()

    def _follow_redirect(self, operation: Operation, reply: Redirect | MoveNeeded) -> None:
        del self._operations_by_id[reply.request_id]
        operation.connection = None
        operation.unconfirmed_since = operation.unconfirmed_since or self._loop.time()
        if isinstance(reply, Redirect) or not self.slot_map.has_shard(reply.move.source):
            is_current = isinstance(reply, Redirect) and reply.map_version == self.slot_map.version
            delay_s = 0.0 if is_current else REDIRECT_DELAY_S
            self._loop.call_later(delay_s, self._reroute, operation)
            return
        self._await_move(operation, reply.move)

    def _await_move(self, operation: Operation, move: Move) -> None:
        if move not in self._moves:
            self._moves[move] = asyncio.create_task(self._move_program(move))
        self._moves[move].add_done_callback(
            lambda task: (
                None if task.cancelled() else self._end_move(operation, move, task.result())
            )
        )

    def _end_move(self, operation: Operation, move: Move, outcome: MoveOutcome) -> None:
        """The source still serves a program while one of its calls is running there."""
        if outcome.status != "running":
            self._reroute(operation)
        elif outcome.key in ("", move.key):
            self._reroute(operation, move.source)
        elif operation in operation.queue.operations:  # The running program is that of the alias.
            error = calls.Error(0, "other_program", "", 0.0, split_program_key(outcome.key)[1])
            try:
                if not self._try_fallback(operation, error):
                    self._await_move(operation, replace(move, alias=b""))
            except HttpError as failure:
                self.fail(operation, failure)

    async def _move_program(self, move: Move) -> MoveOutcome:
        try:
            fetch = partial(self.fetch, timeout_s=self.settings.outcome_timeout_s)
            outcome = MoveOutcome(0, "not_ready")
            sources = self.slot_map.list_key_holders(move.key)[1:]
            later_sources = list(takewhile(lambda source: source != move.source, sources))
            with suppress(HttpError):  # The waiting requests have their own deadlines.
                outcome = await move_program(fetch, move, later_sources=later_sources)
            if outcome.status == "not_ready":
                await asyncio.sleep(REDIRECT_DELAY_S)
            return outcome
        finally:
            del self._moves[move]

    def _stop_waiting(self, operation: Operation) -> None:
        operation.wait_deadline = math.inf
        request = operation.request
        wait = False if type(request) is calls.GetResults else Wait.NONE
        request = replace(request, wait=wait)
        if type(request) is Submit:
            request.waits_for_admission = False
            self._admission_waits.discard(operation)
        self._resend(operation, request)

    def _end_admission_wait(self, operation: Operation) -> None:
        """Only the shard can reject the program, because it can have admitted it meanwhile."""
        self._resend(operation, replace(operation.request, waits_for_admission=False))

    def _remove(self, operation: Operation) -> None:
        del operation.queue.operations[operation]
        operation.timer_slot.discard(operation)
        self._admission_waits.discard(operation)
        self.capacity.remove_operation(operation)
        if self.large_results.entries:
            self.large_results.discard_operation(operation)

    def _check_deadlines(self, operation: Operation) -> None:
        if operation.is_admitted and self.capacity.get_retained_share() > COMPRESSION_SHARE:
            self.capacity.shrink_body(operation, has_output=False)
        now = self._loop.time() + CLOCK_RESOLUTION_S
        if now >= operation.wait_deadline:
            self._stop_waiting(operation)
        timeout_s = self.settings.outcome_timeout_s
        waited_since = operation.unconfirmed_since or now
        if operation.connection is not None:  # The owner sends large results one after another.
            waited_since = max(waited_since, operation.queue.large_result_at)
        deadline = waited_since + timeout_s
        if now >= deadline:
            self.fail(operation, build_timeout_error(operation.request.shard, timeout_s))
        else:
            delay_s = min(deadline, operation.wait_deadline) - now + CLOCK_RESOLUTION_S
            operation.timer_slot = self._timers.add(operation, delay_s)

    def _receive(self, reply: AnyReply | CommandFrame) -> None:
        self.reply_count += 1
        if type(reply) is calls.TextDeltas:
            self._receive_deltas(reply)
        elif _needs_whole_prompt(reply):
            operation = self._operations_by_id.get(cast(AnyReply, reply).request_id)
            body_bytes = max(operation.buffered_bytes, operation.retained_bytes) if operation else 0
            self.translate_prompt(body_bytes, partial(self._handle_reply, reply))
        else:
            self._handle_reply(reply)

    def _handle_reply(self, reply: AnyReply | CommandFrame) -> None:
        request_id = reply.request_id  # type: ignore[union-attr]  # Only hosts get commands.
        operation = self._operations_by_id.get(request_id)
        if operation is None:
            return
        try:
            if type(reply) is calls.TextDelta:
                self._receive_delta(operation, reply)
            elif type(reply) is calls.Admitted:
                self._confirm_call(operation, reply)
            elif type(reply) is calls.AdmissionPending:
                operation.unconfirmed_since = None
                self._admission_waits.add(operation, self.settings)
            elif type(reply) is calls.PromptNeeded:
                self._supply_prompt(operation)
            elif type(reply) is calls.Error:
                self._receive_error(operation, reply)
            elif type(reply) is Redirect or type(reply) is MoveNeeded:
                self._follow_redirect(operation, reply)
            elif isinstance(reply, ResultReply) and is_large_result(reply):
                self._hold_large_result(operation, reply)
            else:
                del self._operations_by_id[request_id]
                self._remove(operation)
                operation.handle_reply(reply)  # type: ignore[arg-type]
        except Exception as error:
            # Raising would close the connection, and with it fail every request on it.
            self.fail(operation, convert_exception(error, type(reply).__name__))

    def _hold_large_result(self, operation: Operation, reply: ResultReply) -> None:
        operation.unconfirmed_since, operation.queue.large_result_at = None, self._loop.time()
        if type(reply) is calls.CallState and type(request := operation.request) is Submit:
            self._replace_submit(operation, request, reply.program_id, reply.call.call_id)
            self.capacity.release_buffer(operation)
        if not self.large_results.add_reply(operation, reply):
            del self._operations_by_id[reply.request_id]
            operation.connection = None  # An `Unsubscribe` would give the result to a retry.

    def _try_return_result(self, operation: Operation) -> bool:
        """Return whether the owner keeps the result for a retry, which no started stream has."""
        report, connection = operation.build_abandonment(), operation.connection
        if (
            report is None
            or connection is None
            or operation.has_started_response()
            or self.slot_map.get_fleet_version() < RETURNED_RESULT_VERSION
        ):
            return False
        report.is_waiting = True
        operation.is_resent = True  # An overloaded owner can reject the report.
        connection.send(report)
        return True

    def _deliver_large_result(self, operation: Operation, reply: ResultReply) -> None:
        if operation.connection is not None:
            del self._operations_by_id[operation.request.request_id]
        self._remove(operation)
        report, exchange = operation.build_abandonment(), operation.get_exchange()
        watch_loss = exchange.get_loss_watcher() if exchange else None
        try:
            operation.handle_reply(reply)
        except Exception as error:
            self.fail(operation, convert_exception(error, type(reply).__name__))
        if report and watch_loss:
            watch_loss(partial(self._send_report, operation.queue, report))

    def _send_report(self, queue: ShardQueue, report: calls.AbandonCall) -> None:
        queue.abandonments.add(report, self._loop.time())
        if connection := queue.owner.connection:
            connection.send(report)

    def _fetch_again(self, operation: Operation) -> None:
        if operation.connection is not None:  # The resend replaces it without an `Unsubscribe`.
            del self._operations_by_id[operation.request.request_id]
            operation.connection = None
        self._resend(operation, copy(operation.request))

    def _receive_delta(self, operation: Operation, delta: calls.TextDelta) -> None:
        operation.previewed_attempt = delta.attempt
        if delta.offset:
            operation.handle_text(delta.channel, delta.offset, delta.text)
            return
        if type(operation.request) is calls.GetCall:
            operation.request.has_output = True
        self.capacity.shrink_body(operation, has_output=True)
        operation.handle_progress(delta)

    def _receive_deltas(self, deltas: calls.TextDeltas) -> None:
        get_operation = self._operations_by_id.get
        for batch in deltas.batches:
            for request_id, attempt, channel, offset, text in _decode_previews(batch):
                operation = get_operation(request_id)
                if operation is not None and operation.previewed_attempt == attempt:
                    try:
                        operation.handle_text(channel, offset, text)
                    except Exception as error:
                        self.fail(operation, convert_exception(error, "TextDeltas"))

    def _confirm_call(self, operation: Operation, reply: calls.Admitted) -> None:
        operation.unconfirmed_since = None
        request = operation.request
        if type(request) is Submit:
            self._replace_submit(operation, request, reply.program_id, reply.call_id)
            if reply.is_volatile and not operation.retained_bytes:
                self.capacity.retain_joined_body(operation)
            else:
                self.capacity.release_buffer(operation)
        has_choice = len(self.slot_maps.current.model_table.models) > 1
        if has_choice and operation.model_usage is None:
            self.capacity.charge_model(operation, reply.model)
        operation.handle_progress(reply)

    def _replace_submit(
        self, operation: Operation, submit: Submit, program_id: str, call_id: str
    ) -> None:
        """The call is durable, so a resend needs only its ID."""
        self._admission_waits.discard(operation)
        operation.request = calls.GetCall(
            submit.request_id,
            submit.shard,
            submit.tenant,
            program_id or submit.program_id,
            call_id,
            submit.wait,
            claimant=submit.call_id if submit.retry_key else "",
        )
        operation.resubmit, operation.is_admitted = None, True
        operation.retry_key = submit.retry_key

    def _supply_prompt(self, operation: Operation) -> None:
        request, connection = operation.request, operation.connection
        assert isinstance(request, Request) and connection is not None
        if (content := operation.encode_whole_prompt()) is not None:
            route = (request.request_id, request.shard, request.tenant, request.program_id)
            connection.send(calls.SupplyPrompt(*route, content), len(content))

    def _receive_error(self, operation: Operation, error: calls.Error) -> None:
        del self._operations_by_id[error.request_id]
        operation.connection = None
        if error.code == "not_owner":  # The next owner's announcement triggers the resend.
            operation.unconfirmed_since = operation.unconfirmed_since or self._loop.time()
        elif error.code == "scheduler_overloaded" and operation.is_resent:
            self._defer_resend(operation)
        elif error.code == "scheduler_overloaded":
            self.fail(operation, build_unavailable_error(error.code, error.message))
        elif operation.is_admitted and error.code in ("program_not_found", "call_not_found"):
            self.fail(operation, build_restore_error())
        elif error.code == "forwarded" or (
            error.code == "program_not_found" and operation.fallback_id
        ):
            assert isinstance(operation.request, Request)
            program_id, operation.fallback_id = error.program_id or operation.fallback_id, ""
            operation.request = forward_request(
                operation.request, program_id, operation.map_version
            )
            self._reroute(operation)
        else:
            if SESSION_SEPARATOR in (program_id := getattr(operation.request, "program_id", "")):
                hide_stored_id(error, program_id)
            if not self._try_fallback(operation, error):
                self.fail(operation, convert_error(error, self._config.time_scale))

    def _try_fallback(self, operation: Operation, error: calls.Error) -> bool:
        """Return whether another operation, which avoids `error`, has replaced `operation`."""
        if not (operation.resubmit and (submit := operation.resubmit(error))):
            return False
        self.cancel(operation)
        submit()
        return True


def _needs_whole_prompt(reply: AnyReply | CommandFrame) -> bool:
    """After a takeover, thousands of these can arrive at once, each for milliseconds of work."""
    if type(reply) is calls.Error:
        return reply.code == "base_unknown"
    return type(reply) is calls.PromptNeeded


def _needs_fence(request: Request | ShardRequest) -> bool:
    """Return whether only the former owner can know that the client has resent `request`.

    See `ConnectionId`. A long poll changes nothing.
    """
    is_long_poll = type(request) is not Submit and getattr(request, "wait", False)
    return getattr(request, "connection_id", None) is not None and not is_long_poll


def _build_owner_error() -> HttpError:
    message = "the program has a new owner; resubmit the same request"
    return HttpError(503, "owner_changed", message, REDIRECT_DELAY_S)
