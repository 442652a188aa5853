"""Finds the nodes of a cell that run, and yet are not healthy."""

import logging
from collections import defaultdict
from collections.abc import Callable, Collection, Mapping

from msgspec.structs import replace

from plas.protocol import rpc
from plas.protocol.slots import SlotMap
from plas.protocol.statistics import LAYOUT_PROBLEM, ConfigStatus
from plas.protocol.wire import Ping
from plas.runtime.config import ClusterConfig, ConfigError
from plas.runtime.models import plan_model_table
from plas.scheduler.server.peers import RESPONSIVE_SILENT_TICKS, name_node

Pings = Mapping[rpc.Connection, Ping]

logger = logging.getLogger(__name__)


class ConfigCheck:
    """Compares a scheduler's configuration with the slot map, which holds the applied layout."""

    def __init__(self, config: ClusterConfig, get_slot_map: Callable[[], SlotMap]) -> None:
        self._config = config
        self._get_slot_map = get_slot_map
        self._applied_shard_counts = _get_shard_counts(config)
        """Those of the file at the start, or when it last matched the fleet."""
        self._reload_status = ConfigStatus()
        self._checked_version: int | None = None
        self._problem = ""

    def set_reload_status(self, status: ConfigStatus) -> None:
        self._reload_status = status

    def replace_config(self, config: ClusterConfig) -> None:
        self._config, self._checked_version = config, None
        if problem := self._check_layout(self._get_slot_map()):
            logger.warning("%s", problem)

    def get_status(self) -> ConfigStatus:
        if (slot_map := self._get_slot_map()).version != self._checked_version:
            self._checked_version = slot_map.version
            self._problem = self._check_layout(slot_map) or self._check_models(slot_map)
        return replace(self._reload_status, problem=self._reload_status.problem or self._problem)

    def _check_layout(self, slot_map: SlotMap) -> str:
        """Only an edit counts, because `plas resize` can have run with another machine's file."""
        counts = _get_shard_counts(self._config)
        if counts == {cell: entry.shard_count for cell, entry in slot_map.cells.items()}:
            self._applied_shard_counts = counts
        if counts == self._applied_shard_counts or slot_map.resize is not None:
            return ""
        return LAYOUT_PROBLEM

    def _check_models(self, slot_map: SlotMap) -> str:
        table = slot_map.model_table
        try:
            if not table.version or plan_model_table(table, self._config) is table:
                return ""
        except ConfigError as error:
            return str(error)
        return (
            "the fleet's models differ from those of its file; update the file, or apply it with "
            f"SIGHUP to the schedulers of cell {slot_map.get_deciding_cell()}"
        )


def list_config_statuses(pings: Pings, own_address: str) -> set[tuple[str, ConfigStatus]]:
    """Return those of the cell's gateways and hosts, and of the other schedulers that they hear."""
    statuses: set[tuple[str, ConfigStatus]] = set()
    for node, ping in _list_serving_nodes(pings):
        statuses.add((node, ping.config_status))
        schedulers = (ping.schedulers or {}).items()
        statuses.update(
            (f"scheduler {key}", item) for key, item in schedulers if key != own_address
        )
    return statuses


def list_node_problems(pings: Pings, scheduler_addresses: Collection[str]) -> set[tuple[str, str]]:
    """Return the nodes that could not follow a takeover, and the hosts that hide each other."""
    problems: set[tuple[str, str]] = set()
    incarnations = defaultdict(set)
    for node, ping in _list_serving_nodes(pings):
        if ping.host is not None:
            incarnations[node].add(ping.host.incarnation)
        if ping.schedulers is not None:
            problems.update(
                (node, f"it cannot reach scheduler {address}; check that address and certificate")
                for address in scheduler_addresses
                if address not in ping.schedulers
            )
    for node, values in incarnations.items():
        if len(values) > 1:
            problems.add((node, f"{len(values)} hosts have this name; give each its own `--name`"))
    return problems


def _list_serving_nodes(pings: Pings) -> list[tuple[str, Ping]]:
    """Return the cell's responsive gateways and hosts, except those that drain."""
    return [
        (name_node(connection, ping), ping)
        for connection, ping in pings.items()
        if connection.silent_ticks <= RESPONSIVE_SILENT_TICKS
        and (
            (ping.role == "gateway" and ping.is_gateway)
            or (ping.host is not None and (ping.host.engine_count or ping.host.is_spare))
        )
    ]


def _get_shard_counts(config: ClusterConfig) -> dict[int, int]:
    counts = {cell: config.get_shard_count(cell) for cell in range(len(config.cells))}
    return {cell: count for cell, count in counts.items() if count}
