"""`/v1/cluster`, `/v1/usage`, `/health`, `/metrics` and `plas status`."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from plas.client import Client
from plas.gateway.operations.dashboard import STATIC_FILES
from tests.engine.helpers import wait_until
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

SETTINGS = """
[auth]
operator_keys = ["operator-key"]
api_keys = { tenant-key = "tenant-a", other-key = "tenant-b", unused-key = "tenant-c" }
"""


@pytest.fixture
def cluster(start_cluster, tmp_path):
    settings_path = write_settings(tmp_path, SETTINGS)
    return start_cluster(
        "--engines", 6, "--shards", 2, "--time-scale", 20, "--config", settings_path
    )


@pytest.fixture
def client(cluster):
    with Client(cluster.url, api_key="tenant-key") as client:
        yield client


def sum_metric(metrics, name, *extra_labels):
    return sum(metrics[name, "0", shard, *extra_labels] for shard in "01")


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
        read_metrics(cluster.url)  # Adds the series of this route.
        return read_metrics(cluster.url)

    earlier, later = send_requests(range(1)), send_requests(range(1, 10))
    assert earlier.keys() == later.keys()
    assert sum(later["plas_calls_completed_total", "0", shard] for shard in "01") == 20
    assert [later["plas_shard_up", "0", shard] for shard in "01"] == [1, 1]
    assert later["plas_http_responses_total", "unmatched", "404"] == 10


def test_histograms_count_every_call_and_program_in_wall_seconds(cluster, client):
    calls = run_chain(client, "p", 3)
    client.finish_program("p")
    wait_until(lambda: ("plas_store_disk_free_bytes", "0") in read_metrics(cluster.url))
    metrics = read_metrics(cluster.url)
    names = [
        f"plas_{name}_seconds" for name in ("queue_wait", "time_to_first_token", "call_latency")
    ]
    assert [sum_metric(metrics, f"{name}_count") for name in names] == [3, 3, 3]
    _, first_token_s, latency_s = (sum_metric(metrics, f"{name}_sum") for name in names)
    assert 0 < first_token_s < latency_s
    assert latency_s >= sum(call.timing.engine_s for call in calls) / 20
    assert sum_metric(metrics, "plas_program_slowdown_ratio_bucket", "1-5", "+Inf") == 1
    commit_count = sum_metric(metrics, "plas_commits_total")
    assert sum_metric(metrics, "plas_commit_latency_seconds_count") == commit_count
    service_s = sum_metric(metrics, "plas_service_seconds_total")
    assert service_s == pytest.approx(client.get_program("p").attained_service.service_us / 1e6)
    assert sum_metric(metrics, "plas_service_capacity") == 6 * 20
    assert 2 <= metrics["plas_desired_engines", "0"] <= 6


def test_a_reloaded_tenant_limit_rejects_new_programs_with_its_reason(cluster, client, tmp_path):
    assert (
        submit_call(cluster.url, "first", output_tokens=100_000, key="tenant-key").status_code
        == 202
    )
    write_settings(tmp_path, SETTINGS + "[tenants.tenant-a]\nconcurrent_programs = 2\n")
    assert run_plas("reload", "--data-dir", cluster.data_dir).returncode == 0
    program_ids = (f"p{index}" for index in range(10_000))
    wait_until(
        lambda: (
            submit_call(
                cluster.url, next(program_ids), output_tokens=100_000, key="tenant-key"
            ).status_code
            == 429
        )
    )
    metrics = read_metrics(cluster.url)
    assert sum_metric(metrics, "plas_rejections_total", "tenant_program_limit") == 1
    assert sum_metric(metrics, "plas_shard_state", "serving") == 2
    assert submit_call(cluster.url, "first", "c1", key="tenant-key").status_code == 202
    assert submit_call(cluster.url, "first", key="other-key").status_code == 202


@pytest.mark.parametrize(
    ("role", "state"),
    [("engine", "no_engines"), ("store", "store_unavailable"), ("scheduler", "unreachable")],
)
def test_status_and_metrics_report_what_can_serve_now(cluster, role, state):
    signal_process(cluster, role, signal.SIGSTOP)
    wait_until(lambda: get_status(cluster.url, "tenant-key")["unavailable_shard_count"] == 2)
    assert get_status(cluster.url, "tenant-key")["engine_count"] == 0
    result = run_plas("status", "--data-dir", cluster.data_dir)
    assert (result.returncode, result.stdout.count(state)) == (1, 2), result.stdout
    metrics = read_metrics(cluster.url)
    assert sum_metric(metrics, "plas_shard_up") == 0
    assert sum_metric(metrics, "plas_shard_state", state) == 2
    assert metrics.get(("plas_engines", "0", "0"), 0) == 0
    signal_process(cluster, role, signal.SIGCONT)
    wait_until(lambda: get_status(cluster.url, "tenant-key")["engine_count"] == 6)
    assert wait_until(lambda: run_plas("status", "--data-dir", cluster.data_dir).returncode == 0)


def test_health_fails_only_if_the_gateway_reaches_no_shard(start_cluster):
    cluster = start_cluster("--engines", 2, "--shards", 2, "--schedulers", 2)
    wait_until(
        lambda: len({shard["owner"] for shard in get_status(cluster.url)["shards"]} - {None}) == 2
    )
    os.kill(cluster.pid, signal.SIGSTOP)
    signal_process(cluster, "store", signal.SIGSTOP)  # No scheduler can take a shard over.
    signal_process(cluster, "scheduler", signal.SIGKILL)
    wait_until(lambda: None in [shard["owner"] for shard in get_status(cluster.url)["shards"]])
    assert get_response(f"{cluster.url}/health").status_code == 200
    signal_process(cluster, "scheduler", signal.SIGKILL, index=1)
    assert wait_until(lambda: get_response(f"{cluster.url}/health").status_code == 503)


def test_the_proved_bound_depends_on_the_prompt_size(cluster):
    def get_bound(query):
        return get_response(f"{cluster.url}/v1/cluster?{query}", "tenant-key")

    queries = ("prompt_tokens=2000", "prompt_tokens=60000", "", "prompt_tokens=2000000000")
    small, large, default, excessive = (get_bound(q).json()["worst_case_bound_s"] for q in queries)
    assert small < large == default == excessive
    assert {get_bound(f"prompt_tokens={text}").status_code for text in ("0", "-1", "x", "")} == {
        400
    }


def test_usage_is_exact_across_a_failover_and_private_to_its_tenant(cluster, client):
    def get_usage(key):
        return get_response(f"{cluster.url}/v1/usage", key).raise_for_status().json()["tenants"]

    calls = [call for name in "abc" for call in run_chain(client, name, 2)]
    signal_process(cluster, "scheduler", signal.SIGKILL)
    calls += run_chain(client, "d", 2)
    with Client(cluster.url, api_key="other-key") as other_client:
        run_chain(other_client, "a", 1)
    expected = {"call_count": 8, "unreported_service_us": 0}
    for name in ("prompt_tokens", "cached_tokens", "output_tokens"):
        expected[name] = sum(getattr(call.usage, name) for call in calls)
    expected["service_us"] = sum(
        client.get_program(name).attained_service.service_us for name in "abcd"
    )
    models = [expected | {"model": "simulated"}]
    assert get_usage("tenant-key") == [expected | {"tenant": "tenant-a", "models": models}]
    assert [(row["tenant"], row["call_count"]) for row in get_usage("unused-key")] == [
        ("tenant-c", 0)
    ]
    assert [row["call_count"] for row in get_usage("operator-key")] == [8, 1]
    assert get_response(f"{cluster.url}/v1/usage").status_code == 401
    signal_process(cluster, "store", signal.SIGSTOP)
    assert get_response(f"{cluster.url}/v1/usage", "operator-key").status_code == 503


def test_usage_never_falls_and_stays_exact_during_resizes(cluster, client):
    call_count = 0
    for cell_count, shard_count in ((2, 3), (1, 1)):
        options = ("--data-dir", cluster.data_dir, "--cells", cell_count, "--shards", shard_count)
        with ThreadPoolExecutor() as pool:
            resize = pool.submit(run_plas, "resize", *options)
            while not resize.done():
                call_count += len(run_chain(client, f"p{call_count}", 2))
                response = get_response(f"{cluster.url}/v1/usage", "tenant-key").raise_for_status()
                assert response.json()["tenants"][0]["call_count"] == call_count
        assert resize.result().returncode == 0, resize.result().stderr
        wait_until(lambda: not get_status(cluster.url, "tenant-key")["is_resizing"])
        overview = get_response(f"{cluster.url}/dashboard/overview", "operator-key").json()
        assert [cell["shard_count"] for cell in overview["cells"]] == [shard_count] * cell_count
    assert overview["call_count"] == call_count
