"""Scheduling policies by name. A process imports a baseline only if its settings name one."""

from importlib import import_module

import msgspec

from plas.engine.simulated.policies.fcfs import read_parameters
from plas.engine.simulated.policies.registry import ENGINE_POLICIES
from plas.policy.interface import Dispatcher, Policy, PolicyFactory
from plas.policy.parameters import REMOVED_PARAMETERS, PlasParameters
from plas.policy.policy import PlasPolicy
from plas.protocol.settings import Limits, PolicySettings
from plas.runtime.config import ConfigError

_BASELINES = {
    "fcfs": ("fcfs", "CacheAwarePolicy", "CacheAwareParameters"),
    "fcfs-admission": ("fcfs_admission", "StickyAdmissionPolicy", "AdmissionParameters"),
    "autellix": ("autellix", "PinnedRoutingPolicy", "PinnedRoutingParameters"),
    "thunderagent": ("thunderagent", "ThunderAgentPolicy", "ThunderAgentParameters"),
    "thunderagent-merged": ("thunderagent", "MergedThunderAgentPolicy", "MergedParameters"),
}
"""The module in `plas.bench.baselines`, the policy's class, and the struct of its parameters."""
POLICY_NAMES = ("plas", *_BASELINES)


def _load_policy(name: str) -> tuple[PolicyFactory, type[msgspec.Struct]]:
    if name == "plas":
        return PlasPolicy, PlasParameters
    module_name, policy_name, parameters_name = _BASELINES[name]
    module = import_module(f"plas.bench.baselines.{module_name}")
    return getattr(module, policy_name), getattr(module, parameters_name)


def create_policy(settings: PolicySettings, limits: Limits, dispatcher: Dispatcher) -> Policy:
    return _load_policy(settings.name)[0](settings, limits, dispatcher)


def check_policy_settings(settings: PolicySettings) -> None:
    """Raise `ConfigError` for an unknown policy, an unknown parameter or an invalid value."""
    name = settings.name
    if name not in POLICY_NAMES:
        raise ConfigError(f"unknown policy {name!r}; the policies are {', '.join(POLICY_NAMES)}")
    if settings.get_drain_time_s() <= 0:
        raise ConfigError(
            f"progress_bound_s={settings.progress_bound_s} must exceed "
            f"promotion_threshold_s={settings.promotion_threshold_s}"
        )
    known_names: set[str] = set()
    for parameters_type in (_load_policy(name)[1], ENGINE_POLICIES[name].parameters_type):
        known_names.update(parameters_type.__struct_fields__)
        try:
            read_parameters(settings, parameters_type)
        except msgspec.ValidationError as error:
            raise ConfigError(f"invalid parameter of policy {name!r}: {error}") from error
    if unknown_names := settings.parameters.keys() - known_names:
        if name == "plas" and (upgrade_step := REMOVED_PARAMETERS.get(min(unknown_names))):
            raise ConfigError(
                f"parameter {min(unknown_names)!r} of policy 'plas' was removed; {upgrade_step}"
            )
        raise ConfigError(
            f"policy {name!r} has no parameter {min(unknown_names)!r}; "
            f"its parameters are {', '.join(sorted(known_names))}"
        )
