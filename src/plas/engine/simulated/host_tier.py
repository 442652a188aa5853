"""The link that loads contexts from host memory or flash into an engine's device cache."""

import math
from operator import attrgetter

import msgspec

from plas.engine.simulated.context_store import ContextStore
from plas.engine.simulated.prefix_cache import PrefixCache
from plas.engine.simulated.sequence import Sequence
from plas.protocol.cost_model import PS_PER_S, CostModel
from plas.protocol.engines import TRANSFER_TIMEOUT_S

_get_rank = attrgetter("rank")


class _Load(msgspec.Struct, gc=False):
    sequence: Sequence
    end_tokens: int
    ends_at: float


class ContextLoader:
    """Loads the contexts of running sequences one at a time, in rank order, beside the steps."""

    def __init__(
        self, store: ContextStore, cost_model: CostModel, device_cache: PrefixCache
    ) -> None:
        self.store = store
        store.add_engine()
        self.next_event_at = math.inf
        """When `advance` is next due."""
        self._tier = store.tier
        self._cost_model = cost_model
        self._device_cache = device_cache
        self._ready_at: dict[Sequence, float] = {}
        """The earliest start of the load of each sequence whose `is_loading` is set."""
        self._load: _Load | None = None

    def get_step_ratio(self) -> float:
        """Return the factor by which the load in progress lengthens a step."""
        return 1.0 if self._load is None else self._tier.loading_step_ratio

    def add_sequence(self, sequence: Sequence, now: float) -> None:
        """Queue a pinned `sequence`, or examine it again after its transfer offer has changed."""
        if self._load is not None and self._load.sequence is sequence:
            self._load = None
        sequence.is_loading = True
        self._ready_at[sequence] = now
        self.next_event_at = -math.inf

    def remove_sequence(self, sequence: Sequence) -> None:
        sequence.is_loading = False
        del self._ready_at[sequence]
        if self._load is not None and self._load.sequence is sequence:
            self._load = None
            self.next_event_at = -math.inf

    def advance(self, now: float) -> list[Sequence]:
        """Return the sequences that have nothing more to load. They prefill the rest."""
        loaded = []
        link_free_at = now
        while self.next_event_at <= now:
            if (load := self._load) is not None and load.ends_at <= now:
                assert load.sequence.node is not None
                self._device_cache.fill(load.sequence.node, load.end_tokens)
                self.remove_sequence(load.sequence)
                loaded.append(load.sequence)
                link_free_at = load.ends_at
            loaded += self._start_next_load(link_free_at, now)
        return loaded

    def _start_next_load(self, link_free_at: float, now: float) -> list[Sequence]:
        """Occupy a free link, set `next_event_at`, and return the sequences that need no load."""
        skipped = []
        next_event_at = math.inf
        for sequence in sorted(self._ready_at, key=_get_rank):
            if self._load is not None and self._load.sequence is sequence:
                continue
            end_tokens, load_s, is_remote = self._plan_load(sequence, now)
            if not end_tokens:
                self.remove_sequence(sequence)
                skipped.append(sequence)
            elif is_remote and sequence.offered_tokens is None:
                next_event_at = min(next_event_at, sequence.arrived_at + TRANSFER_TIMEOUT_S)
            elif self._load is None:
                started_at = max(link_free_at, self._ready_at[sequence])
                self._load = _Load(sequence, end_tokens, started_at + load_s)
        self.next_event_at = min(next_event_at, self._load.ends_at if self._load else math.inf)
        return skipped

    def _plan_load(self, sequence: Sequence, now: float) -> tuple[int, float, bool]:
        """Return the end position, duration and remoteness of the load that saves the most time.

        The end position is 0 if recomputing is at least as fast as any load.
        """
        assert sequence.node is not None
        position = self._device_cache.find_frontier(sequence.node).cached_end
        remote_tokens = sequence.offered_tokens
        if remote_tokens is None:
            has_timed_out = now >= sequence.arrived_at + TRANSFER_TIMEOUT_S
            remote_tokens = 0 if has_timed_out else sequence.dispatch.transfer_tokens
        loads = [
            (*load, False) for load in self.store.list_loads(sequence.dispatch.prompt, position)
        ]
        if remote_tokens > position:
            load_s = self._tier.compute_load_s(remote_tokens - position, is_remote=True)
            loads.append((remote_tokens, load_s, True))
        best_plan, best_saving_s = (0, 0.0, False), 0.0
        for plan in loads:
            end_tokens, load_s, _ = plan
            prefill_ps = self._cost_model.compute_prefill_ps(position, end_tokens - position)
            if (saving_s := prefill_ps / PS_PER_S - load_s) > best_saving_s:
                best_plan, best_saving_s = plan, saving_s
        return best_plan
