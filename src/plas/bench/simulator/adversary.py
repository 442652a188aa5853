"""A seeded search for the workload whose longest wait comes closest to the proved bound."""

import random
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import msgspec

from plas.bench.metadata import ScoringWindow
from plas.bench.simulator.settings import EngineFailure, SimulationSettings
from plas.bench.simulator.shard import ShardSimulation
from plas.bench.workload import WorkloadCall, WorkloadProgram, write_workload
from plas.protocol.calls import CancelCall
from plas.protocol.cost_model import ENGINE_PRESETS
from plas.protocol.routing import build_program_key
from plas.protocol.settings import PolicySettings
from plas.scheduler.state.entities import CallPhase

ADMISSION_S = 200.0
"""Every program arrives within this time with a tiny call, so that admission lets it in."""
DURATION_S = 3000.0
MAX_CALLS_PER_GROUP = 6000
MAX_GROUP_COUNT = 5
CANCELLING_PEER = 2


class Group(msgspec.Struct, frozen=True):
    """Equal programs that pause after their admission, and then return with cold prompts."""

    programs_per_engine: int
    prompt_tokens: int
    output_tokens: int = 64
    fan_out: int = 1
    round_count: int = 1
    pause_s: float = 0.0
    """The delay between two rounds of calls."""
    return_at_s: float = 0.0
    return_spread_s: float = 0.0
    tenant_count: int = 1000
    has_small_sibling: bool = False
    """Whether each round starts with a small call, which is open when the others are submitted."""
    cancels_promotions: bool = False
    """Whether a program cancels each call as soon as it is promoted, and one queued sibling."""


class Case(msgspec.Struct, frozen=True):
    groups: tuple[Group, ...]
    engine_count: int = 1
    engine_preset: str = "small-cache"
    engine_speeds: tuple[float, ...] = ()
    failure_times_s: tuple[float, ...] = ()
    """An engine fails at each of these times after `ADMISSION_S`, except the last engine."""
    promotion_threshold_s: float = PolicySettings().promotion_threshold_s


class Wait(msgspec.Struct, frozen=True):
    """The longest wait of the programs of one group, and the bound at their admission."""

    prompt_tokens: int
    wait_s: float
    bound_s: float

    def get_ratio(self) -> float:
        return self.wait_s / self.bound_s


_GROUP_CHOICES: dict[str, tuple[Any, ...]] = {
    "programs_per_engine": (1, 5, 30, 100, 200, 300, 380, 630),
    "prompt_tokens": (100, 2000, 2000, 8000, 16_000, 36_000, 36_000, 60_000, 120_000, 250_000),
    "output_tokens": (1, 63, 65, 300, 2000),
    "fan_out": (1, 1, 2, 8, 64),
    "round_count": (1, 2, 5, 30),
    "pause_s": (0.0, 1.0, 30.0, 119.0, 1100.0),
    "return_at_s": (0.0, 0.5, 5.0, 60.0, 119.0, 125.0, 400.0, 1200.0),
    "return_spread_s": (0.0, 0.0, 5.0, 120.0, 600.0),
    "tenant_count": (1, 10, 1000),
    "has_small_sibling": (False, False, True),
    "cancels_promotions": (False, False, True),
}
_CASE_CHOICES: dict[str, tuple[Any, ...]] = {
    "engine_count": (1, 1, 2, 3),
    "engine_preset": tuple(ENGINE_PRESETS),
    "engine_speeds": ((), (), (1.4, 0.6), (1.0, 0.1)),
    "failure_times_s": ((), (), (1.0,), (130.0,), (119.0, 400.0), (600.0, 601.0)),
    "promotion_threshold_s": (120.0, 480.0),
}


def _sample_fields(
    choices: dict[str, tuple[Any, ...]], field_count: int, rng: random.Random
) -> dict[str, Any]:
    return {name: rng.choice(choices[name]) for name in rng.sample(list(choices), field_count)}


def _sample_group(rng: random.Random) -> Group:
    return Group(**_sample_fields(_GROUP_CHOICES, len(_GROUP_CHOICES), rng))


def _mutate_case(case: Case, rng: random.Random) -> Case:
    """Change the fleet or one group, or add or remove a group. The first group keeps its prompt."""
    groups, index = list(case.groups), rng.randrange(len(case.groups))
    action = rng.choice(["fleet", "add", "remove", "change", "change", "change"])
    if action == "fleet":
        return msgspec.structs.replace(case, **_sample_fields(_CASE_CHOICES, 2, rng))
    if action == "add" and len(groups) < MAX_GROUP_COUNT:
        groups.append(_sample_group(rng))
    elif action == "remove" and index:
        del groups[index]
    else:
        groups[index] = msgspec.structs.replace(
            groups[index], **_sample_fields(_GROUP_CHOICES, 2, rng)
        )
        groups[0] = msgspec.structs.replace(groups[0], prompt_tokens=case.groups[0].prompt_tokens)
    return msgspec.structs.replace(case, groups=tuple(groups))


def _generate_programs(group: Group, name: str, engine_count: int) -> Iterator[WorkloadProgram]:
    program_count = group.programs_per_engine * engine_count
    fan_out = min(group.fan_out, MAX_CALLS_PER_GROUP // program_count)
    round_count = min(group.round_count, MAX_CALLS_PER_GROUP // (program_count * fan_out))
    for index in range(program_count):
        arrival_s = ADMISSION_S * index / program_count
        return_s = ADMISSION_S + group.return_at_s + group.return_spread_s * index / program_count
        calls = [WorkloadCall("c0", (), None, 0.0, 1, 1)]
        depends_on: tuple[str, ...] = ("c0",)
        for round_index in range(round_count):
            delay_s = group.pause_s if round_index else return_s - arrival_s
            if group.has_small_sibling:
                calls.append(WorkloadCall(f"c{len(calls)}", depends_on, None, delay_s, 100, 2000))
                delay_s += 1
            shape = (depends_on, None, delay_s, group.prompt_tokens, group.output_tokens)
            depends_on = tuple(f"c{len(calls) + branch}" for branch in range(fan_out))
            calls += [WorkloadCall(call_id, *shape) for call_id in depends_on]
        tenant = f"{name}-{index % group.tenant_count}"
        yield WorkloadProgram(f"{name}-{index}", tenant, arrival_s, (), calls)


def _get_group_index(program_id: str) -> int:
    return int(program_id.partition("-")[0])


class _CancellingSimulation(ShardSimulation):
    def __init__(self, path: Path, settings: SimulationSettings, case: Case) -> None:
        super().__init__(path, settings, 0)
        self._groups = case.groups

    def _run_until(self, end: float) -> None:
        super()._run_until(end)
        for dispatch in list(self.group.dispatches.values()):
            if dispatch.priority.overdue_in_s is None:
                continue
            if self._groups[_get_group_index(dispatch.program_id)].cancels_promotions:
                names = (dispatch.tenant, dispatch.program_id)
                calls = self.shard.programs.by_key[build_program_key(*names)].open_calls
                queued_ids = [key for key, call in calls.items() if call.phase is CallPhase.QUEUED]
                for call_id in (dispatch.call_id, *queued_ids[:1]):
                    request = CancelCall(0, 0, *names, call_id)
                    self.shard.handle_request(CANCELLING_PEER, request, end)
        self._exchange_messages()


def run_case(case: Case) -> list[Wait]:
    """Simulate `case` with the default limits, and return the wait of each group."""
    programs = [
        program
        for index, group in enumerate(case.groups)
        for program in _generate_programs(group, str(index), case.engine_count)
    ]
    settings = SimulationSettings(
        engine_count=case.engine_count,
        engine_preset=case.engine_preset,
        engine_speeds=case.engine_speeds,
        policy=PolicySettings(promotion_threshold_s=case.promotion_threshold_s),
        scoring=ScoringWindow(stop_s=ADMISSION_S + DURATION_S),
        engine_failures=tuple(
            EngineFailure(ADMISSION_S + time_s, DURATION_S, 1 / case.engine_count)
            for time_s in case.failure_times_s[: case.engine_count - 1]
        ),
    )
    bounds_s = [0.0] * len(case.groups)

    def record_bounds(_: object) -> None:
        """Only a loss of engines excuses a bound above the first one."""
        if bounds_s[0] and not settings.engine_failures:
            return
        for index, group in enumerate(case.groups):
            # A preempted call resumes with its output as part of its prompt.
            context_tokens = group.prompt_tokens + group.output_tokens
            bound_s = simulation.shard.pools.first.policy.get_worst_case_bound_s(context_tokens)
            bounds_s[index] = max(bounds_s[index], bound_s)

    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "workload.jsonl"
        write_workload(path, sorted(programs, key=lambda program: program.arrival_s))
        simulation = _CancellingSimulation(path, settings, case)
        outcomes = simulation.run(record_bounds).outcomes
    waits_s = [0.0] * len(case.groups)
    for outcome in outcomes:
        index = _get_group_index(outcome.program_id)
        waits_s[index] = max(waits_s[index], outcome.max_program_wait_s or 0.0)
    return [
        Wait(group.prompt_tokens, *pair)
        for group, *pair in zip(case.groups, waits_s, bounds_s, strict=True)
    ]


def search_worst_case(
    seed: int, prompt_tokens: int, step_count: int, on_case: Callable[[Case, list[Wait]], None]
) -> tuple[Case, Wait]:
    """Climb towards the longest wait, relative to its bound, of calls with `prompt_tokens`.

    `on_case` receives every simulated case with the waits of all of its groups.
    """
    rng = random.Random(f"{seed}/{prompt_tokens}")
    victims = msgspec.structs.replace(_sample_group(rng), prompt_tokens=prompt_tokens)
    groups = (victims, _sample_group(rng), _sample_group(rng))
    best_case = Case(groups, **_sample_fields(_CASE_CHOICES, len(_CASE_CHOICES), rng))
    best_wait = Wait(prompt_tokens, 0.0, 1.0)
    for _ in range(step_count):
        case = _mutate_case(best_case, rng)
        waits = run_case(case)
        on_case(case, waits)
        if waits[0].get_ratio() >= best_wait.get_ratio():
            best_case, best_wait = case, waits[0]
    return best_case, best_wait
