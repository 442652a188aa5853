"""The policy's invariants hold while servers without a tool parser come and go."""

import pytest
from msgspec.structs import replace

from plas.protocol.engines import EngineStatus
from tests.policy.random_fleet import RandomFleet


class ParserlessFleet(RandomFleet):
    def add_engine(self, *arguments, **fields):
        if self.rng is not None and self.rng.random() < 0.3:
            fields["missing_capabilities"] = {"tools": ""}
        return super().add_engine(*arguments, **fields)

    def submit_call(self, *arguments, **fields):
        if self.rng is not None:
            fields["sampling"].offers_tools = self.rng.random() < 0.6
        return super().submit_call(*arguments, **fields)

    def _change_engines(self):
        super()._change_engines()
        if self.rng.random() < 0.003:  # A rejection has revealed it.
            engine = self.rng.choice(self.engines)
            engine.spec = replace(engine.spec, missing_capabilities={"tools": ""})
            self.policy.update_engine(engine, EngineStatus(engine.spec.engine, 0, 0, 0), self.now)


@pytest.mark.parametrize("seed", range(6))
def test_no_call_with_tools_waits_beside_an_idle_engine_or_runs_without_a_parser(seed):
    assert ParserlessFleet(seed, is_extended=True).run()["restricted"]
