"""What a shard does with the reports of engine hosts, and with the loss of a host."""

from collections import defaultdict
from collections.abc import Iterable
from operator import attrgetter

from plas.protocol.calls import OUTPUT_LOST_CAUSE
from plas.protocol.engines import (
    TEXT_CHANNEL,
    Abort,
    Acknowledge,
    ContextOffered,
    Drained,
    EngineDraining,
    EngineFailed,
    EngineJoined,
    EngineShare,
    EngineSpec,
    EngineStatus,
    Finished,
    HostReport,
    OutputDelta,
    Polled,
    PreviewBatches,
    Progress,
    PromptCounted,
    Snapshot,
)
from plas.protocol.priority import PREEMPTED_CAUSE
from plas.scheduler.core.lifecycle import Lifecycle
from plas.scheduler.core.token_counts import TokenCounts
from plas.scheduler.core.waiters import Waiters
from plas.scheduler.pools.pool import ModelPool
from plas.scheduler.pools.registry import ModelPools
from plas.scheduler.pools.sharing import EngineSharing
from plas.scheduler.state.entities import Attempt, EngineHandle, OpenCall
from plas.scheduler.state.hosts import (
    MAX_LOST_ATTEMPTS_PER_TICK,
    HostLink,
    HostLinks,
    list_lost_attempts,
)
from plas.scheduler.state.retries import LOSS_OUTCOMES
from plas.scheduler.state.streams import list_started_streams
from plas.scheduler.state.usage import UsageTotals, compute_charge_us

_get_identity = attrgetter("model", "is_server", "context_tokens", "cache_tokens")
"""These fields of `EngineSpec` change only if a server restarts, which keeps its index."""


class ReportHandler:
    def __init__(
        self,
        hosts: HostLinks,
        pools: ModelPools,
        lifecycle: Lifecycle,
        waiters: Waiters,
        usage: UsageTotals,
        token_counts: TokenCounts,
        sharing: EngineSharing,
    ) -> None:
        self._hosts = hosts
        self._pools = pools
        self._lifecycle = lifecycle
        self._waiters = waiters
        self._usage = usage
        self._token_counts = token_counts
        self._sharing = sharing

    def handle_reports(self, link: HostLink, reports: Iterable[HostReport], now: float) -> None:
        shares: dict[EngineHandle, EngineShare] = {}
        for report in reports:
            if type(report) is PreviewBatches:
                self._waiters.relay_previews(report.batches)
                if (engine := link.engines.get(report.engine)) is not None:
                    engine.previewed_token_counts[:] = report.token_counts
            elif type(report) is EngineStatus:
                engine = link.engines.get(report.engine)
                if engine is not None and engine.is_enrolled and not engine.is_draining:
                    engine.status, engine.spec = report, report.spec or engine.spec
                    self._pools.by_model[engine.spec.model].policy.update_engine(
                        engine, report, now
                    )
            elif type(report) is Finished:
                self._handle_finished(link, report, now)
            elif type(report) is Progress:
                self._handle_progress(link, report, now)
            elif type(report) is not EngineShare:
                self._handle_control_report(link, report, now)
            elif report.engine in link.engines:
                shares[link.engines[report.engine]] = report
        if shares:
            self._apply_shares(shares, now)

    def _handle_control_report(self, link: HostLink, report: HostReport, now: float) -> None:
        if isinstance(report, Polled):
            attempt = link.attempts.get(report.attempt_id)
            if attempt is not None and attempt.call is not None:
                self._waiters.answer_polls(attempt.call, now)
        elif isinstance(report, ContextOffered):
            for pool in self._pools:
                pool.attempts.transfers.relay_offer(report)
        elif isinstance(report, PromptCounted):
            self._token_counts.handle_report(report)
        elif isinstance(report, Snapshot):
            self._reconcile(link, report, now)
        elif isinstance(report, EngineJoined):
            self._add_engine(link, report.spec, now)
        elif isinstance(report, EngineDraining):
            self._drain_engine(link, report.engine, now)
        elif isinstance(report, EngineFailed) and report.engine in link.engines:
            self._stop_using(link.engines.pop(report.engine), now)

    def handle_lost_hosts(self, links: list[HostLink], now: float) -> None:
        """Remove all of their engines before the first retry, which could otherwise go to one."""
        attempts: list[Attempt] = []
        has_engines = any(link.engines for link in links)
        for link in links:
            attempts += list_lost_attempts(link)
            self._usage.expire_unreported_attempts(link.incarnation)
            for engine in link.engines.values():
                self._stop_using(engine, now)
            link.engines.clear()
        if has_engines and len(attempts) > MAX_LOST_ATTEMPTS_PER_TICK:
            return  # Their removal has used the budget of this tick.
        # Short programs get the first choice of the remaining engines.
        attempts.sort(key=lambda attempt: attempt.program.record.attained_service_us)
        for attempt in attempts[:MAX_LOST_ATTEMPTS_PER_TICK]:
            pool = self._get_pool(attempt)
            pool.counters.attempts_lost += 1
            pool.statistics.record_failure(attempt.engine, None, now)
            # Only a real server's host reads the call's text.
            if attempt.engine and attempt.engine.spec.is_server:
                pool.runnable_calls.record_loss(attempt, now)
            self._fail_sampled_streams(attempt, now)
            self._lifecycle.end_attempt(attempt, attempt.record.ceiling_us, None, now)

    def _fail_sampled_streams(self, attempt: Attempt, now: float) -> None:
        """End the streams that a retry cannot continue, and the call if nobody else can read it."""
        call, streams = attempt.call, list_started_streams(attempt)
        if call is None or not streams or call.record.sampling.is_deterministic():
            return
        self._waiters.fail_streams(streams)
        if call.record.retry_key and not (call.waiters or call.dependents):
            self._lifecycle.cancel_call(call, OUTPUT_LOST_CAUSE, now)

    def _get_pool(self, attempt: Attempt) -> ModelPool:
        return self._pools.by_model[attempt.member.model]

    def _handle_progress(self, link: HostLink, progress: Progress, now: float) -> None:
        attempt = link.attempts.get(progress.attempt_id)
        if attempt is None:
            self._hosts.add_command(link, Abort(progress.engine, progress.attempt_id))
            return
        has_new_tokens = progress.decode_tokens > attempt.record.decode_tokens
        pool = self._get_pool(attempt)
        pool.attempts.record_work(attempt, progress)
        call = attempt.call
        if call is None:
            return
        call.cached_tokens = progress.cached_tokens
        call.server_prompt_tokens = progress.prompt_tokens or call.server_prompt_tokens
        new_text = progress.text[len(call.record.text) - progress.text_offset :]
        if new_text or progress.output_tokens is not None:
            call.record.output_tokens = _count_output_tokens(attempt, progress)
        self._extend_checkpoint(call, progress.attempt_id, new_text)
        self._waiters.send_server_previews(call, progress)
        if new_text or has_new_tokens:
            call.wait_started_at = now - progress.waited_s
        if progress.needs_grant:
            pool.attempts.renew_grant(attempt, progress)

    def _extend_checkpoint(self, call: OpenCall, attempt_id: int, new_text: str) -> None:
        delta = OutputDelta(TEXT_CHANNEL, len(call.record.text), new_text)
        call.record.text += new_text
        if new_text and call.streams:
            self._waiters.send_preview(call, attempt_id, delta)

    def _handle_finished(self, link: HostLink, report: Finished, now: float) -> None:
        self._hosts.add_command(link, Acknowledge(report.engine, report.attempt_id))
        attempt = link.attempts.get(report.attempt_id)
        if attempt is None:
            self._usage.add_last_report(report)
            return
        pool = self._get_pool(attempt)
        pool.attempts.record_work(attempt, report)
        call, engine = attempt.call, attempt.engine
        if call is not None and report.prompt_tokens:
            call.server_prompt_tokens = report.prompt_tokens
        if call is not None and report.outcome == "completed":
            call.record.output_tokens = _count_output_tokens(attempt, report)
            call.engine_name = engine.spec.name if engine is not None else link.host
        elif call is not None and report.finish_reason == PREEMPTED_CAUSE:
            call.wait_started_at = now
        is_resumable = report.outcome == "aborted" and engine and not engine.spec.is_server
        # A former owner can have streamed this text without logging it.
        if call and is_resumable and (new_text := report.text[len(call.record.text) :]):
            call.record.output_tokens = _count_output_tokens(attempt, report)
            self._extend_checkpoint(call, report.attempt_id, new_text)
        charge_us = compute_charge_us(report, attempt.record.ceiling_us)
        if report.outcome != "completed":
            pool.counters.attempts_lost += report.outcome == "lost"
            pool.statistics.record_failure(engine, report, now)
        if report.outcome in LOSS_OUTCOMES:
            pool.runnable_calls.record_loss(attempt, now)
        # A server that works can repeat the output at once, as it does if its default is greedy.
        if report.outcome not in ("completed", "failed", "errored"):
            self._fail_sampled_streams(attempt, now)
        self._lifecycle.end_attempt(attempt, charge_us, report, now)
        if engine is not None and engine.is_draining:
            self._release_if_drained(link, engine)

    def _reconcile(self, link: HostLink, snapshot: Snapshot, now: float) -> None:
        """Adopt what the host runs, and repeat whatever the last generation may have lost."""
        received_ids = {report.attempt_id for report in snapshot.attempts}
        self._hosts.reserve_attempt_ids(received_ids)
        identities = {spec.engine: _get_identity(spec) for spec in snapshot.specs}
        for index, known in list(link.engines.items()):
            if identities.get(index) != _get_identity(known.spec):
                self._stop_using(link.engines.pop(index), now)
        for spec in snapshot.specs:
            engine = link.engines.get(spec.engine)
            if engine is None or (engine.is_draining and spec.engine not in snapshot.draining):
                self._add_engine(link, spec, now)
        for index in snapshot.draining:
            self._stop_using(link.engines[index], now)
        self._usage.expire_unreported_attempts(link.incarnation, received_ids)
        undelivered = []
        for attempt_id, attempt in link.attempts.items():
            if attempt_id in received_ids:
                self._adopt(link, attempt, now)
            else:
                undelivered.append(attempt)
        self.handle_reports(link, snapshot.attempts, now)
        for attempt in undelivered:
            if attempt.record.recovery_version != self._hosts.recovery_version:
                # The attempt can have ended in a commit that the recovered store lacks.
                self._lifecycle.end_attempt(attempt, attempt.record.ceiling_us, None, now)
                continue
            # The host now drops frames of earlier generations, so this dispatch can never run.
            if attempt.call is not None:
                attempt.call.record.attempt_count -= 1
            self._lifecycle.end_attempt(attempt, 0, None, now)
        for index in snapshot.draining:
            self._drain_engine(link, index, now)

    def _adopt(self, link: HostLink, attempt: Attempt, now: float) -> None:
        record, call, pool = attempt.record, attempt.call, self._get_pool(attempt)
        engine = link.engines.get(record.engine)
        # An attempt that has ended can have run on a former server with the same index.
        is_replaced = engine is not None and pool.model not in ("", engine.spec.model)
        if attempt.engine is None and engine is not None and not is_replaced:
            pool.counters.attempts_adopted += 1
            attempt.engine = engine
            engine.attempt_count += 1
            if call is not None and engine.is_enrolled:
                attempt.scheduled_call = call
                pool.policy.adopt_call(call, engine, now)
        if call is None or is_replaced:
            self._hosts.add_command(link, Abort(record.engine, record.attempt_id))
        elif call.is_streaming:
            pool.attempts.start_streaming(call)

    def _add_engine(self, link: HostLink, spec: EngineSpec, now: float) -> None:
        previous = link.engines.get(spec.engine)
        if previous is None or previous.is_draining:
            engine = link.engines[spec.engine] = EngineHandle(spec, link.incarnation)
            if previous is not None:  # Its attempts continue, and keep that handle.
                engine.previewed_token_counts = previous.previewed_token_counts
            self._pools.add_engine(engine, now)
            self._sharing.handle_new_engine(engine)

    def _apply_shares(self, shares: dict[EngineHandle, EngineShare], now: float) -> None:
        """Each heartbeat can change every share, and each update of a policy visits all engines."""
        engines_by_model = defaultdict(list)
        for engine, share in shares.items():
            engine.share = share
            if engine.is_enrolled and not engine.is_draining:
                engines_by_model[engine.spec.model].append(engine)
        for model, engines in engines_by_model.items():
            self._pools.by_model[model].policy.update_shares(engines, now)

    def _drain_engine(self, link: HostLink, index: int, now: float) -> None:
        engine = link.engines.get(index)
        if engine is not None:
            self._stop_using(engine, now)
            self._release_if_drained(link, engine)

    def _stop_using(self, engine: EngineHandle, now: float) -> None:
        if not engine.is_draining:
            engine.is_draining = True
            if engine.is_enrolled:
                self._pools.by_model[engine.spec.model].remove_engine(engine, now)

    def _release_if_drained(self, link: HostLink, engine: EngineHandle) -> None:
        index = engine.spec.engine
        if engine.attempt_count or link.engines.get(index) is not engine:
            return
        # `attempt_count` omits a delayed dispatch to a failed engine that had the same index.
        if not any(attempt.record.engine == index for attempt in link.attempts.values()):
            del link.engines[index]
            self._hosts.add_command(link, Drained(index))

    def release_drained_engines(self) -> None:
        """Cover attempts that closed without a report, as when their program was deleted."""
        for link in self._hosts.by_incarnation.values():
            for engine in [engine for engine in link.engines.values() if engine.is_draining]:
                self._release_if_drained(link, engine)


def _count_output_tokens(attempt: Attempt, report: Progress | Finished) -> int:
    """Return the tokens of the call's whole output, including that of earlier attempts."""
    if report.output_tokens is not None:
        return report.output_tokens
    return attempt.record.resumed_tokens + report.decode_tokens
