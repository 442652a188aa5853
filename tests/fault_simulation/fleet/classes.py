"""Fleets in which half of the agents run batch programs, with few slots for them."""

from unittest.mock import patch

from msgspec.structs import replace

from plas.policy.policy import PlasPolicy
from plas.protocol.priority import BATCH
from plas.scheduler.core.admission_queue import AdmissionQueue
from plas.scheduler.pools.attempts import Attempts
from tests.fault_simulation.fleet.models import ModelFleetScenario
from tests.fault_simulation.fleet.scenario import FleetScenario
from tests.fault_simulation.fleet.servers import ServerFleetScenario
from tests.fault_simulation.fleet.sharing import SharingScenario


class ClassSelection:
    """A mixin for agents. Those with an odd number ask for the batch class."""

    def _plan_call(self, index):
        call = super()._plan_call(index)
        if int(self.history.name[-1]) % 2:
            call.request.body["service_tier"] = "flex"
        return call


def check_class_totals(policy):
    """Compare the policy's running totals with the state of its programs."""
    states = policy._contexts._states.values()
    batch_states = [state for state in states if state.is_batch]
    slot_count = sum(state.max_slot_count for state in batch_states if state.call_count)
    assert policy._slots.batch_count == slot_count, "class: the batch slots differ"
    queued_count = sum(t.queued_count for t in policy._monitor.batch_tenants.by_name.values())
    expected_count = sum(state.call_count - state.bound_count for state in batch_states)
    assert queued_count == expected_count, "class: the queued batch calls differ"
    loads = policy._pool.loads
    spare_count = sum(item.spare_call_count - item.other_spare_call_count for item in loads)
    assert 0 <= spare_count <= sum(state.bound_count for state in states), "class: bound calls"


class ClassChecks:
    """A mixin for scenarios. Every attempt must have the class that its agent has asked for."""

    def __init__(self, seed, policy="plas"):
        super().__init__(seed, policy)
        self.agent_type = type("ClassAgent", (ClassSelection, self.agent_type), {})
        limits = replace(self.config.limits, active_programs_per_engine=4)
        self.config = replace(self.config, limits=limits)
        self._batch_flags = {}

    def run(self):
        start_attempt, schedule = Attempts.start_attempt, PlasPolicy.schedule
        add_request = AdmissionQueue.add_request

        def record_attempt(attempts, call, engine, now, prefill_us, priority):
            key, is_batch = (
                (call.program.tenant, call.record.call_id),
                priority.get_class() is BATCH,
            )
            assert is_batch == call.program.record.is_batch, "class: an attempt has another class"
            self._batch_flags.setdefault((*key, call.program.program_id), set()).add(is_batch)
            self.counts["batch_attempt" if is_batch else "interactive_attempt"] += 1
            start_attempt(attempts, call, engine, now, prefill_us, priority)

        def schedule_and_check(policy, now):
            schedule(policy, now)
            check_class_totals(policy)

        def count_request(*arguments):
            self.counts["queued_request"] += 1
            add_request(*arguments)

        with (
            patch.object(Attempts, "start_attempt", record_attempt),
            patch.object(PlasPolicy, "schedule", schedule_and_check),
            patch.object(AdmissionQueue, "add_request", count_request),
        ):
            return super().run()

    def _check_histories(self):
        super()._check_histories()
        for agent in self.agents:
            for call in agent.history.calls:
                flags = self._batch_flags.get((agent.history.tenant, call.call_id, call.program_id))
                if flags:
                    assert flags == {"service_tier" in call.request.body}, f"class: {call.call_id}"
                    self.counts["checked_class"] += 1


class ClassScenario(ClassChecks, FleetScenario):
    pass


class ServerClassScenario(ClassChecks, ServerFleetScenario):
    pass


class ModelClassScenario(ClassChecks, ModelFleetScenario):
    pass


class SharingClassScenario(ClassChecks, SharingScenario):
    pass
