"""Only a complete answer of the resolver removes a server."""

import asyncio
import random
import socket

import pytest

from plas.engine.discovery import dns
from plas.engine.discovery.dns_subsets import STABLE_ANSWER_S, AddressTracker
from plas.engine.discovery.source import DiscoveryError

ABSOLUTE_NAME, CANONICAL_NAME = "vllm.serving.svc.test.", "blue.test."
ADDRESSES = {socket.AF_INET: "127.0.0.2", socket.AF_INET6: "::1"}


def answer_query(_name, family):
    family = family or socket.AF_INET6
    return [(family, socket.SOCK_STREAM, 0, CANONICAL_NAME[:-1], (ADDRESSES[family], 0))]


def fail_ipv4_query(_name, family):
    """With both families, glibc would report the result of the AAAA query."""
    if family == socket.AF_INET:
        raise socket.gaierror(socket.EAI_AGAIN, "injected")
    raise socket.gaierror(socket.EAI_NODATA, "injected")


def answer_only_ipv6_query(name, family):
    return fail_ipv4_query(name, family) if family == socket.AF_INET else answer_query(name, family)


def fail_search_domain(name, _family):
    """After a timeout in the search list, glibc reports the result of the name itself."""
    code = socket.EAI_AGAIN if name == ABSOLUTE_NAME else socket.EAI_NONAME
    raise socket.gaierror(code, "injected")


def deny_name(_name, _family):
    raise socket.gaierror(socket.EAI_NONAME, "injected")


def deny_alias(name, family):
    """The target of a deleted CNAME record still has its addresses."""
    return (answer_query if name == CANONICAL_NAME else deny_name)(name, family)


@pytest.mark.parametrize(
    ("resolve_name", "later_reports"),
    [
        (fail_ipv4_query, []),
        (answer_only_ipv6_query, []),
        (fail_search_domain, []),
        (deny_name, [set()]),
        (deny_alias, [set()]),
    ],
)
def test_partial_failure_of_the_resolver_removes_no_server(
    monkeypatch, tmp_path, resolve_name, later_reports
):
    def get_address_info(name, _port, family, *_arguments):
        return resolve_name(name, family) if reports else answer_query(name, socket.AF_INET)

    def report_urls(urls):
        reports.append(urls)
        raise DiscoveryError("each report ends the run")

    reports, source = [], dns.DnsSource("http://vllm.serving:8000")
    (path := tmp_path / "resolv.conf").write_text("search default.svc.test svc.test\n\n")
    monkeypatch.setattr(dns, "RESOLVER_CONFIG_PATH", path)
    monkeypatch.setattr(socket, "getaddrinfo", get_address_info)
    for _ in range(2):
        with pytest.raises(DiscoveryError):
            asyncio.run(source(report_urls))
    assert reports == [{"http://127.0.0.2:8000"}, *later_reports]


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(("server_count", "answer_size"), [(3, 1), (10, 8), (40, 8), (100, 3)])
def test_random_subsets_converge_to_the_existing_servers(seed, server_count, answer_size):
    generator, tracker = random.Random(seed), AddressTracker()
    addresses = [f"10.0.0.{index}" for index in range(server_count)]

    def merge_answers():
        answers = (set(generator.sample(addresses, answer_size)) for _ in range(1000))
        return [tracker.merge_answer(answer, 0.0) for answer in answers]

    merge_answers()
    assert all(result == set(addresses) for result in merge_answers())
    addresses.pop()
    assert merge_answers()[-1] == set(addresses)
    answer = set(addresses[:answer_size])
    tracker.merge_answer(answer, 0.0)
    assert tracker.merge_answer(answer, STABLE_ANSWER_S + 1) == answer


def test_rollout_removes_each_replaced_server_at_once():
    tracker = AddressTracker()
    for start in range(50):
        answer = {f"10.0.0.{index}" for index in range(start, start + 4)}
        assert tracker.merge_answer(answer, start) == answer


def test_rollback_removes_the_replaced_servers_at_once():
    tracker = AddressTracker()
    for index, subnet in enumerate((0, 1, 0, 1)):
        answer = {f"10.0.{subnet}.{host}" for host in range(4)}
        assert tracker.merge_answer(answer, 60.0 * index) == answer


def test_replaced_server_leaves_soon_after_the_last_stale_answer():
    tracker, answers = AddressTracker(), ({"10.0.0.1", "10.0.0.2"}, {"10.0.0.1", "10.0.0.3"})
    for now in range(30):
        tracker.merge_answer(answers[now % 2], now)
    assert tracker.merge_answer(answers[1], 30) == answers[0] | answers[1]
    assert tracker.merge_answer(answers[1], 60) == answers[1]


@pytest.mark.parametrize("ttl_s", [0.5, 5, 30])
@pytest.mark.parametrize(("server_count", "answer_size"), [(2, 1), (3, 1), (10, 8)])
def test_cached_subsets_keep_every_server(ttl_s, server_count, answer_size):
    generator, tracker = random.Random(0), AddressTracker()
    addresses = [f"10.0.0.{index}" for index in range(server_count)]
    for index in range(500):
        answer = set(generator.sample(addresses, answer_size))
        results = [tracker.merge_answer(answer, (index + part) * ttl_s) for part in (0, 0.9)]
        assert index < 100 or results == [set(addresses)] * 2
