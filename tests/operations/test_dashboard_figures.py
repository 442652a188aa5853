"""Each figure of the dashboard is right, or is marked as partial."""

import re
import signal
import time

from playwright.sync_api import expect

from plas.client import Client
from tests.engine.helpers import wait_until
from tests.models.fleet import ModelFleet, build_messages
from tests.operations.browser import get_cells, get_total, open_dashboard
from tests.operations.helpers import (
    get_response,
    get_status,
    read_metrics,
    run_chain,
    run_plas,
    signal_process,
    submit_call,
    write_settings,
)
from tests.operations.test_dashboard import look_up_program, read_phases
from tests.operations.test_dashboard_changes import read_overview


def test_rejections_move_with_their_programs_in_a_resize(start_cluster, tmp_path, page):
    settings = write_settings(tmp_path, "[limits]\nactive_programs_per_engine = 4\n")
    cluster = start_cluster("--engines", 1, "--config", settings)
    url, program_ids = cluster.url, [f"p{index}" for index in range(8)]
    long_ids = []
    while submit_call(url, f"long{len(long_ids)}", "c", 9999).is_success:
        long_ids.append(f"long{len(long_ids)}")
    for program_id in program_ids * 14:
        assert submit_call(url, program_id).status_code == 429
    rejected_at = time.monotonic()
    with Client(url) as client:
        for program_id in long_ids:
            client.delete_program(program_id)
        options = ("--data-dir", cluster.data_dir, "--cells", 2, "--shards", 2, "--engines", 8)
        assert run_plas("resize", *options).returncode == 0
        assert read_overview(url)["unadmitted_program_count"] == 1 + len(program_ids)
        min_rejected_s, rejection_counts = time.monotonic() - rejected_at, {}
        for program_id in [*program_ids, f"long{len(long_ids)}"]:
            rejection_counts[program_id] = 14
            while submit_call(url, program_id).status_code == 429:
                rejection_counts[program_id] += 1
            client.finish_program(program_id)
    open_dashboard(page, url)
    for program_id in program_ids:
        look_up_program(page, program_id)
        expect(page.locator("#timeline-summary")).to_have_text(
            re.compile(f"^{program_id}: [^≥]*rejected {rejection_counts[program_id]} times$")
        )
        assert read_phases(page)["rejected"] > min_rejected_s - 0.1
    expect(page.locator("#slowdown-chart rect.red")).to_have_count(0)
    expect(page.locator("#slowdown-note")).not_to_contain_text("∞")
    expect(page.locator("#slowdown-gap")).to_contain_text("Partial")


def test_a_paused_scheduler_marks_the_windows_and_the_header(start_cluster, page):
    cluster = start_cluster("--engines", 2, "--shards", 2, "--schedulers", 2, "--time-scale", 20)
    url, health = cluster.url, page.get_by_role("status")
    wait_until(lambda: len({shard["owner"] for shard in get_status(url)["shards"]} - {None}) == 2)
    with Client(url) as client:
        for index in range(20):
            run_chain(client, f"p{index}", 1)
            client.finish_program(f"p{index}")
        open_dashboard(page, url)
        tenant_cells = get_cells(page, "tenants", "default")
        expect(tenant_cells.nth(3)).to_have_text(re.compile("^(≥ )?20$"))

        signal_process(cluster, "scheduler", signal.SIGSTOP)
        expect(health).to_have_text("1 scheduler missing")
        expect(health).to_have_class("warning")
        status = run_plas("status", "--data-dir", cluster.data_dir)
        assert status.returncode == 1
        assert health.locator("div").get_attribute("title") in status.stdout
        expect(tenant_cells.nth(2)).to_have_text("≈ 100%")
        expect(tenant_cells.nth(3)).to_have_text(re.compile(r"^≥ 1?\d$"))
        for note in ("#tenant-note", "#slowdown-gap"):
            expect(page.locator(note)).to_contain_text("Partial: statistics restart at a takeover")
        expect(get_total(page, "Cache hit rate")).not_to_have_text(re.compile(r"^\d"))
    signal_process(cluster, "scheduler", signal.SIGCONT)
    expect(health).to_have_text("All shards serving")


def test_no_figure_is_marked_without_a_fault(start_cluster, page):
    cluster = start_cluster("--engines", 2, "--shards", 2, "--time-scale", 20)
    open_dashboard(page, cluster.url)
    with Client(cluster.url) as client:
        run_chain(client, "p", 2)
    look_up_program(page, "p")
    expect(page.locator("#timeline-summary")).to_contain_text("2 calls")
    expect(get_total(page, "Cache hit rate")).to_contain_text("%")
    expect(get_total(page, "Calls completed")).to_have_text("2")
    assert not re.search("[≥≈]|[Pp]artial", page.locator("main").inner_text())


def test_the_wait_before_a_promotion_is_queueing(start_cluster, tmp_path, page):
    """The engine's cache holds only a part of the prompts, so it returns the others' calls."""
    settings = write_settings(tmp_path, "[policy]\npromotion_threshold_s = 5\n")
    cluster = start_cluster("--engines", 1, "--time-scale", 20, "--config", settings)
    for index in range(60):
        messages = [{"role": "user", "content": f"{index} " + "word " * 40_000}]
        submit_call(cluster.url, "p", f"c{index}", 2000, messages=messages).raise_for_status()

    def find_returned_call():
        calls = get_response(f"{cluster.url}/dashboard/timeline?program_id=p").json()["calls"]
        returned = (call for call in calls if call["attempt_count"] and not call["engine"])
        return next(returned, None)

    call = wait_until(find_returned_call)
    assert call["phases_s"]["engine_queue"] > 0
    page.goto(cluster.url)
    look_up_program(page, "p")
    expect(
        page.locator("#timeline-chart rect.amber title", has_text=f"{call['call_id']}: ")
    ).to_have_count(1)


def test_a_session_in_two_models_is_one_program(tmp_path, page):
    with ModelFleet(tmp_path) as fleet:
        fleet.start("[models.large]\n[models.small]\n", options=("--shards", 2))
        url, messages = fleet.cluster.url, build_messages()
        wait_until(lambda: run_plas("status", "--data-dir", fleet.data_dir).returncode == 0)
        for model in (["large", "small"] * 6)[:11]:
            reply = fleet.send_chat(model, messages, {"X-Session-Id": "session"})
            messages += [reply.json()["choices"][0]["message"], *build_messages()]
        open_dashboard(page, url)
        expect(page.locator("#programs td button")).to_have_count(1)
        look_up_program(page, "session")
        expect(page.locator("#timeline-summary")).to_contain_text("11 calls")
        expect(page.locator("#timeline-chart rect.blue")).to_have_count(11)
        for scope, call_count, engine_count in (
            ("the whole fleet", 11, 2),
            ("model large", 6, 1),
            ("model small", 5, 1),
        ):
            page.get_by_label("Show").select_option(scope)
            expect(get_total(page, "Calls completed")).to_have_text(str(call_count))
            expect(get_total(page, "Engines serving")).to_have_text(str(engine_count))
            expect(get_total(page, "Live programs")).to_have_text("1")
        status, metrics = get_status(url), read_metrics(url)
        assert (status["live_program_count"], status["engine_count"]) == (1, 2)
        assert [model["engine_count"] for model in status["models"]] == [1, 1]
        for name, expected in (
            ("engines", 2),
            ("model_engines", 2),
            ("live_programs", 1),
            ("programs_admitted_total", 1),
            ("calls_completed_total", 11),
        ):
            assert sum(v for key, v in metrics.items() if key[0] == f"plas_{name}") == expected
