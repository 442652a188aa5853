"""A fleet with further clients that delete single responses of their conversations."""

import asyncio
import dataclasses
import math
import sqlite3
from contextlib import closing

from msgspec.structs import replace

from tests.fault_simulation.fleet.agents import read_output_text
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.fleet.http_client import HttpClient
from tests.fault_simulation.fleet.models import (
    MAIN_ALIAS,
    ModelDeployment,
    ModelFleetScenario,
    configure_models,
)
from tests.fault_simulation.fleet.scenario import FAULT_DURATION_S
from tests.fault_simulation.fleet.servers import ServerFleetScenario

PURGE_DURATION_S = 130.0
LINKS = ("follow_up", "follow_up", "copy", "item_reference", "parent", "depends_on")
"""How a call uses an earlier one. The last two are those of the native API."""


@dataclasses.dataclass(eq=False)
class Call:
    call_id: str
    text: str
    request: Request
    messages: list
    """The texts of its prompt, without the instructions."""
    body: dict
    completed_at: float
    deletion_sent_at: float = math.inf
    deleted_at: float = math.inf


class DeletingAgent:
    _links, _check_link = LINKS, "parent"

    def __init__(self, scenario, name):
        self.calls = []
        self._scenario, self._name = scenario, name
        self._rng = scenario.simulation.create_rng(name)
        self._headers = {"x-session-id": name} if self._rng.random() < 0.5 else {}
        self._sent_count = 0
        self._rejected_calls = []

    async def run(self, deployment):
        rng = self._rng
        async with asyncio.TaskGroup() as tasks:
            for _ in range(rng.randint(4, 12)):
                await asyncio.sleep(rng.uniform(0, FAULT_DURATION_S / 8))
                responses = [call for call in self.calls if "id" in call.body]
                origin = rng.choice([None, *responses, *responses[-1:] * 3])
                if responses and rng.random() < 0.6:
                    target = rng.choice([origin or responses[-1], *responses])
                    tasks.create_task(self._delete_response(deployment, target))
                if call := await self._run_call(deployment, origin, rng.choice(self._links)):
                    self.calls.append(call)

    async def check_calls(self, deployment, started_at, ended_at):
        """The stores of `deployment` have their state of a moment between the two times."""
        for call in (call for call in self.calls if call.completed_at < started_at):
            repeat = await self._fetch(deployment, call.request)
            if call.deleted_at < started_at:
                assert repeat.status == 410, f"P1: the deleted call {call.call_id} got {repeat}"
            elif call.deletion_sent_at > ended_at:
                assert repeat.status == 200, f"P1: call {call.call_id} got {repeat}"
                assert read_output_text(repeat.body) == read_output_text(call.body), "P1"
                origin = dataclasses.replace(call, deletion_sent_at=math.inf, deleted_at=math.inf)
                await self._run_call(deployment, origin, self._check_link)

    async def repeat_rejected_calls(self, deployment):
        """An earlier attempt can have copied the prompt of a parent before its deletion."""
        for fields in self._rejected_calls:
            response = await self._fetch(deployment, fields[2])
            if response.status == 200:
                self.calls.append(Call(*fields, response.body, response.received_at))

    def list_erased_texts(self):
        remaining = (call for call in self.calls if call.deleted_at == math.inf)
        needed_texts = {text for call in remaining for text in call.messages}
        return [call.text for call in self.calls if call.text not in needed_texts]

    async def _fetch(self, deployment, request):
        client = HttpClient(deployment, "deleting", self._rng)
        while (response := await client.fetch(request)).status == 202:
            await asyncio.sleep(0.5)
        return response

    async def _delete_response(self, deployment, call):
        await asyncio.sleep(self._rng.choice([0, 0.01, 0.2]))
        call.deletion_sent_at = min(call.deletion_sent_at, deployment.simulation.now)
        response = await self._fetch(
            deployment, Request("DELETE", f"/v1/responses/{call.body['id']}")
        )
        assert response.status in (200, 404), f"the deletion of {call.call_id} got {response}"
        call.deleted_at = min(call.deleted_at, response.received_at)
        self._scenario.counts["deleted_response"] += 1

    async def _run_call(self, deployment, origin, link):
        """Return None if the deletion of `origin`, or a retirement, prevents the call."""
        self._sent_count += 1
        call_id = f"{self._name}-call{self._sent_count}"
        text, sent_at = f"<text of {call_id}>", deployment.simulation.now
        request, messages = self._build_request(call_id, text, origin, link if origin else "")
        response = await self._fetch(deployment, request)
        if "is retired" in str(response.body.get("error")):
            self._scenario.has_cancelled_call = True
            return None
        if response.status != 200:
            is_excused = origin and origin.deletion_sent_at <= response.received_at
            assert is_excused and response.status in (400, 422), f"{link} {call_id} got {response}"
            self._rejected_calls.append((call_id, text, request, messages))
            return None
        assert not origin or sent_at <= origin.deleted_at, f"{call_id} has used a deleted call"
        self._scenario.check_prompt(deployment, messages)
        return Call(call_id, text, request, messages, response.body, response.received_at)

    def _build_request(self, call_id, text, origin, link):
        message = {"role": "user", "content": text}
        messages = [*origin.messages, read_output_text(origin.body), text] if origin else [text]
        body = {"model": self._rng.choice([MAIN_ALIAS, "small"]), "ignore_eos": True}
        if link in ("parent", "depends_on"):
            body |= {"messages": [message], "max_tokens": 16}
            body[link] = origin.call_id if link == "parent" else [origin.call_id]
            path = f"/v1/programs/{self._name}/calls/{call_id}?wait_s=10"
            request = Request("PUT", path, self._headers, body)
            return request, messages if link == "parent" else [text]
        body |= {"input": [message], "max_output_tokens": 16}
        if link == "item_reference":
            body["input"].insert(
                0, {"type": "item_reference", "id": origin.body["output"][0]["id"]}
            )
            messages = messages[-2:]
        elif link:
            body["previous_response_id"] = origin.body["id"]
        if link == "copy":
            body["instructions"] = f"instructions {self._sent_count}"
        headers = self._select_program_headers() | {"x-call-id": call_id}
        return Request("POST", "/v1/responses", headers, body), messages

    def _select_program_headers(self):
        return self._headers | {"x-program-id": self._name}


class ForkingAgent(DeletingAgent):
    """Its programs are inferred, and a follow-up can be in another session than its parent."""

    _links, _check_link = LINKS[:-2], "follow_up"

    def _select_program_headers(self):
        session_index = self._rng.randrange(3)
        return {"x-session-id": f"{self._name}-{session_index}"} if session_index else {}


class ErasureMixin:
    has_cancelled_call = False
    """Such a call can keep the text of its ancestors."""

    def __init__(self, seed, policy="plas"):
        super().__init__(seed, policy)
        self.config = replace(self.config, retention_s=None)
        self._deleting_agents = [DeletingAgent(self, f"deleting{index}") for index in range(8)]
        self._deleting_agents += [ForkingAgent(self, f"forking{index}") for index in range(4)]
        self._has_started = False

    def check_prompt(self, deployment, messages):
        """Only servers receive text."""

    def _start_clients(self, coroutines):
        if not self._has_started:
            self._has_started = True
            runs = (agent.run(self.deployment) for agent in self._deleting_agents)
            coroutines = (*coroutines, *runs)
        return super()._start_clients(coroutines)

    def _run_under_faults(self):
        super()._run_under_faults()
        self._run_clients(a.repeat_rejected_calls(self.deployment) for a in self._deleting_agents)
        self.simulation.run_for(PURGE_DURATION_S)
        texts = [text for agent in self._deleting_agents for text in agent.list_erased_texts()]
        self.counts["erased_response"] += len(texts)
        for cell, size in enumerate(self.deployment.identity.cell_sizes):
            if size.shard_count and not self.has_cancelled_call:
                path = self.deployment.data_directory / f"store-{cell}" / "store.sqlite"
                with closing(sqlite3.connect(path)) as connection:
                    dump = "".join(connection.iterdump())
                for text in texts:
                    assert text.encode().hex().upper() not in dump, f"cell {cell} still has {text}"
        self._check_deleting_agents(self.deployment, math.inf, self.simulation.now)

    def _check_restored_fleet(self, deployment, histories, backup):
        super()._check_restored_fleet(deployment, histories, backup)
        self._check_deleting_agents(deployment, backup.started_at, backup.ended_at)

    def _check_deleting_agents(self, *arguments):
        self._run_clients(agent.check_calls(*arguments) for agent in self._deleting_agents)


class RestorableDeployment(ModelDeployment):
    """As in `plas up`, a model gets engines even if a reload has added it during the backup."""

    def __init__(self, simulation, data_directory, identity, config, first_port):
        if identity.is_restored:
            identity, config = configure_models(identity, config, config.models)
        super().__init__(simulation, data_directory, identity, config, first_port)


class ModelErasureScenario(ErasureMixin, ModelFleetScenario):
    deployment_type = RestorableDeployment


class ServerErasureScenario(ErasureMixin, ServerFleetScenario):
    def check_prompt(self, deployment, messages):
        received = {
            tuple(content for role, content in prompt if role != "system")
            for prompt, _ in deployment.received_prompts
            if prompt[-1][1] == messages[-1]
        }
        assert received == {tuple(messages)}, f"text: {messages} was sent as {received}"
