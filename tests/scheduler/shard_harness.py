"""Drives one shard against the real store, with the test in the role of the engine host."""

from itertools import count

from plas.deploy.policies import create_policy
from plas.protocol import calls
from plas.protocol.engines import Dispatch, EngineSpec, Finished, Poll, Polled, Snapshot
from plas.protocol.frames import CommandFrame, Hello, ReportFrame
from plas.protocol.sampling import Sampling
from plas.protocol.segments import build_segment, pack_segment
from plas.protocol.settings import HEARTBEAT_INTERVAL_S, Limits, PolicySettings
from plas.protocol.statistics import GetStats
from plas.protocol.usage import GetUsage
from plas.scheduler.server.stats_reply import build_stats
from plas.scheduler.shard import Shard
from plas.scheduler.validation import validate_state
from plas.store.interface import CommitStatus, Layout, SchedulerRow
from tests.store.memory_store import MemoryStore

GATEWAY_PEER = 0


class Host:
    def __init__(self, harness, peer, **spec_fields):
        self.harness, self.peer = harness, peer
        self.spec = EngineSpec(0, f"host{peer}/0", 1_200_000, **spec_fields)
        self.generation = self.sent_count = 0
        self.commands = []

    def attach(self, *attempts):
        self.harness.shard.handle_hello(self.peer, Hello(0, "host", self.peer, self.generation))
        self.harness.commit()
        self.sent_count = 0
        self.report(Snapshot([self.spec], [], list(attempts)))

    def build_frame(self, *reports):
        frame = ReportFrame(0, "host", self.generation, self.sent_count, 0.0, list(reports))
        self.sent_count += 1
        return frame

    def report(self, *reports):
        self.harness.shard.handle_frame(self.build_frame(*reports), self.harness.now)
        self.harness.commit()

    def take_commands(self, command_type):
        taken = [command for command in self.commands if isinstance(command, command_type)]
        self.commands = [command for command in self.commands if command not in taken]
        return taken

    def find_dispatch(self, attempt_id):
        dispatches = (command for command in self.commands if isinstance(command, Dispatch))
        return next(dispatch for dispatch in dispatches if dispatch.attempt_id == attempt_id)

    def complete_next(self, **fields):
        [dispatch] = self.take_commands(Dispatch)
        self.report(build_finished(dispatch, **fields))
        return dispatch


def build_finished(
    dispatch, outcome="completed", service_us=1000, text="done", reason="stop", **fields
):
    segment = build_segment("assistant", text.encode())
    work = (0, dispatch.attempt_id, service_us, dispatch.prompt_tokens, len(text) // 4)
    return Finished(*work, outcome, text, segment, reason, 0, 0.1, 0.0, 0.1, **fields)


class Harness:
    def __init__(self, limits=None, log_limits=None, spec_fields=None, **settings):
        self.now, self.time_scale = 1000.0, 1.0
        self.program_id = "p"
        self.log_limits = log_limits
        self.settings, self.limits = PolicySettings(**settings), limits or Limits()
        self.database = MemoryStore()
        self.database.open(Layout(0, 1, 1))
        self.replies = {}
        self.hosts = {}
        self._request_ids = count()
        self.shard = self.acquire_shard(0)
        self.host = self.add_host(**spec_fields or {})

    def acquire_shard(self, epoch, **arguments):
        acquisition = self.database.acquire_shard(0, epoch, epoch + 1)
        return Shard(
            0,
            self.settings,
            self.limits,
            self.time_scale,
            self.now,
            acquisition,
            self.log_limits,
            create_policy=create_policy,
            **arguments,
        )

    def fail_over(self):
        self.shard = self.acquire_shard(self.shard.epoch)

    def restart(self):
        """Fail over to an owner that finds the host without any attempt."""
        self.fail_over()
        self.host.commands.clear()
        self.host.attach()

    def is_stored(self, text):
        for _ in range(10):  # Heartbeats drive the removal of dropped text.
            self.database.send_heartbeat(SchedulerRow("owner", self.shard.epoch, "", False))
        return any(text.hex().upper() in line for line in self.database._connection.iterdump())

    def record_batches(self):
        """Return a list to which each later batch is appended."""
        batches, commit = [], self.database.commit
        self.database.commit = lambda new_batches: (
            batches.extend(new_batches) or commit(new_batches)
        )
        return batches

    def add_host(self, **spec_fields):
        host = self.hosts[len(self.hosts) + 1] = Host(self, len(self.hosts) + 1, **spec_fields)
        host.attach()
        return host

    def commit(self):
        while (batch := self.take_batch()) is not None:
            [outcome] = self.database.commit([batch])
            if outcome.status == CommitStatus.COMMITTED:
                self.shard.complete_batch(outcome.reads, self.now)
        validate_state(self.shard)

    def take_batch(self, max_in_flight=1):
        """Deliver the shard's messages, and return its next batch."""
        ready = self.shard.take_ready(self.now, max_in_flight)
        for peer, message in ready.messages:
            if isinstance(message, CommandFrame):
                self.hosts[peer].generation = message.generation
                self.hosts[peer].commands += message.commands
            else:
                self.replies.setdefault(message.request_id, []).append(message)
        return ready.batch

    def advance(self, duration_s, *responsive_hosts):
        for _ in range(round(duration_s / HEARTBEAT_INTERVAL_S)):
            self.now += HEARTBEAT_INTERVAL_S
            for host in responsive_hosts:
                host.report()
            self.shard.tick(self.now)
            self.commit()

    def send(self, request_type, *fields, **named_fields):
        """Return the request's list of replies, which keeps growing."""
        request = request_type(
            next(self._request_ids), 0, "t", self.program_id, *fields, **named_fields
        )
        replies = self.replies[request.request_id] = []
        self.shard.handle_request(GATEWAY_PEER, request, self.now)
        self.commit()
        return replies

    def submit(self, call_id, token_count=100, body_hash=1, content=None, **fields):
        segments = pack_segment(body_hash, token_count)
        content = content or call_id.encode()
        return self.send(
            calls.Submit, call_id, body_hash, segments, content, Sampling(64), **fields
        )

    def complete_all(self, **fields):
        """End the attempts that have been dispatched so far, and return the peer of each."""
        attempts = [(h, d) for h in self.hosts.values() for d in h.take_commands(Dispatch)]
        for host, dispatch in attempts:
            host.report(build_finished(dispatch, **fields))
        return [host.peer for host, _ in attempts]

    def unsubscribe(self, replies):
        [request_id] = [key for key, value in self.replies.items() if value is replies]
        request = calls.Unsubscribe(request_id, 0, "t", self.program_id)
        self.shard.handle_request(GATEWAY_PEER, request, self.now)

    def get_usage_records(self, request_type=GetUsage, *fields):
        request = request_type(next(self._request_ids), 0, *fields)
        self.shard.handle_usage_request(GATEWAY_PEER, request, self.now)
        self.commit()
        return self.replies[request.request_id][0].records

    def get_call(self, call_id):
        replies = self.send(calls.GetCall, call_id)
        for poll in self.host.take_commands(Poll):
            self.host.report(Polled(poll.engine, poll.attempt_id))
        return replies[0].call

    def get_service_us(self):
        return self.send(calls.GetProgram)[0].service_us

    def get_stats(self):
        return build_stats(self.shard, GetStats(0, 0), self.now)
