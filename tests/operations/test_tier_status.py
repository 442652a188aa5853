"""What operators see of the servers' tiers."""

from types import SimpleNamespace

import httpx
import msgspec
import pytest
from prometheus_client.parser import text_string_to_metric_families

from plas.bench.peers.engines import Fleet, deploy_engines
from plas.cli.status import describe_tiers
from plas.client import Client
from plas.gateway.operations.tiers import summarize_tiers
from plas.protocol.statistics import ShardLoad
from plas.protocol.tiers import AGE_BIN_COUNT, NO_TIERS, LoadProfile, TierEstimate, sum_tiers
from tests.bench.test_live_commands import run_command
from tests.engine.helpers import build_request, wait_until
from tests.operations.helpers import get_status

HISTORY_TOKENS = 100_000
PROGRAM_COUNT = 14
"""Their histories exceed the cache of a device."""


def read_tier_metrics(url):
    families = text_string_to_metric_families(httpx.get(f"{url}/metrics").text)
    return {
        (sample.name, sample.labels["tier"], sample.labels.get("max_age_s")): sample.value
        for family in families
        for sample in family.samples
        if family.name.startswith("plas_model_tier_")
    }


def test_host_memory_of_a_server_appears_in_status_metrics_and_log(tmp_path, start_cluster):
    with deploy_engines(Fleet(1, "tiered-cache", time_scale=10), tmp_path) as engines:
        cluster = start_cluster(f"--server-url={engines.urls[0]}", "--time-scale=10")
        wait_until(lambda: get_status(cluster.url)["engine_count"])
        with Client(cluster.url) as client:
            for index in range(PROGRAM_COUNT):
                request = build_request(f"{index:4}" * HISTORY_TOKENS, max_tokens=1)
                client.run_call(f"p{index}", "c0", request)
            assert set(read_tier_metrics(cluster.url).values()) == {0}
            client.run_call("p0", "c1", build_request("more", max_tokens=1, parent="c0"))
        wait_until(lambda: any(read_tier_metrics(cluster.url).values()))
        metrics = read_tier_metrics(cluster.url)
        assert metrics["plas_model_tier_engines", "local", None] == 1
        assert metrics["plas_model_tier_engines", "shared", None] == 0
        assert metrics["plas_model_tier_hit_ratio", "local", "+Inf"] == pytest.approx(1, abs=0.01)
        output = run_command("status", "--url", cluster.url).stdout
        assert "Tier      simulated: local on 1 of 1 engines, 100% hits" in output
        logs = list(cluster.data_dir.rglob("engine*.log"))
        wait_until(lambda: any("loads its evicted contexts" in path.read_text() for path in logs))


def test_summary_averages_the_engines_of_all_shards_that_load():
    def build_estimate(hit_ratio, token_s, is_shared):
        profile = LoadProfile((hit_ratio,) * AGE_BIN_COUNT, (token_s,) * AGE_BIN_COUNT)
        return TierEstimate(is_shared=is_shared, shared=profile)

    shards = [build_estimate(1.0, 6e-6, True), NO_TIERS], [build_estimate(0.5, 74e-6, False)]
    pools = [SimpleNamespace(load=ShardLoad(tiers=sum_tiers(items))) for items in shards]
    tiers = msgspec.to_builtins(summarize_tiers(pools, time_scale=2))
    assert list(describe_tiers({"name": "m", "engine_count": 3, "tiers": tiers})) == [
        "m: shared on 2 of 3 engines, 75% hits, 20.0 ms per 1,000 tokens, 1 slower than a recompute"
    ]
