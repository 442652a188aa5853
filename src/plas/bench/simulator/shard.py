"""One shard, its engines and its programs in virtual time. Commits and messages take no time."""

import math
import time
from collections import deque
from collections.abc import Callable
from typing import cast

import msgspec

from plas.bench.outcomes import ProgramOutcome
from plas.bench.simulator.clients import CLIENT_PEER, SimulatedClients
from plas.bench.simulator.engines import ShardEngines
from plas.bench.simulator.settings import SimulationSettings, WorkloadSource, iterate_shard_programs
from plas.bench.simulator.takeover import ReplaceablePolicy, create_replaceable_policy
from plas.bench.simulator.timeline import SAMPLE_INTERVAL_S, Sample
from plas.deploy.policies import create_policy
from plas.engine.host.group import EngineGroup
from plas.protocol.calls import AdmissionPending, CallState, Error
from plas.protocol.frames import CommandFrame, Hello, ReportFrame
from plas.protocol.models import ModelEntry, ModelTable
from plas.protocol.moves import Redirect
from plas.protocol.routing import build_program_key
from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.scheduler.shard import Shard

HOST_PEER = 1
# No link fails here, so the cores get a time scale at which heartbeats are rare. The policy still
# runs once per real heartbeat interval.
TIME_SCALE = SAMPLE_INTERVAL_S / HEARTBEAT_INTERVAL_S


class SimulationResult(msgspec.Struct):
    outcomes: list[ProgramOutcome]
    timeline: list[Sample]
    cpu_s: float


class ShardSimulation:
    def __init__(self, source: WorkloadSource, settings: SimulationSettings, index: int) -> None:
        self._now = 0.0
        self._stop_s = math.inf if settings.scoring.stop_s is None else settings.scoring.stop_s
        self._timeline: list[Sample] = []
        self._sampled_service_us = 0
        self._needs_commit = False
        self._takeover_times = deque(sorted(settings.takeover_times_s))
        factory = create_replaceable_policy if self._takeover_times else create_policy
        self.shard = Shard(
            index, settings.policy, settings.limits, TIME_SCALE, 0.0, create_policy=factory
        )
        if settings.model_weights:
            entries = (ModelEntry(name, accepts_any_name=False) for name in settings.model_weights)
            self.shard.apply_model_table(ModelTable(1, tuple(entries)), 0.0)
        self.group = EngineGroup(index, "host", 1, TIME_SCALE, self._receive_from_host)
        programs = iterate_shard_programs(source, settings, index)
        self._clients = SimulatedClients(programs, settings, self.shard.handle_request)
        self.outcomes = self._clients.outcomes
        """Of the programs that have arrived so far."""
        self._engines = ShardEngines(self.group, settings, self._clients.program_waits.end_wait)
        self._settings = settings

    def run(self, on_sample: Callable[[Sample], object] = lambda sample: None) -> SimulationResult:
        started_cpu_s = time.process_time()
        self.group.handle_owner_change(True, 0.0)
        self._exchange_messages()
        while self._now < self._stop_s and not self._clients.is_done():
            interval_end = min((len(self._timeline) + 1) * SAMPLE_INTERVAL_S, self._stop_s)
            while self._now < interval_end:
                self._run_until(min(self._now + HEARTBEAT_INTERVAL_S, interval_end))
            self.group.tick(self._now)
            self.shard.tick(self._now)
            self._exchange_messages()
            self._end_interval()
            on_sample(self._timeline[-1])
        self._end_run()
        cpu_s = time.process_time() - started_cpu_s
        return SimulationResult(self._clients.outcomes, self._timeline, cpu_s)

    def _run_until(self, end: float) -> None:
        group, clients = self.group, self._clients
        while True:
            now = group.next_event_at
            if clients.next_event_at < now:
                self._now = now = clients.next_event_at
                if now > end:
                    break
                clients.advance(now)
                self._exchange_messages()
            elif now > end:
                break
            else:
                self._now = now
                self._needs_commit = False
                group.advance(now)
                group.flush(now)
                if self._needs_commit:
                    self._exchange_messages()
        self._now = end
        while self._takeover_times and self._takeover_times[0] <= end:
            self._takeover_times.popleft()
            for pool in self.shard.pools:
                cast(ReplaceablePolicy, pool.policy).take_over(pool, end)
        self._engines.advance(end)
        self._exchange_messages()

    def _receive_from_host(self, message: Hello | ReportFrame) -> None:
        self._needs_commit = True
        if isinstance(message, ReportFrame):
            self.shard.handle_frame(message, self._now)
        else:
            self.shard.handle_hello(HOST_PEER, message)

    def _exchange_messages(self) -> None:
        """Commit and deliver until neither side has anything more to send at this instant."""
        shard, now = self.shard, self._now
        while messages := shard.take_ready(now).messages:
            self._needs_commit = False
            for peer, message in messages:
                if type(message) is CommandFrame:
                    self.group.handle_frame(message, now)
                elif peer != CLIENT_PEER:
                    continue
                elif type(message) is CallState:
                    self._needs_commit |= self._clients.handle_result(message, now)
                elif type(message) is Error:
                    self._clients.handle_error(message, now)
                elif type(message) is AdmissionPending:
                    self._clients.handle_pending_admission(message.request_id, now)
                elif type(message) is Redirect:
                    self._clients.resend_request(message.request_id, now)
            self.group.flush(now)
            if not self._needs_commit:
                return

    def _end_interval(self) -> None:
        sample, self._clients.sample = self._clients.sample, Sample()
        service_us = self.shard.counters.service_us
        sample.spent_service_s = (service_us - self._sampled_service_us) / 1e6
        sample.live_program_count = len(self.shard.programs.live)
        self._sampled_service_us = service_us
        sample.engine_count = self._engines.count_engines()
        self._timeline.append(sample)
        if (start_s := self._settings.engine_start_s) is not None:
            for pool in self.shard.pools:
                desired_count = pool.policy.get_desired_engine_count()
                self._engines.follow_demand(pool.model, desired_count, start_s, self._now)

    def _end_run(self) -> None:
        """Record how long each open call has been waiting, so that starvation is reported."""
        for engine in self.group.engines.values():
            engine.report_progress(self._now, 0.0, streaming_only=False)
            self.group.collect_reports(engine)
        self.group.flush(self._now)
        self._exchange_messages()
        self._clients.end_run(self._get_wait_s)
        if not self._settings.has_stock_engines:
            self._clients.program_waits.end_run(self._now)
        self.shard.close()

    def _get_wait_s(self, tenant: str, program_id: str, call_id: str) -> float:
        program = self.shard.programs.by_key[build_program_key(tenant, program_id)]
        return self._now - program.open_calls[call_id].wait_started_at
