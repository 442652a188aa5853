"""An operator finds slow programs, heavy tenants and slow or failing engines in the dashboard."""

import re
import signal

from playwright.sync_api import expect

from plas.client import CallRequest, Client, Simulation
from plas.scheduler.state.retries import MIN_ERROR_COUNT
from tests.models.fleet import ModelFleet, build_messages
from tests.operations.browser import get_cells, open_dashboard
from tests.operations.helpers import (
    AUTH_TABLE,
    get_response,
    signal_process,
    submit_call,
    write_settings,
)
from tests.operations.test_dashboard import MARKUP_ID


def build_request(output_tokens, **fields):
    messages = [{"role": "user", "content": "task"}]
    return CallRequest(messages, simulation=Simulation(output_tokens), **fields)


def sort_table(page, table_id, heading):
    page.locator(f"#{table_id}").get_by_role("button", name=heading, exact=True).click()


def get_column(page, table_id, number, row_count):
    return page.locator(f"#{table_id} tr:nth-child(-n+{row_count}) td:nth-child({number})")


def test_the_20_slowest_of_140_programs_are_first(start_cluster, tmp_path, page):
    settings_path = write_settings(tmp_path, AUTH_TABLE)
    options = ("--engines", 4, "--shards", 2, "--engine-hosts", 1, "--config", settings_path)
    cluster = start_cluster(*options, "--time-scale", 20)
    slow_ids = [f"slow-{index}{MARKUP_ID}" for index in range(20)]
    slow_labels = [re.compile(rf"^slow-\d+{re.escape(MARKUP_ID)}$")] * 20
    open_dashboard(page, cluster.url)
    with Client(cluster.url, api_key="tenant-key") as client:
        for program_id in slow_ids:
            client.run_call(program_id, "c0", build_request(1))
        signal_process(cluster, "engine", signal.SIGSTOP)
        for program_id in slow_ids:
            client.submit_call(program_id, "c1", build_request(1))
        expect(get_column(page, "waiting-programs", 1, 50)).to_have_text(slow_labels)
        expect(get_column(page, "waiting-programs", 1, 1)).to_have_text(slow_ids[0])
        signal_process(cluster, "engine", signal.SIGCONT)
        for program_id in slow_ids:
            client.run_call(program_id, "c1", build_request(1))
        for program_id in slow_ids[::2]:
            client.finish_program(program_id)
        for index in range(120):
            client.run_call(f"fast-{index:03}", "c0", build_request(20))
        client.run_call("rollout", "c0", build_request(20, service_tier="flex"))
    expect(get_column(page, "programs", 1, 21)).to_have_text([*slow_labels, re.compile("fast")])
    expect(page.locator("#waiting-summary")).to_have_text("0 of 0 shown")
    sort_table(page, "programs", "Program")
    expect(get_column(page, "programs", 1, 50)).to_have_text([f"fast-{i:03}" for i in range(50)])
    page.get_by_label("Service class").select_option("batch")
    expect(get_column(page, "programs", 1, 50)).to_have_text(["rollout"])
    assert page.title() == "plas dashboard"

    url = f"{cluster.url}/dashboard/overview"
    assert get_response(f"{url}?order=program_id", "tenant-key").status_code == 403
    for query in ("order=__class__", "waiting_order=--wait_s", "service_class=all"):
        assert get_response(f"{url}?{query}", "operator-key").status_code == 400


def test_the_heaviest_tenant_is_first_although_210_others_have_rejections(
    start_cluster, tmp_path, page
):
    keys = ", ".join(f'key-{index} = "tenant-{index}"' for index in range(211))
    settings = f'[auth]\noperator_keys = ["operator-key"]\napi_keys = {{ {keys} }}\n'
    settings += "".join(
        f"[tenants.tenant-{index}]\ntokens_per_minute = 1\n" for index in range(210)
    )
    options = ("--engines", 1, "--shards", 1, "--config", write_settings(tmp_path, settings))
    cluster = start_cluster(*options)
    for index in range(211):
        with Client(cluster.url, api_key=f"key-{index}") as client:
            client.run_call("p", "c", build_request(1))
    for index in range(210):
        assert submit_call(cluster.url, "rejected", key=f"key-{index}").status_code == 429
    with Client(cluster.url, api_key="key-210") as client:
        client.run_call("heavy", "c", build_request(200))
    open_dashboard(page, cluster.url)
    first_tenant = get_column(page, "tenants", 1, 1)
    expect(first_tenant).to_have_text("tenant-210")
    sort_table(page, "tenants", "Rejected programs")
    expect(page.locator("#tenants td", has_text="tenant-210")).to_have_count(0)
    sort_table(page, "tenants", "Rejected programs")  # The row that was not drawn is now first.
    expect(first_tenant).to_have_text("tenant-210")
    expect(page.locator("#tenants [aria-sort=ascending]")).to_have_text("Rejected programs")


def test_an_idle_engine_at_a_tenth_of_the_speed_is_first_of_300(start_cluster, page):
    speeds = ",".join(["1"] * 250 + ["0.1"] + ["1"] * 49)
    options = ("--engines", 300, "--shards", 1, "--engine-hosts", 1, "--engine-speeds", speeds)
    open_dashboard(page, start_cluster(*options).url)
    first_row = page.locator("#engines tbody tr").first
    expect(first_row).to_contain_text("/250slow0010%")
    expect(first_row).to_have_class("warning")
    expect(page.locator("#totals")).to_contain_text("1 slow")
    sort_table(page, "engines", "Speed")
    expect(page.locator("#engines td", has_text="slow")).to_have_count(0)
    sort_table(page, "engines", "Speed")
    expect(first_row).to_contain_text("/250slow")


def test_a_servers_errors_are_shown_without_their_text(tmp_path, page):
    with ModelFleet(tmp_path) as fleet:
        fleet.start()
        fleet.send_chat("small").raise_for_status()
        error = fleet.send_chat("large", build_messages("error")).json()["error"]
        open_dashboard(page, fleet.cluster.url)
        expect(page.locator("#engines tbody tr").first).to_contain_text("status 500")
        expect(get_cells(page, "engines", "large").nth(7)).to_have_text(str(MIN_ERROR_COUNT))
        expect(get_cells(page, "engines", "small").nth(7)).to_have_text("0")
        expect(page.locator("#totals")).to_contain_text("1 with errors")
        assert "mock error" in error["message"]
        assert "mock error" not in fleet.http.get("/dashboard/overview").text
