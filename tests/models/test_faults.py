"""No fault changes the model of a cell, and cells never choose different models."""

import signal
import subprocess
import time

from plas.protocol.settings import HOST_TIMEOUT_S
from tests.engine.helpers import wait_until
from tests.operations.helpers import PLAS, signal_process


def start_stray_host(fleet, cell):
    """Start a host whose engines serve `small`, which the fleet's configuration does not name."""
    arguments = ["--config", fleet.cluster.config_path, "--cell", cell, "--name", "stray"]
    arguments += ["--engines", 1, "--server-model", "small"]
    process = fleet.enter_context(subprocess.Popen([*PLAS, "engine", *map(str, arguments)]))
    fleet.callback(process.kill)
    log_path = next(fleet.data_dir.glob(f"logs/scheduler-{cell}.log"))
    wait_until(lambda: "gets no calls" in log_path.read_text())


def test_pause_of_the_only_host_keeps_the_model(fleet):
    fleet.start(names=["large"])
    start_stray_host(fleet, 0)
    signal_process(fleet.cluster, "engine", signal.SIGSTOP)
    try:
        time.sleep(2.5 * HOST_TIMEOUT_S)
        assert fleet.send_chat("large").status_code == 429
    finally:
        signal_process(fleet.cluster, "engine", signal.SIGCONT)
    wait_until(lambda: fleet.send_chat("large").status_code == 200)
    assert fleet.get_answering_model("large") == "large"
