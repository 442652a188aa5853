"""Runs one machine's processes, and samples where they and the machine spend their time."""

import json
import re
import sys
import time
from contextlib import suppress
from pathlib import Path

import httpx
import psutil

from plas.deploy.data_directory import CONFIG_FILE
from plas.launcher.cluster import watch_for_stop
from plas.runtime.children import PLAS_COMMAND, spawn_child
from plas.runtime.huge_pages import GLIBC_ENVIRONMENT
from scripts.target_fleet.layout import PROXY_PORTS, RELAY_PORT, Layout

PROXY_CONFIG_PATH = Path(__file__).parents[2] / "deploy" / "haproxy.cfg"
SAMPLES_FILE = "samples.jsonl"
SAMPLE_INTERVAL_S = 5
POLL_INTERVAL_S = 0.25
LOG_OPTIONS = "    log global\n    option httplog\n    option dontlog-normal\n"
RELAY_RULE = "    use_backend relay if { path_beg /relay/ }\n"
PROCESS_FIELDS = ("user_s", "system_s", "core_wait_s", "written_bytes", "memory_bytes")


def build_proxy_config(layout: Layout, port: int) -> str:
    """Return the supplied configuration with the fleet's gateways, and without TLS.

    It also logs failed requests, and passes the relay's requests to the gateways' machines.
    """
    text = re.sub(r"    (user|group) haproxy\n", "", PROXY_CONFIG_PATH.read_text())
    text = re.sub(r"bind :443.*", f"bind {layout.host}:{port}", text)
    # Without `maxconn`, HAProxy takes as many connections as the limit on open files allows.
    text = re.sub(r"maxconn \d+", "nbthread 2", text)
    text = text.replace("abns@plas", f"abns@{layout.host}-{port}")
    relays = "".join(
        f"    server relay-{index} {host}:{RELAY_PORT}\n"
        for index, host in enumerate(layout.gateways)
    )
    text = text.replace("\nglobal\n", "\nglobal\n    log stdout format iso local0\n")
    text = text.replace(
        "\nfrontend site\n", f"\nbackend relay\n{relays}\nfrontend site\n{LOG_OPTIONS}"
    )
    text = text.replace("\nbackend plas\n", f"\n{RELAY_RULE}\nbackend plas\n    log global\n")

    def repeat_lines(match: re.Match[str]) -> str:
        return "".join(
            match[0]
            .replace("gateway-1", f"gateway-{gateway.port}")
            .replace("127.0.0.1:8000", gateway.get_address())
            for gateway in layout.list_gateways()
        )

    return re.sub(r"(?m)^    server gateway-1.*\n|^listen gateway-1\n(?s:.*)", repeat_lines, text)


def list_commands(
    layout: Layout, directory: Path, store_directory: Path
) -> dict[str, list[object]]:
    """Return the command of each process. A name is the role, a hyphen and a number."""
    commands: dict[str, list[object]] = {
        "relay-0": [sys.executable, "-m", "scripts.target_fleet.relay", directory]
    }

    def add_node(role: str, number: int, cell: int, *options: object) -> None:
        config_options = ["--config", directory / CONFIG_FILE, "--cell", cell]
        trace_path = directory / "shared" / f"trace-{role}-{number}.jsonl"
        traced_command = (sys.executable, "-m", "scripts.target_fleet.tracing", trace_path)
        program = PLAS_COMMAND if role == "store" else traced_command
        commands[f"{role}-{number}"] = [*program, role, *config_options, *options]

    for cell in range(layout.cell_count):
        for member in layout.list_store_members(cell):
            if member.host == layout.host:
                options = ("--member", member.name, "--data-dir", store_directory / member.name)
                add_node("store", member.postgres_port, cell, *options)
    for role, items in ("scheduler", layout.list_schedulers()), ("gateway", layout.list_gateways()):
        for item in items:
            if item.host == layout.host:
                add_node(role, item.port, item.cell, "--listen", item.get_address())
    for host in layout.list_engine_hosts():
        if host.host == layout.host:
            ports = range(host.first_server_port, host.first_server_port + len(host.models))
            commands[f"servers-{host.port}"] = [
                *(sys.executable, "-m", "scripts.target_fleet.servers"),
                directory / "shared" / f"trace-servers-{host.port}.jsonl",
                *(ports[0], layout.server_speed, *host.models),
            ]
            add_node(
                "engine",
                host.port,
                host.cell,
                f"--name={host.host}/{host.port}",
                f"--first-engine-index={host.first_engine_index}",
                f"--engines-per-shard={layout.engines_per_shard}",
                f"--ledger-dir={directory / 'ledger'}",
                f"--readiness-listen={host.get_address()}",
                *(f"--server-url=http://127.0.0.1:{port}" for port in ports),
            )
    for port in PROXY_PORTS if layout.host in layout.clients else ():
        (path := directory / f"haproxy-{port}.cfg").write_text(build_proxy_config(layout, port))
        commands[f"proxy-{port}"] = ["haproxy", "-db", "-f", path]
    return commands


def measure_process_tree(pid: int) -> list[float]:
    """Return the sums of `PROCESS_FIELDS`."""
    totals = [0.0] * len(PROCESS_FIELDS)
    root = psutil.Process(pid)
    for process in (root, *root.children(recursive=True)):
        with suppress(psutil.Error, OSError):
            times = process.cpu_times()
            paths = Path(f"/proc/{process.pid}/task").glob("*/schedstat")
            values = (
                times.user + times.children_user,
                times.system + times.children_system,
                sum(int(path.read_text().split()[1]) for path in paths) / 1e9,
                process.io_counters().write_bytes,
                process.memory_info().rss,
            )
            totals = [round(sum(pair), 2) for pair in zip(totals, values, strict=True)]
    return totals


def count_retransmissions() -> int:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("RetransSegs")])


def take_sample(pids: dict[str, int]) -> dict[str, object]:
    processes = {}
    for name, pid in pids.items():
        with suppress(psutil.Error):
            processes[name] = measure_process_tree(pid)
    interfaces = psutil.net_io_counters(pernic=True)
    return {
        "time_s": round(time.time(), 2),
        "processes": processes,
        "cpu_s": psutil.cpu_times()._asdict(),
        "sent_bytes": {name: counters.bytes_sent for name, counters in interfaces.items()},
        "retransmissions": count_retransmissions(),
        "free_memory_bytes": psutil.virtual_memory().available,
    }


def measure_speed() -> float:
    """Return the CPU seconds of a fixed loop, to compare the machines."""
    started_s = time.process_time()
    json.loads(json.dumps([{str(index): index} for index in range(200_000)]))
    return round(time.process_time() - started_s, 3)


def is_ready(client: httpx.Client, url: str) -> bool:
    with suppress(httpx.HTTPError):
        return client.get(url).is_success
    return False


def run_machine(layout: Layout, directory: Path, store_directory: Path) -> None:
    """No process is restarted. Each file in `pids` names a further process to sample."""
    should_stop, loop_s, started_at = watch_for_stop(None), measure_speed(), time.time()
    children = {
        name: spawn_child(
            [str(argument) for argument in command],
            directory / "logs" / f"{name}.log",
            extra_environment={} if name.startswith("store") else GLIBC_ENVIRONMENT,
        )
        for name, command in list_commands(layout, directory, store_directory).items()
    }
    for name, child in children.items():
        (directory / "pids" / name).write_text(str(child.pid))
    unready_urls = [
        f"http://{host.get_address()}/ready"
        for host in layout.list_engine_hosts()
        if host.host == layout.host
    ]
    facts, period = {"loop_s": loop_s, "cores": psutil.cpu_count()}, None
    with (
        httpx.Client(trust_env=False) as client,
        (directory / "shared" / SAMPLES_FILE).open("w", buffering=1) as samples,
    ):
        while not should_stop():
            time.sleep(POLL_INTERVAL_S)
            if unready_urls:
                unready_urls = [url for url in unready_urls if not is_ready(client, url)]
                facts["ready_s"] = round(time.time() - started_at, 1)
            # All machines sample at the same multiples of the interval.
            if period != (period := time.time() // SAMPLE_INTERVAL_S):
                pids = {path.name: int(path.read_text() or 0) for path in directory.glob("pids/*")}
                exited = [name for name, child in children.items() if child.poll() is not None]
                print(json.dumps(take_sample(pids) | facts | {"exited": exited}), file=samples)
    for child in children.values():
        child.kill()
