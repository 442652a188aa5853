"""Only a complete answer of the resolver removes a server."""

import asyncio
import random
import socket

import pytest

from plas.engine.discovery import dns
from plas.engine.discovery.dns_subsets import STABLE_ANSWER_S, AddressTracker
from plas.engine.discovery.source import DiscoveryError

ABSOLUTE_NAME = "vllm.serving.svc.test."
ADDRESSES = {socket.AF_INET: "127.0.0.2", socket.AF_INET6: "::1"}


def answer_query(_name, family):
    return [(family, socket.SOCK_STREAM, 0, ABSOLUTE_NAME[:-1], (ADDRESSES[family], 0))]


def fail_ipv4_query(name, family):
    """With both families, glibc would report the result of the AAAA query."""
    if family == socket.AF_INET:
        raise socket.gaierror(socket.EAI_AGAIN, "injected")
    return answer_query(name, socket.AF_INET6)


def fail_search_domain(name, _family):
    """After a timeout in the search list, glibc reports the result of the name itself."""
    code = socket.EAI_AGAIN if name == ABSOLUTE_NAME else socket.EAI_NONAME
    raise socket.gaierror(code, "injected")


def deny_name(_name, _family):
    raise socket.gaierror(socket.EAI_NONAME, "injected")


@pytest.mark.parametrize(
    ("resolve_name", "later_reports"),
    [(fail_ipv4_query, []), (fail_search_domain, []), (deny_name, [set()])],
)
def test_partial_failure_of_the_resolver_removes_no_server(
    monkeypatch, resolve_name, later_reports
):
    def get_address_info(name, _port, family, *_arguments):
        return (resolve_name if reports else answer_query)(name, family or socket.AF_INET)

    def report_urls(urls):
        reports.append(urls)
        raise DiscoveryError("each report ends the run")

    reports, source = [], dns.DnsSource("http://vllm.serving:8000")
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
