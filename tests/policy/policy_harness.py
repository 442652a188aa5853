"""Drives a policy without a shard."""

from itertools import count

from plas.bench.baselines.registry import create_policy
from plas.protocol.engines import EngineSpec, Sampling
from plas.protocol.segments import count_tokens, pack_segment
from plas.protocol.settings import Limits, PolicySettings
from plas.scheduler.records import CallRecord
from plas.scheduler.state import EngineHandle, OpenCall, Program


class Fleet:
    """Plays the shard for a policy. Each engine caches 100,000 tokens."""

    def __init__(self, name, engine_count, limits=None, **parameters):
        self.policy = create_policy(
            PolicySettings(name=name, parameters=parameters), limits or Limits(), self
        )
        self.now = 0.0
        self.programs, self.bound_engines, self.commands = {}, {}, []
        self._hashes = count(1000)
        self.engines = [self.add_engine(index) for index in range(engine_count)]

    def add_engine(self, index):
        engine = EngineHandle(EngineSpec(index, f"e{index}", 100_000), 1)
        self.policy.add_engine(engine, self.now)
        return engine

    def start_attempt(self, call, engine, now, prefill_us=0, priority=None):
        self.bound_engines[call] = engine
        call.program.last_engine = engine.spec.name

    def send_command(self, engine, command):
        self.commands.append(command)

    def submit_call(self, program_id, new_tokens, parent=None, prefix_tokens=0, service_us=0):
        if program_id not in self.programs:
            self.programs[program_id] = Program(program_id, "t", program_id, self.now, self.now)
            self.policy.add_program(self.programs[program_id], self.now)
        self.programs[program_id].attained_service_us += service_us
        context = parent.prompt if parent else pack_segment(1, prefix_tokens)
        prompt = context + pack_segment(next(self._hashes), new_tokens)
        call_id, parent_id = f"c{next(self._hashes)}", parent and parent.record.call_id
        record = CallRecord(call_id, 1, 0, 0, parent_id, True, (), b"", Sampling(10), self.now)
        call = OpenCall(self.programs[program_id], record, prompt, count_tokens(prompt))
        call.parent_tokens = parent.prompt_tokens if parent else 0
        call.runnable_at = call.wait_started_at = self.now
        call.program.open_calls[call_id] = call
        call.program.scheduled_count += 1
        self.policy.enqueue_call(call, self.now)
        return call

    def finish_call(self, call, report=None):
        self.policy.release_call(call, self.bound_engines[call], report, self.now)
        program = call.program
        del program.open_calls[call.record.call_id]
        program.history[call.record.call_id] = b""
        program.scheduled_count -= 1

    def run_pass(self, now):
        self.now = now
        self.policy.schedule(now)

    def get_engine_index(self, call):
        return self.bound_engines[call].spec.engine if call in self.bound_engines else None
