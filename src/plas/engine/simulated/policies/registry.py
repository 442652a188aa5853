"""The engine side of each policy, by name."""

from plas.engine.simulated.policies.autellix import AutellixPolicy
from plas.engine.simulated.policies.fcfs import FcfsPolicy
from plas.engine.simulated.policies.plas import PlasEnginePolicy

ENGINE_POLICIES: dict[str, type[FcfsPolicy]] = {
    "plas": PlasEnginePolicy,
    "fcfs": FcfsPolicy,
    "fcfs-admission": FcfsPolicy,
    "autellix": AutellixPolicy,
    "thunderagent": FcfsPolicy,
    "thunderagent-merged": FcfsPolicy,
}
