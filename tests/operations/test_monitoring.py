"""`/v1/cluster`, `/metrics`, and the dashboard in headless Chromium."""

import os
import shutil
import signal

import pytest
from playwright.sync_api import expect, sync_playwright
from prometheus_client.parser import text_string_to_metric_families

from plas.client import Client
from plas.gateway.operations.dashboard import STATIC_FILES, summarize_slowdowns
from tests.engine.helpers import TIMEOUT_S
from tests.operations.helpers import (
    AUTH_TABLE,
    get_response,
    get_status,
    run_chain,
    write_settings,
)

MARKUP_ID = "<img src=x onerror=document.title=1>&a=b#"
CHROMIUM_ARGUMENTS = ["--disable-gpu", "--disable-quic", "--no-proxy-server"]

expect.set_options(timeout=TIMEOUT_S * 1000)


@pytest.fixture
def cluster(start_cluster, tmp_path):
    settings_path = write_settings(tmp_path, AUTH_TABLE)
    return start_cluster(
        "--engines", 6, "--shards", 2, "--time-scale", 20, "--config", settings_path
    )


@pytest.fixture
def client(cluster):
    with Client(cluster.url, api_key="tenant-key") as client:
        yield client


@pytest.fixture
def page():
    executable_path = shutil.which("chromium")
    assert executable_path, "chromium is not on PATH; run `make tools`"
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(
            executable_path=executable_path, args=CHROMIUM_ARGUMENTS
        )
        yield browser.new_page(http_credentials={"username": "any", "password": "operator-key"})
        browser.close()


def read_metrics(cluster):
    text = get_response(f"{cluster.url}/metrics", "operator-key").text
    return {
        (sample.name, *sample.labels.values()): sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
    }


def test_operator_routes_need_an_operator_key(cluster, client):
    run_chain(client, "p", 1, text="confidential")
    timeline_path = "/dashboard/timeline?tenant=tenant-a&program_id=p"
    for path in ("/metrics", *STATIC_FILES, "/dashboard/overview", timeline_path):
        keys = (None, "wrong-key", "tenant-key", "operator-key")
        responses = [get_response(cluster.url + path, key) for key in keys]
        assert [response.status_code for response in responses] == [401, 401, 403, 200], path
        assert "confidential" not in responses[-1].text
    assert get_response(f"{cluster.url}/v1/cluster").status_code == 401
    tenant_view = get_status(cluster.url, "tenant-key")
    assert (tenant_view["tenant"], tenant_view["engine_count"]) == ("tenant-a", 6)
    assert (tenant_view["shards"], tenant_view["counters"]) == ([], {})
    assert len(get_status(cluster.url, "operator-key")["shards"]) == 2


def test_metrics_count_calls_and_gain_no_series_from_client_input(cluster, client):
    def send_requests(indexes):
        for index in indexes:
            run_chain(client, f"p{index}", 2)
            get_response(f"{cluster.url}/v1/programs/p{index}", "tenant-key")
            get_response(f"{cluster.url}/unknown-{index}")
        read_metrics(cluster)  # Adds the series of this route.
        return read_metrics(cluster)

    earlier, later = send_requests(range(1)), send_requests(range(1, 10))
    assert earlier.keys() == later.keys()
    assert sum(later["plas_calls_completed_total", "0", shard] for shard in "01") == 20
    assert [later["plas_shard_up", "0", shard] for shard in "01"] == [1, 1]
    assert later["plas_http_responses_total", "unmatched", "404"] == 10


def test_slowdowns_are_grouped_by_call_count():
    summaries = summarize_slowdowns([(20, float(value)) for value in range(1, 101)] + [(100, 7.0)])
    assert [(summary["p50"], summary["p99"]) for summary in summaries] == [
        (None, None),
        (50, 99),
        (None, None),
        (7, 7),
    ]


def test_dashboard_shows_the_cluster_and_a_timeline(cluster, client, page):
    errors, urls = [], []
    page.on("pageerror", lambda error: errors.append(error))
    page.on(
        "console", lambda message: "Content Security" in message.text and errors.append(message)
    )
    page.on("request", lambda request: urls.append(request.url))
    run_chain(client, "finished", 3)
    client.finish_program("finished")
    run_chain(client, MARKUP_ID, 4)

    page.goto(f"{cluster.url}/dashboard")
    expect(page.get_by_role("status")).to_have_text("All shards serving")
    expect(page.locator("#totals div", has_text="Calls completed").locator("dd")).to_have_text("7")
    expect(page.locator("#shards tr", has_text="scheduler-0")).to_have_count(2)
    expect(page.locator("#slowdown-chart rect")).to_have_count(2)
    expect(page.locator("#engine-chart rect.teal").first).to_be_attached()
    expect(page.locator("#load-chart polyline").first).not_to_have_attribute("points", "")

    page.get_by_role("button", name=MARKUP_ID).click()
    expect(page.locator("#timeline-summary")).to_contain_text(f"{MARKUP_ID}: active, 4 calls")
    expect(page.locator("#timeline-chart rect.blue")).to_have_count(4)
    assert (page.locator("img").count(), page.title()) == (0, "plas dashboard")

    page.get_by_label("Program ID").fill("missing")
    page.get_by_role("button", name="Show").click()
    expect(page.locator("#timeline-chart")).to_contain_text("missing")

    os.kill(cluster.read_processes("scheduler")[0]["pid"], signal.SIGSTOP)
    expect(page.get_by_role("status")).to_have_text("2 of 2 shards unavailable")
    assert errors == []
    assert [url for url in urls if not url.startswith((cluster.url, "data:"))] == []
