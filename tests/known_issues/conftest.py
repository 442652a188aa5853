from tests.engine.test_discovery import server
from tests.fault_simulation.test_stale_stores import start_fleet
from tests.gateway.conftest import scripted, start_scripted
from tests.scheduler.conftest import build_harness, harness

__all__ = ["build_harness", "harness", "scripted", "server", "start_fleet", "start_scripted"]
