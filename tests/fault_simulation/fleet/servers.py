"""A fleet whose engines are servers behind the adapter, so that each attempt needs its text."""

import asyncio
from contextlib import ExitStack
from itertools import count
from unittest.mock import Mock, patch

from plas.bench.standalone import StandaloneEngine, send_streams
from plas.engine.clock import ModelClock
from plas.engine.host.prompt_cache import PromptCache
from plas.protocol.engines import SIMULATED_MODEL, EngineSpec
from plas.scheduler.state import prompt_cache, volatile_prompts
from plas.scheduler.state.volatile_prompts import VolatilePrompts
from tests.fault_simulation.fleet.agents import Agent
from tests.fault_simulation.fleet.deployment import Deployment
from tests.fault_simulation.fleet.event_loop import Process
from tests.fault_simulation.fleet.scenario import FleetScenario

SERVER_PORT_OFFSET = 500
CHAT_PATH = "/v1/chat/completions"


class ServerDeployment(Deployment):
    slot_count = 4

    def __init__(self, simulation, data_directory, identity, config, first_port):
        self.received_prompts = []
        self._server_ports = count(first_port + SERVER_PORT_OFFSET)
        self._urls_by_host = {}
        super().__init__(simulation, data_directory, identity, config, first_port)

    def build_arguments(self, spec):
        if spec.role != "engine":
            return spec.arguments
        urls = self._urls_by_host.setdefault(spec.name, [])
        engine_count = self.plan.placements[spec.name].engine_count
        while len(urls) < engine_count:
            urls.append(f"http://127.0.0.1:{(port := next(self._server_ports))}")
            Process(self.simulation, f"server-{port}").start(self._run_server(port))
        options = [f"--server-url={url}" for url in urls[:engine_count]]
        return [*spec.arguments, *options, f"--server-concurrency={self.slot_count}"]

    def _create_engine(self, port):
        spec = EngineSpec(0, str(port), 1_200_000, model=SIMULATED_MODEL)
        return StandaloneEngine(spec, ModelClock(self.config.time_scale))

    async def _run_server(self, port):
        engine = self._create_engine(port)
        build_dispatch = engine._build_dispatch

        def record_prompt(body):
            messages = body.messages[:-1] if body.continue_final_message else body.messages
            texts = tuple((message.role, message.content) for message in messages)
            self.received_prompts.append((texts, bool(body.tools)))
            return build_dispatch(body)

        engine._build_dispatch = record_prompt
        await engine.server.listen(f"127.0.0.1:{port}")
        await send_streams([engine])


class ServerAgent(Agent):
    def __init__(self, deployment, name):
        super().__init__(deployment, name)
        self._generated_share = self._rng.choice([0.5, 1.0, 1.0])
        if self.history.kind == "responses":  # `max_tokens` would make each response incomplete.
            self.history.kind = "reply"

    def _plan_call(self, index):
        call = super()._plan_call(index)
        call.request.body |= {"max_tokens": call.output_tokens, "ignore_eos": True}
        del call.request.body["simulation"]
        return call


class ServerFleetScenario(FleetScenario):
    deployment_type, agent_type = ServerDeployment, ServerAgent

    def run(self):
        supply_prompt = VolatilePrompts.supply_prompt

        def count_supply(*arguments):
            self.counts["supplied_prompt"] += 1
            supply_prompt(*arguments)

        cache_bytes = self.rng.choice([0, 30_000, 128 << 20])
        set_limit = prompt_cache.PromptCache.set_limit
        host_cache_bytes = self.simulation.create_rng("host cache").choice([1, 50_000, 1 << 30])
        replacements = {
            "plas.bench.standalone.server.KvEventPublisher": lambda: Mock(endpoint="tcp://x:1"),
            "plas.engine.adapter.enrolment.receive_kv_events": lambda *_: asyncio.sleep(0),
            f"{prompt_cache.__name__}.PromptCache.set_limit": (
                lambda cache, _: set_limit(cache, cache_bytes)
            ),
            "plas.engine.host.server.PromptCache": lambda _: PromptCache(host_cache_bytes),
            f"{volatile_prompts.__name__}.VolatilePrompts.supply_prompt": count_supply,
        }
        with ExitStack() as stack:
            for target, replacement in replacements.items():
                stack.enter_context(patch(target, replacement))
            return super().run()

    def _check_histories(self):
        super()._check_histories()
        for history in (agent.history for agent in self.agents):
            if all(call.request.path == CHAT_PATH for call in history.calls):
                self._check_prompts(history)

    def _check_prompts(self, history):
        """The servers have received only whole prompts, and at least those that have a result."""
        received = {
            prompt
            for prompt in self.deployment.received_prompts
            if any(history.marker in (content or "") for _, content in prompt[0])
        }
        calls_by_prompt = {describe_prompt(call.request.body): call for call in history.calls}
        assert received <= calls_by_prompt.keys(), f"text: {history.name} had a wrong prompt"
        for prompt, call in calls_by_prompt.items():
            assert prompt in received or not call.find_result(), f"text: {call.call_id} had none"


def describe_prompt(body):
    return tuple((item["role"], item["content"]) for item in body["messages"]), "tools" in body
