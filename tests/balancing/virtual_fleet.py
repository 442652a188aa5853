"""A whole fleet on virtual time, whose engine hosts a test starts and observes."""

import asyncio
import random
from collections import Counter
from contextlib import ExitStack, contextmanager
from unittest.mock import Mock, patch

from msgspec.structs import replace

from plas.deploy.data_directory import CONFIG_FILE, CellSize, Identity
from plas.engine.host.group import EngineGroup
from plas.engine.host.server import EngineHost
from plas.protocol.engines import Dispatch
from plas.runtime.config import CellSettings, ClusterConfig
from tests.fault_simulation.fleet.deployment import COMMANDS
from tests.fault_simulation.fleet.environment import patch_environment
from tests.fault_simulation.fleet.event_loop import Process, Simulation
from tests.fault_simulation.fleet.history import Request
from tests.fault_simulation.fleet.http_client import HttpClient
from tests.fault_simulation.fleet.servers import ServerDeployment
from tests.fault_simulation.test_stale_stores import Fleet

TIMEOUT_S = 200.0


class VirtualFleet(ServerDeployment, Fleet):
    """With `has_servers`, each engine is a server of 4 slots behind the adapter."""

    build_arguments = Fleet.build_arguments

    def __init__(self, simulation, directory, cell_count, shard_count, has_servers, **settings):
        self.has_servers, self.run_for = has_servers, simulation.run_for
        self.hosts, self.host_processes = {}, {}
        self.dispatches, self.statuses = [], Counter()
        """`dispatches` has the host's name, the shard and the command of each attempt."""
        sizes = [CellSize("sqlite", shard_count, shard_count, shard_count)] * cell_count
        identity = Identity(cell_count, shard_count, "sqlite", "secret", "", cell_sizes=sizes)
        config = ClusterConfig(
            [CellSettings()],
            shard_count,
            initial_cell_count=cell_count,
            secret="secret",
            **settings,
        )
        super().__init__(simulation, directory, identity, config, 10_000)

    def _start_process(self, name):
        if not name.startswith("engine"):
            super()._start_process(name)

    def start_host(self, name, cell, engine_count=1, *options):
        arguments = [f"--config={self.data_directory / CONFIG_FILE}", f"--cell={cell}", *options]
        arguments += [f"--name={name}", f"--engines={engine_count}", "--server-concurrency=4"]
        for _ in range(engine_count if self.has_servers else 0):
            arguments.append(f"--server-url=http://127.0.0.1:{(port := next(self._server_ports))}")
            Process(self.simulation, f"server-{port}").start(self._run_server(port))
        run, parser = COMMANDS["engine"]
        process = self.host_processes[name] = Process(self.simulation, name)
        with patch("uvloop.run", process.start):
            run(parser.parse_args(arguments))

    def stop_host(self, name):
        self.host_processes[name].kill()

    def list_program_ids(self, shard, count, prefix="p"):
        slot_map, program_ids = self.config.build_initial_map(), []
        for index in range(100_000):
            if slot_map.locate_program("t", f"{prefix}{index}") == shard:
                program_ids.append(f"{prefix}{index}")
            if len(program_ids) == count:
                break
        return program_ids

    def start_calls(self, program_ids, output_tokens=5, prompt="task", call_id="c0", **fields):
        """The task returns the calls. `statuses` counts the replies, rejections included."""
        client = HttpClient(self, "t", random.Random(0))
        send_request = client._send_request

        async def count_status(request):
            self.statuses[(response := await send_request(request)).status] += 1
            return response

        async def run_call(program_id):
            body = {"messages": [{"role": "user", "content": f"{program_id} {prompt}"}]}
            body |= {"max_tokens": output_tokens, "ignore_eos": True, **fields}
            path = f"/v1/programs/{program_id}/calls/{call_id}?wait_s=30"
            while (reply := await client.fetch(Request("PUT", path, {}, body))).status == 202:
                pass
            return reply.body

        async def run_calls():
            return await asyncio.gather(*map(run_call, program_ids))

        client._send_request = count_status
        return Process(self.simulation, "clients").start(run_calls()).main_task

    def wait_for_calls(self, task):
        self.simulation.run_until(task.done, TIMEOUT_S, "the calls did not end")
        assert {call["status"] for call in task.result()} == {"completed"}
        return task.result()

    def fetch_status(self):
        client = HttpClient(self, "t", random.Random(0))
        return self.run_command(client.fetch(Request("GET", "/v1/cluster"))).body

    def count_engines(self):
        return [shard["engine_count"] for shard in self.fetch_status()["shards"]]

    def list_shards(self, host_name):
        """Return the shards that have an engine of the host."""
        return sorted(key for key, group in self.hosts[host_name]._groups.items() if group.engines)

    def list_connected_cells(self, host_name):
        cells = {spec.name: spec.cell for spec in self.plan.processes}
        transports = self.simulation.sockets.transports
        names = {item.peer.process.name for item in transports if item.process.name == host_name}
        return {cells[name] for name in names & cells.keys()}


@contextmanager
def run_virtual_fleet(directory, cell_count, shard_count=1, has_servers=False, seed=0, **settings):
    run_host, handle_command = EngineHost.run, EngineGroup._handle_command

    def record_host(host):
        fleet.hosts[host.name] = host
        return run_host(host)

    def record_dispatch(group, command, now):
        if isinstance(command, Dispatch):
            fleet.dispatches.append((group._host, (group.cell, group.shard), replace(command)))
        handle_command(group, command, now)

    replacements = {
        "plas.bench.standalone.server.KvEventPublisher": lambda: Mock(endpoint="tcp://x:1"),
        "plas.engine.adapter.enrolment.receive_kv_events": lambda *_: asyncio.sleep(0),
        "plas.engine.host.server.EngineHost.run": record_host,
        "plas.engine.host.group.EngineGroup._handle_command": record_dispatch,
    }
    with ExitStack() as stack:
        for target, replacement in replacements.items():
            stack.enter_context(patch(target, replacement))
        stack.enter_context(patch_environment(simulation := Simulation(seed)))
        fleet = VirtualFleet(
            simulation, directory, cell_count, shard_count, has_servers, **settings
        )
        yield fleet
