"""Checks the stored text: prompts reach a real server intact, survive a restore, and are deleted.

    python -m journal.experiments.review.stored_text DIRECTORY [--store postgres] [--small-log]

Conversations run under faults, and pause for longer than the log keeps a commit. A backup is then
searched for the text of ended programs, and replaces the store. Retention must then remove all
text. Without `--small-log` this takes about an hour.
"""

import argparse
import asyncio
import os
import re
import shutil
import sqlite3
import subprocess
import sys
from collections import Counter
from contextlib import closing
from pathlib import Path

import aiohttp
import psutil

from .conversations import Conversation, check_conversations, run_conversations
from .digest_server import serve_digests
from .local import Cluster, inject_faults
from .patching import SMALL_LOG_PATCHES, use_patched_source
from .recorder import AUTH_SETTINGS, Recorder

TOPOLOGY = "--gateways 2 --schedulers 2"
_MARKER = re.compile(rb"<(prompt|output) (t[0-9-]+)>")


def back_up_store(cluster: Cluster, backup_directory: Path) -> None:
    command = psutil.Process(cluster.list_processes("store")[0]["pid"]).cmdline()
    if "--parent-pid" in command:
        command[command.index("--parent-pid") + 1] = str(os.getpid())
    subprocess.run([*command, "--backup-to", backup_directory], check=True)


def restore_store(cluster: Cluster, backup_directory: Path) -> None:
    directories = [process["data_dir"] for process in cluster.list_processes("store")]
    cluster.stop()
    for directory in directories:
        shutil.rmtree(directory)
    shutil.copytree(backup_directory, directories[0])
    cluster.start()


def vacuum_backup(backup_directory: Path) -> list[Path]:
    """Rewrite the tables without their deleted rows, and return their files."""
    if not (xact_directories := list(backup_directory.rglob("pg_xact"))):
        [path] = backup_directory.iterdir()
        with closing(sqlite3.connect(path)) as connection:
            connection.execute("VACUUM")
        return [path]
    directory, user = xact_directories[0].parent, "nobody" if os.geteuid() == 0 else None
    (directory / "standby.signal").unlink(missing_ok=True)
    for name in ("postgresql.conf", "postgresql.auto.conf"):
        (directory / name).write_text("")
    if user:
        subprocess.run(["chown", "-R", user, backup_directory], check=True)
    command = ["postgres", "--single", "-D", directory, "plas"]
    subprocess.run(command, input=b"VACUUM FULL\n", user=user, capture_output=True, check=True)
    return list(directory.glob("base/*/*"))


def check_stored_text(
    backup_directory: Path, conversations: list[Conversation], expected: set[tuple[str, str]]
) -> list[str]:
    """`expected` has each kind of text that must remain, with the ending of its programs."""
    paths = vacuum_backup(backup_directory)
    found = {match for path in paths for match in _MARKER.findall(path.read_bytes())}
    endings = {c.program_id.encode(): c.ending for c in conversations}
    counts = Counter((kind.decode(), endings.get(program_id)) for kind, program_id in found)
    print("programs:", dict(Counter(endings.values())), "with text in the backup:", dict(counts))
    return [f"the backup has {counts[key]} texts of {key}" for key in counts.keys() ^ expected]


async def run_checks(arguments: argparse.Namespace, cluster: Cluster, recorder: Recorder) -> bool:
    log_lifetime_s = 30 if arguments.small_log else 1020
    duration_s = max(arguments.duration_s, 1.2 * log_lifetime_s)
    violations: list[str] = []
    faults_path = arguments.directory / "faults.jsonl"
    faults = inject_faults(cluster, faults_path, duration_s, arguments.seed)
    load = run_conversations(recorder, arguments.seed, duration_s, log_lifetime_s, violations)
    _, conversations = await asyncio.gather(faults, load)
    print(f"{len(violations)} violations under faults", flush=True)
    await asyncio.sleep(log_lifetime_s)
    backup_directory = arguments.directory / "backup"
    await asyncio.to_thread(back_up_store, cluster, backup_directory)
    await asyncio.to_thread(restore_store, cluster, backup_directory)
    await check_conversations(conversations)
    expected = {("prompt", "idle"), ("output", "idle"), ("output", "finish")}
    violations += check_stored_text(backup_directory, conversations, expected)
    await asyncio.to_thread(cluster.stop)
    await asyncio.to_thread(cluster.start, "--retention-s", "1")
    await asyncio.sleep(max(arguments.idle_timeout_s + 30, log_lifetime_s))
    await asyncio.to_thread(back_up_store, cluster, arguments.directory / "expired")
    violations += check_stored_text(arguments.directory / "expired", conversations, set())
    call_count = sum(len(conversation.histories) - 1 for conversation in conversations)
    print(f"{len(faults_path.read_text().splitlines())} faults, {call_count} calls")
    print(f"{len(violations)} violations", *violations[:10], sep="\n    ")
    return not violations


async def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=lambda text: Path(text).resolve())
    parser.add_argument("--store", default="sqlite")
    parser.add_argument("--small-log", action="store_true")
    parser.add_argument("--shards", type=int, default=2, help="above 8, they share log segments")
    parser.add_argument("--duration-s", type=float, default=150)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    directory = arguments.directory
    directory.mkdir(parents=True)
    if arguments.small_log:
        use_patched_source(directory, SMALL_LOG_PATCHES)
    arguments.idle_timeout_s = 8 if arguments.small_log else 300
    settings = f"[policy]\nidle_timeout_s = {arguments.idle_timeout_s}\n"
    async with (
        serve_digests(2 * arguments.shards) as server_urls,
        aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session,
    ):
        options = [*TOPOLOGY.split(), "--store", arguments.store, f"--shards={arguments.shards}"]
        options += [f"--server-url={url}" for url in server_urls]
        cluster = Cluster(directory, settings + AUTH_SETTINGS, *options)
        await asyncio.to_thread(cluster.start)
        try:
            with (directory / "exchanges.jsonl").open("w") as output:
                recorder = Recorder(session, cluster.list_gateway_urls(), output)
                return 0 if await run_checks(arguments, cluster, recorder) else 1
        finally:
            await asyncio.to_thread(cluster.stop)


if __name__ == "__main__":
    sys.exit(asyncio.run(main()))
