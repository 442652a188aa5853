"""`/v1/usage` by day, across midnights, takeovers, resizes and a restore, on virtual time."""

import random

import pytest

from plas.protocol.usage import DAY_S
from tests.fault_simulation.fleet import environment
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.fleet.http_client import HttpClient
from tests.fault_simulation.test_stale_stores import PROGRAM_IDS, start_fleet

__all__ = ["start_fleet"]


def fetch_usage(fleet, query):
    client = HttpClient(fleet, "t", random.Random(0))
    return fleet.run_command(client.fetch(Request("GET", f"/v1/usage?{query}")))


def get_call_counts(fleet, query="start_date=2027-01-01"):
    [tenant] = fetch_usage(fleet, query).body["tenants"]
    [model] = tenant["models"]
    assert model["days"] == tenant["days"]
    for name in ("call_count", "prompt_tokens", "output_tokens", "service_us"):
        assert tenant[name] == model[name] == sum(day[name] for day in tenant["days"]) > 0
    return {day["date"]: day["call_count"] for day in tenant["days"]}


def test_days_are_exact_across_takeovers_resizes_and_a_restore(start_fleet, monkeypatch):
    def restart_on_next_day():
        fleet.stop(roles=["scheduler"])
        monkeypatch.setattr(environment, "UNIX_ORIGIN_S", environment.UNIX_ORIGIN_S + DAY_S)
        fleet.start(roles=["scheduler"])

    fleet = start_fleet()
    fleet.run_calls("c0")
    fleet.resize(2, 2)
    fleet.run_calls("c1", PROGRAM_IDS[:10])
    restart_on_next_day()
    fleet.run_calls("c2", PROGRAM_IDS[:15])
    fleet.resize(1)
    fleet.run_calls("c3", PROGRAM_IDS[:1])
    expected = {"2027-01-15": 30, "2027-01-16": 16}
    assert get_call_counts(fleet) == expected

    fleet.simulation.run_for(130)  # The log is compacted.
    backup_path = fleet.back_up(0)
    fleet.run_calls("lost")
    fleet.stop()
    fleet.restore(0, backup_path)
    fleet.start()
    fleet.recover()
    restart_on_next_day()
    fleet.run_calls("c4", PROGRAM_IDS[:3])
    assert get_call_counts(fleet) == expected | {"2027-01-17": 3}
    assert get_call_counts(fleet, "start_date=2027-01-16&end_date=2027-01-16") == {"2027-01-16": 16}
    [tenant] = fetch_usage(fleet, "").body["tenants"]
    assert tenant["call_count"] == 49 and "days" not in tenant
    [tenant] = fetch_usage(fleet, "start_date=2027-01-18").body["tenants"]
    assert (tenant["call_count"], tenant["days"], tenant["models"]) == (0, [], [])


@pytest.mark.parametrize(
    ("query", "message"),
    [
        ("start_date=2026-10-14", "must be 2026-10-15 or later"),
        ("start_date=2027-01-02&end_date=2027-01-01", "is before"),
        ("start_date=2027-02-30", "YYYY-MM-DD"),
        ("start_date=", "YYYY-MM-DD"),
        ("end_date=2027-01-01", "`start_date`"),
    ],
)
def test_a_range_that_cannot_be_exact_gets_400(start_fleet, query, message):
    reply = fetch_usage(start_fleet(), query)
    assert reply.status == 400 and message in reply.body["error"]["message"]


def test_calls_count_on_the_day_of_a_corrected_clock(start_fleet, monkeypatch):
    fleet = start_fleet()
    fleet.run_calls("c0", PROGRAM_IDS[:2])
    monkeypatch.setattr(environment, "UNIX_ORIGIN_S", environment.UNIX_ORIGIN_S + 3 * DAY_S)
    fleet.simulation.run_for(1)
    fleet.run_calls("c1", PROGRAM_IDS[:3])
    assert get_call_counts(fleet) == {"2027-01-15": 2, "2027-01-18": 3}
