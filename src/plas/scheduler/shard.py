"""One shard under one epoch: a sans-I/O state machine over its programs and engines."""

from collections.abc import Iterator, Mapping
from copy import copy

import msgspec

from plas.policy.interface import PolicyFactory
from plas.protocol.call_keys import build_migrated_keys, hash_id
from plas.protocol.calls import (
    ABANDONED_CAUSE,
    PROMPT_LOST_CAUSE,
    CountTokens,
    ProgramRequest,
    Submit,
    SupplyPrompt,
)
from plas.protocol.frames import Hello, ReportFrame
from plas.protocol.models import ModelTable
from plas.protocol.moves import (
    Redirect,
    ResizeRequest,
)
from plas.protocol.settings import Limits, PolicySettings, TenantSettings
from plas.protocol.statistics import Counters
from plas.protocol.usage import GetUsage, MergeUsage
from plas.scheduler.core.admission import Admission
from plas.scheduler.core.aliases import Aliases
from plas.scheduler.core.call_index import CallIndex
from plas.scheduler.core.diversions import Diversions
from plas.scheduler.core.held_retries import HeldRetries
from plas.scheduler.core.late_changes import LateChanges
from plas.scheduler.core.lifecycle import Lifecycle
from plas.scheduler.core.loader import ProgramLoader
from plas.scheduler.core.lookups import Lookups, PendingLookup
from plas.scheduler.core.programs import Programs
from plas.scheduler.core.reports import ReportHandler
from plas.scheduler.core.requests import RequestHandler
from plas.scheduler.core.slot_guard import SlotGuard
from plas.scheduler.core.statistics import Statistics
from plas.scheduler.core.takeover import ProgramTakeover
from plas.scheduler.core.token_counts import TokenCounts
from plas.scheduler.core.waiters import Waiters
from plas.scheduler.log.compaction import LogLimits
from plas.scheduler.log.purge import LogPurge
from plas.scheduler.log.replay import Replay
from plas.scheduler.log.retention_clock import RetentionClock
from plas.scheduler.log.writer import LogWriter
from plas.scheduler.pools.pool import PoolContext, sum_counters
from plas.scheduler.pools.registry import ModelPools
from plas.scheduler.pools.sharing import EngineSharing
from plas.scheduler.resize.cancelled_moves import CancelledMoves
from plas.scheduler.resize.demand_transfer import DemandTransfer
from plas.scheduler.resize.exports import Exporter
from plas.scheduler.resize.handler import ResizeHandler
from plas.scheduler.resize.imports import Importer
from plas.scheduler.resize.stale_programs import StalePrograms
from plas.scheduler.retention import Retention
from plas.scheduler.state.abandoned import AbandonedCalls, Abandonment
from plas.scheduler.state.commits import CommitQueue, Ready, Transaction
from plas.scheduler.state.host_prompts import HostPrompts
from plas.scheduler.state.hosts import HostLinks
from plas.scheduler.state.probes import PeerProbes
from plas.scheduler.state.prompt_cache import PromptCache
from plas.scheduler.state.quarantine import Quarantine
from plas.scheduler.state.records import LostHost, ShardRecord
from plas.scheduler.state.trace_records import TraceRecord
from plas.scheduler.state.usage import UsageTotals
from plas.scheduler.state.volatile_prompts import VolatilePrompts
from plas.store.interface import Acquisition, Batch, ReadResult, StoredProgram

TAKEOVER_BYTES_PER_CALL = 4096
"""The takeover of a program or an open call takes as long as that of this much history."""


class Shard:
    """Times are model seconds. A peer is any integer that identifies a connection.

    The driver passes events in, and calls `tick` once per heartbeat interval. After events it calls
    `take_ready`, sends the messages, commits the batch, and calls `complete_batch` for each batch
    in order. It repeats a commit of unknown outcome, and discards the shard if a commit is fenced
    or a method raises an exception. Before `take_ready` it can call `take_lookup`, which saves new
    programs a commit.

    Without an `acquisition` there is no store: idle programs stay in memory, and `take_ready`
    completes each commit itself. The simulator runs that way.
    """

    def __init__(
        self,
        index: int,
        settings: PolicySettings,
        limits: Limits,
        time_scale: float,
        now: float,
        acquisition: Acquisition | None = None,
        log_limits: LogLimits | None = None,
        *,
        create_policy: PolicyFactory,
        usage_origin: int = 0,
        guard: SlotGuard | None = None,
        recovery_version: int = 0,
        trace_sink: list[TraceRecord] | None = None,
        probes: PeerProbes | None = None,
        quarantine: Quarantine | None = None,
        replay: Replay | None = None,
    ) -> None:
        """`usage_origin` must be random. A log keeps its own origins until a recovery.

        A caller that passes the `replay` of the log must next exhaust `take_over_programs`.
        """
        self.index = index
        self.epoch = acquisition.epoch if acquisition else 1
        self.commit_number = acquisition.commit_number if acquisition else 0
        self.limits = copy(limits)
        self.statistics = Statistics(time_scale, self.epoch > 1, now)
        self._time_scale = time_scale
        self._ticked_at = now
        self._guard = guard
        self._quarantine = quarantine or Quarantine()
        self.probes = probes or PeerProbes()
        self._commits = commits = CommitQueue(self.commit_number)
        commits.trace_sink = trace_sink
        self.hosts = HostLinks(index, self.epoch, commits, usage_origin)
        self.hosts.recovery_version = recovery_version
        is_stepwise = replay is not None
        replay = replay or Replay(acquisition.records if acquisition else ())
        if replay.shard and replay.shard.recovery_version != recovery_version:
            replay.replace_usage_origins(usage_origin)
        record = replay.shard or ShardRecord(usage_origin - 1, "")
        self.lost_hosts: tuple[LostHost, ...] = record.lost_hosts
        self.peak_node_counts = record.peak_node_counts
        """The driver sets both. The log keeps them for an owner that has never seen those nodes."""
        self._logged_nodes = self.lost_hosts, self.peak_node_counts
        self.retention_clock = clock = RetentionClock(replay, now / time_scale, time_scale)
        self._late_changes = LateChanges(clock, record.missed_uptime_s, time_scale, now)
        self.diversions = Diversions(clock, record.diverted_until_uptime_s)
        self._usage = UsageTotals(
            record.usage_origin, replay.usage, commits, usage_origin ^ self.epoch
        )
        self._usage.set_time(now / time_scale)
        for item in record.unreported_attempts:
            self._usage.unreported_attempts[item.attempt.attempt_id] = item
            self.hosts.get_or_create(item.attempt.host, item.attempt.incarnation)
        self._log: LogWriter | None = None
        if acquisition is not None:
            self._log = LogWriter(
                index,
                acquisition,
                replay,
                clock,
                log_limits or LogLimits(),
                time_scale,
                now / time_scale,
                lambda: {pool.model: pool.policy.save_state() for pool in self.pools},
            )
            if guard is not None:
                self._log.transferred_keys = guard.transferred_keys
                if replay.transferred_keys is not None:
                    guard.transferred_keys.restore(replay.transferred_keys)
        self.log_purge = LogPurge(commits, self._log)
        self._create_state(settings, create_policy, replay, now)
        self._create_handlers()
        self._resize = resize = self._create_resize_handler(guard, record) if guard else None
        self._retention = Retention(
            commits=commits,
            programs=self.programs,
            lifecycle=self.lifecycle,
            loader=self._loader,
            clock=clock,
            log_purge=self.log_purge,
            guard=guard,
            exporter=resize.exporter if resize else None,
            undo_move=self._undo_move,
        )
        for _ in () if is_stepwise else self.take_over_programs(replay):
            pass

    def _create_state(
        self, settings: PolicySettings, create_policy: PolicyFactory, replay: Replay, now: float
    ) -> None:
        commits, time_scale = self._commits, self._time_scale
        self._aliases = Aliases()
        self._abandoned = abandoned = AbandonedCalls(
            commits,
            self.probes,
            renew_program=lambda program, now: self.programs.renew(program, now),
            forget_if_unused=lambda program: self.programs.forget_if_unused(program),
            is_takeover=self.epoch > 1,
        )
        self.waiters = Waiters(commits, abandoned, self.probes)
        self._held_retries = HeldRetries(abandoned, self.waiters, self.probes)
        self.prompt_cache = prompt_cache = PromptCache(self.limits.prompt_cache_bytes)
        self.volatile_prompts = VolatilePrompts(commits, prompt_cache, abandoned)
        host_prompts = HostPrompts(commits, self.hosts, prompt_cache, self.volatile_prompts)
        self._host_prompts = host_prompts
        self.call_index = CallIndex(commits, self._guard.slot_maps if self._guard else None)
        context = PoolContext(
            settings,
            self.limits,
            time_scale,
            create_policy,
            commits,
            self.hosts,
            self._usage,
            host_prompts,
            has_store=self._log is not None,
        )
        self.pools = ModelPools(context, replay, self.epoch > 1, now, self._quarantine)
        self.programs = Programs(
            settings.idle_timeout_s,
            self._log,
            self.retention_clock,
            self.pools,
            commits,
            self.waiters,
            self.call_index,
            host_prompts,
        )
        self.lifecycle = Lifecycle(
            self.limits,
            commits,
            self.pools,
            self.programs,
            self.waiters,
            self.statistics.recorder,
            self._aliases,
            abandoned,
            self.log_purge,
        )

    def _create_handlers(self) -> None:
        commits, hosts, pools, guard = self._commits, self.hosts, self.pools, self._guard
        programs, lifecycle, waiters = self.programs, self.lifecycle, self.waiters
        self.sharing = EngineSharing(hosts, pools, self.limits)
        self._counts = TokenCounts(
            commits, hosts, pools, hosts.allocate_attempt_id(), self._time_scale
        )
        self._reports = ReportHandler(
            hosts, pools, lifecycle, waiters, self._usage, self._counts, self.sharing
        )
        self.admission = admission = Admission(
            diversions=self.diversions,
            limits=self.limits,
            pools=pools,
            commits=commits,
            programs=programs,
            lifecycle=lifecycle,
            waiters=waiters,
            statistics=self.statistics,
            aliases=self._aliases,
            prompt_cache=self.prompt_cache,
            guard=guard,
        )
        self.admission_queue = admission.queue
        requests = RequestHandler(
            late_changes=self._late_changes,
            admission=admission,
            commits=commits,
            programs=programs,
            pools=pools,
            lifecycle=lifecycle,
            waiters=waiters,
            statistics=self.statistics,
            abandoned=self._abandoned,
            held_retries=self._held_retries,
            volatile_prompts=self.volatile_prompts,
        )
        self._lookups = Lookups(self.index, commits)
        self._loader = ProgramLoader(
            has_store=self._log is not None,
            commits=commits,
            lookups=self._lookups,
            programs=programs,
            call_index=self.call_index,
            aliases=self._aliases,
            waiters=waiters,
            admission_queue=admission.queue,
            abandoned=self._abandoned,
            held_retries=self._held_retries,
            guard=guard,
            serve_request=requests.serve_request,
            undo_move=self._undo_move,
        )
        self._takeover = ProgramTakeover(
            min_call_version=guard.get_min_call_version() if guard else 0,
            commits=commits,
            pools=pools,
            programs=programs,
            lifecycle=lifecycle,
            hosts=hosts,
            call_index=self.call_index,
            aliases=self._aliases,
            abandoned=self._abandoned,
            time_scale=self._time_scale,
        )

    def _create_resize_handler(self, guard: SlotGuard, record: ShardRecord) -> ResizeHandler:
        assert self._log is not None
        commits, programs, statistics = self._commits, self.programs, self.statistics
        exporter = Exporter(
            guard,
            commits,
            self.call_index,
            programs,
            self.lifecycle,
            self._aliases,
            self._abandoned,
            self._late_changes,
            self.log_purge,
            self._log.exported_programs,
            statistics,
            self.diversions,
        )
        exporter.import_positions = {item.target: item for item in record.import_positions}
        take_over = self._takeover.take_over_program
        return ResizeHandler(
            guard,
            commits,
            statistics,
            self._late_changes,
            self.log_purge,
            exporter,
            Importer(guard, commits, programs, self.pools, statistics, self.diversions, take_over),
            StalePrograms(guard, commits, programs, exporter),
            CancelledMoves(
                guard, commits, programs, self._takeover, exporter, self._log.exported_programs
            ),
            DemandTransfer(guard, self.pools),
            self._usage,
        )

    def _undo_move(self, stored: StoredProgram, now: float) -> bool:
        return self._resize is not None and self._resize.cancelled_moves.undo_move(stored, now)

    def take_over_programs(self, replay: Replay) -> Iterator[int]:
        """Make the programs of `replay` live, and yield the size in bytes of each step."""
        now = self._ticked_at
        for key, snapshot in replay.snapshots.items():
            program = self._takeover.take_over_program(key, snapshot, replay.written_at, now)
            assert self._log is not None
            self._log.mark_replayed_calls(program)
            if not (replay.shard and replay.shard.has_call_index):
                id_hashes = map(hash_id, (*program.history, *program.open_calls))
                self._commits.add_call_keys(key, build_migrated_keys(key, id_hashes))
            if self._resize is not None:
                self._resize.stale.check_live_program(key)
            yield program.history_bytes + TAKEOVER_BYTES_PER_CALL * (1 + len(program.open_calls))
        for _ in self.programs.restore_idle_times(replay.snapshots, self._time_scale, now):
            yield TAKEOVER_BYTES_PER_CALL // 16
        if self._resize is not None:
            self._resize.stale.unload_programs(now)

    @property
    def counters(self) -> Counters:
        """A copy of the totals of all pools."""
        return sum_counters(pool.counters for pool in self.pools)

    def set_limits(self, limits: Limits) -> None:
        """Update the shard's own copy of the limits, which its parts and its policy share."""
        for name, value in msgspec.structs.asdict(limits).items():
            msgspec.structs.force_setattr(self.limits, name, value)
        for pool in self.pools:
            pool.policy.apply_limits()

    def set_tenants(
        self, tenants: Mapping[str, TenantSettings], shard_share: float, now: float
    ) -> None:
        self.pools.set_tenants(tenants, shard_share, now)

    def apply_model_table(self, table: ModelTable, now: float) -> None:
        for call, reason in self.pools.apply_model_table(table, now):
            self.lifecycle.cancel_call(call, reason, now)

    def handle_request(self, peer: int, request: ProgramRequest, now: float) -> None:
        table, resize = self.pools.table, self._resize
        if (
            table
            and isinstance(request, (Submit, CountTokens))
            and request.table_version > table.version
        ):
            # The gateway resends it after a pause, in which it forwards its table.
            self._commits.add_reply(peer, Redirect(request.request_id, map_version=-1))
        elif type(request) is CountTokens:
            self._counts.handle_request(peer, request, now)
        elif type(request) is SupplyPrompt:
            if (call := self.waiters.find_call(peer, request.request_id)) is not None:
                self.volatile_prompts.supply_prompt(call, request.content)
        elif type(request) is Submit and (hint := self.admission.find_session_hint(request)):
            self._commits.add_hint(peer, hint)
        elif not (resize and resize.stale.live_keys and resize.stale.redirect(peer, request)):
            self._loader.handle_request(peer, request, now)
            self._queue_batch_if_full(now)

    def handle_usage_request(self, peer: int, request: GetUsage, now: float) -> None:
        if isinstance(request, MergeUsage):
            for pool in self.pools:
                records = [item for item in request.records if item.model in (pool.model, "")]
                pool.tenant_limits.add_excess_tokens(records, now)
            self._usage.merge(request.records)
        self._commits.add_reply(peer, self._usage.build_reply(request))

    def handle_resize_request(self, peer: int, request: ResizeRequest, now: float) -> None:
        assert self._resize is not None
        self._resize.handle_request(peer, request, now)

    def purge_stale_programs(self) -> None:
        """Check the next page of stored programs. The driver calls this for a restored store."""
        if self._resize is not None:
            self._resize.stale.purge_page()

    def handle_hello(self, peer: int, hello: Hello) -> None:
        self.hosts.handle_hello(peer, hello)

    def handle_frame(self, frame: ReportFrame, now: float) -> None:
        link = self.hosts.accept_frame(frame)
        if link is not None:
            self._reports.handle_reports(link, frame.reports, now)
            self._queue_batch_if_full(now)

    def release_probed_retries(self, now: float) -> None:
        """The driver calls this after it has recorded the answer to a probe."""
        for peer, request in self._held_retries.release_answered():
            self.handle_request(peer, request, now)

    def set_silent_gateway(self, has_silent_gateway: bool) -> None:
        self._abandoned.has_silent_gateway = has_silent_gateway

    def handle_unsent_result(self, peer: int, request_id: int) -> None:
        """The driver has discarded the `CallState` for that request, so a retry can claim it."""
        self._abandoned.remove_request(peer, request_id, Abandonment.GATEWAY_LOST, self._ticked_at)

    def handle_disconnect(self, peer: int, is_silent: bool = False) -> None:
        """`is_silent` says that the scheduler has closed the connection after a timeout."""
        self.hosts.handle_disconnect(peer)
        self._loader.handle_disconnect(peer, self._ticked_at, is_silent)

    def tick(self, now: float, is_reachable: bool = True, unix_time_s: float | None = None) -> None:
        """`is_reachable` is whether the scheduler has both a store and a gateway.

        `unix_time_s` dates usage. Unlike `now`, it follows a correction of the system clock.
        """
        elapsed_wall_s = (now - self._ticked_at) / self._time_scale
        self._ticked_at = now
        self._usage.set_time(unix_time_s or now / self._time_scale)
        self._retention.advance_clock(elapsed_wall_s, is_reachable)
        self.sharing.update_claims(now)
        self._reports.handle_lost_hosts(self.hosts.tick(elapsed_wall_s), now)
        self.pools.tick(now)
        for call, reason in self.pools.list_unservable_calls(elapsed_wall_s * is_reachable):
            self.lifecycle.cancel_call(call, reason, now)
        self._reports.release_drained_engines()
        self.waiters.tick(now)
        self._counts.tick(now)
        self._abandoned.tick(elapsed_wall_s, is_reachable, now)
        self.release_probed_retries(now)  # A closed connection ends its probes too.
        for peer, request in self._held_retries.release_overdue():
            self.handle_request(peer, request, now)
        for call in self._abandoned.take_expired():
            self.lifecycle.cancel_call(call, ABANDONED_CAUSE, now)
        for call in self.volatile_prompts.take_expired():
            self.lifecycle.cancel_call(call, PROMPT_LOST_CAUSE, now)
        for attempt in self.volatile_prompts.list_blocked_attempts():
            self.pools.by_model[attempt.member.model].attempts.abort_attempt(attempt)
        self._host_prompts.tick(elapsed_wall_s)
        self.statistics.recorder.tick(now)
        if self._resize is not None:
            self._resize.tick(now)
        self.programs.retire_deferred(now)
        self.programs.evict_idle(self.pools.compute_max_live_count(now), now)

    def expire_programs(self, retention_s: float) -> None:
        """Start to delete the programs that have been inactive for `retention_s` of uptime."""
        self._retention.expire_programs(retention_s)

    def cancel_expiries(self) -> None:
        """Stop what `expire_programs` has started, because `retention_s` has changed."""
        self._retention.cancel_expiries()

    def look_up_successor(self, request: Submit) -> None:
        """The driver can call this for a request that has got a session's hint."""
        self._loader.look_up_successor(request)

    def take_lookup(self) -> PendingLookup | None:
        """Return keys for `Store.are_keys_absent`. The driver must call `complete_lookup`."""
        return self._lookups.start_lookup(self.commit_number)

    def complete_lookup(self, pending: PendingLookup, are_absent: bool, now: float) -> None:
        """`are_absent` is false if the store has not answered."""
        for on_absent in self._lookups.complete_lookup(pending, are_absent):
            on_absent(now)
            self._queue_batch_if_full(now)

    def take_ready(self, now: float, max_in_flight: int = 1) -> Ready:
        """Return the output. With `max_in_flight` commits in flight, it has only messages."""
        batch, queued_batches = None, self._commits.queued_batches
        self._lookups.queue_remaining_reads()
        if len(self._commits.in_flight) - len(queued_batches) < max_in_flight:
            self.pools.schedule(now)
            self.admission_queue.poll(now)
            if not queued_batches:
                self._continue_cleanup(now)
            if queued_batches:
                batch = queued_batches.popleft()
            elif self._log is not None:
                batch = self._start_commit(self._log, now)
            elif self._commits.needs_commit():
                self.programs.run_erasures()
                self._release_messages(self._commits.take_transaction())
        return Ready(batch, self._abandoned.select_messages(self._commits.take_messages(), now))

    def has_queued_batch(self) -> bool:
        return bool(self._commits.queued_batches)

    def _queue_batch_if_full(self, now: float) -> None:
        """Call this between two events, where the driver could have started a commit too."""
        if self._commits.transaction.is_full() and self._log is not None:
            batch = self._start_commit(self._log, now)
            assert batch is not None
            self._commits.queued_batches.append(batch)

    def _continue_cleanup(self, now: float) -> None:
        """Each commit takes one step of what a tick has left."""
        self._retention.expire_idle_programs(now)
        if self.programs.has_eviction_backlog:
            self.programs.evict_idle(self.pools.compute_max_live_count(now), now)

    def _start_commit(self, log: LogWriter, now: float) -> Batch | None:
        self.programs.run_erasures()
        wall_time = now / self._time_scale
        is_due = self._commits.needs_commit() or log.needs_commit(wall_time)
        nodes, resize = (self.lost_hosts, self.peak_node_counts), self._resize
        if not is_due and nodes == self._logged_nodes:
            return None
        self._logged_nodes = nodes
        transaction = self._commits.take_transaction()
        transaction.started_at = now
        self._commits.in_flight.append(transaction)
        self.statistics.commit_started_at = self._commits.in_flight[0].started_at
        shard_record = ShardRecord(
            self._usage.last_origin,
            self.pools.first.model,
            has_call_index=True,
            lost_hosts=self.lost_hosts,
            peak_node_counts=self.peak_node_counts,
            pools=tuple(pool.build_record() for pool in self.pools),
            time_scale=self._time_scale,
            missed_uptime_s=self._late_changes.missed_uptime_s,
            diverted_until_uptime_s=self.diversions.until_uptime_s,
            recovery_version=self.hosts.recovery_version,
            legacy_outages=self.retention_clock.legacy_outages,
            unreported_attempts=tuple(self._usage.unreported_attempts.values()),
            import_positions=tuple(resize.exporter.import_positions.values()) if resize else (),
        )
        return log.build_batch(transaction, self.programs.live, shard_record, wall_time)

    def complete_batch(self, results: list[ReadResult], now: float) -> None:
        """Release what waited for the oldest batch in flight. `results` are that batch's reads."""
        transaction = self._commits.in_flight.popleft()
        self.commit_number += 1
        self._lookups.observe_commit(transaction)
        self.statistics.record_commit_end(now)
        if self._commits.in_flight:
            self.statistics.commit_started_at = self._commits.in_flight[0].started_at
        self._commits.reads.requeue(transaction.reads[len(results) :])
        for pending, result in zip(transaction.reads, results, strict=False):
            pending.on_result(result, now)
            self._queue_batch_if_full(now)
        self.call_index.discard_stored_entries(transaction.call_keys)
        self._release_messages(transaction)

    def close(self) -> None:
        """Break the reference cycles of the shard's state, which the collector does not track."""
        self.prompt_cache.set_limit(0)  # The shard itself stays until a full collection.
        for link in self.hosts.by_incarnation.values():
            for engine in link.engines.values():
                engine.policy_state = None
        for program in self.programs.by_key.values():
            for call in program.open_calls.values():
                call.attempt = call.policy_state = None
                call.waiters, call.streams = {}, ()
            program.open_calls.clear()
            program.attempts.clear()
            program.result_waiters = None
            for member in program.members.values():
                member.deferred_calls = member.policy_state = None

    def _release_messages(self, committed: Transaction) -> None:
        self._commits.release_replies(committed)
        self.hosts.send_commands(committed)
