"""Batch programs wait for admission, and keep their class, under faults, resizes and restores."""

from collections import Counter
from unittest.mock import patch

import pytest

from plas.policy.interface import Rejection
from plas.scheduler.core.admission_queue import AdmissionQueue
from plas.scheduler.pools.admission import PoolAdmission
from tests.fault_simulation.fleet import classes
from tests.fault_simulation.fleet.agents import Agent
from tests.fault_simulation.fleet.http_client import HttpClient
from tests.fault_simulation.fleet.scenario import FleetScenario

CAPACITY_PERIOD_S = 8.0
SPARE_CAPACITY_S = 2.0
"""In each period, batch programs are admitted for only this long."""


class BatchAgent(Agent):
    def _plan_call(self, index):
        """An explicit program's later calls try to raise its class."""
        call, is_explicit = super()._plan_call(index), self.history.kind in ("native", "explicit")
        call.request.body["service_tier"] = "default" if is_explicit and index else "flex"
        return call


class BatchScenario(FleetScenario):
    agent_type = BatchAgent

    def run(self):
        admit_program, add_request = PoolAdmission.admit_program, AdmissionQueue.add_request
        fetch = HttpClient.fetch

        def admit_periodically(admission, program, pool, *arguments):
            if self.simulation.now % CAPACITY_PERIOD_S > SPARE_CAPACITY_S:
                return pool, Rejection("batch_capacity", 1.0)
            return admit_program(admission, program, pool, *arguments)

        def count_request(*arguments):
            self.counts["queued_request"] += 1
            add_request(*arguments)

        async def fetch_and_check(*arguments):
            response = await fetch(*arguments)
            if "object" in response.body:
                assert response.body["service_tier"] == "flex", response
            assert response.body.get("service_class", "batch") == "batch", response
            return response

        with (
            patch.object(PoolAdmission, "admit_program", admit_periodically),
            patch.object(AdmissionQueue, "add_request", count_request),
            patch.object(HttpClient, "fetch", fetch_and_check),
        ):
            return super().run()


@pytest.mark.parametrize("seed", range(4))
def test_promises_hold_for_batch_programs_under_seeded_faults(seed):
    counts = BatchScenario(seed).run()
    assert counts["queued_request"] > 10 and counts["backup"] > 0


@pytest.mark.parametrize(
    "scenario_type",
    [
        classes.ClassScenario,
        classes.ServerClassScenario,
        classes.ModelClassScenario,
        classes.SharingClassScenario,
    ],
)
def test_classes_keep_their_priority_beside_each_other(scenario_type):
    counts = sum((scenario_type(seed).run() for seed in range(2)), Counter())
    for seed in range(2, 10):  # Only about half of the seeds fill the slots of the batch class.
        if not counts["queued_request"]:
            counts += scenario_type(seed).run()
    assert counts.keys() >= {"batch_attempt", "interactive_attempt", "checked_class"}
    assert counts["queued_request"] > 0
