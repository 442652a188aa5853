"""A server without requests costs its host one timer, and is still watched."""

from contextlib import closing
from itertools import pairwise
from unittest.mock import patch

import pytest

from plas.engine.adapter.health import PROBE_INTERVAL_S
from plas.engine.adapter.load_tracker import LoadTracker
from tests.engine.virtual_server import VirtualServer, build_connection_error


@pytest.fixture
def server():
    with closing(VirtualServer("vllm")) as server:
        yield server


def test_idle_server_is_probed_rarely_but_within_the_time_for_a_new_adapter(server):
    server.run_for(30.0)
    gaps_s = [end - start for start, end in pairwise([0.0, *server.probe_times, 30.0])]
    assert min(gaps_s[:-1]) > 1.0
    assert max(gaps_s) < 1.75


def test_idle_server_has_no_timer_for_its_load(server):
    with patch.object(LoadTracker, "needs_load", return_value=False) as needs_load:
        server.run_for(30.0)
        assert not needs_load.called
        server.dispatch_call(0)
        server.run_for(3.0)
        assert needs_load.call_count >= 3


@pytest.mark.parametrize("idle_s", [3.0, 3.3, 3.6, 3.9, 4.2])
def test_request_ends_the_idle_interval(server, idle_s):
    server.run_for(idle_s)
    server.dispatch_call(0)
    server.run_for(1.0)
    sent_at = server.request_times[0]
    assert any(sent_at <= at <= sent_at + PROBE_INTERVAL_S + 1e-6 for at in server.probe_times)


def test_idle_server_that_has_crashed_leaves(server):
    server.run_for(3.0)
    crashed_at = server.now
    server.list_behavior = server.canary_behavior = build_connection_error(ConnectionRefusedError())
    server.run_for(5.0)
    assert server.left_at - crashed_at < 2.0
