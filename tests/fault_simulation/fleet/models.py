"""A fleet whose programs mix models while an alias moves, its model retires, and both return."""

import json
import math
from collections import defaultdict
from copy import deepcopy
from unittest.mock import patch

from msgspec.structs import replace

from plas.launcher.models import ModelOptions, assign_models
from plas.runtime.config import ModelSettings
from plas.scheduler.core.lifecycle import Lifecycle
from tests.fault_simulation.fleet.agents import Agent, build_program_path, submit_call
from tests.fault_simulation.fleet.deployment import Deployment
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.fleet.scenario import FAULT_DURATION_S, FleetScenario

MAIN_ALIAS, SIDE_NAMES = "main", ("side", "small")
_WITH_ALIAS, _SMALL = ModelSettings([MAIN_ALIAS]), {"small": ModelSettings(["side"])}
ROLLOUT_STEPS = {
    "initial": {"old": _WITH_ALIAS} | _SMALL,
    "add_model": {"old": _WITH_ALIAS, "new": ModelSettings()} | _SMALL,
    "move_alias": {"old": ModelSettings(), "new": _WITH_ALIAS} | _SMALL,
    "retire_model": {"new": _WITH_ALIAS} | _SMALL,
    "roll_back": {"old": _WITH_ALIAS, "new": ModelSettings()} | _SMALL,
}


def configure_models(identity, config, listed_models):
    """Return `identity` and `config` as `plas up` changes them for `listed_models`."""
    identity, options = deepcopy(identity), ModelOptions([], None, listed_models, {})
    models = assign_models(identity, options, is_new=not identity.served_models)
    return identity, replace(config, model=identity.served_models[0], models=models)


class ModelDeployment(Deployment):
    def __init__(self, *arguments):
        self.host_models = {}
        super().__init__(*arguments)

    def apply_sizes(self, sizes):
        super().apply_sizes(sizes)
        self.host_models |= {name: host.model for name, host in self.plan.placements.items()}

    def reload_models(self, listed_models):
        self.identity, self.config = configure_models(self.identity, self.config, listed_models)
        self.apply_sizes(self.identity.cell_sizes)


class ModelAgent(Agent):
    async def check_programs(self, ledger):
        """Each program has one sequence, one service total and one set of call IDs."""
        calls_by_program = defaultdict(list)
        for call in filter(lambda call: call.find_result(), self.history.calls):
            calls_by_program[call.program_id].append(call)
            if call.find_result().model != "old":  # A retired model's call matches any name.
                await self._check_call_id(call)
        for program_id, calls in calls_by_program.items():
            path = build_program_path(program_id)
            page = await self._client.fetch(Request("GET", f"{path}/results"))
            state = await self._client.fetch(Request("GET", path))
            is_absent = state.status == 404 and self.history.can_be_absent(calls, state)
            if state.status == 410 or is_absent:
                program = self.history.get_program(program_id)
                program.deletions.append(state.received_at)
                program.confirmed_deletions.append((state.sent_at, state.received_at))
                continue
            assert (page.status, state.status) == (200, 200), f"P1: {page}; {state}"
            results = {result["call_id"]: result for result in page.body["results"]}
            sequences = [result["sequence"] for result in page.body["results"]]
            assert sequences == list(range(1, len(results) + 1)), f"P2: {program_id}: {sequences}"
            service = ledger.service_us[self.history.tenant, program_id]
            if self.history.can_reuse(program_id):  # The others must belong to an expired program.
                for call in (call for call in calls if call.call_id not in results):
                    assert await submit_call(self._client, self.history, call) is None, (
                        f"P1: {call}"
                    )
                calls = [call for call in calls if call.call_id in results]
                service = {key: value for key, value in service.items() if key[0] in results}
            expected = [(call.call_id, call.find_result().model) for call in calls]
            listed = [
                (key, item["model"]) for key, item in results.items() if key in dict(expected)
            ]
            assert listed == expected, f"P2: {program_id} lists {listed}, not {expected}"
            work_us = sum(service.values())
            service_us = state.body["attained_service"]["service_us"]
            assert service_us >= work_us, f"P3: {program_id} has {service_us} of {work_us} us"

    async def _check_call_id(self, call):
        request = deepcopy(call.request)
        request.body["model"] = MAIN_ALIAS if request.body["model"] in SIDE_NAMES else "small"
        response = await self._client.fetch(request)
        assert response.error_code in ("call_id_reused", "program_deleted"), (
            f"P1: call {call.call_id} in another model got {response}"
        )

    def _plan_call(self, index):
        call = super()._plan_call(index)
        call.request.body["model"] = self._rng.choice((MAIN_ALIAS, MAIN_ALIAS, *SIDE_NAMES))
        return call


class LedgerTotals:
    def __init__(self, deployment):
        self.service_us = defaultdict(dict)
        """By tenant and program ID, and then by call ID and attempt."""
        self.models = defaultdict(set)
        """By tenant and call ID, the models of the engines that have run the call."""
        for path in deployment.ledger_directory.iterdir():
            for entry in map(json.loads, path.read_bytes().splitlines()):
                tenant, call_id = entry["tenant"], entry["call_id"]
                attempts = self.service_us[tenant, entry["program_id"]]
                attempts[call_id, entry["attempt"]] = entry["service_us"]
                host = entry["engine"].partition("/")[0]
                self.models[tenant, call_id].add(deployment.host_models[host])


class ModelFleetScenario(FleetScenario):
    deployment_type, agent_type = ModelDeployment, ModelAgent

    def __init__(self, seed, policy="plas"):
        super().__init__(seed, policy)
        self.identity, self.config = configure_models(
            self.identity, self.config, ROLLOUT_STEPS["initial"]
        )
        rng = self.simulation.create_rng("rollout")
        steps = [step for step in list(ROLLOUT_STEPS)[1:] if rng.random() < 0.7]
        times = sorted(rng.uniform(2, 0.8 * FAULT_DURATION_S) for _ in steps)
        self._step_times = dict(zip(steps, times, strict=True))
        self._first_call_ids = set()

    def _run_under_faults(self):
        for step, due_at in self._step_times.items():
            self.simulation.call_at(due_at, self._apply_step, step)
        open_call = Lifecycle.open_call

        def record_first_call(lifecycle, call):
            if call.record.index == 1:
                self._first_call_ids.add(call.record.call_id)
            open_call(lifecycle, call)

        with patch.object(Lifecycle, "open_call", record_first_call):
            super()._run_under_faults()

    def _apply_step(self, step):
        self.counts[step] += 1
        self.deployment.reload_models(ROLLOUT_STEPS[step])

    def _check_healed_fleet(self):
        super()._check_healed_fleet()
        ledger = LedgerTotals(self.deployment)
        self._run_clients(agent.check_programs(ledger) for agent in self.agents)
        for agent in self.agents:
            self._check_models(agent.history, ledger)

    def _check_models(self, history, ledger):
        """A call runs only in the model that it reports, and an alias moves only as documented."""
        retired_at = self._step_times.get("retire_model", math.inf)
        moved_at = min(self._step_times.get("move_alias", math.inf), retired_at)
        alias_models = {}
        for call in history.calls:
            assert call.cancelled_at in (math.inf, max(call.cancelled_at, retired_at)), (
                f"P4: call {call.call_id} was cancelled before its model was retired"
            )
            assert call.cancelled_at == math.inf or call.request.body["model"] == MAIN_ALIAS
            if (result := call.find_result()) is None:
                continue
            if call.call_id in self._first_call_ids and history.can_reuse(call.program_id):
                alias_models.pop(call.program_id, None)  # They were those of an expired program.
            if call.request.body["model"] in SIDE_NAMES:
                expected = {"small"}
            elif call.program_id in alias_models and result.received_at < retired_at:
                expected = {alias_models[call.program_id]}
            elif alias_models.get(call.program_id) == "new":
                expected = {"new"}
            else:
                expected = {"old", "new"} if result.received_at > moved_at else {"old"}
            models = {reply.model for reply in call.replies if reply.text}
            models |= ledger.models[history.tenant, call.call_id]
            assert models == {result.model} <= expected, (
                f"model: call {call.call_id} ran in {models}, but expected one of {expected}"
            )
            if result.model != "small":
                alias_models[call.program_id] = result.model
                self.counts[f"call_in_{result.model}"] += 1
