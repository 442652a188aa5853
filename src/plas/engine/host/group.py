"""The engines of one host that belong to one shard: the host's side of the engine protocol."""

import heapq
import math
from collections.abc import Callable, Container, Iterable

from msgspec.structs import replace

from plas.engine.host.preview_encoder import PreviewEncoder
from plas.engine.host.prompt_cache import PromptCache
from plas.engine.host.result_window import ResultWindow
from plas.engine.host.stream_repeats import StreamRepeats
from plas.engine.interface import Engine, PromptCounter
from plas.protocol.engines import (
    Abort,
    Acknowledge,
    AttachmentCommand,
    CountPrompt,
    Dispatch,
    Drained,
    DropPrompts,
    EngineDraining,
    EngineFailed,
    EngineJoined,
    EngineShare,
    Finished,
    HostCommand,
    HostReport,
    Outcome,
    Poll,
    Polled,
    Previews,
    Progress,
    Snapshot,
    Stream,
)
from plas.protocol.frames import CommandFrame, Hello, PoolClaim, ReportFrame
from plas.protocol.held_results import describe_held_result
from plas.protocol.settings import DISCONNECTED_HOST_LEASE_S, HEARTBEAT_INTERVAL_S, HOST_LEASE_S

# In wall seconds: how stale the owner's count of a call's output tokens can be.
PROGRESS_INTERVAL_S = 5.0
TICKS_PER_S = round(1 / HEARTBEAT_INTERVAL_S)
MAX_LEASELESS_TICKS = 16
"""Counted in heartbeats, so that a pause of the host does not look like a failure of the shard."""
MAX_REPORTS_PER_FRAME = 256
"""An owner handles a frame in one event."""
MAX_CHECKPOINT_BYTES_PER_FRAME = 1 << 20


class EngineGroup:
    """A sans-I/O state machine. Times are model seconds.

    The driver calls `advance` when `next_event_at` is due, `tick` once per heartbeat interval, and
    `flush` after any other call, which passes the engines' reports to `send`.

    Engines work only under a lease from the owner. Without one they are suspended and keep their
    attempts and results, so that the next owner can adopt them however late it comes.
    """

    def __init__(
        self,
        shard: int,
        host: str,
        incarnation: int,
        time_scale: float,
        send: Callable[[Hello | ReportFrame], None],
        cell: int = 0,
        prompts: PromptCache | None = None,
    ) -> None:
        self.cell = cell
        self.shard = shard
        self.engines: dict[int, Engine] = {}
        self.draining: set[int] = set()
        self.dispatches: dict[int, Dispatch] = {}
        """Every attempt that the owner has not acknowledged."""
        self.attachment_commands: list[AttachmentCommand] = []
        """They concern other groups too. The driver empties this list."""
        self.query_ids: set[int] = set()
        """Of each `CountPrompt` without an answer. The driver removes them."""
        self.generation = 0
        self.is_available = False
        """Whether the shard has given a lease, and has not failed since."""
        self.is_attached = False
        self.is_suspended = True
        self._host = host
        self._incarnation = incarnation
        self._time_scale = time_scale
        self._send = send
        self._prompts = prompts or PromptCache(0)
        self.results: dict[int, Finished] = {}
        self.result_window = ResultWindow()
        """Each of `results` has been offered to it, except those in `_taken_ids`."""
        self._taken_ids: set[int] = set()
        self._repeats = StreamRepeats()
        self._streaming_engines: dict[int, int] = {}
        """The engine index of each streaming attempt in `dispatches`, by attempt ID."""
        self._previews = PreviewEncoder()
        self._reports: list[HostReport] = []
        self._claims: dict[str, PoolClaim] = {}
        self._shares: dict[int, EngineShare] = {}
        self._leaseless_tick_count = 0
        self._tick_count = 0
        self._sent_count = 0
        self._received_count = 0
        self._last_received_at = -math.inf
        self.lease_expires_at = -math.inf
        self._progress_reported_at = -math.inf
        self._events: list[tuple[float, int]] = []
        self._scheduled_at: dict[int, float] = {}

    @property
    def next_event_at(self) -> float:
        """Can be early, because superseded events stay in the heap."""
        return self._events[0][0] if self._events and not self.is_suspended else math.inf

    def measure_suspension_s(self, now: float) -> float:
        """Return the wall seconds since the lease ended, or 0 while the engines work."""
        return max(0.0, now - self.lease_expires_at) / self._time_scale

    def has_streams(self) -> bool:
        return bool(self._streaming_engines)

    def has_reports(self) -> bool:
        return bool(self._reports)

    def has_failed(self) -> bool:
        """Return whether the shard has given no lease for longer than a takeover takes."""
        return self._leaseless_tick_count >= MAX_LEASELESS_TICKS

    def get_claim(self, model: str) -> PoolClaim:
        """A shard that has failed claims nothing."""
        return self._claims.get(model, PoolClaim()) if self.is_available else PoolClaim()

    def stop_heartbeats(self, now: float) -> None:
        """The host calls no `tick` until it needs the shard again."""
        self.handle_owner_change(False, now)
        self.is_available, self._leaseless_tick_count = False, 0

    def add_engine(self, engine: Engine, now: float) -> None:
        """Add an engine that is not suspended."""
        self.advance(now)
        self.engines[engine.spec.engine] = engine
        self._reports.append(EngineJoined(engine.spec))
        if self.is_suspended:
            engine.suspend(now)
        self.collect_reports(engine)

    def replace_engine(self, engine: Engine) -> None:
        """Let `engine` continue the attempts and the suspension of the one with its index."""
        if engine.spec.engine in self.engines:
            self.engines[engine.spec.engine] = engine
            self.collect_reports(engine)

    def set_share(self, share: EngineShare) -> None:
        if share != self._shares.get(share.engine):
            self._shares[share.engine] = share
            self._reports.append(share)

    def add_report(self, report: HostReport) -> None:
        self._reports.append(report)

    def take_held_result(self, excluded_ids: Container[int]) -> Finished | None:
        """Keep only the totals of a large result that waits, until `return_taken_result`."""
        if (result := self.result_window.find_last_large(excluded_ids)) is not None:
            self.result_window.remove_result(result)
            self._taken_ids.add(result.attempt_id)
            self.results[result.attempt_id] = replace(
                result, text="", reasoning="", tool_calls=b"", token_data=b""
            )
        return result

    def return_taken_result(self, result: Finished) -> None:
        if result.attempt_id in self._taken_ids:
            self._add_result(result)

    def discard_taken_result(self, attempt_id: int) -> None:
        if attempt_id in self._taken_ids:
            self._end_without_engine(
                self.dispatches[attempt_id], "lost", "the result is unreadable"
            )

    def list_running_ids(self, index: int) -> set[int]:
        """Return the IDs of the engine's unfinished attempts."""
        attempt_ids = self.dispatches.keys() - self.results.keys()
        return {item for item in attempt_ids if self.dispatches[item].engine == index}

    def drain_engine(self, index: int) -> None:
        """Remove the engine once the owner has settled its attempts."""
        self.draining.add(index)
        self._reports.append(EngineDraining(index))

    def cancel_drain(self, index: int, now: float) -> None:
        """Offer the engine again in a new generation, which fences a delayed `Drained`."""
        self.draining.discard(index)
        self.handle_owner_change(True, now)

    def abort_attempts(self, index: int, now: float) -> None:
        """End the engine's attempts. The owner retries their calls from their checkpoints."""
        for attempt_id, dispatch in self.dispatches.items():
            if dispatch.engine == index:
                self._handle_command(Abort(index, attempt_id), now)

    def release_engines(self, now: float) -> None:
        """Remove the engines without an owner, because the shard has been removed."""
        for index in list(self.engines):
            self.draining.add(index)
            self.abort_attempts(index, now)
            if not self.list_running_ids(index):
                self._handle_command(Drained(index), now)
        for result in list(self.results.values()):
            self._handle_command(Acknowledge(result.engine, result.attempt_id), now)

    def fail_engine(self, index: int, reason: str) -> None:
        """Remove an engine that has stopped. Its unfinished attempts are lost."""
        self.report_failure(index)
        self.collect_reports(self.engines[index])
        self.remove_failed_engine(index, reason)

    def report_failure(self, index: int) -> None:
        """This precedes the engine's last reports, or the owner would retry the calls on it."""
        self._reports.append(EngineFailed(index))

    def remove_failed_engine(self, index: int, reason: str) -> None:
        self._remove_engine(index)
        for attempt_id in sorted(self.list_running_ids(index)):
            self._end_without_engine(self.dispatches[attempt_id], "lost", reason)

    def handle_owner_change(self, is_connected: bool, now: float) -> None:
        self.advance(now)
        self._detach()
        if is_connected:
            self._send_hello()
        else:
            self.lease_expires_at = min(
                self.lease_expires_at, now + DISCONNECTED_HOST_LEASE_S * self._time_scale
            )

    def handle_frame(self, frame: CommandFrame, now: float) -> None:
        if frame.incarnation != self._incarnation or frame.generation < self.generation:
            return
        self.advance(now)
        if frame.generation > self.generation:
            if frame.number == 0:
                self._attach(frame.generation, now)
            return
        if not self.is_attached or frame.number < self._received_count:
            return
        if frame.number > self._received_count:
            self.handle_owner_change(True, now)
            return
        self._received_count += 1
        self._last_received_at = now
        if frame.pools is not None:
            self._claims = frame.pools
        for command in frame.commands:
            self._handle_command(command, now)
        if frame.echoed_sent_at is not None:
            expires_at = frame.echoed_sent_at + HOST_LEASE_S * self._time_scale
            if expires_at > self.lease_expires_at:
                self.lease_expires_at = expires_at
            if self.is_suspended and now < self.lease_expires_at:
                self._resume_engines(now)
        self._repeat_streams(now)
        if self.result_window.held_bytes:
            self._reports += self.result_window.take_sendable(not self.is_suspended)

    def advance(self, now: float) -> None:
        """Run every engine event that is due, but none after the end of the lease."""
        if self.is_suspended:
            return
        until = now if now < self.lease_expires_at else self.lease_expires_at
        events, scheduled_at = self._events, self._scheduled_at
        while events and events[0][0] <= until:
            event_at, index = heapq.heappop(events)
            if scheduled_at.get(index) == event_at:
                scheduled_at[index] = math.inf
                engine = self.engines[index]
                if engine.next_event_at <= until:
                    engine.advance(until)
                self.collect_reports(engine)
        if until < now:
            self.is_suspended = True
            for engine in self.engines.values():
                engine.suspend(until)
                self.collect_reports(engine)

    def collect_reports(self, engine: Engine) -> None:
        """Take the reports of an engine that has changed. A real engine changes by itself."""
        index = engine.spec.engine
        if engine.reports:
            for report in engine.reports:
                if type(report) is Finished:
                    self._add_result(report)
                elif not isinstance(report, Previews):
                    if type(report) is Progress and report.deltas:
                        self._repeats.filter_progress(report)
                    self._reports.append(report)
                elif not self.dispatches.keys().isdisjoint(report.token_counts):
                    self._reports.append(self._previews.encode_previews(index, report))
            engine.reports.clear()
        is_member = self.engines.get(index) is engine  # A drained server still sends KV events.
        if engine.next_event_at < self._scheduled_at.get(index, math.inf) and is_member:
            self._scheduled_at[index] = engine.next_event_at
            heapq.heappush(self._events, (engine.next_event_at, index))

    def report_streams(self, now: float, is_congested: bool = False) -> None:
        """Report the new output of streaming attempts.

        On a congested connection, repeats wait and log probabilities are omitted.
        """
        self._repeats.start_interval(is_congested)
        self._repeat_streams(now)
        if indexes := self.engines.keys() & self._streaming_engines.values():
            self._report_progress(sorted(indexes), now, 0.0, streaming_only=True)

    def tick(self, now: float, is_frame_arriving: bool = False) -> None:
        """Send a heartbeat, or ask for a generation.

        A new one would discard the frame that is arriving, and the owner would send it again.
        """
        if is_frame_arriving:
            self._last_received_at = now
        self.advance(now)
        self._leaseless_tick_count = self._leaseless_tick_count + 1 if self.is_suspended else 0
        self.is_available = not self.is_suspended or (self.is_available and not self.has_failed())
        if now - self._last_received_at > HOST_LEASE_S * self._time_scale:
            self._detach()
        if not self.is_attached:
            self._send_hello()
            return
        if indexes := self._list_reporting_engines(now):
            min_interval_s = PROGRESS_INTERVAL_S * self._time_scale
            self._report_progress(indexes, now, min_interval_s, streaming_only=False)
        self._send_reports(now)

    def flush(self, now: float) -> None:
        if not self.is_attached:
            self._reports.clear()  # The next snapshot replaces them.
        elif self._reports:
            self._send_reports(now)

    def _list_reporting_engines(self, now: float) -> list[int]:
        """Return each engine once a second. Servers take turns, or streams would wait for all."""
        if is_due := now - self._progress_reported_at >= self._time_scale:
            self._progress_reported_at = now
        self._tick_count += 1
        return [
            index
            for position, (index, engine) in enumerate(self.engines.items(), self._tick_count)
            if (position % TICKS_PER_S == 0 if engine.spec.is_server else is_due)
        ]

    def _report_progress(
        self, indexes: Iterable[int], now: float, min_interval_s: float, streaming_only: bool
    ) -> None:
        self.advance(now)
        for index in indexes:
            engine = self.engines[index]
            engine.report_progress(now, min_interval_s, streaming_only)
            self.collect_reports(engine)

    def _repeat_streams(self, now: float) -> None:
        for command in self._repeats.take_commands():
            if (engine := self.engines.get(command.engine)) is not None:
                engine.handle_command(command, now)
                self.collect_reports(engine)

    def _add_result(self, result: Finished) -> None:
        self._remove_result(result.attempt_id)
        self.results[result.attempt_id] = result
        if self.result_window.offer_result(result, not self.is_suspended):
            self._reports.append(result)

    def _remove_result(self, attempt_id: int) -> bool:
        result = self.results.pop(attempt_id, None)
        if attempt_id in self._taken_ids:
            self._taken_ids.remove(attempt_id)
        elif result is not None:
            self.result_window.remove_result(result)
        return result is not None

    def _send_hello(self) -> None:
        self._send(Hello(self.shard, self._host, self._incarnation, self.generation))

    def _send_reports(self, now: float) -> None:
        reports, self._reports = self._reports, []
        for start in range(0, max(len(reports), 1), MAX_REPORTS_PER_FRAME):
            part, number = reports[start : start + MAX_REPORTS_PER_FRAME], self._sent_count
            self._sent_count += 1
            self._send(ReportFrame(self.shard, self._host, self.generation, number, now, part))

    def _detach(self) -> None:
        if self.is_attached:
            self.is_attached = False
            self._prompts.discard_owner(self)  # A `DropPrompts` can now be lost.

    def _attach(self, generation: int, now: float) -> None:
        self._detach()
        self.generation, self.is_attached, self._previews = generation, True, PreviewEncoder()
        self._sent_count, self._received_count, self._last_received_at = 0, 1, now
        self._reports, self._repeats = [], StreamRepeats(self._streaming_engines)
        running: list[Progress] = []
        for engine in self.engines.values():
            running += engine.snapshot_attempts(now)
            self.collect_reports(engine)
        # The owner would take the attempts of a failed engine for undelivered, and charge nothing.
        for attempt_id in sorted(self.dispatches.keys() - {item.attempt_id for item in running}):
            result = build_empty_result(
                self.dispatches[attempt_id], "lost", "the engine has failed"
            )
            self.results.setdefault(attempt_id, result)
        self._send_snapshot(running, now)

    def _send_snapshot(self, running: list[Progress], now: float) -> None:
        """List every attempt. The output that does not fit follows in later frames."""
        later_reports = [report for report in self._reports if type(report) is not Finished]
        attempts: list[Progress | Finished] = []
        frames: list[list[HostReport]] = []
        size_bytes = 0
        for progress in running:
            progress.deltas = None
            if size_bytes >= MAX_CHECKPOINT_BYTES_PER_FRAME:
                frames.append([])
                size_bytes = 0
            size_bytes += len(progress.text)
            if frames and progress.text:
                frames[-1].append(progress)
                progress = replace(progress, text="", needs_grant=False)
            attempts.append(progress)
        self.result_window = window = ResultWindow()
        for result in self.results.values():
            is_taken = result.attempt_id in self._taken_ids
            is_sent = not is_taken and window.offer_result(result, not self.is_suspended)
            attempts.append(result if is_sent else describe_held_result(result))
        specs = [engine.spec for engine in self.engines.values()]
        frames.insert(0, [Snapshot(specs, sorted(self.draining), attempts), *self._shares.values()])
        frames[-1] += later_reports
        for reports in frames:
            self._reports = reports
            self._send_reports(now)

    def _resume_engines(self, now: float) -> None:
        self.is_suspended = False
        for engine in self.engines.values():
            engine.resume(now)
            self.collect_reports(engine)

    def _handle_command(self, command: HostCommand, now: float) -> None:
        if isinstance(command, Acknowledge):
            if self._remove_result(command.attempt_id):
                self._prompts.mark_used(self.dispatches.pop(command.attempt_id))
                self._streaming_engines.pop(command.attempt_id, None)
            return
        if isinstance(command, DropPrompts):
            self._prompts.discard_program(command.tenant, command.program_id)
            return
        engine = self.engines.get(command.engine)
        if isinstance(command, Drained):
            if engine is not None and command.engine in self.draining:
                self._remove_engine(command.engine)
            return
        if isinstance(command, Dispatch):
            self.dispatches[command.attempt_id] = command
            if command.is_streaming:
                self._previews.renumber_routes(command)
                self._streaming_engines[command.attempt_id] = command.engine
            if engine is None:
                self._end_without_engine(command, "aborted", "the engine has left")
            elif command.model not in ("", engine.spec.model):
                self._end_without_engine(command, "aborted", "the engine has another model")
                return
            elif engine.spec.is_server:
                self._prompts.open_program(self, command)
        elif isinstance(command, Stream) and command.attempt_id in self.dispatches:
            self._previews.renumber_routes(command)
            self._streaming_engines[command.attempt_id] = command.engine
            self._repeats.add_command(command, self.dispatches[command.attempt_id])
        if engine is None or isinstance(command, Stream):
            return
        if isinstance(command, Poll):
            engine.report_progress(now, 0.0, streaming_only=False)
            self.collect_reports(engine)
            self._reports.append(Polled(command.engine, command.attempt_id))
        elif isinstance(command, AttachmentCommand):
            self.attachment_commands.append(command)
        elif isinstance(command, CountPrompt):
            if isinstance(engine, PromptCounter):
                self.query_ids.add(command.query_id)
                engine.count_prompt(command)
        else:
            engine.handle_command(command, now)
            self.collect_reports(engine)

    def _remove_engine(self, index: int) -> None:
        del self.engines[index]
        self._scheduled_at.pop(index, None)
        self._shares.pop(index, None)
        self.draining.discard(index)

    def _end_without_engine(self, dispatch: Dispatch, outcome: Outcome, reason: str) -> None:
        self._add_result(build_empty_result(dispatch, outcome, reason))


def build_empty_result(dispatch: Dispatch, outcome: Outcome, reason: str) -> Finished:
    return Finished(
        engine=dispatch.engine,
        attempt_id=dispatch.attempt_id,
        service_us=0,
        prefill_tokens=0,
        decode_tokens=0,
        outcome=outcome,
        text="",
        output_segment=b"",
        finish_reason=reason,
        cached_tokens=0,
        engine_s=0.0,
        queue_s=0.0,
        max_wait_s=dispatch.waited_s,
    )
