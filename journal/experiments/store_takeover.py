"""Times the takeover of a shard with 5,000 live programs while the store's history grows.

    python -m journal.experiments.store_takeover DIRECTORY sqlite|postgres CALL_COUNT

A program ends after each call with probability 0.02, so the live ones come to hold about 250,000
summaries. Prompts and results are short, because a takeover reads neither.
"""

import asyncio
import random
import sys
import time
import uuid
from pathlib import Path

from plas.bench.baselines.registry import create_policy
from plas.protocol.calls import Call, Timing
from plas.protocol.engines import Sampling
from plas.protocol.routing import build_program_key
from plas.protocol.settings import Limits, PolicySettings
from plas.scheduler.commits import CommitQueue
from plas.scheduler.compaction import LogLimits
from plas.scheduler.log import LogWriter, Replay
from plas.scheduler.records import CallRecord, CallSummary
from plas.scheduler.shard import Shard
from plas.scheduler.state import Program
from plas.store.connect import create_store
from plas.store.interface import Acquisition, Store
from tests.store.servers import LAYOUT, StoreServers
from tests.store.writer import retry_until_available

LIVE_PROGRAM_COUNT = 5000
FINISH_PROBABILITY = 0.02
CALLS_PER_COMMIT = 25
CALLS_PER_TAKEOVER = 250_000


def create_program() -> Program:
    program_id = str(uuid.uuid4())
    return Program(build_program_key("t", program_id), "t", program_id, 0.0, 0.0, is_live=True)


def add_call(commits: CommitQueue, program: Program) -> None:
    program.call_count = index = program.call_count + 1
    call_id, segment = f"call-{index}", random.randbytes(16)
    prompt = (random.getrandbits(64), random.getrandbits(64), f"call-{index - 1}", True)
    record = CallRecord(call_id, index, *prompt, (), segment, Sampling(8), 0.0)
    commits.add_prompt(program, record, bytes(100))
    fields = (call_id, index, "completed", *prompt, segment, segment, 1300)
    result = Call(call_id, "completed", index, 0, 0, 0, 0, 1, Timing(0.0))
    commits.add_result(program, CallSummary(*fields, record.prompt_location), result)


async def run_calls(store: Store, acquisition: Acquisition, programs: list[Program]) -> None:
    commits = CommitQueue(acquisition.commit_number)
    log = LogWriter(0, acquisition, Replay(acquisition.records), LogLimits(), time.time())
    live = {program.key: program for program in programs}
    for _ in range(CALLS_PER_TAKEOVER // CALLS_PER_COMMIT):
        for index in random.sample(range(len(programs)), CALLS_PER_COMMIT):
            program = programs[index]
            add_call(commits, program)
            if random.random() < FINISH_PROBABILITY:
                program.is_live, program.is_finished = False, True
                del live[program.key]
                programs[index] = program = create_program()
                live[program.key] = program
        await store.commit([log.build_batch(commits.take_transaction(), live, time.time())])


async def time_takeovers(store: Store, total_call_count: int) -> None:
    await retry_until_available(lambda: store.open(LAYOUT))
    programs = [create_program() for _ in range(LIVE_PROGRAM_COUNT)]
    for epoch, call_count in enumerate(range(0, total_call_count + 1, CALLS_PER_TAKEOVER)):
        started_at = time.monotonic()
        acquisition = await store.acquire_shard(0, epoch, 1)
        read_s = time.monotonic() - started_at
        live = Shard(
            0,
            PolicySettings(),
            Limits(),
            1.0,
            time.time(),
            acquisition,
            create_policy=create_policy,
        ).programs.live
        print(
            f"after {call_count} calls: read {sum(map(len, acquisition.records)) / 1e6:.0f} MB in "
            f"{read_s:.2f} s, ready in {time.monotonic() - started_at:.2f} s, {len(live)} "
            f"programs, {sum(len(program.history) for program in live.values())} summaries",
            flush=True,
        )
        if call_count < total_call_count:
            await run_calls(store, acquisition, programs)
    await store.close()


def main(directory: str, back_end: str, call_count: str) -> None:
    Path(directory).mkdir()
    with StoreServers(Path(directory), back_end == "postgres", postgres_parameters={}) as servers:
        asyncio.run(time_takeovers(create_store(servers.config, 0), int(call_count)))


if __name__ == "__main__":
    main(*sys.argv[1:])
