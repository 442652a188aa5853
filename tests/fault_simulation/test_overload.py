"""Whole nodes with a full backlog, and with more tenants than one reply holds."""

import pytest

from plas.gateway.operations import usage
from plas.scheduler.state.usage import UsageTotals
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.test_cell_outage import send_request, start_request
from tests.fault_simulation.test_stale_stores import start_fleet  # noqa: F401

TENANTS = "abcde"
CHAT_BODY = {"messages": [{"role": "user", "content": "a"}], "max_tokens": 1}


@pytest.fixture
def fleet(start_fleet):  # noqa: F811
    return start_fleet()


@pytest.fixture
def usage_replies(fleet, monkeypatch):
    """Each of `TENANTS` has made one call. The list receives the shards' later replies."""
    replies, build_reply = [], UsageTotals.build_reply

    def build_and_record(totals, request):
        replies.append(build_reply(totals, request))
        return replies[-1]

    for tenant in TENANTS:
        headers = {"x-tenant-id": tenant}
        send_request(fleet, Request("POST", "/v1/chat/completions", headers, CHAT_BODY))
    monkeypatch.setattr(UsageTotals, "build_reply", build_and_record)
    monkeypatch.setattr("plas.scheduler.state.usage.PAGE_LENGTH", 1)
    return replies


def read_call_counts(fleet, query=""):
    response = send_request(fleet, Request("GET", f"/v1/usage{query}", {"x-tenant-id": "a"}))
    return {item["tenant"]: item["call_count"] for item in response.body["tenants"]}


def test_usage_request_of_one_tenant_copies_no_other_tenant(fleet, usage_replies):
    assert read_call_counts(fleet, "?tenant=a") == {"a": 1}
    assert {record.tenant for reply in usage_replies for record in reply.records} == {"a"}


def test_usage_of_all_tenants_arrives_in_pages(fleet, usage_replies, monkeypatch):
    assert read_call_counts(fleet) == dict.fromkeys(TENANTS, 1)
    assert max(len(reply.records) for reply in usage_replies) == 1
    monkeypatch.setattr(usage, "MAX_QUEUED_TENANTS", 0)
    assert read_call_counts(fleet, "?tenant=e") == {"e": 1}


@pytest.mark.parametrize("reserved_bytes", [0, 1 << 20])
def test_admitted_stream_survives_a_handover_with_a_full_backlog(
    fleet, monkeypatch, reserved_bytes
):
    body = {"messages": CHAT_BODY["messages"], "stream": True}
    body["simulation"] = {"output_tokens": 2000}
    stream = start_request(fleet, Request("POST", "/v1/chat/completions", {}, body))
    fleet.simulation.run_for(3)
    assert not stream.done()
    with monkeypatch.context() as patches:
        patches.setattr("plas.scheduler.server.messages.MAX_BACKLOG_BYTES", 0)
        patches.setattr("plas.scheduler.server.messages.RESERVED_BACKLOG_BYTES", reserved_bytes)
        fleet.stop(0, ["scheduler"])
        fleet.start()
        fleet.simulation.run_for(10)
    fleet.simulation.run_until(stream.done, 200, "no reply")
    assert stream.result().error_code is None


def test_concurrent_requests_for_all_tenants_share_their_pages(fleet, usage_replies):
    read_call_counts(fleet)
    page_count = len(usage_replies)
    requests = [start_request(fleet, Request("GET", "/v1/usage")) for _ in range(40)]
    fleet.simulation.run_until(lambda: all(request.done() for request in requests), 60, "no reply")
    assert all(len(request.result().body["tenants"]) == len(TENANTS) for request in requests)
    assert len(usage_replies) <= 10 * page_count
