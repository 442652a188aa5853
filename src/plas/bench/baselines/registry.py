"""Scheduling policies by name."""

import msgspec

from plas.bench.baselines import autellix, fcfs, fcfs_admission, thunderagent
from plas.engine.simulated.policies.fcfs import read_parameters
from plas.engine.simulated.policies.registry import ENGINE_POLICIES
from plas.policy.interface import Dispatcher, Policy, PolicyFactory
from plas.policy.parameters import REMOVED_PARAMETERS, PlasParameters
from plas.policy.policy import PlasPolicy
from plas.protocol.settings import Limits, PolicySettings
from plas.runtime.config import ConfigError

# Each policy, and the structs of the parameters that it reads in the scheduler.
_POLICIES: dict[str, tuple[PolicyFactory, *tuple[type[msgspec.Struct], ...]]] = {
    "plas": (PlasPolicy, PlasParameters),
    "fcfs": (fcfs.CacheAwarePolicy, fcfs.CacheAwareParameters),
    "fcfs-admission": (fcfs_admission.StickyAdmissionPolicy, fcfs_admission.AdmissionParameters),
    "autellix": (autellix.PinnedRoutingPolicy, autellix.PinnedRoutingParameters),
    "thunderagent": (thunderagent.ThunderAgentPolicy, thunderagent.ThunderAgentParameters),
    "thunderagent-merged": (thunderagent.MergedThunderAgentPolicy, thunderagent.MergedParameters),
}
POLICY_NAMES = tuple(_POLICIES)


def create_policy(settings: PolicySettings, limits: Limits, dispatcher: Dispatcher) -> Policy:
    return _POLICIES[settings.name][0](settings, limits, dispatcher)


def check_policy_settings(settings: PolicySettings) -> None:
    """Raise `ConfigError` for an unknown policy, an unknown parameter or an invalid value."""
    name = settings.name
    if name not in _POLICIES:
        raise ConfigError(f"unknown policy {name!r}; the policies are {', '.join(POLICY_NAMES)}")
    if settings.get_drain_time_s() <= 0:
        raise ConfigError(
            f"progress_bound_s={settings.progress_bound_s} must exceed "
            f"promotion_threshold_s={settings.promotion_threshold_s}"
        )
    known_names: set[str] = set()
    for parameters_type in (*_POLICIES[name][1:], ENGINE_POLICIES[name].parameters_type):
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
