"""Run one group of events on one fleet, with a network namespace per node.

Usage: unshare --net python fleet.py OUTPUT_DIRECTORY plas|stateless LOAD EVENT...
"""

import contextlib
import ctypes
import json
import os
import re
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

import psutil

RIG_DIRECTORY, BIN_DIRECTORY = (
    Path(__file__).absolute().parent,
    Path(sys.executable).parent,
)
OUTPUT_DIRECTORY, SYSTEM, LOAD, EVENTS = (
    Path(sys.argv[1]).absolute(),
    sys.argv[2],
    float(sys.argv[3]),
    sys.argv[4:],
)
CELL_COUNT = (
    2 if any(event.startswith("cell") for event in EVENTS) else int(os.environ.get("CELL_COUNT", 1))
)
SHARD_COUNT, ZONE_FAULT_S = (
    int(os.environ.get("SHARD_COUNT", 1)),
    int(os.environ.get("ZONE_FAULT_S", 60)),
)
ZONE_COUNT, SERVER_COUNT, SLOT_COUNT, WORKER_COUNT = (
    3,
    int(os.environ.get("SERVER_COUNT", 6)),
    int(os.environ.get("SLOT_COUNT", 40)),
    2,
)
PROGRAM_SLOT_S = 5 * 6.05  # The mean turn count times the mean duration of a call in agents.py.
FAULT_DURATION_S, RECOVERY_TIMEOUT_S = 20, 240
PROXY_URL = "http://10.91.0.1:8080"
DROP_RULES = """table ip fault {
chain i { type filter hook input priority 0; iifname "eth0" ip saddr != { ADDRESSES } drop; }
chain o { type filter hook postrouting priority 0; oifname "eth0" ip daddr != { ADDRESSES } drop; }
}
"""
nodes = []


def run_shell(command, **options):
    subprocess.run(command, shell=True, check=True, text=True, **options)


def wait_until(predicate, timeout_s):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.25)
    return True


class Node:
    def __init__(self, role, cell, zone, index=None):
        self.role, self.cell, self.zone = role, cell, zone
        self.name, self.number = f"{role}{cell}{zone if index is None else index}", len(nodes) + 10
        self.address, self.prefix = f"10.91.0.{self.number}", ""
        if role != "proxy":
            self.create_namespace()
        nodes.append(self)

    def create_namespace(self):
        self.holder = subprocess.Popen(["unshare", "--net", "sleep", "7200"])
        while os.readlink(f"/proc/{self.holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        self.prefix = f"nsenter -t {self.holder.pid} -n"
        run_shell(
            f"ip link add v{self.number} type veth peer name eth0 netns {self.holder.pid} && "
            f"ip link set v{self.number} master br0 up && "
            f"{self.prefix} sh -c 'ip link set lo up; "
            f"ip link set eth0 address 02:00:00:00:00:{self.number:02x}; "
            f"ip addr add {self.address}/24 dev eth0; ip link set eth0 up'"
        )

    def start_process(self, command=None):
        self.command = command or self.command
        with open(f"{self.name}.log", "a") as log_file:
            self.process = subprocess.Popen(
                f"{self.prefix} {self.command}".split(), stdout=log_file, stderr=log_file
            )

    def send_signal(self, signal_number):
        """Signal the process and its descendants."""
        with contextlib.suppress(psutil.NoSuchProcess):
            root = psutil.Process(self.process.pid)
            for process in (root, *root.children(recursive=True)):
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.send_signal(signal_number)

    def inject_fault(self, action, targets):
        if action in ("partition", "loss"):  # The targets of a partition still reach each other.
            addresses = ", ".join(
                node.address for node in (targets if action == "partition" else [self])
            )
            run_shell(f"{self.prefix} nft -f -", input=DROP_RULES.replace("ADDRESSES", addresses))
        if action in ("kill", "loss"):
            self.send_signal(signal.SIGKILL)
        if action == "pause":
            self.send_signal(signal.SIGSTOP)

    def remove_fault(self, action):
        if action == "partition":
            run_shell(f"{self.prefix} nft delete table ip fault")
        if action == "loss":  # A rebooted machine has none of its former sockets.
            run_shell(f"ip link delete v{self.number}")
            self.holder.kill()
            self.create_namespace()
        if action in ("kill", "loss"):
            self.process.wait()
            self.start_process()
        if action == "pause":
            self.send_signal(signal.SIGCONT)


def list_nodes(*roles, cell=None):
    return [
        node for role in roles for node in nodes if node.role == role and cell in (None, node.cell)
    ]


def start_nginx(node, listen_address, upstream_addresses):
    """Start nginx with deploy/nginx.conf of the checkout, without TLS."""
    checkouts = (Path(os.environ.get("PLAS_SOURCE_DIRECTORY", ".")), *BIN_DIRECTORY.parents)
    text = next(
        path for checkout in checkouts if (path := checkout / "deploy/nginx.conf").is_file()
    ).read_text()
    text = re.sub(
        r"server 127.0.0.1:8000 (.*)",
        lambda match: " ".join(f"server {address} {match[1]}" for address in upstream_addresses),
        text,
    )
    text = re.sub(r"\n *ssl_certificate.*", "", text).replace(
        "listen 443 ssl", f"listen {listen_address} backlog=4096"
    )
    directory = OUTPUT_DIRECTORY / node.name
    directory.mkdir()
    paths = "".join(
        f"{kind}_temp_path {directory}/{kind};\n"
        for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    (directory / "nginx.conf").write_text(
        f"daemon off; user root; pid {directory}/pid; error_log stderr error; "
        "worker_rlimit_nofile 16384;\n"
        f"events {{ worker_connections 16384; }}\nhttp {{\naccess_log off;\n{paths}{text}\n}}\n"
    )
    node.start_process(f"nginx -e stderr -c {directory}/nginx.conf")


def start_haproxy(node, listen_address, upstream_addresses):
    """Start HAProxy with deploy/haproxy.cfg of the checkout, without TLS."""
    text = next(
        path
        for checkout in BIN_DIRECTORY.parents
        if (path := checkout / "deploy/haproxy.cfg").is_file()
    ).read_text()
    text = re.sub(r"\n *(user|group) haproxy", "", text).replace("maxconn 30000", "maxconn 4000")
    text = re.sub(r"bind :443 .*", f"bind {listen_address}", text)

    def repeat_lines(match):
        return "".join(
            match[0].replace("gateway-1", f"gateway-{index}").replace("127.0.0.1:8000", address)
            for index, address in enumerate(upstream_addresses, 1)
        )

    text = re.sub(r"    server gateway-1 .*\n.*\n|listen gateway-1\n.*\n.*\n", repeat_lines, text)
    Path("haproxy.cfg").write_text(text)
    node.start_process("haproxy -db -f haproxy.cfg")


def write_config():
    text = f'secret = "{"ab" * 32}"\nshard_count = {SHARD_COUNT}\n'
    for cell in range(CELL_COUNT):
        schedulers = [f"{node.address}:7100" for node in list_nodes("scheduler", cell=cell)]
        gateways = [f"http://{node.address}:8000" for node in list_nodes("gateway", cell=cell)]
        text += f'[[cells]]\nstore = "postgres"\nschedulers = {json.dumps(schedulers)}\n'
        text += f"gateways = {json.dumps(gateways)}\n"
        text += "".join(
            f'[[cells.store_members]]\nname = "{node.name}"\nhost = "{node.address}"\n'
            for node in list_nodes("store", cell=cell)
        )
    Path("fleet.toml").write_text(
        text + '[auth]\noperator_keys = ["operator-key"]\napi_keys = {tenant-key = "acme"}\n'
    )


def start_fleet():
    run_shell(
        "ip link set lo up && ip link add br0 address 02:00:00:00:00:01 type bridge && "
        "ip addr add 10.91.0.1/24 dev br0 && ip link set br0 up"
    )
    for cell in range(CELL_COUNT):
        for role in ("store", "scheduler", "gateway", "host") if SYSTEM == "plas" else ("gateway",):
            for zone in range(ZONE_COUNT):
                Node(role, cell, zone)
        for index in range(SERVER_COUNT // CELL_COUNT):
            node = Node("server", cell, index % ZONE_COUNT, index)
            node.start_process(
                f"{sys.executable} -B {RIG_DIRECTORY}/mock_server.py "
                f"{node.address} {node.name} {SLOT_COUNT}"
            )
    if SYSTEM == "plas":
        write_config()
        for node in list_nodes("store", "scheduler", "gateway", "host"):
            urls = " ".join(
                f"--server-url http://{server.address}:9000"
                for server in list_nodes("server", cell=node.cell)
                if server.zone == node.zone
            )
            arguments = {
                "store": f"store --data-dir {node.name} --member {node.name}",
                "scheduler": f"scheduler --listen {node.address}:7100",
                "gateway": f"gateway --listen {node.address}:8000",
                "host": f"engine --name {node.name} {urls} --server-concurrency {SLOT_COUNT}",
            }[node.role]
            node.start_process(
                f"{BIN_DIRECTORY}/plas {arguments} --cell {node.cell} --config fleet.toml"
            )
        run_shell(f"{BIN_DIRECTORY}/plas init --config fleet.toml > init.log 2>&1")
    else:
        for node in list_nodes("gateway"):
            start_nginx(
                node,
                f"{node.address}:8000",
                [f"{server.address}:9000" for server in list_nodes("server")],
            )
    (
        start_haproxy
        if os.environ.get("PROXY", "haproxy") == "haproxy" and SYSTEM == "plas"
        else start_nginx
    )(
        Node("proxy", 0, None, 0),
        PROXY_URL.removeprefix("http://"),
        [f"{node.address}:8000" for node in list_nodes("gateway")],
    )


def get_json(url):
    request = urllib.request.Request(url, headers={"Authorization": "Bearer operator-key"})
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            request, timeout=3
        ) as response:
            return json.load(response)
    except (OSError, ValueError):
        return {}


def is_fleet_ready():
    if not all(get_json(f"http://{node.address}:9000/v1/models") for node in list_nodes("server")):
        return False
    if SYSTEM != "plas":
        return all(
            get_json(f"http://{node.address}:8000/v1/models") for node in list_nodes("gateway")
        )
    url = f"http://{list_nodes('gateway')[-1].address}:8000"
    if get_json(f"{url}/v1/cluster").get("engine_count") != SERVER_COUNT:
        return False
    command = (BIN_DIRECTORY / "plas", "status", "--url", url, "--api-key", "operator-key")
    return subprocess.run(command, capture_output=True).returncode == 0


def is_backlog_drained(earliest_progress_at):
    """Ignore the calls whose last progress precedes `earliest_progress_at`."""
    times = [value for path in Path().glob("*.open.json") for value in json.loads(path.read_text())]
    times = [value for value in times if value > earliest_progress_at]
    return (
        len(times) < (LOAD + 0.15) * SERVER_COUNT * SLOT_COUNT
        and min(times, default=0) > time.time() - 2.5
    )


def find_primary(cell=0):
    for node in list_nodes("store", cell=cell):
        for process in psutil.Process(node.process.pid).children(recursive=True):
            with contextlib.suppress(psutil.Error):
                if "walwriter" in " ".join(process.cmdline()):
                    return node
    raise RuntimeError("no store member of cell 0 is the primary")


def find_owner(cell=0):
    owner = get_json(f"http://{list_nodes('gateway')[-1].address}:8000/v1/cluster")["shards"][
        cell * SHARD_COUNT
    ]["owner"]
    return next(node for node in list_nodes("scheduler") if owner.startswith(f"{node.address}:"))


def hold_fault(targets, action, duration_s):
    for node in targets:
        node.inject_fault(action, targets)
    time.sleep(duration_s)
    for node in targets:
        node.remove_fault(action)


def restart_nodes():
    """Restart one process at a time, and wait for `plas status` as docs/production.md says."""
    for node in list_nodes("store", "scheduler", "gateway", "host", "server"):
        node.process.send_signal(
            signal.SIGQUIT if node.command.startswith("nginx") else signal.SIGTERM
        )
        node.process.wait(180)
        node.start_process()
        time.sleep(1)
        if not wait_until(is_fleet_ready, 120):
            raise RuntimeError(f"the fleet was not ready 120 s after the restart of {node.name}")


def run_event(event):
    target, _, action = event.rpartition("-")
    if event == "none":
        time.sleep(FAULT_DURATION_S)
    elif event == "rolling-restart":
        restart_nodes()
    elif event == "reconnect-storm":
        hold_fault(list_nodes("proxy"), "kill", 0.5)
    elif event == "store-outage":
        hold_fault(list_nodes("store"), "pause", 60)
    elif target == "zone":
        leaders = (
            [find(cell) for find in (find_primary, find_owner) for cell in range(CELL_COUNT)]
            if SYSTEM == "plas"
            else []
        )  # The worst case.
        targets = leaders + [
            node for node in list_nodes("gateway", "host", "server") if node.zone == 0
        ]
        hold_fault(targets, action, ZONE_FAULT_S)
    elif event == "cell-control-kill":
        hold_fault(list_nodes("store", "scheduler", cell=1), "kill", 120)
    elif event == "cell-kill":
        hold_fault(
            list_nodes("store", "scheduler", "gateway", "host", "server", cell=1), "kill", 120
        )
    elif target in ("primary", "scheduler"):
        hold_fault(
            [find_primary() if target == "primary" else find_owner()], action, FAULT_DURATION_S
        )
    elif event == "wait":  # Lets the client's timeout of 600 s end the calls that hang.
        time.sleep(600)
    else:
        zone = ("kill", "pause", "partition", "loss").index(action) % ZONE_COUNT
        hold_fault([list_nodes(target)[zone]], action, FAULT_DURATION_S)


def run_events():
    start_fleet()
    if not wait_until(is_fleet_ready, 180):
        raise RuntimeError("the fleet was not ready within 180 s")
    program_rate = LOAD * SERVER_COUNT * SLOT_COUNT / PROGRAM_SLOT_S / WORKER_COUNT
    workers = [
        subprocess.Popen(
            [
                sys.executable,
                "-B",
                RIG_DIRECTORY / "agents.py",
                f"w{index}",
                f"{PROXY_URL}/v1",
                str(program_rate),
            ]
        )
        for index in range(WORKER_COUNT)
    ]
    time.sleep(40)
    for event in EVENTS:
        started_at = time.time()
        run_event(event)
        ended_at = time.time()
        time.sleep(3)
        # Behind nginx, a call on a lost machine hangs until its timeout.
        earliest_progress_at = ended_at if event.endswith("-loss") else started_at - 2
        has_recovered = wait_until(
            lambda at=earliest_progress_at: is_backlog_drained(at) and is_fleet_ready(),
            RECOVERY_TIMEOUT_S,
        )
        recovered_at = time.time()
        time.sleep(5)
        exited_nodes = [node.name for node in nodes if node.process.poll() is not None]
        entry = {
            "event": event,
            "start": started_at,
            "end": ended_at,
            "recovered_at": recovered_at if has_recovered else None,
        }
        with open("events.jsonl", "a") as events_file:
            events_file.write(
                json.dumps(entry | {"window_end": time.time(), "exited_nodes": exited_nodes}) + "\n"
            )
    time.sleep(15)
    for worker in workers:
        worker.terminate()
        worker.wait()


ctypes.CDLL(None).prctl(36, 1, 0, 0, 0)  # PR_SET_CHILD_SUBREAPER
signal.signal(signal.SIGTERM, lambda *_arguments: sys.exit(2))
OUTPUT_DIRECTORY.mkdir(parents=True)
os.chdir(OUTPUT_DIRECTORY)
try:
    run_events()
finally:
    for _ in range(3):
        for descendant in psutil.Process().children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                descendant.kill()
        time.sleep(0.3)
    for store in list_nodes("store"):
        subprocess.run(["rm", "-rf", store.name])
