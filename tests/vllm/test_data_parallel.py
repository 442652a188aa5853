"""A real vLLM with two data-parallel ranks behind one port."""

import asyncio
from contextlib import closing
from uuid import uuid4

import pytest

from plas.engine.adapter.client import ServerClient
from plas.engine.adapter.discovery import discover_server, fetch_model, send_probe
from plas.engine.adapter.gauges import fetch_load
from plas.engine.adapter.ranks import RankClient, SharedMetrics, list_rank_labels
from plas.engine.adapter.server_info import ServerSettings
from plas.engine.adapter.subscriber import POLL_INTERVAL_S, receive_kv_events
from plas.protocol.cost_model import ENGINE_PRESETS
from tests.engine.helpers import TIMEOUT_S
from tests.engine.rank_checks import check_follow_ups_hit_the_cache
from tests.vllm.servers import deploy_vllm


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    arguments = ("--data-parallel-size=2", "--distributed-executor-backend=uni")
    with deploy_vllm(tmp_path_factory.mktemp("vllm"), *arguments) as engines:
        yield engines.urls[0]


def test_follow_ups_hit_the_cache_of_their_rank(url, start_cluster):
    check_follow_ups_hit_the_cache(
        start_cluster(f"--server-url={url}", "--ledger"), output_tokens=100
    )


def test_metrics_and_events_of_a_rank_cover_only_its_requests(url):
    async def inspect():
        settings, whole = ServerSettings(url), ServerClient(url, None)
        labels, metrics = await list_rank_labels(whole, "vllm"), SharedMetrics(whole)
        first, second = clients = [RankClient(settings, labels, i, metrics) for i in labels]
        with closing(whole.pool), closing(first.pool), closing(second.pool):
            model, events = await fetch_model(whole), ([], [])
            infos = [await discover_server(client, settings, model, False) for client in clients]
            assert [info.cache_tokens for info in infos] == [ENGINE_PRESETS["small-cache"] + 16] * 2
            before = [await fetch_load(client, "vllm", 0) for client in clients]
            tasks = [
                asyncio.create_task(receive_kv_events(info.kv_event_endpoint, received.append))
                for info, received in zip(infos, events, strict=True)
            ]
            async with asyncio.timeout(TIMEOUT_S):
                while not any(events[1]):
                    await send_probe(second, infos[1], uuid4().hex * 20)
                    await asyncio.sleep(POLL_INTERVAL_S)
            after = [await fetch_load(client, "vllm", 0) for client in clients]
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)
        assert not any(events[0])
        assert after[0] == before[0] and after[1].output_tokens > before[1].output_tokens

    asyncio.run(inspect())
