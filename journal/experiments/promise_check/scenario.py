"""The operator's steps, which run beside the load and the faults."""

import asyncio
import contextlib
import itertools
import json
import random
import shutil
import sys
import time
from pathlib import Path

import aiohttp

from .clients import Clients, map_bounded
from .fleet import MOCK_MODELS, SIMULATED_MODELS, Fleet, wait_until

SILENT_GATEWAY_TIMEOUT_S = 600
CLIENT_COUNT = 110
SURGE_PROGRAM_COUNT = 500
ROLES = ("sch", "gw", "host")


class Scenario:
    def __init__(self, options, history_file, session):
        self.options, self.history_file = options, history_file
        self.random, self.started_at = random.Random(options.seed), time.time()
        self.fleet = Fleet(random.Random(self.random.random()), self.record_event, session)
        self.clients = Clients(
            random.Random(self.random.random()), self.record_event, session, self.fleet
        )
        self.load_tasks = []

    def record_event(self, **event):
        self.history_file.write(json.dumps(event | {"end": time.time()}) + "\n")

    def choose_interruption_s(self, max_s):
        return self.random.choice((None, self.random.uniform(1, max_s)))

    async def read_cluster(self, query=""):
        reply = await self.clients.send_request(
            "operator", "GET", f"/v1/cluster{query}", timeout_s=2
        )
        return reply.get("body", {})

    async def wait_for_engines(self):
        async def has_engines():
            hosts = self.fleet.list_nodes("host")
            count = sum(max(1, host.arguments.count("--server-url")) for host in hosts)
            return (await self.read_cluster()).get("engine_count") == count

        await wait_until(has_engines, 150, "the engines did not serve")

    async def start_fleet(self):
        """With an odd seed, the old release has one model per cell, and needs `plas migrate`."""
        fleet, old_plas = self.fleet, self.options.old_plas
        fleet.plas = old_plas or str(Path(sys.executable).with_name("plas"))
        fleet.is_old_release, fleet.retention_s = bool(old_plas), self.options.retention_s
        if fleet.retention_s:
            self.record_event(kind="retention", retention_s=fleet.retention_s)
        if old_plas and self.options.seed % 2:
            fleet.cell_models = fleet.models = MOCK_MODELS
            self.clients.models.append("small")
        for cell in (0, 0, 1, 1):
            fleet.add_host(cell, fleet.cell_models[cell] or "large")
        fleet.write_config()
        fleet.start_nodes(fleet.nodes)
        if not old_plas:
            await fleet.run_command("init --config fleet.toml")
        await self.wait_for_engines()

    async def run_load(self):
        self.fleet.are_faults_enabled = True
        await asyncio.sleep(self.options.step_s)

    async def upgrade_fleet(self):
        """The fleet stops under load, and the clients retry until the new release serves."""
        fleet = self.fleet
        if not fleet.is_old_release:
            return
        await fleet.disable_faults()
        started_at = time.time()
        await fleet.stop_nodes(fleet.list_nodes(*ROLES), is_graceful=self.random.random() < 0.3)
        stopped_at = time.time()
        await fleet.stop_nodes(fleet.list_nodes("db"), is_graceful=self.random.random() < 0.5)
        fleet.plas, fleet.is_old_release = str(Path(sys.executable).with_name("plas")), False
        fleet.start_nodes(fleet.list_nodes("db"))
        if fleet.cell_models[0]:
            await fleet.run_command("migrate --config fleet.toml", self.choose_interruption_s(20))
        fleet.start_nodes(fleet.list_nodes(*ROLES))
        await self.wait_for_engines()
        await asyncio.gather(*map(fleet.wait_for_store, (0, 1)))
        self.record_event(
            kind="fault",
            node="",
            role="all",
            action="upgrade",
            start=started_at,
            stopped_at=stopped_at,
        )

    async def add_models(self):
        fleet = self.fleet
        models = [model for model in (*MOCK_MODELS, *SIMULATED_MODELS) if model not in fleet.models]
        fleet.models, fleet.has_batch_tenant = (*fleet.models, *models), True
        fleet.write_config()
        for model, cell in itertools.product(models, (0, 1)):
            fleet.start_nodes(fleet.add_host(cell, model))
        await self.wait_for_engines()
        await asyncio.sleep(3)  # Every gateway has read the file.
        self.record_event(kind="batch_tenant")
        self.clients.models += ["large", *models]

    async def retire_cell(self):
        await self.resize_fleet(self.random.choice(((2, 0), (0, 2))))

    async def resize_fleet(self, shard_counts=None):
        fleet = self.fleet
        fleet.are_faults_enabled, fleet.alias_model = True, self.random.choice(MOCK_MODELS)
        choices = [c for c in itertools.product((1, 2, 3), repeat=2) if c != fleet.shard_counts]
        fleet.shard_counts = shard_counts or self.random.choice(choices)
        fleet.write_config()
        started_at = time.time()
        await fleet.run_command("resize --config fleet.toml", self.choose_interruption_s(10), 5)
        self.record_event(kind="resize", shard_counts=fleet.shard_counts, start=started_at)

    async def start_surge(self):
        tenants = self.random.choices("abd", k=SURGE_PROGRAM_COUNT)
        self.load_tasks += [asyncio.create_task(self.clients.run_program(t)) for t in tenants]
        self.record_event(kind="surge")

    async def back_up_cell(self, cell):
        """Return the time at which the backup began."""
        while True:
            member = self.random.choice(self.fleet.list_nodes("db", cell=cell))
            shutil.rmtree(f"backup{cell}", ignore_errors=True)
            options = f"--cell {cell} --config fleet.toml --backup-to backup{cell}"
            with contextlib.suppress(RuntimeError):
                return await self.fleet.run_command(f"{member.arguments} {options}")

    async def recover_cell(self):
        cell = self.random.randrange(2)
        await self.restore_cells([cell], await self.back_up_cell(cell))

    async def recover_fleet(self):
        """Back up both cells during a resize."""
        resize = asyncio.create_task(self.resize_fleet())
        await asyncio.sleep(self.random.uniform(3, 25))
        times = [await self.back_up_cell(cell) for cell in (0, 1)]
        for cell in itertools.cycle((0, 1)):
            with contextlib.suppress(RuntimeError):
                await self.fleet.run_command(
                    "store --config fleet.toml --check-backups backup0 backup1"
                )
                break
            times[cell] = await self.back_up_cell(cell)
        resize.cancel()
        await self.restore_cells([0, 1], min(times))

    async def restore_cells(self, cells, backup_at):
        """A program that answers while those cells are stopped must lose nothing."""
        fleet, clients = self.fleet, self.clients
        nodes = [node for cell in cells for node in fleet.list_nodes("db", "sch", cell=cell)]
        await asyncio.sleep(5)
        await fleet.disable_faults()
        stopping_at = time.time()
        await fleet.stop_nodes(nodes, is_graceful=False)
        stopped_at, intact_programs = time.time(), []

        async def probe_program(item):
            (tenant, program), (_, headers) = item
            path = f"/v1/programs/{program}"
            reply = await clients.send_request(tenant, "GET", path, None, headers, 2, is_probe=True)
            if reply["status"] in (200, 410):
                intact_programs.append((tenant, program))

        recent = [item for item in clients.programs.items() if item[1][0] > backup_at - 10]
        await map_bounded(probe_program, recent * (len(cells) == 1), 200)
        for cell in cells:
            for member in (members := fleet.list_nodes("db", cell=cell)):
                for path in Path().glob(f"{member.name}*/"):  # An old disk too.
                    shutil.rmtree(path)
            directory = self.random.choice(members).name
            await fleet.run_command(f"restore backup{cell} --data-dir {directory}")
        fleet.start_nodes(nodes)
        command = "recover --config fleet.toml --accept-loss"
        await fleet.run_command(command, self.choose_interruption_s(15), 2)
        await asyncio.gather(*map(fleet.wait_for_store, cells))
        self.record_event(
            kind="fault",
            node="",
            role="all",
            action="restore",
            cell=cells,
            start=stopping_at,
            backup_at=backup_at,
            stopped_at=stopped_at,
            intact_programs=intact_programs,
        )

    async def monitor_fleet(self):
        while True:
            await self.clients.send_request("operator", "GET", "/v1/usage", timeout_s=2)
            await self.read_cluster("?prompt_tokens=40000")
            await asyncio.sleep(1)

    async def read_results(self):
        clients = self.clients
        clients.is_stopping = True
        await self.fleet.disable_faults()
        done, pending = await asyncio.wait(self.load_tasks, timeout=120)
        for task in done:
            task.result()
        for task in pending:
            task.cancel()
        # After a restore, a repeat can start a call.
        entries = clients.repeatable_requests
        await map_bounded(
            clients.repeat_request, self.random.sample(entries, min(2500, len(entries)))
        )

        async def is_idle():
            cluster = await self.read_cluster()
            return cluster.get("waiting_call_count") == cluster.get("running_call_count") == 0

        # Only a call without an ID whose request is gone can wait for longer, and it does no work.
        work_deadline = time.time() + 90
        try:
            await wait_until(is_idle, 90 + SILENT_GATEWAY_TIMEOUT_S, "the calls did not end")
        except TimeoutError:
            pending.add(None)
        self.record_event(kind="drain", pending_count=len(pending), work_deadline=work_deadline)
        keys = set(clients.programs)
        for path in Path("ledger").iterdir():
            lines = map(json.loads, path.read_text().split("\n")[:-1])
            keys.update((line["tenant"], line["program_id"]) for line in lines)
        await map_bounded(clients.read_program, keys)
        await clients.retry_request("operator", "GET", "/v1/usage", is_final=True)

    async def run_steps(self):
        fleet = self.fleet
        await self.start_fleet()
        self.load_tasks = [
            asyncio.create_task(self.clients.run_client()) for _ in range(CLIENT_COUNT)
        ]
        jobs = [self.monitor_fleet(), fleet.restart_exited_nodes()]
        jobs += [fleet.run_faults(text.split(",")) for text in self.options.fault_targets]
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(job) for job in jobs]
            for name in (*self.options.steps.split(","), "read_results"):
                print(f"{time.time() - self.started_at:4.0f} s: {name}", flush=True)
                await getattr(self, name)()
            for task in tasks:
                task.cancel()


async def record_history(options):
    connector = aiohttp.TCPConnector(limit=0)
    async with aiohttp.ClientSession(connector=connector, read_bufsize=1 << 20) as session:
        with open("history.jsonl", "w", buffering=1) as history_file:
            await Scenario(options, history_file, session).run_steps()
