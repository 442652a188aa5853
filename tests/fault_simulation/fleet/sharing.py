"""Fleets in which cells lack engines, and in which engines change their shards all the time."""

import json
from collections import Counter, defaultdict
from itertools import pairwise
from unittest.mock import patch

from msgspec.structs import replace

from plas.protocol.balancing import Order
from plas.scheduler.balancing.balancer import ModelPlanner
from tests.fault_simulation.fleet.agents import build_program_path
from tests.fault_simulation.fleet.deployment import Deployment
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.fleet.http_client import HttpClient
from tests.fault_simulation.fleet.scenario import FleetScenario
from tests.fault_simulation.fleet.servers import ServerDeployment, ServerFleetScenario

RANDOM_ORDER_PROBABILITY = 0.3
MAX_ENTRIES_PER_INSTANT = 2
"""The work up to the end of a lease, and the step that was then in progress."""


class FirstCellHosts:
    """Every host belongs to cell 0, which no resize removes."""

    def build_arguments(self, spec):
        arguments = super().build_arguments(spec)
        return [*arguments, "--cell=0"] if spec.role == "engine" else arguments


class SharingDeployment(FirstCellHosts, Deployment):
    pass


class SharingServerDeployment(FirstCellHosts, ServerDeployment):
    pass


class SharingChecks:
    cell_count_range = 2, 3

    def run(self):
        self.config = replace(self.config, retention_s=None)  # The check of P3 reads the programs.
        plan_orders, rng = ModelPlanner.plan_orders, self.simulation.create_rng("orders")

        def add_random_order(planner, allocation, slot_map, now):
            try:
                orders = plan_orders(planner, allocation, slot_map, now)
            except Exception as error:  # The scheduler only logs it.
                self.simulation.record_error(error)
                raise
            if rng.random() < RANDOM_ORDER_PROBABILITY:
                name = rng.choice(sorted(allocation.engines))
                target = rng.choice([None, rng.choice(sorted(allocation.names_by_shard))])
                shard = rng.choice(allocation.shards_by_name[name])
                orders.append(Order(shard, name, target, rng.random() < 0.5))
            self.counts["order"] += len(orders)
            return orders

        with patch.object(ModelPlanner, "plan_orders", add_random_order):
            return super().run()

    def _read_attempts(self):
        """Return the ledger's entries by tenant and program, and then by call and attempt."""
        programs = defaultdict(lambda: defaultdict(list))
        for path in self.deployment.ledger_directory.iterdir():
            for entry in map(json.loads, path.read_bytes().splitlines()):
                attempts = programs[entry["tenant"], entry["program_id"]]
                attempts[entry["call_id"], entry["attempt"]].append(entry)
        return programs

    def _check_healed_fleet(self):
        super()._check_healed_fleet()
        self._run_clients(self._check_service(*item) for item in self._read_attempts().items())

    async def _check_service(self, key, attempts):
        tenant, program_id = key
        client = HttpClient(self.deployment, tenant, self.simulation.create_rng("service", key))
        reply = await client.fetch(Request("GET", build_program_path(program_id)))
        if reply.status == 200:
            work_us = sum(entries[-1]["service_us"] for entries in attempts.values())
            recorded_us = reply.body["attained_service"]["service_us"]
            assert recorded_us >= work_us, f"P3: {key} has {recorded_us} of {work_us} us"
            self.counts["service_check"] += 1


class SharingScenario(SharingChecks, FleetScenario):
    deployment_type = SharingDeployment

    def _check_histories(self):
        super()._check_histories()
        for key, attempts in self._read_attempts().items():
            self.counts["retried_call"] += sum(
                n > 1 for n in Counter(c for c, _ in attempts).values()
            )
            for attempt_key, entries in attempts.items():
                # The ledger dates work after the end of a lease back to that end.
                assert entries[0]["time_unix_s"], f"F3: {attempt_key} of {key} ran before a lease"
                counts = Counter(round(entry["time_unix_s"], 4) for entry in entries)
                assert max(counts.values()) <= MAX_ENTRIES_PER_INSTANT, (
                    f"F3: the attempt {attempt_key} of {key} ran without a lease"
                )
            for (earlier_key, earlier), (later_key, later) in pairwise(sorted(attempts.items())):
                ended_at, started_at = earlier[-1]["time_unix_s"], later[0]["time_unix_s"]
                assert earlier_key[0] != later_key[0] or ended_at <= started_at, (
                    f"F3: the attempts {earlier_key} and {later_key} of {key} ran together"
                )


class SharingServerScenario(SharingChecks, ServerFleetScenario):
    """A real server cannot pause a request, so a retry can run beside it."""

    deployment_type = SharingServerDeployment
