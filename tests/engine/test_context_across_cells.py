"""Servers with different context lengths in two cells."""

from contextlib import suppress

import httpx
import pytest

from plas.runtime.ports import PortReservations
from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.engine.server_fleet import Fleet
from tests.engine.test_context_across_shards import CALL_COUNT, LONG_PROMPT
from tests.models.test_faults import start_process
from tests.operations.helpers import run_plas


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a host serves only its own cell")
def test_long_prompt_runs_on_the_larger_server_of_another_cell(start_cluster, tmp_path):
    def start_role(role, cell, *arguments):
        start_process(fleet, role, "--config", config_path, "--cell", cell, *arguments)

    def count_engines():
        with suppress(httpx.TransportError):
            return http.get("/v1/cluster").json().get("engine_count")

    with PortReservations() as ports, Fleet(start_cluster) as fleet:
        addresses = [f"127.0.0.1:{ports.allocate_port('127.0.0.1')}" for _ in range(5)]
        config_path, cells = tmp_path / "fleet.toml", (addresses[:2], addresses[2:4])
        tables = (f'[[cells]]\nstore="sqlite://{a}"\nschedulers=["{b}"]\n' for a, b in cells)
        config_path.write_text("".join(tables))
        for cell, server in enumerate(fleet.create_servers(2)):
            server.model["max_model_len"] = (32_000, 250_000)[cell]
            store, scheduler = cells[cell]
            start_role("store", cell, "--data-dir", tmp_path / f"store-{cell}", "--listen", store)
            start_role("scheduler", cell, "--listen", scheduler)
            start_role("engine", cell, "--server-url", server.url)
        start_role("gateway", 0, "--listen", addresses[4])
        run_plas("init", "--config", config_path).check_returncode()
        url = f"http://{addresses[4]}"
        body = {"messages": [{"role": "user", "content": LONG_PROMPT}], "max_tokens": 4}
        http = fleet.enter_context(httpx.Client(base_url=url, timeout=TIMEOUT_S, trust_env=False))
        wait_until(lambda: count_engines() == 2)
        paths = (f"/v1/programs/p{index}/calls/c?wait_s=60" for index in range(CALL_COUNT))
        assert {http.put(path, json=body).json().get("status") for path in paths} == {"completed"}
