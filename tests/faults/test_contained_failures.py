"""Real processes survive an exception, and show it to the operator."""

import os

import httpx

from tests.operations.helpers import TIMEOUT_S, run_plas

INJECTION = """
import sys

if "scheduler" in sys.orig_argv:
    from plas.policy.policy import PlasPolicy

    class InjectedError(Exception):
        pass

    def enqueue_call(policy, call, now, original=PlasPolicy.enqueue_call):
        original(policy, call, now)
        if call.program.program_id == "poison":
            raise InjectedError

    PlasPolicy.enqueue_call = enqueue_call
"""


def test_poisoned_call_stops_its_shard_only_twice(start_cluster, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(INJECTION)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    cluster = start_cluster("--engines", 1)
    body = {"messages": [{"role": "user", "content": "text"}], "max_tokens": 4}
    with httpx.Client(base_url=cluster.url, timeout=TIMEOUT_S, trust_env=False) as http:
        poisoned, healthy = (
            http.put(f"/v1/programs/{program_id}/calls/c0?wait_s=30", json=body)
            for program_id in ("poison", "healthy")
        )
        metrics = http.get("/metrics").text.splitlines()
    assert "an internal error has stopped" in poisoned.text
    assert healthy.json()["status"] == "completed"
    [series] = (line for line in metrics if line.startswith("plas_contained_failures_total"))
    assert series.endswith('unit="shard"} 2.0')
    status = run_plas("status", "--url", cluster.url)
    assert status.returncode == 0
    assert ": 2 of unit shard, last InjectedError at sitecustomize.py:" in status.stdout
