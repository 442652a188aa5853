"""Restarts the retention of a named program's other parts while it calls one model."""

import asyncio
import math
from collections import OrderedDict
from dataclasses import dataclass
from typing import NamedTuple

from plas.gateway.context import Gateway
from plas.gateway.http.exchange import HttpError
from plas.gateway.owners import is_named_submission
from plas.protocol.calls import GetCall, GetProgram, GetResults, ProgramState, Request
from plas.protocol.slots import ShardAddress

RENEWALS_PER_RETENTION = 4
MAX_RENEWAL_INTERVAL_S = 1200.0
"""Above the default `policy.idle_timeout_s`, so that a renewed part can leave memory."""
MAX_WAIT_SCAN_INTERVAL_S = 30.0
TICK_INTERVAL_S = 0.25
MIN_IDLE_TICK_INTERVAL_S = 1.0
RETRY_DELAY_S = 0.5
MAX_TRACKED_PART_COUNT = 100_000
MAX_QUEUED_QUERIES_PER_SHARD = 20_000
MAX_CONCURRENT_QUERIES_PER_SHARD = 4


class Part(NamedTuple):
    tenant: str
    program_id: str
    model_index: int


Query = tuple[Part, bool]
"""The target of a `GetProgram`, and its `renews_retention`."""


@dataclass(slots=True)
class Activity:
    checked_at: float
    has_renewed: bool = False
    has_new_call: bool = False
    """Whether a submission has been answered since `checked_at`."""
    may_have_open_call: bool = False
    """Remains true during an outage of the part's shard, which retention omits."""


class PartRenewer:
    """Follows each call with a renewal, at once or within one interval, also after its end.

    Only a submission or an open call causes a renewal, so parts cannot retain each other.
    """

    def __init__(self, gateway: Gateway, drain_requested: asyncio.Event) -> None:
        self._drain_requested = drain_requested
        self._gateway = gateway
        self._owners = gateway.owners
        self._activities: OrderedDict[Part, Activity] = OrderedDict()
        """In the order of `checked_at`."""
        self._queues: dict[ShardAddress, OrderedDict[Query, None]] = {}
        self._senders: dict[ShardAddress, asyncio.Task[None]] = {}
        self._now = self._scanned_at = 0.0

    async def run(self) -> None:
        """Run until cancelled."""
        self._owners.on_named_call = self.record_call
        try:
            while True:
                self.tick(asyncio.get_running_loop().time())
                await asyncio.sleep(self._compute_tick_delay_s())
        finally:
            self._owners.on_named_call = None
            for sender in self._senders.values():
                sender.cancel()
            await asyncio.gather(*self._senders.values(), return_exceptions=True)

    def record_call(self, cell: int, request: Request) -> None:
        if self._compute_interval_s() is None:
            return
        part = self._build_part(cell, request)
        activity = self._activities.get(part) or self._track_part(part)
        activity.has_new_call = True
        self._mark_active(part, activity)

    def tick(self, now: float) -> None:
        self._now = now
        if (interval_s := self._compute_interval_s()) is None:
            self._activities.clear()
            return
        while self._activities:
            part, activity = next(iter(self._activities.items()))
            if now - activity.checked_at < interval_s:
                break
            del self._activities[part]
            is_active = activity.has_new_call or activity.may_have_open_call
            if is_active and part.model_index < self._count_models():
                self._mark_active(part, self._track_part(part))
                self._enqueue_query(part, is_renewal=False)
        if now - self._scanned_at >= min(interval_s, MAX_WAIT_SCAN_INTERVAL_S):
            self._scanned_at = now
            self._track_awaited_parts()

    def _count_models(self) -> int:
        """The count can decrease in a restore."""
        return len(self._owners.slot_map.model_table.models)

    def _compute_interval_s(self) -> float | None:
        """Return None if the fleet needs no renewals."""
        retention_s = self._gateway.config.retention_s
        if retention_s is None or self._count_models() == 1:
            return None
        return min(retention_s / RENEWALS_PER_RETENTION, MAX_RENEWAL_INTERVAL_S)

    def _compute_tick_delay_s(self) -> float:
        if self._compute_interval_s() is not None:
            return TICK_INTERVAL_S
        # A reload can add a model or set `retention_s`.
        delay_s = (self._gateway.config.retention_s or math.inf) / RENEWALS_PER_RETENTION
        return min(max(delay_s, MIN_IDLE_TICK_INTERVAL_S), MAX_WAIT_SCAN_INTERVAL_S)

    def _build_part(self, cell: int, request: Request) -> Part:
        model_index = self._owners.slot_map.model_table.get_model_index(cell)
        return Part(request.tenant, request.program_id, model_index)

    def _track_part(self, part: Part) -> Activity:
        if len(self._activities) >= MAX_TRACKED_PART_COUNT:
            self._activities.popitem(last=False)
        activity = self._activities[part] = Activity(self._now)
        return activity

    def _track_awaited_parts(self) -> None:
        """Look for unanswered submissions, and for open calls that a stopped gateway has left."""
        for operation in self._owners.cells.iterate_operations():
            request = operation.request
            if is_named_submission(request):
                self.record_call(operation.queue.cell, request)
            if operation.is_admitted or not isinstance(request, GetCall | GetResults):
                continue
            part = self._build_part(operation.queue.cell, request)
            if request.wait and part not in self._activities:
                self._track_part(part)
                self._enqueue_query(part, is_renewal=False)

    def _mark_active(self, part: Part, activity: Activity) -> None:
        """Renew the program's other parts, unless that has been done in this interval."""
        activity.may_have_open_call = True
        if activity.has_renewed:
            return
        activity.has_renewed = True
        for index in range(self._count_models()):
            if index != part.model_index:
                self._enqueue_query(part._replace(model_index=index), is_renewal=True)

    def _enqueue_query(self, part: Part, is_renewal: bool) -> None:
        """Each shard has its own queue and sender, so that its outage delays no other shard."""
        if part.model_index >= self._count_models():
            return
        address = self._owners.slot_map.locate_program(*part)
        if address not in self._queues:
            self._queues[address] = OrderedDict()
            self._senders[address] = asyncio.create_task(self._send_queries(address))
        if len(queue := self._queues[address]) < MAX_QUEUED_QUERIES_PER_SHARD:
            queue[part, is_renewal] = None

    async def _send_queries(self, address: ShardAddress) -> None:
        queue = self._queues[address]
        try:
            while queue and not self._drain_requested.is_set():  # A drain waits for each query.
                batch_size = min(len(queue), MAX_CONCURRENT_QUERIES_PER_SHARD)
                batch = [queue.popitem(last=False)[0] for _ in range(batch_size)]
                await asyncio.gather(*(self._send_query(*query) for query in batch))
        finally:
            del self._queues[address], self._senders[address]

    async def _send_query(self, part: Part, is_renewal: bool) -> None:
        request = GetProgram(0, 0, part.tenant, part.program_id, renews_retention=is_renewal)
        owners, reply = self._owners, None
        try:
            cell = owners.locate(request, part.model_index)
            reply = await owners.fetch(cell, request, owners.settings.outcome_timeout_s)
        except HttpError as error:
            if error.status == 503:  # Otherwise the part is absent, deleted or damaged.
                await asyncio.sleep(RETRY_DELAY_S)
                self._enqueue_query(part, is_renewal)
                return
        if not is_renewal and (activity := self._activities.get(part)):
            if isinstance(reply, ProgramState) and reply.open_calls:
                self._mark_active(part, activity)
            else:
                activity.may_have_open_call = False
