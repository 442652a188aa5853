"""Three members under seeded faults, in virtual time.

`python -m tests.store.election_simulation.cluster FIRST_SEED SEED_COUNT` prints the failing seeds.
"""

import asyncio
import itertools
import logging
import math
import random
import selectors
import sys
from collections import Counter
from copy import copy

from tests.store.election_simulation.member import Files, SimulatedMember

CHANNELS = ("status", "wal", "etcd")
FAULT_PHASE_S = 40
RECOVERY_TIMEOUT_S = 120


class VirtualTimeSelector(selectors.SelectSelector):
    now = 0.0

    def select(self, timeout=None):
        self.now += timeout
        return []


def run_in_virtual_time(coroutine):
    loop = asyncio.SelectorEventLoop(selector := VirtualTimeSelector())
    loop.time = lambda: selector.now
    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        return runner.run(coroutine)


class SimulatedCluster:
    def __init__(self, seed):
        self.rng = random.Random(seed)
        self.numbers = itertools.count(1)
        self.leader = None
        """The member that last took the leader key."""
        self.bootstraps = {}
        self.cut_links = Counter()
        self.acknowledged_wal = ()
        self.events = []
        self.max_lag_record_count = math.inf
        """A standby receives older WAL at once, and the rest at 2.5 times the rate of commits."""
        self.allows_cascading = self.rng.random() < 0.5
        """A standby can stream from another one only if that has a replication slot for it."""
        self.members = {
            name: SimulatedMember(self, name, Files(((1, 0),) if name == "a" else ()))
            for name in "abc"
        }
        self._is_faulty = False
        self._faults = []
        kinds = (
            self._crash,
            self._crash_all,
            self._cut_links,
            self._slow_disk,
            self._pause_patroni,
            self._crash_postgres,
        )
        self._fault_kinds = self.rng.choices(kinds, (2, 1, 3, 1, 1, 1), k=4)
        self.stale_members = set()
        """The members whose disks are old or empty, until they have caught up."""
        self._event_fault_probability = self.rng.choice((0.1, 0.4, 0.8))

    async def run(self, scenario):
        """Run the coroutine function `scenario` between two complete recoveries."""
        async with asyncio.TaskGroup() as self.tasks:
            for member in self.members.values():
                member.start()
            replication = self.tasks.create_task(self._replicate())
            await self.wait_for_recovery()
            await scenario()
            await self.wait_for_recovery()
            replication.cancel()
            for member in self.members.values():
                member.kill()

    async def wait_for_recovery(self, timeout_s=RECOVERY_TIMEOUT_S):
        first_number, deadline = next(self.numbers), self._get_time() + timeout_s
        while not (
            self.acknowledged_wal
            and self.acknowledged_wal[-1][1] > first_number
            and all(member.is_caught_up() for member in self.members.values())
        ):
            assert self._get_time() < deadline, "the store did not recover"
            await asyncio.sleep(0.1)

    async def inject_random_faults(self):
        self._is_faulty, deadline = True, self._get_time() + FAULT_PHASE_S
        self._old_files = {name: copy(m.database.files) for name, m in self.members.items()}
        while self._get_time() < deadline:
            self._start_fault()
            await asyncio.sleep(self.rng.expovariate(1 / 4))
        self._is_faulty = False
        await asyncio.wait(self._faults)

    def acknowledge(self, wal):
        """Assert that `wal` and everything acknowledged earlier form one history."""
        shorter, longer = sorted((wal, self.acknowledged_wal), key=len)
        assert longer[: len(shorter)] == shorter, "an acknowledged commit was lost"
        self.acknowledged_wal = longer

    def draw_delay_s(self):
        """A long delay stands for a paused process or a retransmission."""
        is_long = self._is_faulty and self.rng.random() < 0.005
        return self.rng.uniform(0, 4 if is_long else 0.02)

    async def sleep_randomly(self):
        await asyncio.sleep(self.draw_delay_s())

    def report_event(self, description):
        """Record a step of the protocol. Faults are most likely just after one."""
        self._record_event(description)
        while self._is_faulty and self.rng.random() < self._event_fault_probability / 2:
            self._start_fault()

    def _get_time(self):
        return asyncio.get_running_loop().time()

    def _record_event(self, description):
        lsns = [len(member.database.files.wal) for member in self.members.values()]
        self.events.append(
            f"{self._get_time():.2f} {lsns} {len(self.acknowledged_wal)} {description}"
        )

    async def _replicate(self):
        while True:
            await asyncio.sleep(0.02)
            self.members[self.rng.choice("abc")].database.replicate()

    def _start_fault(self):
        self._faults.append(self.tasks.create_task(self._inject_fault()))

    async def _inject_fault(self):
        rng = self.rng
        await asyncio.sleep(rng.expovariate(5))
        member = self.members[rng.choice([*"abc", self.leader or "a"])]
        duration_s = rng.uniform(0.01, rng.choice((1, 10)))
        await rng.choice(self._fault_kinds)(member, duration_s)

    async def restart_cleanly(self, member, duration_s):
        if member.task is not None and await member.stop():
            self.stale_members = {m for m in self.stale_members if not m.is_caught_up()}
            await self._start_on_random_disk(member, duration_s)

    async def _crash(self, member, duration_s):
        if member.task is None:
            return
        self.stale_members = {m for m in self.stale_members if not m.is_caught_up()}
        member.kill()
        await self._start_on_random_disk(member, duration_s)

    async def _start_on_random_disk(self, member, duration_s):
        disk = self.rng.choice(("intact", "old", "empty"))
        if disk == "intact" or self.stale_members - {member}:
            disk, self._old_files[member.name] = "intact", copy(member.database.files)
        else:
            member.database.files = copy(self._old_files[member.name]) if disk == "old" else Files()
            self.stale_members.add(member)
        self._record_event(f"{member.name} is down for {duration_s:.1f} s, with an {disk} disk")
        await asyncio.sleep(duration_s)
        member.start()

    async def _crash_postgres(self, member, _duration_s):
        """Only PostgreSQL ends, and damage can have shortened its WAL."""
        if member.task is None or not member.database.started_at:
            return
        self.stale_members = {m for m in self.stale_members if not m.is_caught_up()}
        member.database.stop_server()
        files, lost_count = member.database.files, 0
        if not (self.stale_members - {member} or files.promoted_at):
            lost_count = min(self.rng.randrange(20), len(files.wal) - 1)
            files.wal = files.wal[: len(files.wal) - lost_count]
            self.stale_members.add(member)
        self._record_event(f"PostgreSQL of {member.name} crashes, and loses {lost_count} records")

    async def _crash_all(self, _member, duration_s):
        members = self.rng.sample(list(self.members.values()), 3)
        await asyncio.gather(*(self._crash(member, duration_s) for member in members))

    async def _cut_links(self, member, duration_s):
        peers = self.rng.sample(member.list_peers(), self.rng.randint(1, 2))
        channels = self.rng.sample(CHANNELS, self.rng.choice((1, 2, 3, 3)))
        links = [(*sorted((member.name, p.name)), channel) for p in peers for channel in channels]
        self._record_event(f"{links} are cut for {duration_s:.1f} s")
        self.cut_links.update(links)
        await asyncio.sleep(duration_s)
        self.cut_links.subtract(links)

    async def _pause_patroni(self, member, duration_s):
        self._record_event(f"{member.name} has a paused Patroni for {duration_s:.1f} s")
        member.patroni_pause_count += 1
        await asyncio.sleep(duration_s)
        member.patroni_pause_count -= 1

    async def _slow_disk(self, member, duration_s):
        self._record_event(f"{member.name} has a slow disk for {duration_s:.1f} s")
        member.flush_s += 1
        await asyncio.sleep(duration_s)
        member.flush_s -= 1


def find_violation(seed, scenario=SimulatedCluster.inject_random_faults):
    """Return the events and the violation of a run with random faults, or None."""
    cluster = SimulatedCluster(seed)
    try:
        run_in_virtual_time(cluster.run(lambda: scenario(cluster)))
    except* AssertionError as errors:
        cluster.events.append(f"seed {seed}: {errors.exceptions[0]}")
    else:
        return None
    return "\n".join(cluster.events)


if __name__ == "__main__":
    logging.disable()
    first_seed, seed_count = map(int, sys.argv[1:])
    for violation in filter(None, map(find_violation, range(first_seed, first_seed + seed_count))):
        print(violation, flush=True)
