"""Headless Chromium for the dashboard's tests."""

import re
import shutil
from contextlib import contextmanager

from playwright.sync_api import expect, sync_playwright

from tests.engine.helpers import TIMEOUT_S

CHROMIUM_ARGUMENTS = ["--disable-gpu", "--disable-quic", "--no-proxy-server"]

expect.set_options(timeout=TIMEOUT_S * 1000)


@contextmanager
def open_page():
    """A script error or a violation of the content security policy fails the test."""
    executable_path = shutil.which("chromium")
    assert executable_path, "chromium is not on PATH; run `make tools`"
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(
            executable_path=executable_path, args=CHROMIUM_ARGUMENTS
        )
        page = browser.new_page(
            http_credentials={"username": "any", "password": "operator-key"},
            ignore_https_errors=True,
        )
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        page.on(
            "console", lambda message: "Content Security" in message.text and errors.append(message)
        )
        yield page
        browser.close()
    assert errors == []


def open_dashboard(page, url):
    """Return once the gateway has a sample with which to compare later states."""
    page.goto(url)
    expect(page.locator("#load-chart polyline").first).to_have_attribute("points", re.compile(","))


def get_total(page, label):
    return page.locator("#totals div", has_text=label).locator("dd")


def get_cells(page, table_id, text):
    """Return the cells of the row that contains `text`."""
    return page.locator(f"#{table_id} tr", has_text=text).locator("td")
