"""A fleet with a burst of programs, tenants and queries, and a ceiling on each event's work."""

import sys
from collections import Counter
from unittest.mock import patch

from tests.fault_simulation.fleet.event_loop import Process
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.fleet.http_client import HttpClient
from tests.fault_simulation.fleet.scenario import FAULT_DURATION_S, RECOVERY_LIMIT_S, FleetScenario
from tests.fault_simulation.fleet.servers import ServerDeployment, ServerFleetScenario

FUNCTION_CALL_S = 1e-6
"""The CPU time of one call of a Python function, with the built-in functions that it calls."""
MAX_EVENT_S = 0.1
POLL_COUNT = 50
ENROLMENT_S = 8.0
HOST_PAUSE_S = 1.0
"""A host then finds a backlog of dispatches, and still has its lease."""
MESSAGES = [{"role": "user", "content": "a"}]


class WorkMeter:
    """Counts the function calls of each event. The count is also the nodes' CPU clock."""

    def __init__(self, roles):
        self._roles = roles
        self._call_counts = Counter()
        """By process, without its current event."""
        self._process, self._functions = None, []

    def read_cpu_clock(self):
        return (self._call_counts[self._process] + len(self._functions)) * FUNCTION_CALL_S

    def run_event(self, process, handle):
        if not (process.is_alive and process.name.startswith(self._roles)):
            handle._run()
            return
        self._process, self._functions = process, []
        add_function = self._functions.append
        sys.settrace(lambda frame, _event, _argument: add_function(frame.f_code))
        try:
            handle._run()
        finally:
            sys.settrace(None)
        functions, self._process, self._functions = self._functions, None, []
        self._call_counts[process] += len(functions)
        assert len(functions) * FUNCTION_CALL_S <= MAX_EVENT_S, (
            f"work: an event of {process} at {process.time():.3f} s made {len(functions)} calls: "
            f"{Counter(code.co_qualname for code in functions).most_common(12)}"
        )


class BurstScenario(FleetScenario):
    cell_count_range = 1, 1
    program_count = 1500
    measured_roles = "scheduler", "gateway"
    """The work of a host with simulated engines is mostly that of its servers."""

    def _run_under_faults(self):
        meter = WorkMeter(self.measured_roles)
        with (
            patch.object(Process, "run_handle", lambda *arguments: meter.run_event(*arguments)),
            patch("time.thread_time", meter.read_cpu_clock),
            patch("time.perf_counter", meter.read_cpu_clock),
        ):
            self._burst = None
            self._schedule_burst()
            super()._run_under_faults()

    def _schedule_burst(self):
        self.simulation.call_at(self.rng.uniform(3, FAULT_DURATION_S / 2), self._start_burst)

    def _start_burst(self):
        self._burst = self._start_clients(map(self._run_program, range(self.program_count)))

    def _check_healed_fleet(self):
        self.simulation.run_until(self._burst.done, RECOVERY_LIMIT_S, "P5: the burst did not end")
        super()._check_healed_fleet()

    def _build_call_body(self):
        return {"messages": MESSAGES, "simulation": {"output_tokens": 1}}

    async def _run_program(self, index):
        rng = self.simulation.create_rng("burst", index)
        client = HttpClient(self.deployment, f"burst{index}", rng)
        client.timeouts_s = (40.0,)
        path = f"/v1/programs/p{index}/calls/c?wait_s=30"
        request = Request("PUT", path, {}, self._build_call_body())
        while (response := await client.fetch(request)).status == 202:
            pass
        assert response.status in (200, 410), f"burst: {response}"
        if index >= self.program_count - POLL_COUNT:
            for path in ("/dashboard/overview", f"/v1/usage?tenant=burst{index}"):
                assert (response := await client.fetch(Request("GET", path))).status == 200
            assert response.body["tenants"][0]["call_count"] == 1, f"usage: {response}"


class LargeServerDeployment(ServerDeployment):
    slot_count = 1024


class ServerBurstScenario(BurstScenario, ServerFleetScenario):
    """Also measures the hosts. Their servers are other processes, with slots for the burst."""

    deployment_type = LargeServerDeployment
    program_count = 800
    measured_roles = "scheduler", "gateway", "engine"

    def _schedule_burst(self):
        pass  # It precedes the first fault, which could otherwise keep it from the hosts.

    def _start_faults(self, duration_s):
        if self._burst is None:
            self.simulation.run_for(ENROLMENT_S)
            self._start_burst()
            for host in self.deployment.list_processes("engine"):
                host.pause(HOST_PAUSE_S)
        super()._start_faults(duration_s)

    def _check_backups(self):
        pass  # Restored fleets are not measured, and `ServerFleetScenario` checks them.

    def _build_call_body(self):
        return {"messages": MESSAGES, "max_tokens": 1, "ignore_eos": True}
