"""The fleet scenario with outages of whole cells, in which new conversations are diverted."""

import asyncio
import logging
from itertools import pairwise

from msgspec.structs import replace

from plas.gateway.identifiers import find_bound_root
from tests.fault_simulation.fleet.agents import TOOLS, Agent, submit_call
from tests.fault_simulation.fleet.scenario import FleetScenario

OUTAGE_KINDS = ("kill", "pause", "partition")
OUTAGE_ROLES = (("store",), ("scheduler",), ("store", "scheduler", "gateway", "engine"))

logger = logging.getLogger(__name__)


class OutageAgent(Agent):
    """Most are stock clients, which name neither calls nor programs, and end none."""

    def __init__(self, deployment, name):
        super().__init__(deployment, name)
        self.is_stock = self._rng.random() < 0.8
        if self.is_stock:
            self.history.kind = self._rng.choice(("session", "tool_calls", "reply", "responses"))
            self._generated_share, self._client.draw_headers = self._rng.choice([1, 1, 1, 0]), dict
            self._client.timeouts_s = (5.0, 40.0, 40.0)
        self._uses_tools = self.history.kind == "tool_calls" or self._rng.random() < 0.5

    async def run(self, latest_start_s):
        if not self.is_stock:
            return await super().run(latest_start_s)
        await asyncio.sleep(self._rng.uniform(0, latest_start_s))
        for index in range(self._rng.randint(2, 6)):
            self.history.calls.append(call := self._plan_call(index))
            if (body := await submit_call(self._client, self.history, call)) is None:
                break
            self._append_output(body)
            await asyncio.sleep(self._rng.choice([0, 1, 8]) * self._rng.random())

    def check_program(self):
        """Return whether the agent's program was diverted."""
        calls = [call for call in self.history.calls if call.program_id]
        if not (self.is_stock and calls):
            return False
        for previous, call in pairwise(calls):
            assert call.program_id == previous.program_id, (
                f"P3: {self.history.kind} {self.history.name} has left program "
                f"{previous.program_id} for {call.program_id} at {call.first_sent_at:.3f} s"
            )
        return find_bound_root(calls[0].call_id) is not None

    def _plan_call(self, index):
        call = super()._plan_call(index)
        if self.is_stock and self.history.kind in ("session", "tool_calls"):
            body = call.request.body
            body.pop("tools", None)
            body["simulation"].pop("tool_calls", None)
            if self._uses_tools:  # Every reply has a tool call, so that none ends the program.
                body["tools"] = TOOLS
                body["simulation"]["tool_calls"] = [{"name": "run", "arguments": {}}]
        return call


class OutageScenario(FleetScenario):
    agent_type = OutageAgent
    cell_count_range = 2, 3

    def __init__(self, seed, policy="plas"):
        super().__init__(seed, policy)
        # An expired program starts a successor, as does an evicted one after a takeover.
        idle_timeout_s = 1000.0 * self.config.time_scale
        policy_settings = replace(self.config.policy, idle_timeout_s=idle_timeout_s)
        self.config = replace(self.config, retention_s=None, policy=policy_settings)

    def _start_faults(self, duration_s):
        super()._start_faults(duration_s)
        if not self.counts["outage"]:
            self.simulation.call_at(self.rng.uniform(2, 6), self._start_outage)

    def _start_outage(self):
        deployment, simulation, rng = self.deployment, self.simulation, self.rng
        cell, roles = rng.randrange(self.identity.cell_count), rng.choice(OUTAGE_ROLES)
        kind, duration_s = rng.choice(OUTAGE_KINDS), rng.uniform(12, 24)
        logger.info("injecting an outage of %s in cell %d: %s", roles, cell, kind)
        self.counts["outage"] += 1
        specs = deployment.plan.processes
        names = [spec.name for spec in specs if spec.cell == cell and spec.role in roles]
        others = {*deployment.processes, "clients", "resize"}.difference(names)
        pairs = {pair for a in names for b in others for pair in ((a, b), (b, a))}
        if kind == "partition":
            simulation.sockets.blocked |= pairs
            ends_at = simulation.now + duration_s
            simulation.call_at(ends_at, simulation.sockets.blocked.difference_update, pairs)
        for name in names:
            if kind == "kill":
                deployment.restart_process(name, duration_s)
            elif kind == "pause":
                deployment.processes[name].pause(duration_s)

    def _check_histories(self):
        super()._check_histories()
        self.counts["diverted"] += sum(agent.check_program() for agent in self.agents)


class TurnAgent(OutageAgent):
    """A stock client with tools, whose turn ends at half of its replies."""

    def __init__(self, deployment, name):
        super().__init__(deployment, name)
        if self.is_stock:
            self.history.kind = self._rng.choice(("session", "tool_calls"))
            self._uses_tools, self._generated_share = True, 1
            self._client.draw_headers = self._record_attempt
        self._retried_indexes = set()

    def check_program(self):
        """Return whether a later turn was diverted."""
        calls = [call for call in self.history.calls if call.program_id]
        is_diverted = False
        for index, (previous, call) in enumerate(pairwise(calls if self.is_stock else ()), 1):
            if "tool_calls" in previous.request.body["simulation"]:
                # An attempt whose reply is lost can end the turn before its retry.
                ends_turn = "tool_calls" not in call.request.body["simulation"]
                can_have_ended = ends_turn and index in self._retried_indexes
                assert can_have_ended or call.program_id == previous.program_id, (
                    f"P3: {self.history.name} has left its turn at {call.first_sent_at:.3f} s"
                )
            else:
                is_diverted |= find_bound_root(call.call_id) is not None
        return is_diverted

    def _record_attempt(self):
        calls = self.history.calls
        if calls and "x-stainless-retry-count" in calls[-1].request.headers:
            self._retried_indexes.add(len(calls) - 1)
        return {}

    def _plan_call(self, index):
        call = super()._plan_call(index)
        if self.is_stock and self._rng.random() < 0.5:
            del call.request.body["simulation"]["tool_calls"]
        return call


class TurnOutageScenario(OutageScenario):
    agent_type = TurnAgent
