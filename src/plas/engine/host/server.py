"""The engine host: connects its engines, grouped by shard, to the shards' owners."""

import asyncio
import itertools
import logging
import random
import secrets
from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

from plas.engine.clock import STREAM_INTERVAL_S, Alarm, ModelClock
from plas.engine.host.group import EngineGroup
from plas.engine.host.guests import Guests
from plas.engine.host.ledger import LEDGER_INTERVAL_S, Ledger
from plas.engine.host.moved_engine import EngineMoves
from plas.engine.host.rebalancing import (
    CHECK_INTERVAL_S,
    Rebalancer,
    ShardLoad,
    choose_destinations,
)
from plas.engine.interface import Engine, SharedEngine, is_suspected
from plas.protocol.calls import AnyReply, GetPrompt, Prompt
from plas.protocol.engines import CommandFrame, Dispatch, Hello, ReportFrame
from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.protocol.slots import SlotMapCache
from plas.protocol.wire import HostSummary
from plas.runtime.config import ClusterConfig
from plas.runtime.directory import Directory

FLUSH_INTERVAL_S = 0.002
"""Wall seconds between frames to a shard. A frame costs both ends more than its reports do."""
DRAIN_POLL_INTERVAL_S = 0.05
PROMPT_RETRY_INTERVAL_S = 0.25

logger = logging.getLogger(__name__)


class EngineHost:
    def __init__(
        self,
        config: ClusterConfig,
        cell: int,
        name: str,
        engine_count: int,
        ledger_directory: Path | None = None,
        server_urls: Sequence[str] = (),
    ) -> None:
        """`engine_count` includes the servers that are down. Engine i has `server_urls[i]`."""
        incarnation = secrets.randbits(63)
        self._create_summary = partial(HostSummary, name, incarnation)
        self._engine_count = engine_count
        self._server_urls = server_urls
        self.is_draining = False
        self.clock = ModelClock(config.time_scale)
        self._alarm = Alarm(self.clock, self._advance_groups, FLUSH_INTERVAL_S)
        self._cell = cell
        self._slot_maps = SlotMapCache(config.build_initial_map())
        self._directory = Directory(
            config,
            cell,
            "engine_host",
            self._slot_maps,
            self._handle_message,
            self._handle_owner_change,
        )
        self._groups: dict[int, EngineGroup] = {}
        self._create_group = partial(
            EngineGroup, host=name, incarnation=incarnation, time_scale=config.time_scale
        )
        self._group_by_engine: dict[int, EngineGroup] = {}
        self._guests = Guests(self._group_by_engine, engine_count)
        self._moves = EngineMoves(self._group_by_engine)
        self._ledger = (
            Ledger(ledger_directory, name, incarnation, self.clock) if ledger_directory else None
        )
        self._rebalancer = Rebalancer(random.Random())
        self._request_ids = itertools.count(1)
        self._pending_replies: dict[int, tuple[int, asyncio.Future[AnyReply | None]]] = {}
        self._send_summary()

    async def run(self) -> None:
        """Serve until cancelled."""
        jobs = [
            (HEARTBEAT_INTERVAL_S, self._send_heartbeats),
            (STREAM_INTERVAL_S, self._report_streams),
            (CHECK_INTERVAL_S, self._rebalance_engines),
            (HEARTBEAT_INTERVAL_S, self._reassign_drained_engines),
            (LEDGER_INTERVAL_S, self._write_ledger),
        ]
        tasks = [asyncio.create_task(self._repeat_job(*job)) for job in jobs]
        tasks.append(asyncio.create_task(self._directory.run()))
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)
            self._alarm.cancel()
            self._write_ledger(self.clock.get_time())
            self._groups.clear()
            if self._ledger is not None:
                self._ledger.close()

    async def drain(self, timeout_s: float) -> None:
        """Take no more calls, and return once the owners have settled all attempts."""
        self.is_draining = True
        self._send_summary()
        for group in self._groups.values():
            for index in group.engines:
                group.drain_engine(index)
        self._schedule_flush()
        try:
            async with asyncio.timeout(timeout_s):
                while any(
                    g.dispatches or (g.engines and g.is_attached) for g in self._groups.values()
                ):
                    await asyncio.sleep(DRAIN_POLL_INTERVAL_S)
        except TimeoutError:
            attempt_count = sum(len(group.dispatches) for group in self._groups.values())
            logger.warning("the drain timed out; %d attempts will be retried", attempt_count)

    def add_engine(self, engine: Engine, shard: int) -> None:
        group = self._group_by_engine[engine.spec.engine] = self._get_group(shard)
        if self._ledger is not None:
            self._ledger.engine_names[engine.spec.engine] = engine.spec.name
        self._guests.add_server(engine)
        group.add_engine(engine, self.clock.get_time())
        self._send_summary()
        self._schedule_flush()

    def remove_engine(self, engine: Engine, reason: str) -> int:
        """Remove an engine that has failed, and return the shard that it was in."""
        for guest in self._guests.remove_engine(engine):
            self.remove_engine(guest, reason)
        self._moves.fail_engine(engine.spec.engine, reason)
        group = self._group_by_engine.pop(engine.spec.engine)
        group.discard_engine(engine, reason)
        self._send_summary()
        self._schedule_flush()
        return group.shard

    def get_engine_shard(self, index: int) -> int:
        return self._group_by_engine[index].shard

    def apply_suspicion(self, engine: SharedEngine) -> None:
        """Drain a server from its shards while it `is_suspected`, and offer it again afterwards."""
        index = engine.spec.engine
        if (group := self._group_by_engine.get(index)) is None:
            return
        if engine.is_suspected:
            for member in (engine, *self._guests.list_guests(engine)):
                member_group = self._group_by_engine[member.spec.engine]
                if member.spec.engine in member_group.engines:
                    member_group.drain_engine(member.spec.engine)
        elif index in group.draining and not self.is_draining:
            group.cancel_drain(index, self.clock.get_time())
        self._schedule_flush()

    def has_other_engines(self, engine: SharedEngine | None) -> bool:
        """Return whether the cell has a usable engine besides `engine`."""
        announced_count = sum(owner.engine_count for owner in self._directory.owners)
        own_count = engine is not None and not engine.is_suspected
        # Announcements lag.
        return max(announced_count, len(self._guests.list_unsuspected_servers())) > own_count

    def list_fleet_models(self) -> list[str]:
        """Return the served and retired models, or none if they are not known yet."""
        return [model.name for model in self._slot_maps.current.model_table.models if model.name]

    def update_engine(self, engine: Engine, update: Callable[[float], None]) -> None:
        """Call `update(now)`, which changes `engine`, and send the reports that result."""
        group, now = self._group_by_engine[engine.spec.engine], self.clock.get_time()
        self._guests.advance_groups(now)
        group.advance(now)  # This suspends the engine if the lease has expired.
        update(now)
        group.collect_reports(engine)
        self._schedule_flush()

    async def fetch_prompt(self, dispatch: Dispatch) -> Prompt:
        """Ask until an owner answers. An owner that does not know the attempt aborts it."""
        shard = self.get_engine_shard(dispatch.engine)
        moved = self._moves.by_index.get(dispatch.engine)
        if moved is not None and (view := moved.find_view(dispatch.attempt_id)) is not None:
            shard = view.group.shard
        while True:
            if (connection := self._directory.get_owner(shard).connection) is not None:
                request_id, future = next(self._request_ids), asyncio.Future[AnyReply | None]()
                self._pending_replies[request_id] = shard, future
                connection.send(
                    GetPrompt(
                        request_id, shard, dispatch.tenant, dispatch.program_id, dispatch.call_id
                    )
                )
                try:
                    reply = await future
                finally:
                    del self._pending_replies[request_id]
                if isinstance(reply, Prompt):
                    return reply
            await asyncio.sleep(PROMPT_RETRY_INTERVAL_S)

    async def _repeat_job(self, interval_s: float, job: Callable[[float], None]) -> None:
        while True:
            await asyncio.sleep(interval_s)
            job(self.clock.get_time())
            self._schedule_flush()

    def _handle_message(self, message: AnyReply | CommandFrame) -> None:
        if isinstance(message, CommandFrame):
            group, now = self._get_group(message.shard), self.clock.get_time()
            self._guests.advance_groups(now)
            group.handle_frame(message, now)
            if not self.is_draining and (
                guest := self._guests.create_guest(group, message.context_tokens)
            ):
                self.add_engine(guest, group.shard)
            self._schedule_flush()
        elif message.request_id in self._pending_replies:
            _, future = self._pending_replies[message.request_id]
            if not future.done():
                future.set_result(message)

    def _handle_owner_change(self, shard: int) -> None:
        for request_shard, future in self._pending_replies.values():
            if request_shard == shard and not future.done():
                future.set_result(None)
        is_connected = self._directory.get_owner(shard).connection is not None
        self._get_group(shard).handle_owner_change(is_connected, self.clock.get_time())

    def _send(self, shard: int, message: Hello | ReportFrame) -> None:
        if self._ledger is not None and isinstance(message, ReportFrame):
            self._ledger.record_reports(self._groups[shard], message.reports, message.sent_at)
        if (connection := self._directory.get_owner(shard).connection) is not None:
            connection.send(message)

    def _send_summary(self) -> None:
        engine_count = 0 if self.is_draining else self._engine_count
        missing_urls = [
            url for index, url in enumerate(self._server_urls) if index not in self._group_by_engine
        ]
        self._directory.set_host_summary(self._create_summary(engine_count, missing_urls))

    def _schedule_flush(self) -> None:
        self._alarm.bring_forward(self.clock.get_time())

    def _advance_groups(self, now: float) -> None:
        self._guests.advance_groups(now)
        self._moves.advance_moves(now)
        for group in self._groups.values():
            group.advance(now)
            group.flush(now)
        if self._groups:
            self._alarm.bring_forward(min(group.next_event_at for group in self._groups.values()))

    def _send_heartbeats(self, now: float) -> None:
        for group in self._groups.values():
            group.tick(now)

    def _report_streams(self, now: float) -> None:
        for group in self._groups.values():
            group.report_streams(now)

    def _write_ledger(self, now: float) -> None:
        if self._ledger is not None:
            for group in self._groups.values():
                self._ledger.record_unreported_work(group, now)

    def _get_group(self, shard: int) -> EngineGroup:
        if shard not in self._groups:
            self._groups[shard] = self._create_group(shard, send=partial(self._send, shard))
        return self._groups[shard]

    def _rebalance_engines(self, now: float) -> None:
        if self.is_draining:
            return
        loads, slot_map = self._get_shard_loads(), self._slot_maps.current
        if loads and self._directory.has_current_map():
            for shard in self._groups.keys() - range(len(loads)):
                self._groups[shard].release_engines(now)
        drains = self._rebalancer.plan_drains(loads, is_resizing=slot_map.resize is not None)
        if (donor := self._rebalancer.choose_donor(loads)) is not None:
            drains = {donor: 1}
        for shard, engine_count in drains.items():
            group = self._groups[shard]
            attempt_counts = Counter(dispatch.engine for dispatch in group.dispatches.values())
            indexes = sorted(group.list_movable_engines(), key=attempt_counts.__getitem__)
            # The drain of a moved engine also lasts until its former shards' attempts have ended.
            unmoved_indexes = [index for index in indexes if index not in group.moved_engines]
            if unmoved_indexes or donor is None:
                indexes = unmoved_indexes
            for index in indexes[:engine_count]:
                logger.info("draining %s from shard %d", group.engines[index].spec.name, shard)
                group.drain_engine(index, is_rebalancing=True)

    def _reassign_drained_engines(self, now: float) -> None:
        self._moves.advance_moves(now)
        for guest in list(self._guests.server_by_guest):
            if guest in self._group_by_engine[guest.spec.engine].drained:
                self.remove_engine(guest, "drained")
        drained = (engine for group in self._groups.values() for engine in group.drained)
        engines = [engine for engine in drained if not is_suspected(engine)]
        has_drains = any(group.confirmed_drains for group in self._groups.values())
        if self.is_draining or not (engines or has_drains):
            return
        loads = {shard: load for shard, load in enumerate(self._get_shard_loads()) if load}
        if not loads:
            return
        for group in self._groups.values():
            group.drained[:] = filter(is_suspected, group.drained)
        for engine, shard in zip(engines, choose_destinations(loads, len(engines)), strict=True):
            logger.info("adding %s to shard %d", engine.spec.name, shard)
            self.add_engine(engine, shard)
        for shard in self._rebalancer.list_empty_shards(self._get_shard_loads()):
            if self._groups[shard].is_suspended:
                continue
            if (moved_engine := self._moves.move_engine(self._groups[shard], now)) is not None:
                logger.info("adding %s to shard %d during its drain", moved_engine.spec.name, shard)

    def _get_shard_loads(self) -> list[ShardLoad | None]:
        slot_counts = self._slot_maps.current.assignment.count_slots()
        loads: list[ShardLoad | None] = []
        for shard, owner in enumerate(self._directory.owners):
            group = self._get_group(shard)
            load = ShardLoad(
                epoch=owner.epoch,
                engine_count=owner.engine_count,
                draining_count=owner.draining_count,
                local_count=len(group.list_movable_engines()),
                slot_count=slot_counts[self._cell, shard],
            )
            loads.append(load if group.is_attached else None)
        return loads
