"""The engine host: connects its engines to the owners of the shards that they serve."""

import asyncio
import itertools
import logging
import secrets
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from weakref import WeakValueDictionary

from msgspec.structs import replace

from plas.engine.clock import STREAM_INTERVAL_S, Alarm, ModelClock
from plas.engine.host.attachments import Attachments
from plas.engine.host.cell_links import CellLinks
from plas.engine.host.group import EngineGroup
from plas.engine.host.guarded_engine import GuardedEngine
from plas.engine.host.ledger import LEDGER_INTERVAL_S, Ledger
from plas.engine.host.poll_timer import Poll, PollTimer, select_slice
from plas.engine.host.prompt_cache import ProgramPrompts, PromptCache
from plas.engine.host.response_gate import ResponseGate
from plas.engine.host.result_spool import ResultSpool
from plas.engine.host.shared_load import SharedLoad
from plas.engine.interface import Engine, ShareableEngine, SuspectableEngine
from plas.protocol.calls import AnyReply, GetPrompt, Prompt
from plas.protocol.engines import Dispatch, PromptCounted
from plas.protocol.frames import CommandFrame, Hello, ReportFrame
from plas.protocol.message_sizes import measure_deltas
from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.protocol.slots import ShardAddress
from plas.protocol.statistics import ConfigStatus
from plas.protocol.wire import HostSummary, ServerAssignment, ServerClaim
from plas.runtime.config import ClusterConfig
from plas.runtime.timers import sleep_aligned
from plas.runtime.work_budget import WorkBudget

FLUSH_INTERVAL_S = 0.002
"""Wall seconds between frames to a shard. A frame costs both ends more than its reports do."""
DRAIN_POLL_INTERVAL_S = 0.05
PROMPT_RETRY_INTERVAL_S = 0.25
MAX_PROMPT_BYTES_PER_ITERATION = 2 << 20
MAX_HELD_RESULT_BYTES = 128 << 20
"""Beyond this, large responses for the shards that accept no results wait in their servers."""
ASSIGNER_CELL_COUNT = 3
"""Discovered servers are assigned by the first of this many cells whose shard 0 has an owner."""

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
        first_engine_index: int = 0,
        engines_per_shard: int = 1,
    ) -> None:
        """`engine_count` includes the servers that are down. Engine i has `server_urls[i]`.

        It starts in shard (`first_engine_index` + i) // `engines_per_shard` of `cell`, modulo the
        cell's shard count.
        """
        self.name, self._incarnation = name, secrets.randbits(63)
        self._engine_count = engine_count
        self._server_urls = dict(enumerate(server_urls))
        self.on_server_assignment: Callable[[ServerAssignment], None] | None = None
        """Set if the host discovers its servers."""
        self._first_engine_index, self._engines_per_shard = first_engine_index, engines_per_shard
        self._initial_shard_count = config.get_shard_count(cell) or 1
        self.is_draining = False
        self.prompts = PromptCache(config.limits.prompt_cache_bytes)
        self.prompt_loads = WeakValueDictionary[ProgramPrompts, SharedLoad]()
        self.prompt_budget = WorkBudget(MAX_PROMPT_BYTES_PER_ITERATION)
        self.response_gate = ResponseGate(self._is_result_blocked)
        self.clock = ModelClock(config.time_scale)
        self._alarm = Alarm(self.clock, self._advance_groups, FLUSH_INTERVAL_S)
        self._polls = PollTimer(self._send_reports)
        self._has_commands = asyncio.Event()
        self._is_flush_pending = False
        self._links = CellLinks(
            config, cell, self._incarnation, self._handle_message, self._handle_owner_change
        )
        self._attachments = Attachments(name, cell, self._create_group)
        self._groups: dict[ShardAddress, EngineGroup] = {}
        """The groups that send heartbeats."""
        self._spool = ResultSpool(lambda: self._groups.values(), self._schedule_flush)
        self._ledger = None
        if ledger_directory:
            self._ledger = Ledger(ledger_directory, name, self._incarnation, self.clock)
        self._request_ids = itertools.count(1)
        self._pending_replies: dict[int, tuple[ShardAddress, asyncio.Future[AnyReply | None]]] = {}
        self._send_summary()

    async def run(self) -> None:
        """Serve until cancelled."""
        jobs = [
            self._repeat_job(HEARTBEAT_INTERVAL_S, self._send_heartbeats),
            self._repeat_job(LEDGER_INTERVAL_S, self._write_ledger),
            self._report_streams(),
            self._links.run(),
            self._spool.run(),
        ]
        tasks = list(map(asyncio.create_task, jobs))
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)
            self._alarm.cancel()
            self._polls.cancel()
            self._write_ledger(self.clock.get_time())
            self._groups.clear()
            if self._ledger is not None:
                self._ledger.close()

    def set_config_status(self, status: ConfigStatus) -> None:
        self._links.own_directory.config_status = status

    async def drain(self, timeout_s: float) -> None:
        """Take no more calls, and return once the owners have settled all attempts."""
        self.is_draining = True
        self._send_summary()
        for hosted in self._attachments.engines.values():
            self._set_offered(hosted.engine, False)
        try:
            async with asyncio.timeout(timeout_s):
                while any(
                    g.dispatches or (g.engines and g.is_attached) for g in self._groups.values()
                ):
                    await asyncio.sleep(DRAIN_POLL_INTERVAL_S)
        except TimeoutError:
            attempt_count = sum(len(group.dispatches) for group in self._groups.values())
            logger.warning("the drain timed out; %d attempts will be retried", attempt_count)

    async def drain_engine(self, engine: Engine, timeout_s: float) -> None:
        """Give `engine` no more calls. Return once its attempts are settled, or it has failed."""
        if (hosted := self._attachments.engines.get(index := engine.spec.engine)) is None:
            return
        hosted.is_leaving = True
        self._set_offered(engine, False)
        try:
            async with asyncio.timeout(timeout_s):
                while any(index in group.engines for group in self._attachments.groups.values()):
                    await asyncio.sleep(DRAIN_POLL_INTERVAL_S)
        except TimeoutError:
            logger.warning("the drain of %s timed out; its calls will be retried", engine.spec.name)

    def cancel_engine_drain(self, engine: SuspectableEngine) -> None:
        if (hosted := self._attachments.engines.get(engine.spec.engine)) is not None:
            hosted.is_leaving = False
            self.apply_suspicion(engine)

    def get_serving_indexes(self) -> set[int]:
        """Return those of the engines that can get calls from a shard."""
        return {index for index, hosted in self._attachments.engines.items() if hosted.is_serving()}

    def is_serving(self) -> bool:
        """Return whether an engine of a model that the fleet serves can get calls."""
        names = self._links.slot_maps.current.model_table.list_served_names()
        engines = self._attachments.engines.values()
        return any(item.is_serving() and item.engine.spec.model in names for item in engines)

    def set_expected_servers(self, urls_by_index: dict[int, str]) -> None:
        """Replace the servers that count as missing while they do not serve."""
        if urls_by_index != self._server_urls:
            self._engine_count, self._server_urls = len(urls_by_index), urls_by_index
            self._send_summary()

    def send_claim(self, claim: ServerClaim) -> None:
        """`on_server_assignment` gets the answer, unless no assigner can be reached."""
        connections = (
            self._links.get_connection((cell, 0)) for cell in self._list_assigner_cells()
        )
        if connection := next(filter(None, connections), None):
            connection.send(claim)

    def add_engine(
        self, engine: ShareableEngine, on_failure: Callable[[Exception], None] | None = None
    ) -> None:
        """If given, `on_failure` gets the first exception of `engine`. See `GuardedEngine`."""
        if on_failure is not None:
            engine = GuardedEngine(engine, on_failure)
        index = engine.spec.engine
        group_index = (self._first_engine_index + index) // self._engines_per_shard
        self._attachments.add_engine(engine, group_index % self._initial_shard_count)
        if self._ledger is not None:
            self._ledger.engine_specs[index] = engine.spec
        self._set_offered(engine, True)
        self._send_summary()

    def remove_engine(self, engine: Engine, reason: str) -> None:
        """Remove an engine that has failed, unless it has left already."""
        if (hosted := self._attachments.engines.pop(engine.spec.engine, None)) is not None:
            hosted.fail(reason)
        self._send_summary()
        self._schedule_flush()

    def apply_suspicion(self, engine: SuspectableEngine) -> None:
        """Drain a server from its shards while it `is_suspected`, and offer it again afterwards."""
        if engine.spec.engine in self._attachments.engines:
            self._set_offered(engine, not engine.is_suspected)

    def count_model_engines(self, model: str) -> int:
        """Return how many engines of `model` can serve in the fleet. Other hosts' counts lag."""
        engines = self._attachments.engines.values()
        own_count = sum(item.is_offered and item.engine.spec.model == model for item in engines)
        counts = (group.get_claim(model).fleet_engine_count for group in self._groups.values())
        return max(own_count, max(counts, default=0))

    def has_other_engines(self, engine: SuspectableEngine) -> bool:
        return self.count_model_engines(engine.spec.model) > (not engine.is_suspected)

    def list_fleet_models(self) -> list[str]:
        """Return the served and retired models, or none if they are not known yet."""
        models = self._links.slot_maps.current.model_table.models
        return [model.name for model in models if model.name]

    def accepts_any_model_name(self) -> bool:
        models = self._links.slot_maps.current.model_table.models
        return any(model.accepts_any_name and not model.is_retired for model in models)

    def update_engine(self, engine: Engine, update: Callable[[float], None]) -> None:
        """Call `update(now)`, which changes `engine`, and send the reports that result."""
        self._attachments.engines[engine.spec.engine].apply_update(update, self.clock.get_time())
        self._schedule_flush()

    def flush_first_call(self, dispatch: Dispatch) -> None:
        """Send the reports without a timer if `dispatch` can be all of a short program."""
        if not (dispatch.attained_service_us or self._is_flush_pending):
            self._is_flush_pending = True
            asyncio.get_running_loop().call_soon(self._send_reports)

    def add_poll(self, engine: Engine, poll: Poll) -> None:
        """Call `poll` together with those of the other servers of the same primary shard."""
        index, shard, shard_count = engine.spec.engine, 0, 1
        for group in self._attachments.engines[index].assigned_groups[:1]:
            shard = group.shard
            shard_count = max(self._links.slot_maps.current.get_shard_count(group.cell), shard + 1)
        self._polls.add_poll(select_slice(index, shard, shard_count), poll)

    def report_count(self, report: PromptCounted) -> None:
        """Answer the shard that has asked, even if the engine has left it since."""
        for group in self._attachments.groups.values():
            if report.query_id in group.query_ids:
                group.query_ids.remove(report.query_id)
                group.add_report(report)
        self._schedule_flush()

    async def fetch_prompt(self, dispatch: Dispatch, request: GetPrompt) -> Prompt:
        """Ask until an owner answers. An owner that does not know the attempt aborts it."""
        while True:
            for shard, group in self._groups.items():
                if group.dispatches.get(dispatch.attempt_id) is dispatch:
                    if isinstance(reply := await self._request_prompt(shard, request), Prompt):
                        return reply
                    break
            await asyncio.sleep(PROMPT_RETRY_INTERVAL_S)

    async def _request_prompt(self, shard: ShardAddress, request: GetPrompt) -> AnyReply | None:
        if (connection := self._links.get_connection(shard)) is None:
            return None
        request_id, future = next(self._request_ids), asyncio.Future[AnyReply | None]()
        self._pending_replies[request_id] = shard, future
        connection.send(replace(request, request_id=request_id, shard=shard[1]))
        try:
            return await future
        finally:
            del self._pending_replies[request_id]

    async def _repeat_job(self, interval_s: float, job: Callable[[float], None]) -> None:
        while True:
            await sleep_aligned(interval_s)
            job(now := self.clock.get_time())
            self._advance_groups(now)

    def _set_offered(self, engine: Engine, is_offered: bool) -> None:
        hosted, now = self._attachments.engines[engine.spec.engine], self.clock.get_time()
        hosted.is_offered = is_offered and not (self.is_draining or hosted.is_leaving)
        hosted.update_attachments(now)
        self._update_groups(now)
        self._schedule_flush()

    def _is_result_blocked(self, attempt_id: int) -> bool:
        groups = [group for group in self._groups.values() if group.result_window.held_bytes]
        is_full = sum(group.result_window.held_bytes for group in groups) > MAX_HELD_RESULT_BYTES
        return is_full and any(attempt_id in group.dispatches for group in groups)

    def _list_assigner_cells(self) -> list[int]:
        slot_map = self._links.slot_maps.current
        cells = filter(
            slot_map.get_shard_count, slot_map.cells if self.on_server_assignment else ()
        )
        return sorted(cells)[:ASSIGNER_CELL_COUNT]

    def _create_group(self, shard: ShardAddress) -> EngineGroup:
        send, time_scale = partial(self._send, shard), self.clock.time_scale
        cell, index = shard
        return EngineGroup(
            index, self.name, self._incarnation, time_scale, send, cell, self.prompts
        )

    def _update_groups(self, now: float) -> None:
        """Start and stop the heartbeats of groups, and the connections to their cells."""
        previous_groups = self._groups
        self._groups = self._attachments.get_used_groups(self._links.slot_maps.current)
        for shard in previous_groups.keys() - self._groups.keys():
            previous_groups[shard].stop_heartbeats(now)
        self._links.set_cells({cell for cell, _ in self._groups}.union(self._list_assigner_cells()))
        for shard in sorted(self._groups.keys() - previous_groups.keys()):
            self._handle_owner_change(*shard)

    def _handle_message(
        self, cell: int, message: AnyReply | CommandFrame | ServerAssignment
    ) -> None:
        if isinstance(message, CommandFrame):
            if (group := self._groups.get((cell, message.shard))) is not None:
                self._handle_frame(group, message, self.clock.get_time())
        elif isinstance(message, ServerAssignment):
            if self.on_server_assignment is not None:
                self.on_server_assignment(message)
        elif message.request_id in self._pending_replies:
            _, future = self._pending_replies[message.request_id]
            if not future.done():
                future.set_result(message)

    def _handle_frame(self, group: EngineGroup, frame: CommandFrame, now: float) -> None:
        was_suspended = group.is_suspended
        group.handle_frame(frame, now)
        if frame.commands:
            self._has_commands.set()
        elif not (was_suspended or group.has_reports()):
            return  # A heartbeat has only renewed the lease.
        if commands := group.attachment_commands:
            for command in commands:
                self._attachments.handle_command(group, command, self._links.slot_maps.current, now)
            commands.clear()
            self._update_groups(now)
        self._schedule_flush()

    def _handle_owner_change(self, cell: int, index: int) -> None:
        shard = cell, index
        for request_shard, future in self._pending_replies.values():
            if request_shard == shard and not future.done():
                future.set_result(None)
        if (group := self._groups.get(shard)) is not None:
            is_connected = self._links.get_connection(shard) is not None
            group.handle_owner_change(is_connected, self.clock.get_time())

    def _send(self, shard: ShardAddress, message: Hello | ReportFrame) -> None:
        if self._ledger is not None and isinstance(message, ReportFrame):
            group = self._attachments.groups[shard]
            self._ledger.record_reports(group, message.reports, message.sent_at)
        if (connection := self._links.get_connection(shard)) is not None:
            connection.send(message, measure_deltas(message) if connection.is_write_paused else 0)

    def _send_summary(self) -> None:
        engine_count = 0 if self.is_draining else self._engine_count
        engines = self._attachments.engines
        missing_urls = [url for index, url in self._server_urls.items() if index not in engines]
        summary = HostSummary(self.name, self._incarnation, engine_count, missing_urls)
        summary.is_replaceable = self.on_server_assignment is not None
        summary.is_spare = summary.is_replaceable and not (engine_count or self.is_draining)
        self._links.own_directory.set_host_summary(summary)

    def _schedule_flush(self) -> None:
        if not self._polls.is_imminent():  # That frame takes the reports.
            self._alarm.bring_forward(self.clock.get_time())

    def _send_reports(self) -> None:
        """Write the frames at once, or they would wait for the reads that follow."""
        self._is_flush_pending = False
        self._advance_groups(self.clock.get_time())
        for connection in filter(None, map(self._links.get_connection, self._groups)):
            connection.flush()

    def _advance_groups(self, now: float) -> None:
        groups = self._groups.values()
        for group in groups:
            group.advance(now)
        for group in groups:  # A shared engine reports to every group that has it.
            group.flush(now)
        self._spool.check_groups()
        if groups:
            self._alarm.bring_forward(min(group.next_event_at for group in groups))

    def _send_heartbeats(self, now: float) -> None:
        self._attachments.tick(self._links.slot_maps.current, self._links.has_current_map(), now)
        self._update_groups(now)
        for shard, group in self._groups.items():
            connection = self._links.get_connection(shard)
            group.tick(now, connection is not None and connection.is_frame_arriving())

    async def _report_streams(self) -> None:
        while True:
            self._has_commands.clear()
            if any(group.has_streams() for group in self._groups.values()):
                await asyncio.sleep(STREAM_INTERVAL_S)
            else:
                await self._has_commands.wait()
                await asyncio.sleep(STREAM_INTERVAL_S / 2)  # The mean wait on a busy host.
            for shard, group in self._groups.items():
                connection = self._links.get_connection(shard)
                is_congested = connection is not None and connection.is_congested()
                group.report_streams(self.clock.get_time(), is_congested)
            self._schedule_flush()

    def _write_ledger(self, now: float) -> None:
        if self._ledger is not None:
            for group in self._groups.values():
                self._ledger.record_unreported_work(group, now)
