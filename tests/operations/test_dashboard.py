"""The dashboard in headless Chromium, and the computations behind it."""

import os
import re
import signal
from collections import Counter

import httpx
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from playwright.sync_api import expect

from plas.client import Client
from plas.gateway.operations.tables import find_percentile, summarize_slowdowns
from plas.gateway.operations.timeline import account_elapsed_time
from plas.protocol.calls import Timing
from plas.protocol.statistics import ShardActivity
from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.operations.browser import get_cells, get_total, open_dashboard
from tests.operations.helpers import (
    AUTH_TABLE,
    get_response,
    get_status,
    run_chain,
    signal_process,
    submit_call,
    suspend_restarts,
    write_settings,
)

MARKUP_ID = "<img src=x onerror=document.title=1>&a=b#"
LONG_OUTPUT_TOKENS = 200_000


@pytest.fixture
def cluster(start_cluster, tmp_path):
    settings_path = write_settings(tmp_path, AUTH_TABLE)
    return start_cluster(
        "--engines", 6, "--shards", 2, "--time-scale", 20, "--config", settings_path
    )


def look_up_program(page, program_id):
    page.get_by_label("Program ID").fill(program_id)
    page.get_by_role("button", name="Show").click()


def read_phases(page):
    """Return the seconds of each phase in the timeline's legend."""
    legend = page.locator("#timeline-chart .legend").inner_text()
    return {label: float(seconds) for label, seconds in re.findall(r"(.+): ([\d.]+) s", legend)}


def test_percentiles_use_the_nearest_rank():
    counts = Counter(map(float, range(1, 101)))
    assert [find_percentile(counts, 50), find_percentile(counts, 99)] == [50, 99]
    assert find_percentile(Counter(), 50) is None


@pytest.mark.parametrize(
    ("unadmitted_count", "expected"), [(0, (2, 9)), (50, (2, "rejected")), (201, ("rejected",) * 2)]
)
def test_unadmitted_programs_rank_above_all_others_in_each_group(unadmitted_count, expected):
    counts = [{2.0: 90, 9.0: 10}, {2.0: 90, 9.0: 10}, {}, {}]
    groups = summarize_slowdowns([ShardActivity({}, {}, counts, unadmitted_count)])
    assert [(group["p50"], group["p99"]) for group in groups] == [expected] * 2 + [(None, None)] * 2


@settings(derandomize=True)
@given(st.lists(st.tuples(*[st.integers(0, 50)] * 6), min_size=1, max_size=20))
def test_the_phases_of_overlapping_calls_add_up_to_the_elapsed_time(calls):
    timings = [
        Timing(
            start,
            blocked,
            queued,
            preempted + running,
            preempted,
            elapsed_s=blocked + queued + preempted + running + lost,
        )
        for start, blocked, queued, preempted, running, lost in calls
    ]
    elapsed_s = max(t.admitted_s + t.elapsed_s for t in timings) - min(
        t.admitted_s for t in timings
    )
    assert sum(account_elapsed_time(timings).values()) == elapsed_s


def test_a_tenant_key_in_the_browser_gets_a_new_prompt(cluster):
    response = get_response(cluster.url, auth=("any", "tenant-key"), follow_redirects=True)
    assert (response.url.path, response.status_code) == ("/dashboard", 401)
    assert response.headers["WWW-Authenticate"].startswith("Basic")


def test_programs_are_found_by_their_id_and_shown_as_text(cluster, page):
    urls = []
    page.on("request", lambda request: urls.append(request.url))
    with Client(cluster.url, api_key="tenant-key") as client:
        run_chain(client, "p0", 3)
        client.finish_program("p0")
        run_chain(client, MARKUP_ID, 4)
    open_dashboard(page, cluster.url)
    expect(page.get_by_role("status")).to_have_text("All shards serving")
    expect(get_total(page, "Calls completed")).to_have_text("7")
    expect(page.locator("#shards tr", has_text="scheduler-0")).to_have_count(2)

    page.get_by_role("button", name=MARKUP_ID).click()
    expect(page.locator("#timeline-summary")).to_contain_text(f"{MARKUP_ID}: active, 4 calls")
    expect(page.locator("#timeline-chart rect.blue")).to_have_count(4)
    assert (page.locator("img").count(), page.title()) == (0, "plas dashboard")
    look_up_program(page, "p0")
    expect(page.locator("#timeline-summary")).to_contain_text(
        "p0: finished, 3 calls, tenant tenant-a"
    )
    look_up_program(page, "missing")
    expect(page.locator("#timeline-chart")).to_contain_text("'missing' has no admitted call")
    assert [url for url in urls if not url.startswith((cluster.url, "data:"))] == []


def test_history_survives_a_reload_and_slowdowns_include_stock_clients(start_cluster, page):
    cluster = start_cluster("--engines", 4, "--time-scale", 20)
    body = {"messages": [{"role": "user", "content": "hello"}], "max_tokens": 100}
    httpx.post(
        f"{cluster.url}/v1/chat/completions", json=body, timeout=TIMEOUT_S, trust_env=False
    ).raise_for_status()
    wait_until(
        lambda: len(get_response(f"{cluster.url}/dashboard/overview").json()["samples"]) >= 2
    )
    page.goto(f"{cluster.url}/dashboard")
    for chart in ("utilization", "headroom"):
        assert " " in page.locator(f"#{chart}-chart polyline").first.get_attribute("points")
    expect(page.locator("#totals div", has_text="Engines serving")).to_contain_text("spare")
    expect(page.locator("#slowdown-chart rect")).to_have_count(2)
    expect(page.locator("#slowdown-window")).to_contain_text("last 5 min")


def test_an_overload_shows_its_reason_and_its_tenants_without_retries(
    start_cluster, tmp_path, page
):
    table = AUTH_TABLE + "[limits]\nactive_programs_per_engine = 4\n"
    cluster = start_cluster("--engines", 1, "--config", write_settings(tmp_path, table))
    open_dashboard(page, cluster.url)

    def submit_program(index):
        return submit_call(
            cluster.url, f"p{index}", "c0", LONG_OUTPUT_TOKENS, "tenant-key"
        ).status_code

    rejected_index = next(index for index in range(100) if submit_program(index) == 429)
    assert [submit_program(rejected_index) for _ in range(49)] == [429] * 49
    expect(page.get_by_role("status")).to_have_text(re.compile(r"Overloaded: .*\(.+\)"))
    cells = get_cells(page, "tenants", "tenant-a")
    expect(cells.nth(5)).to_have_text("50")
    assert cells.all_inner_texts()[3:5] == [str(rejected_index), "1"]
    expect(get_total(page, "Programs rejected")).to_have_text("1")
    expect(page.locator("#slowdown-note")).to_contain_text("count as ∞: 1.")
    expect(page.locator("#slowdown-chart rect.red")).to_have_count(1)
    look_up_program(page, f"p{rejected_index}")
    expect(page.locator("#timeline-chart")).to_contain_text("rejected 50 times")

    with Client(cluster.url, api_key="tenant-key") as client:
        for index in range(rejected_index):
            client.delete_program(f"p{index}")
        run_chain(client, f"p{rejected_index}", 1)
    look_up_program(page, f"p{rejected_index}")
    expect(page.locator("#timeline-summary")).to_contain_text("rejected 50 times")
    assert read_phases(page)["rejected"] > 0
    expect(page.locator("#slowdown-chart rect.red")).to_have_count(0)


def test_a_timeline_accounts_for_open_calls_and_lost_attempts(start_cluster, page):
    cluster = start_cluster("--engines", 1)
    open_dashboard(page, cluster.url)
    for index in range(60):
        submit_call(cluster.url, "p", f"c{index}", LONG_OUTPUT_TOKENS).raise_for_status()

    def read_first_call():
        return get_response(f"{cluster.url}/dashboard/timeline?program_id=p").json()["calls"][0]

    wait_until(lambda: read_first_call()["phases_s"]["running"] > 1)
    look_up_program(page, "p")
    expect(page.locator("#timeline-summary")).to_contain_text("60 calls")
    assert read_phases(page)["on an engine"] > 1
    signal_process(cluster, "engine", signal.SIGKILL)
    wait_until(lambda: read_first_call()["attempt_count"] == 2)
    assert read_first_call()["phases_s"]["recovery"] > 1
    assert wait_until(lambda: read_phases(page).get("earlier attempts and commits", 0) > 1)


def test_failures_are_listed_and_reset_no_total(start_cluster, page):
    cluster = start_cluster("--engines", 4, "--cells", 2, "--time-scale", 20)
    gateway_url = f"http://{cluster.read_processes('gateway')[0]['address']}"
    with Client(cluster.url) as client:
        for index in range(20):
            run_chain(client, f"p{index}", 1)
    open_dashboard(page, gateway_url)
    events = page.locator("#events")
    expect(get_total(page, "Engines serving")).to_have_text("4")
    with suspend_restarts(cluster):
        signal_process(cluster, "engine", signal.SIGKILL)
        expect(events).to_contain_text("Host engine-0: 2 of its engines stopped serving")
    expect(events).to_contain_text("Host engine-0: 2 of its engines serve again")
    signal_process(cluster, "scheduler", signal.SIGKILL)
    expect(events).to_contain_text("Shard 0: taken over by scheduler-0")
    expect(get_total(page, "Calls completed")).to_have_text("20")

    wait_until(lambda: get_status(gateway_url)["engine_count"] == 4)
    os.kill(cluster.pid, signal.SIGSTOP)
    for role in ("gateway", "scheduler", "engine", "store"):
        signal_process(cluster, role, signal.SIGKILL, index=1)
    expect(page.get_by_role("status")).to_have_text(
        "1 of 2 shards unavailable: no owner answers in cell 1"
    )
    expect(page.locator("#cells td:nth-child(2)")).to_have_text(["serving", "no owner answers"])
    expect(get_total(page, "Engines serving")).to_have_text("≥ 2")
    expect(get_total(page, "Calls completed")).to_have_text("≥ 20")
    page.get_by_label("Show").select_option("cell 1")
    expect(get_total(page, "Live programs")).to_have_text("unknown")
    expect(get_cells(page, "shards", "no owner answers").last).to_have_text("unknown")

    signal_process(cluster, "gateway", signal.SIGSTOP)
    expect(page.get_by_role("status")).to_have_text(re.compile(r"Stale: data is \d+ s old"))
    expect(page.locator("body")).to_have_class("stale")
    signal_process(cluster, "gateway", signal.SIGCONT)
    expect(page.locator("body")).not_to_have_class("stale")


def test_a_narrow_window_names_the_busiest_and_the_unhealthy_of_400_engines(start_cluster, page):
    cluster = start_cluster(
        "--engines", 400, "--engine-hosts", 2, "--gateways", 1, "--schedulers", 1
    )
    page.set_viewport_size({"width": 390, "height": 800})
    open_dashboard(page, cluster.url)
    submit_call(cluster.url, "p", "c0", LONG_OUTPUT_TOKENS).raise_for_status()
    timeline_url = f"{cluster.url}/dashboard/timeline?program_id=p"
    engine_name = wait_until(lambda: get_response(timeline_url).json()["calls"][0]["engine"])
    first_row = page.locator("#engines tr").nth(1)
    expect(first_row).to_contain_text(f"{engine_name}serving1")
    signal_process(cluster, "engine", signal.SIGSTOP, index=1)
    expect(first_row).to_contain_text("200 of host engine-1missing")
    expect(page.locator("#engine-summary")).to_contain_text("200 missing")
    expect(page.get_by_role("status")).to_have_text("200 of 400 engines missing")
    expect(page.get_by_role("status")).to_have_class("warning")
    assert page.evaluate("document.documentElement.scrollWidth") == 390
