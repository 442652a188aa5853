"""Keeps the commit interval off the path of a program's first call, which can be all of it.

Other calls wait for the interval, because handling each on arrival costs CPU time.
See journal/call-path.md.
"""

from collections.abc import Mapping

from plas.protocol.calls import Submit
from plas.protocol.engines import Finished
from plas.protocol.frames import ReportFrame
from plas.protocol.routing import build_program_key
from plas.protocol.wire import ToScheduler
from plas.scheduler.server.commit_timer import CommitTimer
from plas.scheduler.server.pipeline import CommitPipeline
from plas.scheduler.shard import Shard

MAX_COMMIT_DURATION_S = 0.02
"""A slower store can be saturated. Further lookups and smaller batches would then slow it more."""


class FirstCalls:
    def __init__(
        self, shards: Mapping[int, Shard], pipeline: CommitPipeline, timer: CommitTimer
    ) -> None:
        self.is_enabled = False
        """The driver sets this while it has a long interval and spare CPU time."""
        self._shards = shards
        self._pipeline = pipeline
        self._timer = timer

    def _is_active(self) -> bool:
        return self.is_enabled and self._pipeline.commit_duration_s < MAX_COMMIT_DURATION_S

    def inspect_messages(self, messages: list[ToScheduler]) -> bool:
        """End the interval for a first call's result. Return whether a program can be starting."""
        has_new_program = False
        for message in messages if self._is_active() else ():
            if type(message) is Submit and (shard := self._shards.get(message.shard)):
                key = build_program_key(message.tenant, message.program_id)
                has_new_program |= key not in shard.programs.live
            elif type(message) is ReportFrame and (shard := self._shards.get(message.shard)):
                for report in message.reports:
                    if type(report) is Finished and shard.hosts.is_first_call(message, report):
                        self._timer.end_interval()
        return has_new_program

    def look_up_successors(self, shard: Shard, messages: list[ToScheduler]) -> None:
        """Overlap the lookup for a new turn with the gateway's work on its whole prompt."""
        for message in messages:
            if (
                type(message) is Submit
                and message.shard == shard.index
                and shard.admission.find_session_hint(message)
            ):
                shard.look_up_successor(message)

    def continue_admission(self, shard: Shard) -> None:
        """Start the lookup for a new program, or the commit that admits one."""
        if self._is_active():
            self._pipeline.start_lookup(shard, has_interval=False)
            if shard.admission.has_uncommitted_program():
                self._timer.end_interval()
