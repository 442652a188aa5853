"""Prometheus evaluates deploy/alerts.yml while `plas chaos` injects faults."""

import json
import os
import re
import subprocess
import sys

import pytest

from plas.deploy.data_directory import read_process_list
from tests.engine.helpers import wait_until
from tests.operations.helpers import PLAS, read_deploy_file

FAULTS = "gateway-kill,scheduler-kill,engine-kill,primary-kill,primary-full-disk,store-slow-disk"
"""Each alert has a fault that keeps its condition true for seconds. The stall of a failover raises
the mean latency of commits only until enough fast ones have followed it."""
PROMETHEUS_ADDRESS = "127.0.0.1:9090"
"""In the private network namespace of `plas chaos`."""
QUERY_SCRIPT = f"""
import httpx, sys
url = "http://{PROMETHEUS_ADDRESS}/api/v1/query"
print(httpx.get(url, params={{"query": sys.argv[1]}}, trust_env=False).text)
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="a full disk requires root")
def test_every_alert_fires_under_chaos_and_none_before_the_first_fault(start_process, tmp_path):
    """Faults last for seconds, so the rules' delays and rate windows are shortened."""
    rules = re.sub(r"for: \w+", "for: 500ms", read_deploy_file("alerts.yml", {"[1m]": "[2s]"}))
    (tmp_path / "alerts.yml").write_text(rules)
    directory = tmp_path / "chaos"
    chaos = start_process(
        *(*PLAS, "chaos", "--store", "postgres", "--faults", FAULTS, "--data-dir", directory),
        *("--engines", 4, "--engine-hosts", 1),
    )
    wait_until(lambda: (directory / "history" / "probes.jsonl").exists())
    processes = read_process_list(directory / "cluster").processes
    targets = [process.address for process in processes if process.role == "gateway"]
    config = {
        "global": {"scrape_interval": "500ms", "evaluation_interval": "250ms"},
        "rule_files": ["alerts.yml"],
        "scrape_configs": [{"job_name": "plas", "static_configs": [{"targets": targets}]}],
    }
    (tmp_path / "prometheus.yml").write_text(json.dumps(config))
    prometheus = start_process(
        *("nsenter", f"--net=/proc/{chaos.pid}/ns/net", "prometheus", "--log.level=error"),
        f"--config.file={tmp_path}/prometheus.yml",
        f"--storage.tsdb.path={tmp_path}/prometheus",
        f"--web.listen-address={PROMETHEUS_ADDRESS}",
    )
    assert chaos.wait() == 0

    command = ["nsenter", f"--net=/proc/{prometheus.pid}/ns/net", sys.executable, "-c"]
    reply = subprocess.check_output([*command, QUERY_SCRIPT, 'ALERTS{alertstate="firing"}[1h]'])
    series = json.loads(reply)["data"]["result"]
    assert {item["metric"]["alertname"] for item in series} == set(
        re.findall(r"alert: (\w+)", rules)
    )
    outages = map(json.loads, (directory / "history" / "outages.jsonl").read_text().splitlines())
    first_fault_at = min(outage["started_at"] for outage in outages)
    assert [item["metric"] for item in series if item["values"][0][0] < first_fault_at] == []
