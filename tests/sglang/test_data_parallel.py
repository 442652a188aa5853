"""A real SGLang with two data-parallel ranks behind one port."""

import asyncio
import os
from contextlib import closing

import pytest

from plas.engine.adapter.client import ServerClient
from plas.engine.adapter.discovery import discover_server, fetch_model, send_probe
from plas.engine.adapter.gauges import fetch_load
from plas.engine.adapter.ranks import RankClient, SharedMetrics, list_rank_labels
from plas.engine.adapter.server_info import ServerSettings
from tests.engine.rank_checks import check_follow_ups_hit_the_cache
from tests.sglang.servers import RANDOM_WEIGHT_ARGUMENTS, deploy_sglang


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    arguments = ("--dp-size=2", "--load-snapshot-publish-interval=1", *RANDOM_WEIGHT_ARGUMENTS)
    cores = sorted(os.sched_getaffinity(0))
    with pytest.MonkeyPatch.context() as patches:
        patches.setenv("SGLANG_CPU_OMP_THREADS_BIND", f"{cores[0]}|{cores[-1]}")
        with deploy_sglang(tmp_path_factory.mktemp("sglang"), *arguments) as server:
            yield server.url


def test_follow_ups_hit_the_cache_of_their_rank(url, start_cluster):
    check_follow_ups_hit_the_cache(
        start_cluster(f"--server-url={url}", "--ledger"), output_tokens=20
    )


def test_limits_and_load_of_a_rank_cover_only_that_rank(url):
    async def inspect():
        settings, whole = ServerSettings(url), ServerClient(url, None)
        labels, metrics = await list_rank_labels(whole, "sglang"), SharedMetrics(whole)
        first, second = clients = [RankClient(settings, labels, i, metrics) for i in labels]
        with closing(whole.pool), closing(first.pool), closing(second.pool):
            model = await fetch_model(whole)
            infos = [await discover_server(client, settings, model, False) for client in clients]
            assert [(info.cache_tokens, info.max_num_seqs) for info in infos] == [(32_768, 8)] * 2
            before = [await fetch_load(client, "sglang", 0) for client in clients]
            await send_probe(second, infos[1], max_tokens=20)
            after = [await fetch_load(client, "sglang", 0) for client in clients]
        assert after[0].output_tokens == before[0].output_tokens
        assert after[1].output_tokens > before[1].output_tokens

    asyncio.run(inspect())
