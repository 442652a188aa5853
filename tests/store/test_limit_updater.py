"""A restart for lower `postgres_parameters` is requested until Patroni has got the request."""

from unittest.mock import AsyncMock, Mock, patch

import httpx

from plas.deploy.member import limits
from tests.store.election_simulation.cluster import run_in_virtual_time


def test_restart_request_is_repeated_after_a_refused_connection():
    answer = Mock(side_effect=[httpx.ConnectError("refused"), httpx.Response(200, text="done")])

    def create_client(*_):
        return httpx.AsyncClient(base_url="http://patroni", transport=httpx.MockTransport(answer))

    with patch.multiple(
        limits,
        create_http_client=create_client,
        wait_until=AsyncMock(),
        build_cluster_settings=lambda _: {"postgresql": {"parameters": {}}},
    ):
        run_in_virtual_time(limits.LimitUpdater(Mock(), Mock(), Mock()).run())
    assert answer.call_count == 2
