"""The dashboard while the fleet under it changes: resizes, restarts and several models."""

import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import httpx
from playwright.sync_api import expect

from plas.client import Client
from tests.engine.helpers import wait_until
from tests.engine.test_llama_cpp import LlamaServer
from tests.engine.test_llama_cpp import pytestmark as needs_llama_cpp
from tests.models.fleet import ModelFleet
from tests.operations.browser import get_cells, get_total, open_dashboard
from tests.operations.helpers import (
    get_response,
    run_chain,
    run_plas,
    signal_process,
    submit_call,
    suspend_restarts,
    write_settings,
)


def read_overview(url):
    return get_response(f"{url}/dashboard/overview").raise_for_status().json()


def test_a_resize_shows_a_notice_and_no_failure_or_new_demand(start_cluster, page):
    cluster = start_cluster("--engines", 2, "--time-scale", 2)
    wait_until(lambda: read_overview(cluster.url)["summary"]["desired_engine_count"] == 1)
    open_dashboard(page, cluster.url)
    for cell_count, shard_count, engine_count in ((2, 2, 40), (1, 1, 2)):
        options = ("--cells", cell_count, "--shards", shard_count, "--engines", engine_count)
        overviews = []
        with ThreadPoolExecutor() as pool:
            resize = pool.submit(run_plas, "resize", "--data-dir", cluster.data_dir, *options)
            while not resize.done():
                overviews.append(read_overview(cluster.url))
                time.sleep(0.1)
        assert resize.result().returncode == 0, resize.result().stderr
        assert any(overview["resize_step"] for overview in overviews)
        summaries = [overview["summary"] for overview in overviews]
        assert {summary["unavailable_shard_count"] for summary in summaries} == {0}
        assert {summary["missing_engine_count"] for summary in summaries} == {0}
        # An idle shard needs one engine.
        assert max(summary["desired_engine_count"] for summary in summaries) <= 4
        expect(get_total(page, "Engines serving")).to_have_text(str(engine_count))
        expect(page.get_by_role("status")).to_have_text("All shards serving")
        expect(page.locator("#engine-summary")).to_have_text(re.compile(r"^\d+ of \d+ rows shown$"))
    assert page.locator("#events .failing").all_inner_texts() == []

    page.route(
        "**/overview*",
        lambda route: route.fulfill(json=next(o for o in overviews if o["resize_step"])),
    )
    expect(page.get_by_role("status")).to_have_text(re.compile("^Resizing: "))


def test_an_incident_persists_across_a_takeover_a_gateway_restart_and_a_reload(
    start_cluster, tmp_path, page
):
    """More tenants are rejected than the table shows at once."""
    tenant_count = 210
    keys = ", ".join(f'key-{index} = "tenant-{index}"' for index in range(tenant_count))
    settings = f'[auth]\noperator_keys = ["operator-key"]\napi_keys = {{ {keys} }}\n'
    cluster = start_cluster("--engines", 1, "--config", write_settings(tmp_path, settings))
    open_dashboard(page, cluster.url)
    events, health = page.locator("#events"), page.get_by_role("status")
    with suspend_restarts(cluster):
        signal_process(cluster, "engine", signal.SIGKILL)
        expect(events).to_contain_text("1 of its engines stopped serving")
        wait_until(lambda: submit_call(cluster.url, "p", key="key-0").status_code == 429)
        for index in range(1, tenant_count):
            assert submit_call(cluster.url, "p", key=f"key-{index}").status_code == 429
        expect(page.locator("#tenant-window")).to_contain_text("200 of 210 shown; 210 had")
        expect(get_total(page, "Programs rejected")).to_have_text("210")
        signal_process(cluster, "scheduler", signal.SIGKILL)
        expect(get_total(page, "Live programs")).to_have_text("unknown")
        expect(get_total(page, "Engines serving")).to_have_text("unknown")
        expect(page.locator("#load-chart rect.unknown")).to_have_count(1)
    expect(health).to_have_text("All shards serving")
    page.get_by_label("Find a tenant").fill("tenant-99")
    expect(get_cells(page, "tenants", "tenant-99").nth(4)).to_have_text("≥ 1")

    signal_process(cluster, "gateway", signal.SIGKILL)
    for _ in range(2):
        expect(events.get_by_text("A gateway started")).to_have_count(2)
        expect(events.get_by_text("1 of its engines stopped serving")).to_have_count(1)
        expect(get_total(page, "Programs rejected")).to_have_text("≥ 210")
        page.reload()


def test_rejected_programs_count_once_across_restarts(start_cluster, tmp_path, page):
    settings = write_settings(tmp_path, "[tenants.default]\nconcurrent_programs = 1\n")
    cluster = start_cluster("--engines", 1, "--config", settings)

    def reject_programs(count):
        for index in range(count):
            assert submit_call(cluster.url, f"p{index}").status_code == 429

    def has_restarted():
        with suppress(httpx.TransportError):
            return read_overview(cluster.url)["started_unix_s"] > killed_at

    def expect_count(text):
        expect(get_total(page, "Programs rejected")).to_have_text(text)
        expect(get_cells(page, "tenants", "default").nth(4)).to_have_text(text)

    assert submit_call(cluster.url, "long", output_tokens=30_000).is_success
    reject_programs(3)
    signal_process(cluster, "scheduler", signal.SIGSTOP)
    killed_at = time.time()
    signal_process(cluster, "gateway", signal.SIGKILL)
    wait_until(has_restarted)
    page.goto(cluster.url)
    expect(get_total(page, "Programs rejected")).to_have_text("unknown")
    expect(page.locator("#tenant-window")).to_contain_text("unknown had rejections")
    signal_process(cluster, "scheduler", signal.SIGCONT)
    expect_count(re.compile("^(≥ )?3$"))

    signal_process(cluster, "scheduler", signal.SIGKILL)
    reject_programs(4)
    expect(get_cells(page, "tenants", "default").nth(5)).to_have_text("≥ 7")
    expect_count("≥ 4")


@needs_llama_cpp
def test_each_model_shows_its_own_servers_and_health(tmp_path, page):
    with ModelFleet(tmp_path) as fleet, LlamaServer(tmp_path) as server:
        process = server.start("--alias", "llama")
        fleet.start("[models.llama]\n[models.large]\n", ["large"], ["--server-url", server.url])
        url = fleet.cluster.url
        wait_until(lambda: run_plas("status", "--data-dir", fleet.data_dir).returncode == 0)
        for model, call_count in (("llama", 1), ("large", 2)):
            with Client(url, model=model) as client:
                run_chain(client, model, call_count)
        open_dashboard(page, url)
        expect(get_total(page, "Calls completed")).to_have_text("3")
        page.get_by_label("Show").select_option("model large")
        expect(get_total(page, "Calls completed")).to_have_text("2")

        process.kill()
        health = page.get_by_role("status")
        expect(health).to_contain_text("No engine can serve model llama")
        expect(health).to_contain_text("1 of 2 engines missing")
        for model, expected in (
            ("llama", ["no engine can serve", "0 of 1", "0"]),
            ("large", ["serving", "1 of 1", "1"]),
        ):
            assert get_cells(page, "models", model).all_inner_texts()[1:4] == expected
        expect(get_total(page, "Engines serving")).to_have_text("1")
