"""Runs one simulated engine in virtual time, in the role of its host and its shard's owner."""

import heapq
import itertools
import math
import random
from collections.abc import Callable

from plas.engine.simulated.engine import SimulatedEngine
from plas.protocol.cost_model import DEFAULT_COST_MODEL
from plas.protocol.engines import Dispatch, EngineSpec, Finished, Grant, Progress
from plas.protocol.sampling import Sampling
from plas.protocol.segments import SEGMENT_BYTES, count_tokens, pack_segment
from plas.protocol.settings import PolicySettings


def compute_alone_s(prompt_tokens, cached_tokens, output_tokens):
    token_counts = (prompt_tokens, cached_tokens, output_tokens)
    service_s = DEFAULT_COST_MODEL.compute_service_s(*token_counts)
    return service_s + DEFAULT_COST_MODEL.compute_overhead_s(*token_counts)


class EngineDriver:
    def __init__(
        self,
        policy="plas",
        cache_tokens=1_200_000,
        speed=1.0,
        grant_us=10**9,
        grant_delay_s=0.0,
        promotion_threshold_s=120.0,
        host_tier=None,
        shared_store=None,
        **parameters,
    ):
        settings = PolicySettings(
            name=policy,
            grant_us=grant_us,
            promotion_threshold_s=promotion_threshold_s,
            parameters=parameters,
        )
        spec = EngineSpec(0, "engine", cache_tokens, speed, host_tier=host_tier)
        self.engine = SimulatedEngine(spec, settings, random.Random(1), None, shared_store)
        self.now = 0.0
        self.results: dict[int, Finished] = {}
        self.other_reports = []
        self.finish_times: dict[int, float] = {}
        self.ceilings_us: dict[int, int] = {}
        self.texts: dict[int, str] = {}
        self.on_finished: Callable[[Finished], None] = lambda report: None
        self._grant_us = grant_us
        self._grant_delay_s = grant_delay_s
        self._actions = []
        self._ids = itertools.count(1)

    def schedule(self, time_s, action):
        heapq.heappush(self._actions, (time_s, next(self._ids), action))

    def send(self, time_s, command):
        self.schedule(time_s, lambda: self.engine.handle_command(command, self.now))

    def submit(self, time_s, prompt, output_tokens, service_us=0, program_id=None, **fields):
        """`prompt` is packed segments, or the token count of a prompt that shares nothing."""
        attempt_id = next(self._ids)
        if isinstance(prompt, int):
            prompt = pack_segment(attempt_id << 32, prompt)
        dispatch = Dispatch(
            0,
            attempt_id,
            "tenant",
            program_id or f"p{attempt_id}",
            "call",
            1,
            prompt,
            count_tokens(prompt),
            Sampling(100_000, output_tokens),
            service_us,
            self._grant_us,
            fields.pop("waited_s", 0.0),
            **fields,
        )
        self.ceilings_us[attempt_id] = self._grant_us
        self.texts[attempt_id] = dispatch.resumed_text
        self.send(time_s, dispatch)
        return attempt_id

    def run(self, until_s=1e9):
        while True:
            action_at = self._actions[0][0] if self._actions else math.inf
            if min(action_at, self.engine.next_event_at) > until_s:
                return
            if self.engine.next_event_at <= action_at:
                self.now = self.engine.next_event_at
                self.engine.advance(self.now)
            else:
                self.now, _, action = heapq.heappop(self._actions)
                action()
            reports = self.engine.reports[:]
            self.engine.reports.clear()
            for report in reports:
                self._handle_report(report)

    def _handle_report(self, report):
        if not isinstance(report, Progress | Finished):
            self.other_reports.append(report)
            return
        attempt_id = report.attempt_id
        assert report.service_us <= self.ceilings_us[attempt_id]
        assert attempt_id not in self.results
        if isinstance(report, Finished):
            assert report.text.startswith(self.texts[attempt_id])
            self.results[attempt_id] = report
            self.finish_times[attempt_id] = self.now
            self.on_finished(report)
            return
        assert report.text_offset == len(self.texts[attempt_id])
        self.texts[attempt_id] += report.text
        if report.needs_grant and self._grant_delay_s < math.inf:
            ceiling_us = report.service_us + self._grant_us + report.prefill_us
            self.schedule(
                self.now + self._grant_delay_s, lambda: self._grant(attempt_id, ceiling_us)
            )

    def _grant(self, attempt_id, ceiling_us):
        self.ceilings_us[attempt_id] = ceiling_us = max(self.ceilings_us[attempt_id], ceiling_us)
        self.engine.handle_command(Grant(0, attempt_id, ceiling_us), self.now)


def check_cache(cache):
    """Assert the invariants of a `PrefixCache` by walking its whole tree."""
    used_tokens = pinned_tokens = 0
    nodes = list(cache.root.children.values())
    while nodes:
        node = nodes.pop()
        nodes += node.children.values()
        parent = node.parent
        assert node.build_prefix()[node.start_offset :] == node.segments
        assert parent.children[node.segments[:SEGMENT_BYTES]] is node
        assert node.end_tokens == count_tokens(node.build_prefix())
        assert parent.end_tokens == node.start_tokens <= node.cached_end <= node.end_tokens
        assert node.cached_end == node.start_tokens or parent.cached_end == parent.end_tokens
        assert node.ref_count >= sum(child.ref_count for child in node.children.values())
        assert bool(node.heap_entry_id) == (not node.ref_count and not node.children)
        if node.ref_count:
            pinned_tokens += node.end_tokens - node.start_tokens
        else:
            used_tokens += node.cached_end - node.start_tokens
    assert cache.pinned_tokens == pinned_tokens
    assert cache.used_tokens == used_tokens + pinned_tokens
