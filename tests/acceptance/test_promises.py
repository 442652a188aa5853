"""Short runs of this package's commands. Their defaults take minutes and need more cores."""

import json
import re
import subprocess
import sys
from pathlib import Path

import pytest

from tests.acceptance import edge_cases

REPOSITORY = Path(__file__).parents[2]


def run_module(name, *arguments):
    command = [sys.executable, "-m", name, *map(str, arguments)]
    result = subprocess.run(command, cwd=REPOSITORY, stdout=subprocess.PIPE, text=True)
    assert result.returncode == 0, result.stdout
    return result.stdout


def read_count(output, name):
    return int(re.search(f"'{name}': (\\d+)", output)[1])


def test_native_load_keeps_every_promise_through_faults_and_resizes(tmp_path):
    options = ("--duration-s=35", "--workers=20", "--burst-size=0", "--resize", "--small-log")
    output = run_module("tests.acceptance", "local", tmp_path / "run", *options)
    assert read_count(output, "calls completed") > 0
    assert (tmp_path / "run/faults.jsonl").read_text()

    # As for a fleet on other machines, `check` needs only the files. It must notice a changed one.
    path = tmp_path / "run/exchanges.jsonl"
    exchanges = list(map(json.loads, path.read_text().splitlines()))
    exchange = next(e for e in exchanges if e["operation"] == "put" and e["status"] == 200)
    exchange["body"]["attempt_count"] += 1
    path.write_text(path.read_text() + json.dumps(exchange) + "\n")
    with pytest.raises(AssertionError, match="has two results"):
        run_module("tests.acceptance", "check", tmp_path / "run")


def test_stock_clients_keep_every_reply_through_faults_and_a_restore(tmp_path):
    options = ("--duration-s=25", "--agents=10", "--resize")
    output = run_module("tests.acceptance.stock_clients", tmp_path / "run", *options)
    assert read_count(output, "results read again") > 0
    assert read_count(output, "complete runs on servers") > 0


def test_mutated_requests_cause_no_server_error(tmp_path):
    output = run_module("tests.acceptance.mutated_requests", tmp_path / "run", 1, 1000, "simulated")
    assert read_count(output, "200") and read_count(output, "400")


def test_requests_reach_a_server_unchanged(tmp_path):
    run_module(edge_cases.__name__, tmp_path, edge_cases.check_translation.__name__)
