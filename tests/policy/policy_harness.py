"""Drives a policy without a shard."""

from itertools import count

from msgspec.structs import replace

from plas.deploy.policies import create_policy
from plas.protocol.engines import EngineSpec, Finished
from plas.protocol.sampling import Sampling
from plas.protocol.segments import count_tokens, pack_segment
from plas.protocol.settings import Limits, PolicySettings
from plas.scheduler.state.entities import (
    EngineHandle,
    OpenCall,
    PoolMember,
    create_program,
)
from plas.scheduler.state.records import CallRecord

THRESHOLD_S = 120
TYPICAL_PROGRAM_US = 1_000_000
LONG_PROGRAM_US = 60_000_000


class Fleet:
    """Plays the shard for a policy. Each engine caches 100,000 tokens."""

    def __init__(self, name, engine_count, limits=None, threshold_s=THRESHOLD_S, **parameters):
        self.policy = create_policy(
            PolicySettings(name=name, promotion_threshold_s=threshold_s, parameters=parameters),
            limits or Limits(),
            self,
        )
        self.now = 0.0
        self.programs, self.bound_engines, self.commands = {}, {}, []
        self.priorities = {}
        self._hashes = count(1000)
        self.engines = [self.add_engine(index) for index in range(engine_count)]

    def add_engine(self, index, cache_tokens=100_000, **fields):
        engine = EngineHandle(EngineSpec(index, f"e{index}", cache_tokens, **fields), 1)
        self.policy.add_engine(engine, self.now)
        return engine

    def start_attempt(self, call, engine, now, prefill_us=0, priority=None):
        self.bound_engines[call] = engine
        self.priorities[call] = priority
        call.member.last_engine = engine.spec.name

    def send_command(self, engine, command):
        self.commands.append(command)

    def add_program(self, program_id, tenant="t", age_s=0.0, last_engine="", **fields):
        program = create_program(program_id, tenant, program_id, self.now)
        program.record = replace(program.record, admitted_at=self.now - age_s, **fields)
        self.programs[program_id] = program
        member = PoolMember(
            tenant, program_id, "m", program.record.attained_service_us, last_engine
        )
        program.members["m"] = member
        self.policy.add_program(program, member, self.now)
        return program

    def submit_call(
        self,
        program_id,
        new_tokens,
        parent=None,
        prefix_tokens=0,
        service_us=0,
        is_long_stream=False,
        context=b"",
        sampling=None,
        variant="",
        is_checked=False,
    ):
        """With `is_checked`, return None unless the policy admits the call."""
        if program_id not in self.programs:
            self.add_program(program_id, age_s=service_us / 1e6, attained_service_us=service_us)
        else:
            self.add_service(self.programs[program_id], service_us)
        context = parent.prompt if parent else context or pack_segment(1, prefix_tokens)
        prompt = context + pack_segment(next(self._hashes), new_tokens)
        call_id, parent_id = f"c{next(self._hashes)}", parent and parent.record.call_id
        record = CallRecord(call_id, 1, 0, 0, parent_id, True, (), b"", Sampling(10), self.now)
        program = self.programs[program_id]
        call = OpenCall(program, program.get_member(), record, prompt, count_tokens(prompt))
        if is_long_stream:
            call.is_streaming, record.sampling = True, Sampling(50_000)
        record.sampling, record.variant = sampling or record.sampling, variant
        if is_checked and not self.is_admitted(call):
            return None
        call.parent_tokens = parent.prompt_tokens if parent else 0
        call.runnable_at = call.wait_started_at = self.now
        call.program.open_calls[call_id] = call
        call.member.open_call_count += 1
        call.member.scheduled_count += 1
        self.policy.enqueue_call(call, self.now)
        return call

    def is_admitted(self, call):
        program, is_batch = call.program, call.program.record.is_batch
        if program.history or program.open_calls:
            tokens = call.prompt_tokens
            return self.policy.check_call(call.member, tokens, self.now, is_batch, call) is None
        if self.policy.check_admission(program.tenant, False, self.now, is_batch, call):
            return False
        self.policy.record_admission(program.tenant, False, is_batch)
        return True

    def finish_call(self, call, report=None):
        self.policy.release_call(call, self.bound_engines[call], report, self.now)
        program = call.program
        del program.open_calls[call.record.call_id]
        program.history[call.record.call_id] = b""
        call.member.open_call_count -= 1
        call.member.scheduled_count -= 1

    def add_service(self, program, service_us):
        program.record.attained_service_us += service_us
        program.get_member().service_us += service_us

    def remove_program(self, program):
        self.policy.remove_program(program, program.get_member(), self.now)

    def admit_program(self, tenant, is_retry, now):
        if (rejection := self.policy.check_admission(tenant, is_retry, now)) is None:
            self.policy.record_admission(tenant, is_retry)
        return rejection

    def run_pass(self, now):
        self.now = now
        self.policy.schedule(now)

    def get_engine_index(self, call):
        return self.bound_engines[call].spec.engine if call in self.bound_engines else None


class PlasFleet(Fleet):
    """Drives `plas`, which has already served programs of `TYPICAL_PROGRAM_US`."""

    def __init__(self, engine_count, limits=None, **parameters):
        super().__init__("plas", 0, limits, **parameters)
        self.now = -1000.0
        engine = self.add_engine(-1)
        for index in range(100):
            self.serve_program(f"earlier-{index}", "earlier", TYPICAL_PROGRAM_US)
        self.run_pass(self.now)
        self.policy.remove_engine(engine, self.now)
        self.run_pass(-10.0)
        self.now = 0.0
        self.commands.clear()
        self.engines = [self.add_engine(index) for index in range(engine_count)]

    def serve_program(self, program_id, tenant, service_us, prompt_tokens=100):
        """Run a program of one call to its end."""
        program = self.add_program(program_id, tenant)
        call = self.submit_call(program_id, prompt_tokens)
        self.add_service(program, service_us)
        self.finish_call(
            call, Finished(0, 0, service_us, 0, 0, "completed", "", b"", "stop", 0, 0, 0, 0)
        )
        self.remove_program(program)

    def list_releases(self):
        return [(command.engine, command.program_id) for command in self.commands]


def build_full_fleet(engine_count=1):
    """Return engines that long programs fill to 80%, and the calls that do so."""
    fleet = PlasFleet(engine_count)
    parents = [
        fleet.submit_call(f"long-{index}", 1000, service_us=LONG_PROGRAM_US)
        for index in range(2 * engine_count)
    ]
    for parent in parents:
        fleet.finish_call(parent)
    return fleet, [fleet.submit_call(call.program.program_id, 39_000, call) for call in parents]
