"""Keeps a shard to one model: only engines that serve the shard's model reach its policy."""

import logging

from plas.policy.interface import Policy
from plas.protocol.engines import SIMULATED_MODEL
from plas.protocol.settings import HOST_TIMEOUT_S
from plas.scheduler.core.hosts import HostLinks
from plas.scheduler.core.lifecycle import Lifecycle
from plas.scheduler.core.programs import Programs
from plas.scheduler.core.state import EngineHandle

ATTACH_TIMEOUT_S = 1.0
"""Wall seconds after a takeover in which a shard without engines still admits new programs."""

logger = logging.getLogger(__name__)


class Enrolment:
    """The first engine sets the model.

    The model changes only after all of its engines have left, and only at the operator's request.
    """

    def __init__(
        self,
        policy: Policy,
        hosts: HostLinks,
        programs: Programs,
        lifecycle: Lifecycle,
        time_scale: float,
        now: float,
    ) -> None:
        self._policy = policy
        self._hosts = hosts
        self._programs = programs
        self._lifecycle = lifecycle
        self._timeout_s = HOST_TIMEOUT_S * time_scale
        self._had_engine_at = now
        self._attach_deadline = now + ATTACH_TIMEOUT_S * time_scale if hosts.model else now

    def is_attaching(self, now: float) -> bool:
        """Return whether the engines of the previous owner may still be about to attach."""
        return now < self._attach_deadline

    def expects_service(self, now: float) -> bool:
        """Return whether a new program would have an engine."""
        return self._hosts.can_serve() or self.is_attaching(now)

    def add_engine(self, engine: EngineHandle, now: float) -> None:
        spec, hosts = engine.spec, self._hosts
        hosts.model = hosts.model or spec.model
        if spec.model == hosts.model:
            engine.is_enrolled = True
            self._policy.add_engine(engine, now)
        else:
            logger.error(
                "engine %s gets no calls, because it serves the model %r and the fleet serves %r; "
                "to change the model, stop its engines and name the new one with --server-model",
                spec.name,
                spec.model,
                hosts.model,
            )

    def tick(self, now: float) -> None:
        """Change the model if only engines of other models have been attached for a timeout."""
        engines = [e for link in self._hosts.by_incarnation.values() for e in link.engines.values()]
        if any(engine.is_enrolled for engine in engines):
            self._had_engine_at = now
            return
        candidates = [
            engine
            for engine in engines
            if not engine.is_draining
            and (engine.spec.is_model_configured or self._hosts.model == SIMULATED_MODEL)
        ]
        if candidates and now - self._had_engine_at > self._timeout_s:
            model = candidates[0].spec.model
            reason = f"the fleet's model has changed from {self._hosts.model!r} to {model!r}"
            logger.warning("cancelling all open calls: %s", reason)
            self._cancel_open_calls(reason, now)
            self._hosts.model = model
            for engine in candidates:
                self.add_engine(engine, now)

    def _cancel_open_calls(self, reason: str, now: float) -> None:
        """Cancel the calls that were submitted for the former model."""
        live_programs = self._programs.live.values()
        for call in [call for program in live_programs for call in program.open_calls.values()]:
            self._lifecycle.cancel_call(call, reason, now)
