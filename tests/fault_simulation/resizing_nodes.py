"""Nodes that follow the slot map. They run the real coordinator and `move_program`."""

from dataclasses import dataclass
from functools import partial
from itertools import count

import msgspec

from plas.admin.resize import Coordinator, ShardUnavailableError
from plas.gateway.moves import move_program
from plas.protocol import calls
from plas.protocol.moves import MoveNeeded, Redirect, ResizeRequest
from plas.protocol.slots import SlotMap, SlotMapCache
from plas.protocol.statistics import GetStats
from plas.protocol.usage import GetUsage
from plas.protocol.wire import Announcement
from plas.runtime.config import ConfigError
from plas.scheduler.core.slot_guard import SlotGuard
from plas.scheduler.server.stats_reply import build_stats
from tests.fault_simulation.client import TENANT, ClientNode
from tests.fault_simulation.network import Node
from tests.fault_simulation.nodes import SchedulerNode

RESEND_INTERVAL_S = 0.3
MAX_SEND_COUNT = 10


class ResizingScheduler(SchedulerNode):
    """Serves one shard. A standby takes the shard only when the fault `steal_shard` says so."""

    def __init__(self, name, group, is_standby):
        self.is_standby = is_standby
        super().__init__(name, group)

    def boot(self):
        super().boot()
        self.guard = SlotGuard(self.cluster.address, SlotMapCache(self.cluster.initial_map))

    def exchange_slot_map(self, slot_map, on_stored=lambda: None):
        def use_stored_map(body):
            if body:
                self.guard.slot_maps.update(msgspec.msgpack.decode(body, type=SlotMap))
            if self.guard.slot_maps.current.has_shard(self.guard.address):
                on_stored()
            else:
                self.shard = None

        store, body = self.cluster.store, msgspec.msgpack.encode(slot_map)
        shard_count = slot_map.get_shard_count(self.guard.address[0])
        exchange = store.database.exchange_slot_map
        store.call(self, use_stored_map, exchange, slot_map.version, body, shard_count)

    def send_heartbeat(self):
        def acquire_if_needed():
            if self.shard is None and not self.is_standby and self.network.rng.random() < 0.5:
                self.acquire_shard(None)

        self.exchange_slot_map(self.cluster.initial_map, acquire_if_needed)
        for router in self.cluster.routers:
            self.network.send(self, router, self.guard.slot_maps.current)

    def acquire_shard(self, _epoch):
        store, index, incarnation = self.cluster.store, self.cluster.shard_index, self.incarnation

        def raise_epoch():
            query = "SELECT epoch FROM shards WHERE shard = ?"
            for (epoch,) in store.database._execute(query, (index,)).fetchall():
                return store.database.acquire_shard(index, epoch, incarnation)

        def read_slot_map(acquisition):
            self.exchange_slot_map(self.cluster.initial_map, partial(self.start_shard, acquisition))

        store.call(self, read_slot_map, raise_epoch)

    def receive(self, source, message):
        peer = self.cluster.peers.index(source)
        if isinstance(message, SlotMap):
            self.exchange_slot_map(message)
        elif self.shard is not None and isinstance(message, GetStats):
            self.network.send(self, source, build_stats(self.shard, message, self.read_clock()))
        elif self.shard is not None and isinstance(message, GetUsage):
            self.shard.handle_usage_request(peer, message, self.read_clock())
            self.flush()
        elif self.shard is not None and isinstance(message, ResizeRequest):
            links = self.shard.hosts.by_incarnation.values()
            self.cluster.aborted_count += sum(len(link.attempts) for link in links)
            self.shard.handle_resize_request(peer, message, self.read_clock())
            self.cluster.aborted_count -= sum(len(link.attempts) for link in links)
            self.flush()
        else:
            super().receive(source, message)


@dataclass
class Suspension:
    """Awaiting this calls `start(resume)`. `resume(value)` ends the wait, or raises `value`."""

    start: object

    def __await__(self):
        value = yield self
        if isinstance(value, Exception):
            raise value
        return value


def run_coroutine(coroutine, on_result=lambda _: None, value=None):
    try:
        suspension = coroutine.send(value)
    except StopIteration as stop:
        on_result(stop.value)
    except ShardUnavailableError as error:
        on_result(error)
    else:
        suspension.start(partial(run_coroutine, coroutine, on_result))


class Router:
    """Implements the coordinator's `Fleet`. Each request goes to every scheduler of its shard."""

    def reset_routing(self):
        self.slot_maps = SlotMapCache(self.cluster.initial_map)
        self._fetches = {}
        self._fetch_ids = count((1 + self.boot_count) << 32)

    def get_slot_map(self):
        return self.slot_maps.current

    def offer_slot_map(self, cell, slot_map):
        for scheduler in self.cluster.schedulers:
            if scheduler.guard.address[0] == cell and not scheduler.is_standby:
                self.network.send(self, scheduler, slot_map)

    def send_to_shard(self, address, request):
        for scheduler in self.cluster.groups[address].schedulers:
            self.network.send(self, scheduler, request)

    async def fetch(self, cell, request):
        def send(resume, send_count=0):
            if send_count == 0:
                self._fetches[request.request_id] = resume
            if request.request_id not in self._fetches:
                return
            if send_count == MAX_SEND_COUNT:
                self._fetches.pop(request.request_id)(ShardUnavailableError())
            else:
                self.send_to_shard((cell, request.shard), request)
                self.call_later(RESEND_INTERVAL_S, send, resume, send_count + 1)

        request.request_id = next(self._fetch_ids)
        return await Suspension(send)

    async def sleep(self, duration_s):
        await Suspension(partial(self.call_later, duration_s))

    async def gather(self, jobs):
        return [await job for job in jobs]

    def receive(self, source, message):
        if isinstance(message, SlotMap):
            self.cluster.check_slot_map(message)
            self.slot_maps.update(message)
            if message.version < self.slot_maps.current.version:
                self.network.send(self, source, self.slot_maps.current)
        elif isinstance(message, Announcement):
            pass
        elif message.request_id < 1 << 32:
            self.handle_message(source, message)
        elif message.request_id in self._fetches:
            self._fetches.pop(message.request_id)(message)


class CoordinatorNode(Router, Node):
    """Performs each resize of `cluster.sizes` that no coordinator has completed."""

    interrupted_cells = None
    """An operator runs an interrupted resize again."""

    def __init__(self, name, cluster):
        super().__init__(name, cluster.network)
        self.cluster = cluster
        self.boot()

    def boot(self):
        self.boot_count += 1
        self.reset_routing()
        self.call_later(self.network.rng.uniform(0, 8), lambda: run_coroutine(self.resize_fleet()))

    async def resize_fleet(self):
        sizes = self.cluster.sizes
        while sizes or self.interrupted_cells:
            cells = self.interrupted_cells = sizes[0] if sizes else self.interrupted_cells
            timeout_s = self.network.rng.choice([0.0, 120.0])
            try:
                await Coordinator(self, cells, 4.0, attempt_timeout_s=timeout_s).run()
            except ConfigError:
                await self.sleep(self.network.rng.uniform(0, 10))
                continue
            self.interrupted_cells = None
            if sizes and sizes[0] is cells:
                del sizes[0]
        self.cluster.idle_coordinators[self.name] = self.boot_count


class ResizingClient(Router, ClientNode):
    """Follows redirects and moves programs, as a gateway does. It also checks prompt text."""

    def __init__(self, cluster, program_count):
        super().__init__(cluster, program_count)
        self.reset_routing()
        self._redirect_counts = {}

    def drive_program(self, program):
        super().drive_program(program)
        for call in program.calls.values():
            if call.is_admitted and not call.result:
                self.send_request(program, calls.GetPrompt, call.call_id)

    def route_request(self, request):
        address = self.slot_maps.current.locate_program(TENANT, request.program_id)
        if self.network.rng.random() < 0.2:
            address = self.network.rng.choice(list(self.cluster.groups))
        self.send_to_shard(address, request)

    def handle_message(self, source, reply):
        program, request, *_ = self._requests[reply.request_id]
        if isinstance(reply, Redirect | MoveNeeded):
            self.follow_redirect(request, reply)
        elif isinstance(reply, calls.Prompt):
            call_id = request.call_id
            for part in reversed(reply.parts):
                assert part.content == f"{program.program_id} {call_id}".encode(), "wrong prompt"
                call_id = program.calls[call_id].parent
            assert call_id is None, "incomplete prompt"
        elif not isinstance(request, calls.GetPrompt):
            super().handle_message(source, reply)

    def follow_redirect(self, request, reply):
        def resend(outcome):
            is_running = getattr(outcome, "status", None) == "running"
            self.send_to_shard(reply.move.source if is_running else reply.move.target, request)

        redirect_count = self._redirect_counts.get(reply.request_id, 0) + 1
        self._redirect_counts[reply.request_id] = redirect_count
        if redirect_count > 4:
            pass  # The next tick sends a new request.
        elif isinstance(reply, Redirect):
            self.route_request(request)
        else:
            run_coroutine(move_program(self.fetch, reply.move), resend)
