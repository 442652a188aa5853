"""`plas status`, the metrics and the dashboard show batch work apart."""

import re
from concurrent.futures import ThreadPoolExecutor

import pytest
from playwright.sync_api import expect

from plas.client import CallRequest, Client, ProgramRejectedError, Simulation
from tests.engine.helpers import wait_until
from tests.operations.browser import get_cells, open_dashboard
from tests.operations.helpers import get_status, run_plas, write_settings
from tests.operations.test_dashboard import look_up_program

SETTINGS = '[tenants.default]\nservice_class = "batch"\nconcurrent_programs = 1\n'
REQUEST = CallRequest([{"role": "user", "content": "task"}], simulation=Simulation(100_000))


def test_running_and_queued_batch_programs_are_shown(start_cluster, tmp_path, page):
    cluster = start_cluster("--engines", 1, "--config", write_settings(tmp_path, SETTINGS))
    url = cluster.url
    with ThreadPoolExecutor() as executor, Client(url) as client:
        client.submit_call("running", "c", REQUEST)
        executor.submit(client.submit_call, "queued", "c", REQUEST, 600)
        wait_until(lambda: get_status(url)["batch"]["queued_program_count"] == 1)
        with pytest.raises(ProgramRejectedError):
            client.submit_call("rejected", "c", REQUEST, 0)
        status = run_plas("status", "--url", url)
        assert "1 live programs with 1 open calls, 1 waiting for admission" in status.stdout
        open_dashboard(page, url)
        expect(page.locator("#totals")).to_contain_text("1 batch queued")
        expect(page.locator("#totals")).to_contain_text(re.compile(r"of capacity, \S+% batch"))
        expect(page.locator("#totals")).to_contain_text(re.compile(r"rejected1last [^,]+, 1 batch"))
        expect(page.locator("#load-chart")).to_contain_text("awaiting admission")
        expect(get_cells(page, "tenants", "default").filter(has_text="batch")).to_have_count(1)
        look_up_program(page, "running")
        expect(page.locator("#timeline-summary")).to_contain_text("active, batch")
