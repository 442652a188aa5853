"""Finds the dashboard's events: the differences between two observations of a cell."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from plas.gateway.operations.redundancy import count_unresponsive_engines, merge_missing_engines
from plas.gateway.operations.shard_states import (
    ObservedShard,
    ObservedState,
    list_answers,
)
from plas.protocol.statistics import ShardStats
from plas.runtime.health import STATE_DESCRIPTIONS

Change = tuple[str, bool]
"""A message, and whether it reports a failure."""


class CellObserver:
    def __init__(self) -> None:
        self.engine_names: dict[str, set[str]] = {}
        """By host, the engines that have served since its start. Only the schedulers know how many
        are missing, and only these names tell which."""
        self._epochs: dict[int, int] = {}
        self._states: dict[int, ObservedState] = {}
        self._incarnations: dict[str, set[int]] | None = None
        self._missing_counts: Counter[str] = Counter()

    def find_changes(self, shards: list[ObservedShard], is_resizing: bool) -> list[Change]:
        """A resize moves shards between schedulers and restarts hosts, which are no failures."""
        changes = list(self._find_shard_changes(shards, is_resizing))
        if all(shard.state in ("serving", "overloaded", "no_engines") for shard in shards):
            changes += self._find_host_changes(list_answers(shards), is_resizing)
        return changes

    def _find_shard_changes(
        self, shards: list[ObservedShard], is_resizing: bool
    ) -> Iterator[Change]:
        indexes_by_change: defaultdict[Change, list[int]] = defaultdict(list)
        for _, index, state, stats in shards:
            if stats is not None:
                if self._epochs.get(index, stats.epoch) != stats.epoch:
                    indexes_by_change[f"taken over by {stats.owner}", not is_resizing].append(index)
                self._epochs[index] = stats.epoch
            if state not in ("resizing", self._states.get(index, "serving")):
                description = STATE_DESCRIPTIONS[state]
                if stats is not None and state == "overloaded":
                    description += f" ({stats.load.overload_reason})"
                indexes_by_change[description, state not in ("serving", "retired")].append(index)
                self._states[index] = state
        self._epochs = {
            index: self._epochs[index] for index in self._epochs.keys() & range(len(shards))
        }
        for (description, is_failure), indexes in indexes_by_change.items():
            noun = "Shards" if len(indexes) > 1 else "Shard"
            yield f"{noun} {', '.join(map(str, indexes))}: {description}", is_failure

    def _find_host_changes(self, answers: list[ShardStats], is_resizing: bool) -> Iterator[Change]:
        hosts = [host for stats in answers for host in stats.load.hosts if host.engine_names]
        missing_counts, previous_counts = merge_missing_engines(answers), self._missing_counts
        incarnations: defaultdict[str, set[int]] = defaultdict(set)
        for host in hosts:
            incarnations[host.name].add(host.incarnation)
        previous = incarnations if self._incarnations is None else self._incarnations
        # A hung host has not left, and counts as missing only after `HOST_TIMEOUT_S`.
        for name in previous.keys() & count_unresponsive_engines(answers).keys():
            incarnations[name] |= previous[name]
        for name in sorted({*incarnations, *previous, *missing_counts}):
            lost_count = missing_counts[name] - previous_counts[name]
            is_new = bool(incarnations.get(name, set()) - previous.get(name, set()))
            if is_new:
                self.engine_names.pop(name, None)
            if lost_count > 0:
                yield f"Host {name}: {lost_count} of its engines stopped serving", True
            elif lost_count < 0 and name in incarnations:
                yield f"Host {name}: {-lost_count} of its engines serve again", False
            elif is_new and name in previous:
                yield f"Host {name} restarted", not is_resizing
            elif is_new:
                yield f"Host {name} joined", False
            elif name not in incarnations and name not in missing_counts:
                self.engine_names.pop(name, None)
                # A host is also absent until it attaches to a shard's new owner.
                if not any(stats.load.state == "no_engines" for stats in answers):
                    yield f"Host {name} left", False
        for host in hosts:
            self.engine_names.setdefault(host.name, set()).update(host.engine_names)
        self._missing_counts = missing_counts
        self._incarnations = {name: previous.get(name, set()) for name in missing_counts}
        self._incarnations |= incarnations
