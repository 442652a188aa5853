"""Decides when a failed shard starts again, and what it then avoids. See journal/containment.md."""

import logging
import time
from collections import defaultdict
from collections.abc import Iterator
from inspect import getargvalues
from traceback import walk_tb

from plas.protocol.engines import Work
from plas.protocol.failures import record_failure
from plas.protocol.routing import build_program_key
from plas.protocol.wire import ShardRequest
from plas.runtime.supervision import Backoff
from plas.scheduler.state.entities import Attempt, EngineHandle, OpenCall, Program
from plas.scheduler.state.hosts import HostLink
from plas.scheduler.state.quarantine import Quarantine, Suspect, identify_request
from plas.scheduler.state.reads import PendingRead
from plas.store.interface import StoredProgram

QUARANTINE_S = 600.0
"""Wall seconds for which a failure counts against its suspect, and for which a second one
quarantines it."""

logger = logging.getLogger(__name__)


def _iterate_arguments(error: Exception) -> Iterator[object]:
    """Yield those of the outermost call first. Other variables can be left from an earlier loop."""
    for frame, _ in walk_tb(error.__traceback__):
        arguments = getargvalues(frame)
        yield from map(arguments.locals.get, arguments.args)
        if arguments.varargs:
            yield from arguments.locals[arguments.varargs]


def list_suspects(error: Exception) -> list[Suspect]:
    """Return the outermost request in the traceback, or else its innermost call or program.

    A request's own call is a second suspect, because a resend can be admitted before it raises.
    An engine is the suspect only of a host's report that concerns no call.
    """
    call: Suspect | None = None
    program: Suspect | None = None
    engine: Suspect | None = None
    link = request = None
    for value in _iterate_arguments(error):
        if isinstance(value, ShardRequest):
            request = request or value
        if isinstance(value, Work) and link is not None:
            value = link.attempts.get(value.attempt_id)
        if isinstance(value, (OpenCall, Attempt)):
            call = "call", value.program.key, value.record.call_id
        elif isinstance(value, (Program, StoredProgram)):
            program = "program", value.key
        elif isinstance(value, PendingRead) and value.program_id:
            program = "program", build_program_key(value.tenant, value.program_id)
        elif isinstance(value, HostLink):
            link = value
        elif isinstance(value, EngineHandle) and link is not None:
            engine = "engine", value.spec.name
    if request is None:
        return [suspect] if (suspect := call or program or engine) else []
    if call is not None and call[-1] == getattr(request, "call_id", None):
        return [identify_request(request), call]
    return [identify_request(request)]


class ShardFailures:
    """The history of one scheduler's shards. A failure moves no shard, so no other one needs it."""

    def __init__(self) -> None:
        self.quarantines: defaultdict[int, Quarantine] = defaultdict(Quarantine)
        self.has_suspects = False
        self._backoffs: defaultdict[int, Backoff] = defaultdict(Backoff)
        self._failure_times: dict[tuple[int, Suspect], float] = {}

    def record_error(self, index: int, error: Exception) -> None:
        record_failure("shard", f"shard {index}", error)
        suspects, quarantined = list_suspects(error), self.quarantines[index].suspects
        for suspect in suspects:
            if (index, suspect) in self._failure_times and suspect not in quarantined:
                logger.error("shard %d has stopped twice, and quarantines %s", index, suspect)
                quarantined.add(suspect)
                self._backoffs.pop(index, None)  # The cause is gone, so waiting gains nothing.
                break
        self._failure_times |= {(index, suspect): time.monotonic() for suspect in suspects}
        self.has_suspects = bool(self._failure_times)
        delay_s = self._backoffs[index].record_failure()
        logger.warning("discarded shard %d, which starts again in %g s", index, delay_s)

    def is_backing_off(self, index: int) -> bool:
        return self._backoffs[index].is_waiting()

    def expire_suspects(self) -> None:
        for (index, suspect), failed_at in list(self._failure_times.items()):
            if time.monotonic() - failed_at > QUARANTINE_S:
                del self._failure_times[index, suspect]
                self.quarantines[index].suspects.discard(suspect)
        self.has_suspects = bool(self._failure_times)
