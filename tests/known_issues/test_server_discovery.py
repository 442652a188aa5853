"""Open bugs in which a working server is removed, or is never enrolled."""

import asyncio
import socket
from contextlib import closing, suppress
from unittest.mock import Mock

import pytest
from aiohttp import web

from plas.engine.adapter.chunks import Choice, Chunk, Delta, Usage
from plas.engine.adapter.client import ServerClient
from plas.engine.adapter.discovery import ProbeRejectedError, discover_server, fetch_model
from plas.engine.adapter.ranks import RANK_HEADER, SharedMetrics, is_rank_selectable
from plas.engine.adapter.server_info import ServerSettings
from plas.engine.discovery import dns
from plas.engine.discovery.servers import DiscoveredServers
from plas.engine.discovery.source import DiscoveryError
from plas.protocol.wire import ServerAssignment
from plas.runtime.ports import PortReservations
from tests.engine.rank_server import RankServer
from tests.known_issues.marks import check_promise, mark_open_bug, parametrize_trigger
from tests.store.servers import wait_until

SERVER_URL = "http://127.0.0.1:1"


@parametrize_trigger("is_ipv6_answered", "EAI_NODATA counts as proof that the name has no address")
def test_failed_ipv4_query_removes_no_server(monkeypatch, is_ipv6_answered):
    def resolve_name(_host, _port, family=socket.AF_UNSPEC, *_arguments, **_options):
        """glibc reports the empty AAAA answer of a lookup whose A query gets SERVFAIL."""
        is_empty = is_ipv6_answered and family != socket.AF_INET
        raise socket.gaierror(socket.EAI_NODATA if is_empty else socket.EAI_AGAIN, "injected")

    def report_urls(urls):
        reports.append(urls)
        raise DiscoveryError("the first report ends the test")

    reports = []
    monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
    with pytest.raises(DiscoveryError):
        asyncio.run(dns.poll_addresses("http://servers.invalid:8000", report_urls))
    with check_promise():
        assert set() not in reports


class DriverWithEndlessStream:
    def __init__(self):
        self.is_aborted = asyncio.Event()

    def list_engines(self):
        return {}

    async def run(self):
        try:
            await asyncio.Event().wait()
        finally:
            self.is_aborted.set()

    async def drain(self, timeout_s):
        await asyncio.sleep(timeout_s)


@mark_open_bug("the drain continues after the server is ready again")
def test_stream_survives_a_readiness_flap_of_its_server():
    drivers, host = [], Mock(get_serving_indexes=set)

    def create_driver(*_arguments):
        drivers.append(DriverWithEndlessStream())
        return drivers[-1]

    async def report_flap(report_urls):
        report_urls({SERVER_URL})
        await wait_until(lambda: drivers)
        report_urls(set())
        await asyncio.sleep(0)
        report_urls({SERVER_URL})
        await asyncio.Event().wait()

    async def run_beyond_drain_timeout():
        servers = DiscoveredServers(host, Mock(), report_flap, create_driver, drain_timeout_s=0.1)
        host.on_server_assignment(ServerAssignment([SERVER_URL], is_spare=False))
        task = asyncio.create_task(servers.run())
        await wait_until(lambda: drivers)
        with suppress(TimeoutError):
            await asyncio.wait_for(drivers[0].is_aborted.wait(), 60)
        assert not task.done()
        return drivers[0].is_aborted.is_set()

    is_aborted = asyncio.run(run_beyond_drain_timeout())
    with check_promise():
        assert not is_aborted


class TextCompletionClient(ServerClient):
    """Answers `/v1/completions`, which the mock server lacks."""

    async def stream_completion(self, body, on_chunk, *, is_text_completion=False, **options):
        if is_text_completion:
            on_chunk(Chunk([Choice(Delta("text"), "length")], Usage(1, 1)))
        else:
            await super().stream_completion(body, on_chunk, **options)


@parametrize_trigger("lacks_template", "the test request is a chat completion")
def test_vllm_server_of_a_base_model_is_enrolled(server, lacks_template):
    async def discover():
        client = TextCompletionClient(server.url, None)
        with closing(client.pool), suppress(ProbeRejectedError):
            model = await fetch_model(client)
            return await discover_server(client, ServerSettings(server.url), model, False)

    server.model["owned_by"], server.completion_status = "vllm", 400 if lacks_template else 200
    info = asyncio.run(discover())
    with check_promise():
        assert info is not None


class RustFrontendServer(RankServer):
    async def _create_completion(self, request):
        if int(request.headers.get(RANK_HEADER, 0)) < len(self.labels):
            return await super()._create_completion(request)
        return web.json_response({"error": {"message": "engine-core error"}}, status=400)


@parametrize_trigger(
    "server_type",
    "an unknown 400 for a missing rank fails the test",
    RankServer,
    RustFrontendServer,
)
def test_ranks_of_vllm_are_enrolled_with_either_frontend(server_type):
    async def probe_ranks():
        client = ServerClient(server.url, None)
        with closing(client.pool), suppress(ProbeRejectedError):
            settings, model = ServerSettings(server.url), await fetch_model(client)
            return await is_rank_selectable(settings, model, server.labels, SharedMetrics(client))

    with PortReservations() as ports:
        server = server_type(ports.allocate_port("127.0.0.1"))
        server.start()
        ports.callback(server.stop)
        is_selectable = asyncio.run(probe_ranks())
    with check_promise():
        assert is_selectable
