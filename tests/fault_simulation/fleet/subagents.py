"""Sessions whose long subagents keep programs in a resize's source, while later turns move on."""

import asyncio

from tests.fault_simulation.fleet.agents import TOOLS, Agent, submit_call
from tests.fault_simulation.fleet.history import CallHistory, Request
from tests.fault_simulation.fleet.scenario import FleetScenario


class SubagentAgent(Agent):
    def __init__(self, deployment, name):
        super().__init__(deployment, name)
        self.history.kind, self._client.draw_headers = "session", dict
        self._generated_share = 0.0

    async def run(self, latest_start_s):
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(super().run(latest_start_s / 2))
            for index in range(4):
                tasks.create_task(self._run_subagent(index, latest_start_s))

    async def _run_subagent(self, index, latest_start_s):
        rng, name = self._rng, self.history.name
        await asyncio.sleep(rng.uniform(0, latest_start_s))
        call_id = f"{name}-subagent{index}"
        output_tokens = round(rng.choice([16, 16, 400]) * self._config.time_scale)
        message = {"role": "user", "content": f"{self.history.marker} {call_id}"}
        body = {"model": "m", "messages": [message], "tools": TOOLS}
        body["simulation"] = {"output_tokens": min(output_tokens, 16_000)}
        headers = {"x-call-id": call_id, "x-session-id": name, "x-claude-code-agent-id": call_id}
        request = Request("POST", "/v1/chat/completions", headers, body)
        call = CallHistory(request, call_id, output_tokens, self._simulation.now, False)
        self.history.calls.append(call)
        await asyncio.gather(
            submit_call(self._client, self.history, call),
            self._resubmit_call(call, rng.uniform(0, 0.2)),
            self._resubmit_call(call, rng.uniform(0, 10)),
        )


class SubagentScenario(FleetScenario):
    agent_type = SubagentAgent

    def __init__(self, seed, policy="plas"):
        super().__init__(seed, policy)
        self.resizes = [(3 - self.config.initial_cell_count, 2), self._draw_size()]
