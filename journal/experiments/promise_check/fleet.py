"""Two cells of separately started roles, with a network namespace per node, and their faults."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil

MOCK_PATH = Path(__file__).with_name("mock_server.py")
MOCK_MODELS = ("large", "small")
SIMULATED_MODELS = ("stock", "builtin")
SLOT_COUNT = 24
PROCESS_FAULTS = ("kill", "kill", "terminate", "pause", "pause")
NETWORK_FAULTS = ("isolate", "isolate", "partial", "oneway", "reset")
FAULT_DURATIONS_S = (0.1, 1.2, 3.2, 4.5, 7, 11, 11, 35)


def run_shell(command, **options):
    subprocess.run(command, shell=True, check=True, text=True, **options)


async def wait_until(predicate, timeout_s, description):
    deadline = time.monotonic() + timeout_s
    while not (await result if asyncio.iscoroutine(result := predicate()) else result):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} within {timeout_s} s")
        await asyncio.sleep(0.2)


class Node:
    def __init__(self, fleet, role, cell, index, namespace_of=None):
        self.fleet, self.role, self.cell, self.name = fleet, role, cell, f"{role}{cell}{index}"
        self.arguments, self.process, self.is_faulty, self.host = "", None, False, None
        fleet.nodes.append(self)
        if namespace_of:
            self.address, self.prefix = namespace_of.address, namespace_of.prefix
            return
        holder = subprocess.Popen(["unshare", "--net", "sleep", "3600"])
        while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        self.address, self.prefix = (
            f"198.18.0.{len(fleet.nodes) + 9}",
            f"nsenter -t {holder.pid} -n",
        )
        run_shell(
            f"ip link add v{self.name} type veth peer name eth0 netns {holder.pid} && "
            f"ip link set v{self.name} master br0 up && {self.prefix} sh -c "
            f"'ip link set lo up; ip addr add {self.address}/24 dev eth0; ip link set eth0 up'"
        )

    def start(self):
        """Each start has its own monotonic clock, as after a reboot."""
        command = f"{self.fleet.plas} {self.arguments}"
        if self.role == "mock":
            command = f"{sys.executable} {MOCK_PATH} {self.arguments}"
        elif self.role != "standalone":
            command += f" --cell {self.cell} --config fleet.toml"
        if self.role == "db" and not self.fleet.is_old_release:
            command += f" --readiness-listen {self.address}:7001"
        clock = f"unshare --time --monotonic {self.fleet.random.randrange(10**7)}"
        with open(f"{self.name}.log", "a") as log_file:
            self.process = subprocess.Popen(
                f"{self.prefix} {clock} {command}".split(),
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )

    def list_processes(self):
        with contextlib.suppress(psutil.NoSuchProcess):
            if self.process.poll() is None:
                root = psutil.Process(self.process.pid)
                return [root, *root.children(recursive=True)]
        return []

    def send_signal(self, number):
        for process in self.list_processes():
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(number)

    async def stop(self, is_graceful):
        self.process.terminate() if is_graceful else self.send_signal(signal.SIGKILL)
        await wait_until(lambda: self.process.poll() is not None, 150, f"{self.name} did not exit")
        if is_graceful and self.process.returncode not in (0, -signal.SIGTERM):
            self.fleet.record_event(kind="exit", node=self.name, code=self.process.returncode)

    def is_primary(self):
        with contextlib.suppress(psutil.Error):
            return any("walwriter" in " ".join(item.cmdline()) for item in self.list_processes())

    def filter_packets(self, peers, directions=("input", "output"), verdict="drop"):
        addresses = ",".join({peer.address for peer in peers} - {self.address})
        chains = "".join(
            f"chain {hook} {{ type filter hook {hook} priority 0; "
            f"ip {'s' if hook == 'input' else 'd'}addr {{ {addresses} }} {verdict}; }}\n"
            for hook in directions
        )
        run_shell(f"{self.prefix} nft -f -", input=f"table ip fault {{\n{chains}}}\n")

    def remove_filter(self):
        run_shell(f"{self.prefix} nft delete table ip fault")


class Fleet:
    def __init__(self, random, record_event, session):
        self.random, self.record_event, self.session = random, record_event, session
        self.retention_s = None
        self.nodes, self.plas, self.is_old_release = [], None, False
        self.cell_models, self.shard_counts, self.alias_model = (None, None), (2, 2), "large"
        self.models, self.are_faults_enabled, self.has_batch_tenant = ("large",), False, False
        run_shell(
            "ip link set lo up && ip link add br0 type bridge && "
            "ip addr add 198.18.0.1/24 dev br0 && ip link set br0 up"
        )
        for cell in (0, 1):
            for role, count in (("db", 3), ("sch", 2), ("gw", 2 - cell)):
                for index in range(count):
                    node = Node(self, role, cell, index)
                    node.arguments = {
                        "db": f"store --data-dir {node.name} --member {node.name}",
                        "sch": f"scheduler --listen {node.address}:7100",
                        "gw": f"gateway --listen {node.address}:8000",
                    }[role]

    def list_nodes(self, *roles, cell=None):
        return [node for node in self.nodes if node.role in roles and cell in (None, node.cell)]

    def add_host(self, cell, model):
        """Return the new nodes: an engine host and its servers."""
        first_index = len(self.nodes)
        host = Node(self, "host", cell, len(self.list_nodes("host")))
        host.arguments = f"engine --name {host.name} --ledger-dir ledger --drain-timeout-s 10"
        host.arguments += f" --server-model {model}"
        if model == "builtin":
            host.arguments += " --engines 1"
        elif model == "stock":  # A standalone server listens only on loopback.
            server = Node(self, "standalone", cell, host.name[-1], namespace_of=host)
            server.arguments = "engine --standalone 127.0.0.1:9000 --server-model stock"
            host.arguments += " --server-url http://127.0.0.1:9000"
            server.host = host
        else:
            for kind in ("vllm", "generic")[: 2 if model == "large" else 1]:
                server = Node(self, "mock", cell, len(self.list_nodes("mock")))
                server.arguments = f"{server.address} {server.name} {model} {kind} {SLOT_COUNT + 8}"
                host.arguments += f" --server-url http://{server.address}:9000"
                server.host = host
            host.arguments += f" --server-concurrency {SLOT_COUNT}"
        for node in self.nodes[first_index + 1 :]:
            self.record_event(kind="server", node=node.name, host=host.name)
        return self.nodes[first_index:]

    def write_config(self):
        text = f'secret = "{"ab" * 32}"\nshard_count = 2\n'
        text += f"retention_s = {self.retention_s}\n" * bool(self.retention_s)
        for cell, model in enumerate(self.cell_models):
            schedulers = [f"{node.address}:7100" for node in self.list_nodes("sch", cell=cell)]
            text += f'[[cells]]\nstore = "postgres"\nshard_count = {self.shard_counts[cell]}\n'
            text += f"schedulers = {json.dumps(schedulers)}\n" + f'model = "{model}"\n' * bool(
                model
            )
            for node in self.list_nodes("db", cell=cell):
                text += f'[[cells.store_members]]\nname = "{node.name}"\nhost = "{node.address}"\n'
        for model in self.models:
            text += f"[models.{model}]\n" + 'aliases = ["alias"]\n' * (model == self.alias_model)
        text += (
            '[postgres_parameters]\nshared_buffers = "64MB"\n'
            "[policy]\nidle_timeout_s = 8\npromotion_threshold_s = 20\n"
            "[limits]\nconcurrent_calls_per_program = 4\nactive_programs_per_engine = 96\n"
            '[auth]\noperator_keys = ["key-operator"]\n'
            'api_keys = {key-a = "a", key-b = "b", key-c = "c", key-d = "d"}\n'
            "[tenants.c]\nconcurrent_programs = 8\n"
        )
        text += '[tenants.d]\nservice_class = "batch"\n' * self.has_batch_tenant
        Path("fleet.new").write_text(text)
        Path("fleet.new").rename("fleet.toml")

    async def run_command(self, arguments, interrupt_after_s=None, attempt_count=1):
        """Kill the first run after `interrupt_after_s`, and repeat the command if it fails."""
        for timeout_s in [interrupt_after_s] * bool(interrupt_after_s) + [200] * attempt_count:
            started_at = time.time()
            with open("commands.log", "a") as log_file:
                print(f"{started_at:.1f} $ plas {arguments}", file=log_file, flush=True)
                process = await asyncio.create_subprocess_exec(
                    self.plas, *arguments.split(), stdout=log_file, stderr=log_file
                )
            try:
                await asyncio.wait_for(process.wait(), timeout_s)
            except TimeoutError:
                pass
            finally:
                with contextlib.suppress(ProcessLookupError):
                    process.kill()
            code = await process.wait()
            self.record_event(kind="command", arguments=arguments, code=code, start=started_at)
            if code == 0:
                return started_at
        raise RuntimeError(f"`plas {arguments}` failed; see commands.log")

    async def is_store_ready(self, cell):
        with contextlib.suppress(OSError, TimeoutError):
            for node in self.list_nodes("db", cell=cell):
                url = f"http://{node.address}:7001/ready"
                async with asyncio.timeout(2), self.session.get(url) as response:
                    if response.status != 200:
                        return False
            return True

    async def wait_for_store(self, cell):
        await wait_until(lambda: self.is_store_ready(cell), 180, f"store {cell} was not ready")

    async def inject_fault(self, node, action, duration_s, group):
        """`group` has the nodes that share the fault, and still reach each other."""
        started_at, peers = time.time(), [peer for peer in self.nodes if peer not in group]
        is_primary = node.role == "db" and node.is_primary()
        if action in ("kill", "terminate", "empty-disk", "old-disk"):
            await node.stop(is_graceful=action == "terminate")
            await asyncio.sleep(duration_s / 2)
            if node.role == "db":
                action = await asyncio.to_thread(self.change_disk, node, action)
            node.start()
            await asyncio.sleep(3)
        elif action == "pause":
            node.send_signal(signal.SIGSTOP)
            await asyncio.sleep(duration_s)
            node.send_signal(signal.SIGCONT)
        else:
            if action == "partial":
                node.filter_packets(peers := self.random.sample(peers, len(peers) // 2))
            elif action == "isolate":
                node.filter_packets(peers)
            else:
                verdict = "drop" if action == "oneway" else "meta l4proto tcp reject with tcp reset"
                node.filter_packets(peers, [self.random.choice(("input", "output"))], verdict)
            await asyncio.sleep(0.4 if action == "reset" else duration_s)
            node.remove_filter()
        self.record_event(
            kind="fault",
            node=node.name,
            role=node.role,
            cell=node.cell,
            action=action,
            start=started_at,
            is_primary=is_primary,
            group_size=len(group),
            peers=[peer.name for peer in peers],
        )
        if node.role == "db":
            await asyncio.sleep(3)
            await self.wait_for_store(node.cell)

    def change_disk(self, node, action):
        """Return the action that was possible. A stop saves the disk for a later `old-disk`."""
        directory, old_directory = Path(node.name), Path(f"{node.name}.old")
        if action == "old-disk" and old_directory.exists():
            shutil.rmtree(directory)
            old_directory.rename(directory)
        elif action in ("old-disk", "empty-disk"):
            if old_directory.exists():
                shutil.rmtree(directory)
            else:
                directory.rename(old_directory)
            return "empty-disk"
        elif not old_directory.exists():
            run_shell(f"cp -a {directory} {old_directory}")
        return action

    def choose_fault(self, targets):
        """Return the nodes and the action. Only a `cell` fault hits two members of a store."""
        random = self.random
        role, cell = random.choice(targets), random.randrange(2)
        members = self.list_nodes("db", cell=cell)
        if self.is_old_release or any(node.is_faulty for node in members):
            members = []
        member = max(members, key=lambda m: m.is_primary() * 0.5 + random.random(), default=None)
        action = random.choice(PROCESS_FAULTS + NETWORK_FAULTS)
        if role == "db":
            if member and random.random() < 0.5:
                has_old_disk = Path(f"{member.name}.old").exists()
                action = "old-disk" if has_old_disk else "empty-disk"
            return [member] * bool(member), action
        if role == "cell":
            nodes = members + self.list_nodes("sch", *random.choice(([], ["gw"])), cell=cell)
            return nodes * bool(members), random.choice(("kill", "isolate", "pause"))
        if role == "zone":
            nodes = [random.choice(self.list_nodes(r, cell=cell)) for r in ("sch", "gw", "host")]
            nodes += [node for node in self.nodes if node.host is nodes[-1] and node.role == "mock"]
            return nodes + [member] * bool(member), random.choice(("kill", "isolate", "pause"))
        nodes = self.list_nodes(role, cell=cell)
        if role == "mock" and action in PROCESS_FAULTS:
            nodes += self.list_nodes("standalone", cell=cell)
        return nodes if role == "sch" and random.random() < 0.15 else [random.choice(nodes)], action

    async def run_faults(self, targets):
        while True:
            await asyncio.sleep(self.random.uniform(0.5, 5))
            nodes, action = self.choose_fault(targets) if self.are_faults_enabled else ([], None)
            if any(node.is_faulty for node in nodes):
                continue
            duration_s = self.random.choice(FAULT_DURATIONS_S)
            for node in nodes:
                node.is_faulty = True
            await asyncio.gather(*(self.inject_fault(n, action, duration_s, nodes) for n in nodes))
            for node in nodes:
                node.is_faulty = False

    async def disable_faults(self):
        self.are_faults_enabled = False
        await wait_until(lambda: not any(n.is_faulty for n in self.nodes), 240, "no fault's end")

    async def restart_exited_nodes(self):
        while True:
            for node in self.nodes:
                if node.process and not node.is_faulty and node.process.poll() is not None:
                    self.record_event(kind="exit", node=node.name, code=node.process.returncode)
                    node.start()
            await asyncio.sleep(0.5)

    async def stop_nodes(self, nodes, is_graceful):
        for node in nodes:
            node.is_faulty = True
        await asyncio.gather(*(node.stop(is_graceful) for node in nodes))

    def start_nodes(self, nodes):
        for node in nodes:
            node.start()
            node.is_faulty = False
