from collections import Counter

import pytest

from plas.engine.simulated.host_tier import ContextLoader
from plas.protocol.cost_model import HostTier
from plas.protocol.engines import TRANSFER_TIMEOUT_S
from tests.fault_simulation.cluster import Cluster


@pytest.mark.parametrize("policy", ["plas", "fcfs"])
def test_promises_hold_when_sources_of_transfers_die_or_stall(policy, monkeypatch):
    outcomes = Counter()
    advance = ContextLoader.advance

    def advance_and_count(loader, now):
        sequences = advance(loader, now)
        for sequence in sequences:
            if sequence.offered_tokens is not None:
                outcomes["offered" if sequence.offered_tokens else "withdrawn"] += 1
            elif sequence.dispatch.transfer_tokens:
                outcomes["timed out"] += now >= sequence.arrived_at + TRANSFER_TIMEOUT_S
        return sequences

    monkeypatch.setattr(ContextLoader, "advance", advance_and_count)
    # About 3% of the seeds withdraw a transfer, so more run until each outcome has occurred.
    for seed in range(400):
        if seed >= 100 and len(+outcomes) == 3:
            break
        print(f"seed {seed}")
        assert Cluster(seed, policy, HostTier(cache_tokens=300_000)).run().total() > 0
    assert outcomes["offered"] and outcomes["withdrawn"] and outcomes["timed out"], outcomes
