"""The engine host: connects its engines, grouped by shard, to the shards' owners."""

import asyncio
import itertools
import logging
import random
import secrets
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path

from plas.engine.clock import STREAM_INTERVAL_S, Alarm, ModelClock
from plas.engine.host.group import EngineGroup
from plas.engine.host.ledger import LEDGER_INTERVAL_S, Ledger
from plas.engine.host.rebalancing import (
    CHECK_INTERVAL_S,
    Rebalancer,
    ShardLoad,
    choose_destinations,
)
from plas.engine.interface import Engine
from plas.protocol.calls import AnyReply, GetPrompt, Prompt
from plas.protocol.engines import CommandFrame, Dispatch, Hello, ReportFrame
from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.runtime.config import ClusterConfig
from plas.runtime.directory import Directory

FLUSH_INTERVAL_S = 0.002
"""Wall seconds between frames to a shard. A frame costs both ends more than its reports do."""
DRAIN_POLL_INTERVAL_S = 0.05
PROMPT_RETRY_INTERVAL_S = 0.25

logger = logging.getLogger(__name__)


class EngineHost:
    def __init__(
        self, config: ClusterConfig, cell: int, name: str, ledger_directory: Path | None = None
    ) -> None:
        incarnation = secrets.randbits(63)
        self.is_draining = False
        self.clock = ModelClock(config.time_scale)
        self._alarm = Alarm(self.clock, self._advance_groups, FLUSH_INTERVAL_S)
        self._directory = Directory(
            config, cell, self._handle_message, self._handle_owner_change, is_engine_host=True
        )
        self._groups = [
            EngineGroup(shard, name, incarnation, config.time_scale, partial(self._send, shard))
            for shard in range(config.shard_count)
        ]
        self._group_by_engine: dict[int, EngineGroup] = {}
        self._ledger = Ledger(ledger_directory, name, incarnation) if ledger_directory else None
        self._rebalancer = Rebalancer(random.Random())
        self._request_ids = itertools.count(1)
        self._pending_replies: dict[int, tuple[int, asyncio.Future[AnyReply | None]]] = {}

    async def run(self) -> None:
        """Serve until cancelled."""
        jobs = [
            (HEARTBEAT_INTERVAL_S, self._send_heartbeats),
            (STREAM_INTERVAL_S, self._report_streams),
            (CHECK_INTERVAL_S, self._rebalance_engines),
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
        for group in self._groups:
            for index in group.engines.keys() - group.draining:
                group.drain_engine(index)
        self._schedule_flush()
        try:
            async with asyncio.timeout(timeout_s):
                while any(g.dispatches or (g.engines and g.is_attached) for g in self._groups):
                    await asyncio.sleep(DRAIN_POLL_INTERVAL_S)
        except TimeoutError:
            attempt_count = sum(len(group.dispatches) for group in self._groups)
            logger.warning("the drain timed out; %d attempts will be retried", attempt_count)

    def add_engine(self, engine: Engine, shard: int) -> None:
        group = self._group_by_engine[engine.spec.engine] = self._groups[shard]
        if self._ledger is not None:
            self._ledger.engine_names[engine.spec.engine] = engine.spec.name
        group.add_engine(engine, self.clock.get_time())
        self._schedule_flush()

    def remove_engine(self, engine: Engine, reason: str) -> int:
        """Remove an engine that has failed, and return the shard that it was in."""
        group = self._group_by_engine.pop(engine.spec.engine)
        if engine in group.drained:
            group.drained.remove(engine)
        else:
            group.fail_engine(engine.spec.engine, reason)
        self._schedule_flush()
        return group.shard

    def update_engine(self, engine: Engine, update: Callable[[float], None]) -> None:
        """Call `update(now)`, which changes `engine`, and send the reports that result."""
        group, now = self._group_by_engine[engine.spec.engine], self.clock.get_time()
        group.advance(now)  # This suspends the engine if the lease has expired.
        update(now)
        group.collect_reports(engine)
        self._schedule_flush()

    async def fetch_prompt(self, dispatch: Dispatch) -> Prompt:
        """Ask until an owner answers. An owner that does not know the attempt aborts it."""
        shard = self._group_by_engine[dispatch.engine].shard
        while True:
            if (connection := self._directory.owners[shard].connection) is not None:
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
            self._groups[message.shard].handle_frame(message, self.clock.get_time())
            self._schedule_flush()
        elif message.request_id in self._pending_replies:
            _, future = self._pending_replies[message.request_id]
            if not future.done():
                future.set_result(message)

    def _handle_owner_change(self, shard: int) -> None:
        for request_shard, future in self._pending_replies.values():
            if request_shard == shard and not future.done():
                future.set_result(None)
        if self._groups:  # Connections also close after `run` has ended.
            is_connected = self._directory.owners[shard].connection is not None
            self._groups[shard].handle_owner_change(is_connected, self.clock.get_time())

    def _send(self, shard: int, message: Hello | ReportFrame) -> None:
        if self._ledger is not None and isinstance(message, ReportFrame):
            self._ledger.record_reports(self._groups[shard], message.reports, message.sent_at)
        if (connection := self._directory.owners[shard].connection) is not None:
            connection.send(message)

    def _schedule_flush(self) -> None:
        self._alarm.bring_forward(self.clock.get_time())

    def _advance_groups(self, now: float) -> None:
        for group in self._groups:
            group.advance(now)
            group.flush(now)
        if self._groups:
            self._alarm.bring_forward(min(group.next_event_at for group in self._groups))

    def _send_heartbeats(self, now: float) -> None:
        for group in self._groups:
            group.tick(now)

    def _report_streams(self, now: float) -> None:
        for group in self._groups:
            group.report_streams(now)

    def _write_ledger(self, now: float) -> None:
        if self._ledger is not None:
            for group in self._groups:
                self._ledger.record_unreported_work(group, now)

    def _rebalance_engines(self, _now: float) -> None:
        if self.is_draining:
            return
        self._reassign_drained_engines()
        for shard, engine_count in self._rebalancer.plan_drains(self._get_shard_loads()).items():
            group = self._groups[shard]
            attempt_counts = Counter(dispatch.engine for dispatch in group.dispatches.values())
            indexes = sorted(group.engines.keys() - group.draining, key=attempt_counts.__getitem__)
            for index in indexes[:engine_count]:
                logger.info("draining %s from shard %d", group.engines[index].spec.name, shard)
                group.drain_engine(index)

    def _reassign_drained_engines(self) -> None:
        engine_counts = {
            group.shard: self._directory.owners[group.shard].engine_count
            for group in self._groups
            if group.is_attached
        }
        if not engine_counts:
            return
        engines = [engine for group in self._groups for engine in group.drained]
        for group in self._groups:
            group.drained.clear()
        for engine, shard in zip(
            engines, choose_destinations(engine_counts, len(engines)), strict=True
        ):
            logger.info("adding %s to shard %d", engine.spec.name, shard)
            self.add_engine(engine, shard)

    def _get_shard_loads(self) -> list[ShardLoad] | None:
        if not all(group.is_attached for group in self._groups):
            return None
        return [
            ShardLoad(
                owner.epoch,
                owner.engine_count,
                owner.draining_count,
                len(group.engines) - len(group.draining),
            )
            for owner, group in zip(self._directory.owners, self._groups, strict=True)
        ]
