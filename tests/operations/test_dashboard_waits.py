"""The dashboard shows the programs that wait for an admission."""

from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest
from playwright.sync_api import expect

from plas.client import CallRequest, Client
from tests.engine.helpers import wait_until
from tests.operations.browser import get_cells, open_dashboard
from tests.operations.helpers import AUTH_TABLE, submit_call, write_settings
from tests.operations.test_batch_monitoring import REQUEST


def test_rejected_next_call_is_shown_as_an_overload_and_a_wait(start_cluster, tmp_path, page):
    settings_path = write_settings(tmp_path, "[limits]\nactive_programs_per_engine = 2\n")
    url = start_cluster("--engines", 1, "--config", settings_path).url
    open_dashboard(page, url)
    with Client(url, retry_timeout_s=600) as client, ThreadPoolExecutor() as executor:
        for program_id in ("first", "second", "refused"):
            wait_until(lambda name=program_id: submit_call(url, name).is_success)
            client.wait_for_call(program_id, "c0")
        for program_id in ("first", "second"):
            client.submit_call(program_id, "c1", REQUEST)
        assert submit_call(url, "refused", "c1").json()["error"]["code"] == "shard_at_capacity"
        future = executor.submit(client.submit_call, "refused", "c1", REQUEST)
        try:
            expect(page.locator("#health")).to_contain_text("too many programs have an open call")
            cells = get_cells(page, "waiting-programs", "refused")
            expect(cells.filter(has_text="awaiting admission")).to_have_count(1)
            expect(page.locator("#programs tbody tr").first).to_contain_text("refused")
        finally:
            client.delete_program("first")
        future.result()
    page.locator("#programs").get_by_role("button", name="refused").click()
    expect(page.locator("#timeline-chart .legend")).to_contain_text("shard queue and rejections")


def test_rejected_and_queued_programs_wait_by_default(start_cluster, tmp_path, page):
    settings = "[tenants.default]\nconcurrent_programs = 1\n"
    url = start_cluster("--engines", 1, "--config", write_settings(tmp_path, settings)).url
    open_dashboard(page, url)
    body = {"model": "any", "messages": [{"role": "user", "content": "retried"}]}
    with ThreadPoolExecutor() as executor, Client(url) as client:
        client.submit_call("running", "c", REQUEST)
        batch_request = CallRequest(REQUEST.messages, service_tier="flex")
        executor.submit(client.submit_call, "queued", "c", batch_request, 600)

        def retry_and_read_summary():
            headers = {"X-Stainless-Retry-Count": "1"}
            response = httpx.post(f"{url}/v1/chat/completions", json=body, headers=headers)
            assert response.status_code == 429
            return page.locator("#waiting-summary").text_content()

        for _ in range(3):
            retry_and_read_summary()
        wait_until(lambda: retry_and_read_summary() == "2 of 2 shown")
        states = page.locator("#waiting-programs td:nth-child(4)")
        expect(states).to_have_text(["awaiting admission", "awaiting admission, batch"])
        page.locator("#waiting-programs").get_by_role("button", name="queued").click()
        expect(page.locator("#timeline-chart")).to_contain_text("batch program that has waited")


@pytest.mark.parametrize("width", [1280, 1440, 1800])
def test_wait_column_is_visible(start_cluster, tmp_path, page, width):
    settings = '[models."Qwen3-Coder-30B-A3B-Instruct"]\n'
    settings += AUTH_TABLE.replace("tenant-a", "developer-productivity-team")
    cluster = start_cluster("--engines", 1, "--config", write_settings(tmp_path, settings))
    program_id = "prompt-0123456789abcdef-0123456789abcdef"
    submit_call(cluster.url, program_id, key="tenant-key").raise_for_status()
    page.set_viewport_size({"width": width, "height": 800})
    page.goto(cluster.url)
    expect(page.locator("#programs")).to_contain_text("prompt-")
    script = "table => table.offsetWidth - table.parentElement.clientWidth"
    assert page.locator("#programs").evaluate(script) <= 0
