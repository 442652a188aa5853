"""The engine side of each policy, by name."""

from plas.engine.policies.autellix import AutellixPolicy
from plas.engine.policies.fcfs import FcfsPolicy
from plas.engine.policies.plas import PlasEnginePolicy

ENGINE_POLICIES: dict[str, type[FcfsPolicy]] = {
    "plas": PlasEnginePolicy,
    "fcfs": FcfsPolicy,
    "fcfs-admission": FcfsPolicy,
    "autellix": AutellixPolicy,
    "thunderagent": FcfsPolicy,
    "thunderagent-merged": FcfsPolicy,
}
