"""The further names that the servers of a model list, such as those of LoRA adapters.

A call for such a *variant* shares its model's pool, and runs only on a server that lists the name.
A name stays a variant after its last server has dropped it, so that the model never answers for it.
"""

import math
from collections.abc import Collection, Iterable, Mapping
from enum import IntEnum

from plas.scheduler.state.records import PoolRecord

RESTART_TIMEOUT_S = 300.0
"""Wall seconds for which an engine that has left still counts, so that its restart causes no
irreversible decision."""
UNLOAD_TIMEOUT_S = 3.0
"""Wall seconds for which a variant that no engine lists still counts, if no engine has left. They
outlast the delay of the balancer's summary."""
DEPARTURE_WINDOW_S = 10.0
"""Wall seconds after an engine has left in which a name can disappear for that reason. The shard
and the balancer notice a loss at different times."""
LISTING_DELAY_S = 3.0
"""Wall seconds until the shard knows an adapter that any server has loaded."""
MAX_NAME_COUNT = 4096
MAX_LOGGED_NAME_COUNT = 128
"""Each commit repeats the latest names. Beyond these limits, only the listed ones are known."""


class Availability(IntEnum):
    """Among several models, a name selects the one in which it has the highest value."""

    UNKNOWN = 0
    UNLOADED = 1
    EXPECTED = 2
    LISTED = 3


class PoolVariants:
    def __init__(self, record: PoolRecord, time_scale: float, now: float) -> None:
        self.local_names: set[str] = set()
        """Those that a usable engine of the shard lists."""
        self.listed_names: set[str] = set()
        """Those that an engine of the fleet lists."""
        self.logged_names, self.unloaded_names = record.variants, record.unloaded_variants
        self._deadlines = dict.fromkeys(record.variants, now + RESTART_TIMEOUT_S * time_scale)
        """Until when the calls for each name wait for an engine. The latest name is the last."""
        self._deadlines |= dict.fromkeys(record.unloaded_variants, now)
        contexts = zip(record.variants, record.variant_contexts, strict=False)
        self._lost_names = {name for name, (size, lost_at) in contexts if lost_at or not size}
        """Those whose engines had left under the previous owner."""
        self.engine_left_at = -math.inf
        """When the fleet last lost an engine, or the shard one that lists a variant."""
        self.can_be_added = False
        """Whether the model has several servers, of which one can load an adapter at any time."""
        self._first_use_times: dict[str, float] = {}
        """By each other name under which a call has reached the model."""
        self._created_at = self._updated_at = now
        self._time_scale = time_scale

    def __contains__(self, name: object) -> bool:
        return name in self._deadlines or name in self.listed_names

    def __bool__(self) -> bool:
        return bool(self._deadlines)

    def is_expected(self, name: str, now: float) -> bool:
        """Return whether an engine lists `name`, or one that did can still return."""
        return name in self.listed_names or now < self._deadlines.get(name, -math.inf)

    def get_availability(self, name: str) -> Availability:
        """Just after a takeover, a listed name still counts as that, because hosts still attach."""
        if not self.is_expected(name, self._updated_at):
            return Availability.UNLOADED if name in self else Availability.UNKNOWN
        is_new = self._updated_at < self._created_at + LISTING_DELAY_S * self._time_scale
        is_listed = name in self.listed_names or (is_new and name not in self._lost_names)
        return Availability.LISTED if is_listed else Availability.EXPECTED

    def is_absent(self, name: str, now: float) -> bool:
        """Return whether a call for the variant `name` must wait until the shard has its engine."""
        return name not in self.local_names and self.is_expected(name, now)

    def can_be_new(self, name: str, now: float) -> bool:
        """Return whether a server can have loaded `name` so recently that no listing shows it.

        The first names after a takeover count as old, or every call under an alias would wait.
        """
        if name in self:
            return False
        self._first_use_times[name] = used_at = self._first_use_times.pop(name, now)
        if len(self._first_use_times) > MAX_NAME_COUNT:
            del self._first_use_times[next(iter(self._first_use_times))]
        delay_s = LISTING_DELAY_S * self._time_scale
        is_new = self._created_at + delay_s <= used_at > now - delay_s
        return is_new and (self.can_be_added or bool(self))

    def add_name(self, name: str, now: float) -> None:
        """A host knows of `name`, which a listing can be about to show."""
        if name not in self:
            self._set_deadlines([name], now + UNLOAD_TIMEOUT_S * self._time_scale)

    def list_former_names(self, now: float) -> dict[str, float]:
        """Return the `PoolReport.former_variants`."""
        names = (name for name in self.logged_names if name not in self.listed_names)
        return {name: max(self._deadlines[name] - now, 0.0) for name in names}

    def add_former_names(self, timeouts_s: Mapping[str, float], now: float) -> None:
        """Learn the names that only other shards know."""
        for name, timeout_s in timeouts_s.items():
            if name not in self:
                self._set_deadlines([name], now + timeout_s)

    def update_listing(
        self, local_names: set[str], fleet_names: Collection[str], now: float
    ) -> None:
        listed_names = local_names.union(fleet_names)
        if changed_names := listed_names ^ self.listed_names:
            has_left = now < self.engine_left_at + DEPARTURE_WINDOW_S * self._time_scale
            timeout_s = RESTART_TIMEOUT_S if has_left else UNLOAD_TIMEOUT_S
            self._set_deadlines(sorted(changed_names), now + timeout_s * self._time_scale)
        self.local_names, self.listed_names, self._updated_at = local_names, listed_names, now
        self.unloaded_names = tuple(n for n in self.logged_names if not self.is_expected(n, now))

    def _set_deadlines(self, names: Iterable[str], deadline: float) -> None:
        for name in names:
            self._deadlines.pop(name, None)
            self._deadlines[name] = deadline
        self._deadlines = dict(list(self._deadlines.items())[-MAX_NAME_COUNT:])
        self.logged_names = tuple(self._deadlines)[-MAX_LOGGED_NAME_COUNT:]
