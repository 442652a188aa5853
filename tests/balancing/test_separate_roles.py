"""Servers serve every cell of a fleet whose roles are started one by one."""

import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from itertools import count, islice

import httpx
import pytest

from plas.protocol.routing import locate_program
from plas.runtime.ports import PortReservations
from tests.engine.helpers import TIMEOUT_S, wait_until
from tests.engine.mock_server import run_mock_server
from tests.operations.helpers import PLAS, run_plas

LONG_PROMPT = "x" * 120_000
"""By its estimate, it fits the smaller server, which counts one token per byte."""


class Fleet(ExitStack):
    def __init__(self, directory, cell_count):
        super().__init__()
        self._cell_count, self._config_path = cell_count, directory / "fleet.toml"
        self._directory, self._program_numbers = directory, count()

    def start(self):
        ports = self.enter_context(PortReservations())
        addresses = (f"127.0.0.1:{ports.allocate_port('127.0.0.1')}" for _ in count())
        cells = [(next(addresses), next(addresses)) for _ in range(self._cell_count)]
        tables = (f'[[cells]]\nstore="sqlite://{a}"\nschedulers=["{b}"]\n' for a, b in cells)
        self._config_path.write_text("".join(tables))
        self.stores = []
        for cell, (store, scheduler) in enumerate(cells):
            options = "--data-dir", self._directory / f"store-{cell}", "--listen", store
            self.stores.append(self._start_role("store", cell, *options))
            self._start_role("scheduler", cell, "--listen", scheduler)
        self._start_role("gateway", 0, "--listen", address := next(addresses))
        run_plas("init", "--config", self._config_path).check_returncode()
        client = httpx.Client(base_url=f"http://{address}", timeout=TIMEOUT_S, trust_env=False)
        self.http = self.enter_context(client)

    def start_server(self, cell, context_tokens=100_000):
        """Return a new server of two slots, and the process of its host."""
        server = self.enter_context(run_mock_server())
        server.model["max_model_len"] = context_tokens
        options = "--name", f"host-{cell}", "--server-url", server.url, "--server-concurrency", 2
        return server, self._start_role("engine", cell, *options)

    def wait_for_engines(self, engine_count):
        def is_ready():
            with suppress(httpx.TransportError):
                status = self.http.get("/v1/cluster").json()
                return status.get("engine_count") == engine_count and (
                    not status["unavailable_shard_count"]
                )

        wait_until(is_ready)

    def list_new_programs(self, cell, program_count):
        program_ids = (f"p{number}" for number in self._program_numbers)
        own_ids = (
            p for p in program_ids if locate_program("default", p, self._cell_count, 1)[0] == cell
        )
        return list(islice(own_ids, program_count))

    def run_call(self, program_id, prompt="task", wait_s=100):
        """Return the status of the call, or else that of the response."""
        body = {"messages": [{"role": "user", "content": prompt}], "max_tokens": 4}
        response = self.http.put(f"/v1/programs/{program_id}/calls/c?wait_s={wait_s}", json=body)
        return response.json().get("status", response.status_code)

    def _start_role(self, role, cell, *arguments):
        arguments = role, "--config", self._config_path, "--cell", cell, *arguments
        process = self.enter_context(subprocess.Popen([*PLAS, *map(str, arguments)]))
        self.callback(process.kill)
        return process


@pytest.fixture
def start_fleet(tmp_path):
    def start(cell_count):
        fleet = stack.enter_context(Fleet(tmp_path, cell_count))
        fleet.start()
        return fleet

    with ExitStack() as stack:
        yield start


def test_model_with_one_server_works_in_four_cells(start_fleet):
    fleet = start_fleet(4)
    server, _ = fleet.start_server(2)
    fleet.wait_for_engines(1)
    program_ids = [item for cell in range(4) for item in fleet.list_new_programs(cell, 4)]
    with ThreadPoolExecutor(len(program_ids)) as pool:
        assert set(pool.map(fleet.run_call, program_ids)) == {"completed"}
    assert len(server.requests) == len(program_ids)
    assert [model["id"] for model in fleet.http.get("/v1/models").json()["data"]] == ["mock"]


def test_no_program_is_rejected_when_one_of_four_cells_loses_its_engines(start_fleet):
    def has_lost_host():
        statuses.append(fleet.run_call(program_id := fleet.list_new_programs(3, 1)[0], wait_s=0))
        program_ids.append(program_id)
        status = fleet.http.get("/v1/cluster").json()
        return status["missing_engine_count"] == 1 and not status["unavailable_shard_count"]

    fleet, statuses, program_ids = start_fleet(4), [], []
    *_, (_, host) = [fleet.start_server(cell) for cell in range(4)]
    fleet.wait_for_engines(4)
    host.kill()
    wait_until(has_lost_host)
    assert 429 not in statuses
    assert set(map(fleet.run_call, program_ids + fleet.list_new_programs(3, 8))) == {"completed"}


def test_prompt_runs_if_any_server_of_its_model_holds_it(start_fleet):
    fleet = start_fleet(2)
    small, _ = fleet.start_server(0, 32_000)
    fleet.start_server(1, 250_000)
    fleet.wait_for_engines(2)
    for cell in (0, 1):
        for program_id in fleet.list_new_programs(cell, 4):
            assert fleet.run_call(program_id, LONG_PROMPT) == "completed"
        assert fleet.run_call(fleet.list_new_programs(cell, 1)[0], 4 * LONG_PROMPT) == "failed"
    assert small.requests


def test_backlog_after_an_outage_uses_the_spare_servers_of_other_cells(start_fleet):
    fleet = start_fleet(3)
    servers = [fleet.start_server(cell)[0] for cell in range(3)]
    fleet.wait_for_engines(3)
    for server in servers:
        server.token_limit = 1
    program_ids = fleet.list_new_programs(0, 24)
    fleet.stores[0].send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor(len(program_ids)) as pool:
        try:
            statuses = pool.map(fleet.run_call, program_ids)
            wait_until(lambda: fleet.http.get("/v1/cluster").json()["unavailable_shard_count"])
            fleet.stores[0].send_signal(signal.SIGCONT)
            wait_until(lambda: all(server.open_request_count >= 2 for server in servers))
        finally:
            for server in servers:
                server.token_limit = None
        assert set(statuses) == {"completed"}
