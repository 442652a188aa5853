"""A command whose standard output is closed early, as by `head`."""

import json
import os
import subprocess

from plas.runtime.children import PLAS_COMMAND


def test_simulation_writes_its_report_after_its_reader_has_exited(tmp_path):
    workload_path, report_path = tmp_path / "swing.jsonl", tmp_path / "report.json"
    options = ["--period-s=20", "--engines=2", f"--output={workload_path}"]
    subprocess.run([*PLAS_COMMAND, "workload", "generate", "swing", *options], check=True)
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    with open(write_descriptor, "wb") as output:
        command = [*PLAS_COMMAND, "simulate", workload_path, f"--report={report_path}"]
        process = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, check=False)
    assert (process.returncode, process.stderr) == (0, b"")
    assert json.loads(report_path.read_text())["program_count"] > 0
