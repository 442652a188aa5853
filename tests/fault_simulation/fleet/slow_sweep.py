"""A fleet whose resize sweeps no program until those that requests have moved can expire."""

import asyncio
from unittest.mock import patch

from plas.gateway.moves import move_program
from tests.fault_simulation.fleet.agents import Agent
from tests.fault_simulation.fleet.scenario import FleetScenario

EXPIRY_DURATION_S = 10.0


class SlowSweepScenario(FleetScenario):
    """Needs an odd seed, with which programs expire quickly."""

    def __init__(self, seed):
        super().__init__(seed)
        is_smallest = len(self.identity.cell_sizes) == self.config.shard_count == 1
        self.resizes = [(2, 2) if is_smallest else (1, 1)]
        self._is_sweep_paused = True

    def run(self):
        with patch("plas.admin.resize.move_program", self._move_program):
            return super().run()

    async def _move_program(self, *arguments):
        while self._is_sweep_paused:
            await asyncio.sleep(1.0)
        return await move_program(*arguments)

    def _check_healed_fleet(self):
        if self._is_sweep_paused:
            self.simulation.run_for(EXPIRY_DURATION_S)
            self._run_clients(map(Agent.resubmit_all_calls, self.agents))
            self._take_backup()
            self._is_sweep_paused = False
        super()._check_healed_fleet()
