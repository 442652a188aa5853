"""Injects faults into a replicated store, and prints the longest commit stall of each kind.

    python -m journal.experiments.store_faults DIRECTORY ROUND_COUNT [FAULT...]

`random` overlaps kills and pauses of all members at random times. The run fails if an acknowledged
commit is lost or the store does not return to three members that have caught up.
"""

import asyncio
import random
import signal
import sys
import time
from pathlib import Path

from plas.store.connect import create_store
from tests.store.members import wait_for_redundancy
from tests.store.servers import StoreProcess, StoreServers
from tests.store.writer import Writer, run_writer

FAULTS = [
    f"{action}-{role}"
    for role in ("standby", "primary")
    for action in ("kill", "restart", "pause", "drain", "empty")
] + ["restart-all", "random"]


async def inject_random_faults(member: StoreProcess, rng: random.Random) -> None:
    for _ in range(4):
        await asyncio.sleep(rng.uniform(0, 10))
        if rng.random() < 0.4:
            member.kill()
            member.start()
        else:
            member.send_signal_to_all(signal.SIGSTOP)
            await asyncio.sleep(rng.uniform(0, 6))
            member.send_signal_to_all(signal.SIGCONT)


async def inject_fault(fault: str, members: list[StoreProcess], writer: Writer, seed: int) -> None:
    action, _, role = fault.partition("-")
    targets = {"primary": members[:1], "standby": members[1:2]}.get(role, members)
    if action == "random":
        rng = random.Random(seed)
        await asyncio.gather(*(inject_random_faults(member, rng) for member in members))
    elif action == "pause":
        targets[0].send_signal_to_all(signal.SIGSTOP)
        await writer.wait_for_commits(400)
        targets[0].send_signal_to_all(signal.SIGCONT)
    else:
        for target in targets:
            await asyncio.to_thread(target.stop if action == "drain" else target.kill)
        if action == "empty":
            targets[0].replace_disk(None)
        if action in ("kill", "drain"):
            await writer.wait_for_commits(100)
        for target in targets:
            target.start()


async def main(servers: StoreServers, round_count: int, faults: list[str]) -> None:
    async with run_writer(create_store(servers.config, 0)) as writer:
        members = await wait_for_redundancy(servers)
        for seed, fault in enumerate(faults * round_count):
            await asyncio.sleep(random.uniform(1, 2))
            writer.longest_stall_s = 0.0
            await inject_fault(fault, members, writer, seed)
            healed_at = time.monotonic()
            await writer.wait_for_commits()
            members = await wait_for_redundancy(servers)
            print(
                f"{time.strftime('%X')} {fault:16} stall {writer.longest_stall_s:5.2f} s, "
                f"redundant {time.monotonic() - healed_at:5.1f} s after the repair",
                flush=True,
            )


if __name__ == "__main__":
    directory = Path(sys.argv[1])
    directory.mkdir()
    with StoreServers(directory, is_replicated=True) as store_servers:
        asyncio.run(main(store_servers, int(sys.argv[2]), sys.argv[3:] or FAULTS))
