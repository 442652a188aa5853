"""The simulations of several shards, advanced in turns, with one host and one balancer."""

import random
from types import SimpleNamespace
from unittest.mock import patch

from plas.bench.simulator.shard import ShardSimulation
from plas.engine.host.attachments import Attachments
from plas.engine.simulated.engine import SimulatedEngine
from plas.protocol.balancing import LoadReport
from plas.protocol.cost_model import ENGINE_PRESETS
from plas.protocol.engines import EngineSpec
from plas.protocol.routing import locate_program
from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from plas.protocol.slots import CellEntry, build_initial_map
from plas.scheduler.balancing.balancer import Balancer


def omit_engines(group, *_arguments):
    return SimpleNamespace(advance=group.flush)


class SharedSimulation:
    """`engine_counts` are the first engines of each shard, instead of those of `settings`.

    A heartbeat has `turn_count` turns. A shared engine can see an event up to one turn late.
    """

    def __init__(self, path, settings, engine_counts, has_balancer=True, turn_count=1):
        with patch("plas.bench.simulator.shard.ShardEngines", omit_engines):
            self.members = [ShardSimulation(path, settings, i) for i in range(settings.shard_count)]
        self.now, self.order_count = 0.0, 0
        self._turn_count = turn_count
        self._balancer = Balancer() if has_balancer else None
        self._slot_map = build_initial_map([CellEntry(settings.shard_count)])
        self._attachments = Attachments("host", 0, lambda shard: self.members[shard[1]].group)
        shards = (shard for shard, count in enumerate(engine_counts) for _ in range(count))
        for index, shard in enumerate(shards):
            spec = EngineSpec(index, f"engine-{index}", ENGINE_PRESETS[settings.engine_preset])
            engine = SimulatedEngine(spec, settings.policy, random.Random(index))
            engine.scheduler.on_wait_end = self._end_wait
            self._attachments.add_engine(engine, shard)
        for index, member in enumerate(self.members):
            member.shard.hosts.reserve_attempt_ids({(1 << 40) + (index << 30)})
            member.group.handle_owner_change(True, 0.0)

    def run_heartbeat(self):
        self._attachments.tick(self._slot_map, True, self.now)
        start = self.now
        for turn in range(1, self._turn_count + 1):
            self.now = start + HEARTBEAT_INTERVAL_S * turn / self._turn_count
            for member in self.members:
                member._run_until(self.now)
        if self._balancer is not None and self.now % 0.5 == 0:
            self._apply_orders()
        for member in self.members:
            member.group.tick(self.now)
            member.shard.tick(self.now)
            member._exchange_messages()
            for command in member.group.attachment_commands:
                self._attachments.handle_command(member.group, command, self._slot_map, self.now)
            member.group.attachment_commands.clear()

    def is_done(self):
        return all(member._clients.is_done() for member in self.members)

    def end_run(self):
        """Return the outcomes of all programs."""
        for member in self.members:
            member._end_run()
        return [outcome for member in self.members for outcome in member.outcomes]

    def _apply_orders(self):
        shards = [member.shard for member in self.members]
        report = LoadReport([shard.sharing.build_report(0, self.now) for shard in shards])
        reply = self._balancer.handle_report(report, self._slot_map, self.now)
        self.order_count += len(reply.orders)
        for shard in shards:
            shard.sharing.apply_reply(reply, 0, self.now)

    def _end_wait(self, sequence, now):
        member = self.members[locate_program(*sequence.owner, 1, len(self.members))[1]]
        member._clients.program_waits.end_wait(sequence, now)
