"""Scheduling policies by name."""

from collections.abc import Callable

from plas.protocol.settings import Limits, PolicySettings
from plas.scheduler.policies.interface import Dispatcher, Policy
from plas.scheduler.policies.plas import PlasPolicy

_POLICIES: dict[str, Callable[[PolicySettings, Limits, Dispatcher], Policy]] = {
    "plas": PlasPolicy,
}
POLICY_NAMES = tuple(_POLICIES)


def create_policy(settings: PolicySettings, limits: Limits, dispatcher: Dispatcher) -> Policy:
    return _POLICIES[settings.name](settings, limits, dispatcher)
