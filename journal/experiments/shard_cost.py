"""Count a shard's work per native call. See journal/shard-cost.md.

python journal/experiments/shard_cost.py record FILE    # Logs the inputs of a shard under load.
python journal/experiments/shard_cost.py count FILE     # Function calls, and a hash of the output.
valgrind --tool=cachegrind --cache-sim=no python journal/experiments/shard_cost.py replay FILE
valgrind --tool=cachegrind --cache-sim=no python journal/experiments/shard_cost.py warm-up FILE

The difference between the last two is the instruction count of the measured calls. Set
OPENBLAS_NUM_THREADS=1, because idle threads of NumPy otherwise add up to 25% of noise.
"""

import gc
import hashlib
import heapq
import os
import random
import sys
import time
from collections import Counter
from itertools import count
from pathlib import Path

import msgspec

from plas.bench.scenarios.programs import sample_programs
from plas.deploy.policies import create_policy
from plas.engine.host.group import EngineGroup
from plas.engine.simulated.engine import SimulatedEngine
from plas.protocol import calls
from plas.protocol.engines import EngineSpec
from plas.protocol.frames import CommandFrame, Hello, ReportFrame
from plas.protocol.multiplex import ConnectionId
from plas.protocol.sampling import Sampling
from plas.protocol.segments import pack_segment
from plas.protocol.settings import Limits, PolicySettings
from plas.protocol.wire import ToScheduler
from plas.runtime.tuning import tune_interpreter
from plas.scheduler.shard import Shard
from plas.store.interface import Acquisition, ReadResult

# One shard of `plas bench --rate 20000 --programs 40000 --engines 400 --schedulers 8`.
PROGRAM_COUNT, ENGINE_COUNT, TIME_SCALE = 5000, 50, 40
CALL_INTERVAL_S = 2.0 * TIME_SCALE
STEP_S = 0.01 * TIME_SCALE
STEPS_PER_TICK, WARM_UP_STEPS, STEP_COUNT = 25, 600, 1000
GATEWAY_PEER, HOST_PEER = 0, 1

decode_messages = msgspec.msgpack.Decoder(list[ToScheduler]).decode
encode = msgspec.msgpack.Encoder().encode


def create_shard():
    acquisition = Acquisition(epoch=1, commit_number=0, log_start=1, replay_start=1)
    settings = PolicySettings()
    return Shard(0, settings, Limits(), TIME_SCALE, 0.0, acquisition, create_policy=create_policy)


def run_step(shard, step, frame):
    """Handle the messages of `frame`, commit once, and return the batch and the messages."""
    now = step * STEP_S
    for message in decode_messages(frame):
        if type(message) is ReportFrame:
            shard.handle_frame(message, now)
        elif type(message) is Hello:
            shard.handle_hello(HOST_PEER, message)
        else:
            shard.handle_request(GATEWAY_PEER, message, now)
    if step % STEPS_PER_TICK == 0:
        shard.tick(now)
    ready = shard.take_ready(now)
    if ready.batch is not None:
        shard.complete_batch([ReadResult() for _ in ready.batch.reads], now)
    return ready.batch, ready.messages + shard.take_ready(now, 0).messages


def iterate_requests(programs, request_ids):
    for program in programs:
        for call in program.calls:
            request_id = next(request_ids)
            segments = pack_segment(request_id, call.new_tokens)
            submit = calls.Submit(
                *(request_id, 0, program.tenant, program.program_id, call.call_id, request_id),
                *(segments, b"[]", Sampling(call.output_tokens, call.output_tokens)),
                *(calls.Wait.ADMISSION_AND_FINAL, call.parent, call.depends_on),
                connection_id=ConnectionId(1, 0),
            )
            if hasattr(submit, "request_hash"):
                submit.request_hash = bytes(16)
            yield submit
        yield calls.FinishProgram(next(request_ids), 0, program.tenant, program.program_id)


def record_frames():
    shard, inbox, frames, rng = create_shard(), [], [], random.Random(0)
    group = EngineGroup(0, "host", 1, TIME_SCALE, inbox.append)
    for index in range(ENGINE_COUNT):
        spec = EngineSpec(index, f"host/{index}", 1_200_000)
        group.add_engine(SimulatedEngine(spec, PolicySettings(), random.Random(index)), 0.0)
    group.handle_owner_change(True, 0.0)
    programs, request_ids = sample_programs(0), count(1)
    clients = [iterate_requests(programs, request_ids) for _ in range(PROGRAM_COUNT)]
    timers = sorted((rng.uniform(0.1, 1.5) * CALL_INTERVAL_S, i) for i in range(PROGRAM_COUNT))
    pending = {}
    for step in range(STEP_COUNT):
        now = step * STEP_S
        group.advance(now)
        if step % STEPS_PER_TICK == 0:
            group.tick(now)
        group.flush(now)
        while timers and timers[0][0] <= now:
            index = heapq.heappop(timers)[1]
            inbox.append(request := next(clients[index]))
            pending[request.request_id] = index
        frames.append(encode(inbox))
        inbox.clear()
        for _, message in run_step(shard, step, frames[-1])[1]:
            assert type(message) is not calls.Error, message
            if type(message) is CommandFrame:
                group.handle_frame(message, now)
            elif type(message) is not calls.Admitted:
                delay_s = CALL_INTERVAL_S * rng.uniform(0.5, 1.5) * hasattr(message, "call")
                heapq.heappush(timers, (now + delay_s, pending.pop(message.request_id)))
    return frames


def replay_frames(frames, mode):
    shard, function_calls, digest = create_shard(), Counter(), hashlib.sha256()

    def count_call(frame, event, _argument):
        if event == "call":
            function_calls[f"{Path(frame.f_code.co_filename).stem}.{frame.f_code.co_name}"] += 1

    tune_interpreter()
    for step in range(WARM_UP_STEPS):
        run_step(shard, step, frames[step])
    initial_count, started_at = shard.counters.calls_completed, time.process_time()
    for step in range(WARM_UP_STEPS, WARM_UP_STEPS if mode == "warm-up" else STEP_COUNT):
        sys.setprofile(count_call if mode == "count" else None)
        output = run_step(shard, step, frames[step])
        sys.setprofile(None)
        if mode == "count":
            digest.update(repr(output).encode())
    cpu_s = time.process_time() - started_at
    call_count = max(shard.counters.calls_completed - initial_count, 1)
    for name, total in sorted(function_calls.items()):
        if total > call_count / 10:
            print(f"{total / call_count:5.2f} {name}")
    print(f"{call_count} calls, {1e6 * cpu_s / call_count:.0f} us each; {gc.get_stats()}")
    if mode == "count":
        print(f"{function_calls.total() / call_count:.1f} function calls each")
        print(f"output {digest.hexdigest()[:16]}")


if __name__ == "__main__":
    mode, path = sys.argv[1], Path(sys.argv[2])
    if mode == "record":
        path.write_bytes(encode(record_frames()))
    else:
        replay_frames(msgspec.msgpack.decode(path.read_bytes()), mode)
    sys.stdout.flush()
    os._exit(0)  # The shard's destruction would count as instructions.
