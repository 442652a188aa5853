"""Keeps a shard to one model: only engines that serve the shard's model reach its policy."""

import logging
from collections.abc import Iterator

from plas.policy.interface import Policy
from plas.protocol.models import ModelTable
from plas.scheduler.core.capacity import Capacity
from plas.scheduler.core.hosts import HostLinks
from plas.scheduler.core.lifecycle import Lifecycle
from plas.scheduler.core.programs import Programs
from plas.scheduler.core.state import EngineHandle
from plas.scheduler.core.usage import UsageTotals

ATTACH_TIMEOUT_S = 1.0
"""Wall seconds after a takeover in which a shard without engines still admits new programs."""
ENGINE_START_TIMEOUT_S = 30.0
"""The same after a retired model is served again, when `plas up` starts its engines."""

logger = logging.getLogger(__name__)


class Enrolment:
    """Only `apply_model_table` changes the model. No engine and no timer does."""

    def __init__(
        self,
        policy: Policy,
        hosts: HostLinks,
        programs: Programs,
        lifecycle: Lifecycle,
        usage: UsageTotals,
        capacity: Capacity,
        time_scale: float,
        now: float,
        *,
        is_takeover: bool,
    ) -> None:
        self.model_table: ModelTable | None = None
        """None in a simulation, whose shard takes the model of its first engine."""
        self.model_index = 0
        self._policy = policy
        self._hosts = hosts
        self._programs = programs
        self._lifecycle = lifecycle
        self._usage = usage
        self._capacity = capacity
        self._attach_deadline = now + ATTACH_TIMEOUT_S * time_scale if is_takeover else now
        self._start_deadline = now
        self._time_scale = time_scale
        usage.set_model(hosts.model)

    def is_attaching(self, now: float) -> bool:
        """Return whether the engines of the previous owner may still be about to attach."""
        return now < self._attach_deadline

    def expects_service(self, now: float) -> bool:
        """Return whether a new program would have an engine."""
        return self._hosts.can_serve() or self.is_attaching(now) or now < self._start_deadline

    def iterate_engines(self) -> Iterator[EngineHandle]:
        """Yield the attached engines of every model, except guests and draining ones."""
        for link in self._hosts.by_incarnation.values():
            yield from (e for e in link.engines.values() if not (e.is_draining or e.spec.is_guest))

    def add_engine(self, engine: EngineHandle, now: float) -> None:
        spec, hosts = engine.spec, self._hosts
        if self.model_table is None and not hosts.model:
            self._set_model(spec.model)
        if spec.model == hosts.model:
            engine.is_enrolled, hosts.had_servers = True, spec.is_server
            self._policy.add_engine(engine, now)
            self._capacity.record_engines(now)  # The engine can fail before the next tick.
        elif hosts.model:
            logger.error(
                "engine %s gets no calls, because it serves the model %r and its cell serves %r; "
                "`model` in the cell's configuration changes that",
                spec.name,
                spec.model,
                hosts.model,
            )

    def apply_model_table(self, table: ModelTable, cell: int, now: float) -> None:
        """Serve the model of `cell`. While that has no name, the stored model remains."""
        was_retired = self.model_table and self.model_table.get_cell_model(cell).is_retired
        self.model_table, self.model_index = table, table.get_model_index(cell)
        previous_name, model = self._hosts.model, table.get_cell_model(cell)
        if model.is_retired:
            self._cancel_open_calls(f"the model {model.name!r} is retired", now)
        elif was_retired:
            self._start_deadline = now + ENGINE_START_TIMEOUT_S * self._time_scale
        if model.name in ("", previous_name):
            return
        if previous_name:  # Release 0.1.0 has stored calls, and no model.
            reason = f"the cell's model has changed from {previous_name!r} to {model.name!r}"
            self._cancel_open_calls(reason, now)
        self._set_model(model.name)
        for engine in list(self.iterate_engines()):
            if engine.is_enrolled:
                engine.is_enrolled = False
                self._policy.remove_engine(engine, now)
            self.add_engine(engine, now)

    def _set_model(self, name: str) -> None:
        self._hosts.model, self._hosts.had_servers = name, None
        self._usage.set_model(name)

    def _cancel_open_calls(self, reason: str, now: float) -> None:
        live_programs = self._programs.live.values()
        for call in [call for program in live_programs for call in program.open_calls.values()]:
            self._lifecycle.cancel_call(call, reason, now)
