"""Injects exceptions at one seeded point of a fleet that has no other fault."""

import asyncio
import json
from unittest.mock import patch

from msgspec.structs import replace

from plas.deploy.data_directory import CellSize
from plas.engine.adapter.engine import ServerEngine
from plas.engine.adapter.enrolment import Enrolment
from plas.gateway.operations.history import FleetHistory
from plas.policy.policy import PlasPolicy
from plas.protocol.calls import Submit
from plas.runtime.config import CellSettings
from plas.scheduler.core.lifecycle import Lifecycle
from plas.scheduler.core.requests import RequestHandler
from plas.scheduler.pools.attempts import Attempts
from plas.scheduler.pools.statistics import Interval
from plas.scheduler.server.messages import MessageHandler
from plas.scheduler.shard import Shard
from plas.scheduler.state.quarantine import QUARANTINE_CAUSE
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.fleet.http_client import HttpClient
from tests.fault_simulation.fleet.scenario import RECOVERY_LIMIT_S
from tests.fault_simulation.fleet.servers import ServerAgent, ServerFleetScenario
from tests.injected_errors import InjectedError

SHARD_COUNT = 4
"""Each of the two schedulers has two shards, and one host has all four servers."""
POISON_ID = "poison"
POISON_PATH = f"/v1/programs/{POISON_ID}/calls/c0"
TRANSIENT_ERROR_COUNT = 2


def is_poisoned_call(_owner, call, *_):
    return call.program.program_id == POISON_ID


def is_poisoned_request(_handler, _peer, request, *_):
    return type(request) is Submit and request.program_id == POISON_ID


def is_poisoned_attempt(_owner, attempt, *_):
    return attempt.program.program_id == POISON_ID


def is_first_shard(owner, *_):
    return owner.index == 0


def is_first_server(owner, *_):
    return getattr(owner, "engine", owner).spec.engine == 0


def is_first_engine(_policy, engine, *_):
    return engine.spec.engine == 0


def is_any_call(*_):
    return True


POINTS = {
    "request": ("shard", RequestHandler, "serve_request", is_poisoned_request),
    "policy_queue": ("shard", PlasPolicy, "enqueue_call", is_poisoned_call),
    "policy_dispatch": ("shard", Attempts, "start_attempt", is_poisoned_call),
    "policy_release": ("shard", PlasPolicy, "release_call", is_poisoned_call),
    "result": ("shard", Lifecycle, "end_attempt", is_poisoned_attempt),
    "engine_report": ("shard", PlasPolicy, "update_engine", is_first_engine),
    "tick": ("shard", Shard, "tick", is_first_shard),
    "batch": ("shard", Shard, "_start_commit", is_first_shard),
    "commit_end": ("shard", Shard, "complete_batch", is_first_shard),
    "adapter_command": ("server", ServerEngine, "handle_command", is_first_server),
    "adapter_timer": ("server", ServerEngine, "advance", is_first_server),
    "adapter_chunk": ("server", ServerEngine, "accept_chunk", is_first_server),
    "adapter_progress": ("server", ServerEngine, "report_progress", is_first_server),
    "adapter_task": ("server", Enrolment, "_end_operation", is_first_server),
    "pool_statistics": ("statistics", Interval, "get_tenant", is_any_call),
    "statistics_reply": ("statistics", MessageHandler, "_build_stats", is_any_call),
    "sampler": ("task", FleetHistory, "_add_samples", is_any_call),
}
"""The unit that fails, the method that raises, and the condition on its arguments."""
POISON_CONDITIONS = is_poisoned_call, is_poisoned_request, is_poisoned_attempt
"""These raise for as long as the program has its call. The others raise a few times."""


class StrictClient(HttpClient):
    async def _send_request(self, request):
        response = await super()._send_request(request)
        if response.error_code == "stream_diverged":
            self._deployment.diverged_ids.add(response.headers["x-call-id"])
        else:
            assert response.status < 500, f"containment: {request.path} got {response}"
        return response


class StrictAgent(ServerAgent):
    def __init__(self, deployment, name):
        super().__init__(deployment, name)
        self._client = StrictClient(deployment, self.history.tenant, self._rng)
        self._client.timeouts_s = (RECOVERY_LIMIT_S,)


class ContainmentScenario(ServerFleetScenario):
    def __init__(self, seed, policy="plas", point=None):
        super().__init__(seed, policy)
        self.point = point or self.rng.choice(list(POINTS))
        self.unit, self._type, self._method_name, self._condition = POINTS[self.point]
        sizes = [CellSize("sqlite", SHARD_COUNT, SHARD_COUNT, SHARD_COUNT)]
        self.identity = replace(
            self.identity, cell_count=1, shard_count=SHARD_COUNT, cell_sizes=sizes
        )
        self.config = replace(
            self.config,
            cells=[CellSettings()],
            shard_count=SHARD_COUNT,
            initial_cell_count=1,
            retention_s=None,
        )
        self.simulation.disk_latency_s = self.rng.choice([0.001, 0.02])
        self._starts_at = None
        self._error_count = 0

    def _run_under_faults(self):
        simulation, directory = self.simulation, self.directory / "data"
        directory.mkdir()
        with patch.object(self._type, self._method_name, self._wrap_method()):
            self.deployment = self.deployment_type(
                simulation, directory, self.identity, self.config, 10_000
            )
            self.deployment.diverged_ids = set()
            simulation.run_for(15.0)
            self._client = HttpClient(self.deployment, "a", self.rng)
            self._client.timeouts_s = (RECOVERY_LIMIT_S,)
            before = self._fetch("/v1/cluster").body
            assert before["engine_count"] == SHARD_COUNT
            self._starts_at = simulation.now + self.rng.uniform(0, 2)
            self.agents = [StrictAgent(self.deployment, f"agent{i}") for i in range(30)]
            self._run_clients([self._run_poison(), *(agent.run(8.0) for agent in self.agents)])
            simulation.run_for(15.0)
            self._run_clients(agent.resubmit_all_calls() for agent in self.agents)
            self._starts_at = None
            self._check_status(before, self._fetch("/v1/cluster").body)
            if self.point == "engine_report":
                self._check_quarantine_end()
        self.counts[self.point] += self._error_count

    def _wrap_method(self):
        method = getattr(self._type, self._method_name)
        is_persistent = self._condition in POISON_CONDITIONS

        def raise_after_method(*arguments, **options):
            """The method has made all its changes, none of which may be committed."""
            result = method(*arguments, **options)
            if (
                self._starts_at is not None
                and self.simulation.now >= self._starts_at
                and (is_persistent or self._error_count < TRANSIENT_ERROR_COUNT)
                and self._condition(*arguments)
            ):
                self._error_count += 1
                raise InjectedError
            return result

        return raise_after_method

    def _fetch(self, path):
        responses = []

        async def fetch_response():
            responses.append(await self._client.fetch(Request("GET", path)))

        self._run_clients([fetch_response()])
        return responses[0]

    async def _run_poison(self):
        await asyncio.sleep(self._starts_at - self.simulation.now + 1.0)
        body = {"messages": [{"role": "user", "content": "text"}], "max_tokens": 8}
        request = Request("PUT", f"{POISON_PATH}?wait_s=30", {}, body)
        response = await self._client.fetch(request)
        stored = await self._client.fetch(Request("GET", POISON_PATH))
        if self._condition not in POISON_CONDITIONS:
            assert response.body["status"] == "completed", f"containment: {response}"
        elif response.error_code == "internal_error":
            assert stored.status == 404, f"containment: a refused call is stored: {stored}"
        else:
            assert response.body == stored.body
            assert (stored.body["status"], stored.body["error"]) == ("failed", QUARANTINE_CAUSE)

    def _check_status(self, before, after):
        assert self._error_count == TRANSIENT_ERROR_COUNT, f"{self._error_count} exceptions"
        # The virtual processes share one table of failures.
        failures = {
            (item["unit"], item["count"])
            for item in after["contained_failures"]
            if "gateway" not in item["node"]
        }
        assert failures == {(self.unit, self._error_count)}, f"containment: {failures}"
        shards = list(zip(before["shards"], after["shards"], strict=True))
        assert all(old["owner"] == new["owner"] for old, new in shards)
        restart_counts = [new["epoch"] - old["epoch"] for old, new in shards]
        is_shard_failure = self.unit == "shard"
        assert sum(restart_counts) == is_shard_failure * self._error_count, restart_counts
        if self.point != "engine_report":  # Several shards can share that engine.
            assert sum(map(bool, restart_counts)) == is_shard_failure, restart_counts
            assert after["engine_count"] == SHARD_COUNT and not after["unavailable_shard_count"]

    def _check_quarantine_end(self):
        with patch("plas.scheduler.server.shard_failures.QUARANTINE_S", 0.0):
            self.simulation.run_for(5.0)
        assert self._fetch("/v1/cluster").body["engine_count"] == SHARD_COUNT

    def _check_histories(self):
        """Only the calls of a failed server run again, or lose their streamed output."""
        super()._check_histories()
        paths = self.deployment.ledger_directory.iterdir()
        entries = [json.loads(line) for path in paths for line in path.read_bytes().splitlines()]
        retried = {item["call_id"] for item in entries if item["attempt"] > 1}
        retried |= self.deployment.diverged_ids
        lost = {item["call_id"] for item in entries if item["engine"] == "engine-0/0"}
        assert retried <= (lost if self.unit == "server" else set()), f"containment: {retried}"
