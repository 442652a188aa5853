"""Three models, both classes and borrowed engines, on servers that share a KV store."""

from unittest.mock import patch

from plas.bench.standalone import StandaloneEngine
from plas.engine.clock import ModelClock
from plas.engine.simulated.context_store import create_shared_store
from plas.policy.deadlines import DeadlinePlacement
from plas.protocol.cost_model import HOST_TIER_PRESETS
from plas.protocol.engines import EngineSpec
from plas.protocol.tiers import AGE_BIN_COUNT, LoadProfile, TierEstimate
from tests.fault_simulation.fleet.classes import ClassChecks
from tests.fault_simulation.fleet.models import ModelAgent, ModelDeployment, ModelFleetScenario
from tests.fault_simulation.fleet.servers import ServerAgent, ServerDeployment, ServerFleetScenario
from tests.fault_simulation.fleet.sharing import FirstCellHosts, SharingChecks

TIER = HOST_TIER_PRESETS["shared-cache-ssd"]
PROFILE = LoadProfile((1.0,) * AGE_BIN_COUNT, (3e-6,) * AGE_BIN_COUNT)
INITIAL_ESTIMATE = TierEstimate(True, True, 1, PROFILE, PROFILE)
"""A run is too short for each server to find the store first. Its own lookups replace this."""


class SharedStoreDeployment(FirstCellHosts, ModelDeployment, ServerDeployment):
    def __init__(self, *arguments):
        self._stores = {}
        super().__init__(*arguments)

    def _create_engine(self, port):
        url = f"http://127.0.0.1:{port}"
        [host] = (name for name, urls in self._urls_by_host.items() if url in urls)
        model = self.plan.placements[host].model
        store = self._stores.setdefault(model, create_shared_store(TIER))
        spec = EngineSpec(0, str(port), 1_200_000, host_tier=TIER, model=model)
        return StandaloneEngine(spec, ModelClock(self.config.time_scale), store)


class SharedStoreAgent(ModelAgent, ServerAgent):
    pass


class SharedStoreScenario(ClassChecks, SharingChecks, ModelFleetScenario, ServerFleetScenario):
    deployment_type, agent_type = SharedStoreDeployment, SharedStoreAgent

    def run(self):
        update_engines = DeadlinePlacement.update_engines

        def count_update(*arguments):
            self.counts["placement_by_deadline"] += 1
            update_engines(*arguments)

        with (
            patch("plas.engine.adapter.tier_learner.NO_TIERS", INITIAL_ESTIMATE),
            patch.object(DeadlinePlacement, "update_engines", count_update),
        ):
            return super().run()
