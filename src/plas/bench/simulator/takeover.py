"""A scheduler takeover in a simulation: the shard keeps its state, and its policy is rebuilt."""

from typing import Any, cast

from plas.deploy.policies import create_policy
from plas.policy.interface import Dispatcher, Policy
from plas.protocol.settings import Limits, PolicySettings
from plas.scheduler.pools.pool import ModelPool
from plas.scheduler.state.entities import CallPhase


class ReplaceablePolicy:
    """Forwards every method of `Policy` to the policy of the shard's current owner."""

    def __init__(self, settings: PolicySettings, limits: Limits, dispatcher: Dispatcher) -> None:
        self._arguments = (settings, limits, dispatcher)
        self._policy = create_policy(*self._arguments)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._policy, name)

    def take_over(self, pool: ModelPool, now: float) -> None:
        """Give a new policy what a new owner of the shard would, in the same order."""
        saved_state = self._policy.save_state()
        self._policy = policy = create_policy(*self._arguments)
        policy.restore_state(saved_state, now)
        members = sorted(pool.members.items(), key=lambda item: item[1].record.attained_service_us)
        calls = [
            call
            for member, program in members
            for call in program.open_calls.values()
            if call.member is member
        ]
        for call in calls:
            call.policy_state = None
        for member, program in members:
            policy.add_program(program, member, now)
        for engine in pool.engines.usable:
            policy.add_engine(engine, now)
        for member, program in members:
            for attempt in program.attempts.values():
                if attempt.member is member and attempt.scheduled_call and attempt.engine:
                    policy.adopt_call(attempt.scheduled_call, attempt.engine, now)
        for call in calls:
            if call.phase is CallPhase.QUEUED:
                policy.enqueue_call(call, now)


def create_replaceable_policy(
    settings: PolicySettings, limits: Limits, dispatcher: Dispatcher
) -> Policy:
    return cast(Policy, ReplaceablePolicy(settings, limits, dispatcher))
