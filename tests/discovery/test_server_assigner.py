"""Each server ends with one host, and is never left without one by an orderly change."""

import random

import pytest
from msgspec.structs import replace

from plas.protocol.settings import HEARTBEAT_INTERVAL_S, HOST_TIMEOUT_S
from plas.protocol.wire import ServerClaim
from plas.scheduler.server.server_assigner import SETTLE_TIME_S, ServerAssigner

URLS = [f"http://10.0.0.{index}:8000" for index in range(12)]


class Hosts:
    """A host serves what it is assigned from its next claim on."""

    def __init__(self, seed):
        self.assigner, self.claims, self.now = ServerAssigner(), {}, 0.0
        self.rng = random.Random(seed)

    def add_host(self, name, urls=URLS):
        self.claims[name] = ServerClaim(name, urls, [])

    def iterate_counts(self, duration_s):
        """Yield the number of hosts of each server after every claim."""
        for _ in range(round(duration_s / HEARTBEAT_INTERVAL_S)):
            self.now += HEARTBEAT_INTERVAL_S
            for claim in self.rng.sample(list(self.claims.values()), len(self.claims)):
                urls = self.assigner.answer_claim(claim, self.now).urls
                self.claims[claim.host] = replace(claim, serving_urls=urls)
                yield {sum(url in c.serving_urls for c in self.claims.values()) for url in URLS}

    def collect_counts(self, duration_s=2 * SETTLE_TIME_S):
        """Return all counts that occur, and require that each server ends with one host."""
        history = list(self.iterate_counts(duration_s))
        assert history[-1] == {1}
        return set().union(*history)


@pytest.mark.parametrize("seed", range(30))
def test_hosts_and_assigners_come_and_go(seed):
    hosts = Hosts(seed)
    for name in "abc":
        hosts.add_host(name)
    assert hosts.collect_counts() == {0, 1}
    for index in range(20):
        action = hosts.rng.choice(["add", "stop", "kill", "takeover"])
        name = hosts.rng.choice(list(hosts.claims))
        if action == "takeover":
            hosts.assigner = ServerAssigner()
            assert hosts.collect_counts() == {1}
        elif action == "add" or len(hosts.claims) == 1:
            hosts.add_host(f"host-{seed}-{index}")
            assert hosts.collect_counts() <= {1, 2}
        elif action == "stop":
            hosts.claims[name] = replace(hosts.claims[name], is_stopping=True)
            assert hosts.collect_counts() <= {1, 2}
            assert not hosts.claims.pop(name).serving_urls
        else:
            del hosts.claims[name]
            assert hosts.collect_counts(HOST_TIMEOUT_S + 2 * SETTLE_TIME_S) <= {0, 1}


def test_host_gets_only_servers_that_it_has_discovered():
    hosts = Hosts(0)
    hosts.add_host("a", URLS[:8])
    hosts.add_host("b", URLS[4:])
    hosts.collect_counts()
    assert all({*claim.serving_urls} <= {*claim.urls} for claim in hosts.claims.values())


def test_last_host_need_not_wait_for_a_successor():
    assert ServerAssigner().answer_claim(ServerClaim("a", URLS, URLS, True), 0.0).urls == []


def test_host_is_spare_only_while_another_one_serves():
    assigner, urls = ServerAssigner(), URLS[:1]

    def list_spare_hosts(serving_urls):
        claims = [ServerClaim(name, urls, serving_urls) for name in "ab"] * 2
        return [claim.host for claim in claims if assigner.answer_claim(claim, 0.0).is_spare][-1:]

    assert not list_spare_hosts([])
    assert list_spare_hosts(urls)
