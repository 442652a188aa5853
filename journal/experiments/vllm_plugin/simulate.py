"""Simulate plas 0.2.0 on engines that differ from the default cost model or from their spec.

Built-in engines stand for the plugin, because they apply the same rules in each step.
"""

import argparse
from pathlib import Path
from unittest import mock

from msgspec.structs import replace

from plas.bench.metadata import ScoringWindow
from plas.bench.report import build_report
from plas.bench.simulator import engines
from plas.bench.simulator.settings import SimulationSettings
from plas.bench.simulator.shard import ShardSimulation
from plas.engine.simulated.engine import SimulatedEngine
from plas.protocol.cost_model import DEFAULT_COST_MODEL, CostModel


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path, help="two periods of `swing` for 8 engines")
    parser.add_argument("--stock", action="store_true")
    parser.add_argument("--overhead-ms", type=float, default=8.0)
    parser.add_argument("--unmeasured", action="store_true", help="the policy assumes 8 ms")
    parser.add_argument("--reported-speed", type=float, default=1.0)
    parser.add_argument("--reported-overhead-ms", type=float, help="in the spec's cost model")
    arguments = parser.parse_args()

    def create_engine(*engine_arguments: object) -> SimulatedEngine:
        engine = SimulatedEngine(*engine_arguments)
        engine.spec = replace(engine.spec, speed=arguments.reported_speed)
        if arguments.reported_overhead_ms:
            engine.spec.cost_model = CostModel(arguments.reported_overhead_ms / 1000)
        return engine

    settings = SimulationSettings(
        engine_count=8,
        scoring=ScoringWindow(2400, 4800, 6000),
        cost_model=CostModel(step_overhead_s=arguments.overhead_ms / 1000),
        policy_cost_model=DEFAULT_COST_MODEL if arguments.unmeasured else None,
        has_stock_engines=arguments.stock,
        sends_finish=False,
    )
    with mock.patch.object(engines, "SimulatedEngine", create_engine):
        result = ShardSimulation(arguments.workload, settings, 0).run()
    report = build_report(result.outcomes, settings.scoring)
    print(f"short p99 {report.short_p99_slowdown:.2f}, {report.refused_share:.1%} rejected")


if __name__ == "__main__":
    main()
