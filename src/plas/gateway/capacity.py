"""Counts a gateway's pending requests and their bodies, and enforces the limits on both."""

from collections import defaultdict

from plas.gateway.errors import build_unavailable_error
from plas.gateway.pending import Operation, Usage
from plas.protocol.slots import SlotMapCache
from plas.runtime.config import GatewaySettings

MAX_RETAINED_SHARE = 2.0
"""Of `buffered_bytes`. New calls fill one share, and the calls of a failed gateway the other."""


class Capacity:
    """An operation counts in the totals, and in the `Usage` of its cell, tenant and model."""

    def __init__(self, settings: GatewaySettings, slot_maps: SlotMapCache) -> None:
        self.settings = settings
        self._slot_maps = slot_maps
        self._tenant_usages: defaultdict[str, Usage] = defaultdict(Usage)
        self._model_usages: defaultdict[str, Usage] = defaultdict(Usage)
        self.pending_count = 0
        self.buffered_bytes = 0
        self.retained_bytes = 0
        """The bodies of volatile calls. Once those are admitted, they cause no rejection."""

    def get_retained_share(self) -> float:
        return self.retained_bytes / self.settings.buffered_bytes

    def add_operation(
        self,
        operation: Operation,
        cell_usage: Usage,
        tenant: str | None,
        body_bytes: int,
        is_volatile: bool,
    ) -> None:
        """Raises `HttpError`. `tenant` is None unless an API key has proven it."""
        tenant_usage = None if tenant is None else self._tenant_usages[tenant]
        self._check_limits(cell_usage, tenant_usage, 1, body_bytes)
        operation.tenant_usage, operation.model_usage = tenant_usage, None
        operation.buffered_bytes = body_bytes
        operation.retained_bytes = body_bytes if is_volatile else 0
        self.retained_bytes += operation.retained_bytes
        self._add_usage(cell_usage, tenant_usage, 1, body_bytes)

    def check_backlog(self, backlog_bytes: int) -> None:
        """Raises `HttpError`. A connection's backlog also has the bodies of ended requests."""
        if backlog_bytes > self.settings.buffered_bytes:
            message = f"the gateway has {backlog_bytes} bytes that the shard's owner has not read"
            raise build_unavailable_error("gateway_overloaded", message)

    def charge_model(self, operation: Operation, model: str) -> None:
        """A model's waiting requests count once more, so a stalled one leaves capacity to others.

        Only the shard knows a call's model, so this can end the request of an admitted call.
        """
        usage = self._model_usages[model]
        cell_usage = operation.queue.cell_usage
        if usage.request_count:
            self._check_limits(cell_usage, operation.tenant_usage, usage.request_count, 0)
        usage.request_count += 1
        operation.model_usage = usage

    def change_cell(self, operation: Operation, previous_usage: Usage) -> None:
        for usage, sign in ((previous_usage, -1), (operation.queue.cell_usage, 1)):
            usage.request_count += sign
            usage.buffered_bytes += sign * operation.buffered_bytes

    def release_buffer(self, operation: Operation, request_count: int = 0) -> None:
        cell_usage, tenant_usage = operation.queue.cell_usage, operation.tenant_usage
        self._add_usage(cell_usage, tenant_usage, -request_count, -operation.buffered_bytes)
        if operation.buffered_bytes:
            operation.buffered_bytes, operation.resubmit = 0, None

    def retain_joined_body(self, operation: Operation) -> None:
        """Keep the body of a durable `Submit` that has joined a volatile call, which needs it.

        The resends of other admitted calls need the budget in which it has counted so far.
        """
        self.release_buffer(operation)
        size_bytes = operation.shrink_body(has_output=False)
        if self.get_retained_share() < MAX_RETAINED_SHARE:
            operation.retained_bytes = size_bytes
            self.retained_bytes += size_bytes
        else:
            operation.buffered_bytes = size_bytes
            self._add_usage(operation.queue.cell_usage, operation.tenant_usage, 0, size_bytes)

    def shrink_body(self, operation: Operation, has_output: bool) -> None:
        if operation.retained_bytes:
            size_bytes = operation.shrink_body(has_output)
            self.retained_bytes += size_bytes - operation.retained_bytes
            operation.retained_bytes = size_bytes

    def remove_operation(self, operation: Operation) -> None:
        if operation.model_usage is not None:
            operation.model_usage.request_count -= 1
        self.retained_bytes -= operation.retained_bytes
        self.release_buffer(operation, request_count=1)

    def _add_usage(
        self, cell_usage: Usage, tenant_usage: Usage | None, request_count: int, body_bytes: int
    ) -> None:
        self.pending_count += request_count
        self.buffered_bytes += body_bytes
        cell_usage.request_count += request_count
        cell_usage.buffered_bytes += body_bytes
        if tenant_usage is not None:
            tenant_usage.request_count += request_count
            tenant_usage.buffered_bytes += body_bytes

    def _check_limits(
        self, cell_usage: Usage, tenant_usage: Usage | None, request_count: int, body_bytes: int
    ) -> None:
        """Raise `HttpError` unless the limits allow `request_count` and `body_bytes` more."""
        # A cell's usage counts twice, so a failed cell leaves half of each limit to the others.
        cell_count, cell_bytes, tenant_count, tenant_bytes = 0, 0, 0, 0
        if len(self._slot_maps.current.cells) > 1:
            cell_count, cell_bytes = cell_usage.request_count, cell_usage.buffered_bytes
        if tenant_usage is not None:  # Likewise, one tenant leaves half of what others do not use.
            tenant_count = tenant_usage.request_count
            tenant_bytes = tenant_usage.buffered_bytes + body_bytes
        request_count += self.pending_count + max(cell_count, tenant_count)
        total_bytes = self.buffered_bytes + body_bytes + max(cell_bytes, tenant_bytes)
        settings = self.settings
        if request_count > settings.pending_request_count or total_bytes > settings.buffered_bytes:
            raise build_unavailable_error(
                "gateway_overloaded",
                f"the gateway is at its limit of {settings.pending_request_count} pending requests "
                f"or {settings.buffered_bytes} buffered bytes",
            )
