"""Runs `agents` on faulty mock servers, while the cluster's processes fail and it is resized.

    python -m tests.acceptance.stock_clients DIRECTORY [--store postgres] [--resize]
    python -m tests.acceptance.stock_clients DIRECTORY --url URL --url URL

The first form truncates the log after seconds. It ends with a backup, which must hold no output of
a deleted program, and reads every result again from the restored copy. The second form only runs
the agents, on a deployment whose engines are `digest_server` processes.
"""

import argparse
import asyncio
import re
import shutil
import sys
from pathlib import Path

from tests.acceptance.agents import AgentLoad
from tests.acceptance.digest_server import DigestServer
from tests.acceptance.evidence import read_json_lines
from tests.acceptance.local import Cluster, inject_faults, resize_repeatedly
from tests.acceptance.patching import SMALL_LOG_PATCHES, use_patched_source
from tests.acceptance.recorder import AUTH_SETTINGS, open_recorder
from tests.acceptance.sdk_clients import ChainedResponsesClient
from tests.acceptance.server_log import RESULT_LOG_PATCH, mark_unread_runs

SETTINGS = "[policy]\nidle_timeout_s = 6\n" + AUTH_SETTINGS
TOPOLOGY = "--gateways 2 --schedulers 2 --shards 2"
SERVER_COUNT = 12
SERVER_FAULT_RATE = 0.03
PAUSE_S = 20.0
PROMPT_LIFETIME_S = 60.0


def check_backup(load: AgentLoad, backup_directory: Path) -> None:
    """Deleted outputs are gone, and so are old prompts of clients that resend their history."""
    pattern = re.compile(rb"[0-9a-f]{16}-[0-9a-f]{12}|<prompt [a0-9-]+>")
    paths = filter(Path.is_file, backup_directory.rglob("*"))
    markers = {text.decode() for path in paths for text in pattern.findall(path.read_bytes())}
    load.counts["outputs found in the backup"] = len(markers & load.heads)
    dropped_before = max(agent.ended_at for agent in load.agents) - PROMPT_LIFETIME_S
    recent_names = {agent.name for agent in load.agents if agent.ended_at > dropped_before}
    for agent in load.agents:
        if agent.name not in recent_names and f"<prompt {agent.name}>" in markers:
            load.counts["old prompts found in the backup"] += 1
            if not isinstance(agent.client, ChainedResponsesClient):
                load.violations.append(f"the backup has an unneeded prompt of {agent.name}")
        for reply in agent.replies:
            if reply.program_id in agent.deleted_ids and reply.text[:29] in markers:
                load.violations.append(f"the backup has the deleted output {reply.text[:29]}")


def replace_by_backup(cluster: Cluster, backup_directory: Path) -> None:
    cluster.run_command("backup", str(backup_directory)).check_returncode()
    cluster.stop()
    shutil.move(cluster.data_directory, cluster.data_directory.with_name("original"))
    cluster.run_command("restore", "--replace", str(backup_directory)).check_returncode()
    cluster.start()


async def check_deployment(arguments: argparse.Namespace) -> bool:
    async with open_recorder(arguments.directory, arguments.url) as recorder:
        load = AgentLoad(recorder, arguments.url)
        await load.run_agents(arguments.seed, arguments.duration_s, arguments.agents, PAUSE_S)
        await load.check_stored_results()
    return load.print_verdict()


async def check_cluster(
    arguments: argparse.Namespace, cluster: Cluster, server: DigestServer
) -> bool:
    directory, duration_s, seed = arguments.directory, arguments.duration_s, arguments.seed
    urls = cluster.list_gateway_urls()[:2]
    async with open_recorder(directory, urls) as recorder:
        load = AgentLoad(recorder, urls)
        fault_duration_s = 0 if arguments.no_faults else duration_s
        try:
            await asyncio.gather(
                load.run_agents(seed, duration_s, arguments.agents, PAUSE_S),
                inject_faults(cluster, directory / "faults.jsonl", fault_duration_s, seed),
                resize_repeatedly(cluster, duration_s if arguments.resize else 0, max_cell_count=1),
            )
            faults = list(read_json_lines(directory / "faults.jsonl"))
            mark_unread_runs(server, cluster.data_directory / "logs")
            await load.check_server_logs([server], faults)
            await asyncio.to_thread(replace_by_backup, cluster, directory / "backup")
            check_backup(load, directory / "backup")
            await load.check_stored_results()
        finally:
            load.violations += cluster.list_logged_exceptions()
            is_correct = load.print_verdict()
    return is_correct


async def main() -> bool:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=lambda text: Path(text).resolve())
    parser.add_argument("--url", action="append")
    parser.add_argument("--store", default="sqlite")
    parser.add_argument("--resize", action="store_true")
    parser.add_argument("--no-faults", action="store_true")
    parser.add_argument("--duration-s", type=float, default=150)
    parser.add_argument("--agents", type=int, default=60)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True)
    if arguments.url:
        return await check_deployment(arguments)
    use_patched_source(arguments.directory, [*SMALL_LOG_PATCHES, RESULT_LOG_PATCH])
    server = DigestServer(fault_rate=0 if arguments.no_faults else SERVER_FAULT_RATE)
    async with server.serve_ports(SERVER_COUNT) as server_urls:
        options = [*TOPOLOGY.split(), "--store", arguments.store]
        options += [f"--server-url={url}" for url in server_urls]
        async with Cluster(arguments.directory, SETTINGS, *options) as cluster:
            return await check_cluster(arguments, cluster, server)


if __name__ == "__main__":
    sys.exit(0 if asyncio.run(main()) else 1)
