"""Publishes the models of the configuration, and a higher limit on bodies, in the slot map."""

import logging
from collections.abc import Collection

from msgspec.structs import replace

from plas.protocol.models import ModelTable
from plas.protocol.slots import SlotMap
from plas.runtime.config import ClusterConfig, ConfigError
from plas.runtime.models import (
    add_omitted_models,
    is_config_applied,
    is_former_config,
    plan_model_table,
)
from plas.runtime.reload import check_implicit_retirement
from plas.scheduler.shard import Shard

logger = logging.getLogger(__name__)


class ModelPublisher:
    """Applies one loaded configuration at most once, so that schedulers whose files differ settle.

    A stale file has the same content as a deliberate rollback. A table that the fleet has replaced
    therefore applies only with `allows_rollback`, which a restart after a fault does not set.
    """

    def __init__(self, cell: int, config: ClusterConfig, allows_rollback: bool = True) -> None:
        self._config, self._is_pending = config, True
        self._allows_rollback = allows_rollback
        self._is_confirmed = True
        """Whether a start or SIGHUP has loaded the models, and not just a change of the file."""
        self._is_requested = False
        """Whether SIGHUP has loaded them."""
        self._known_names: set[str] = set()
        """The served models when the file last matched the table. Only these can be omitted."""
        self._compared_table: ModelTable | None = None
        self._cell = cell

    def replace_config(self, config: ClusterConfig, is_requested: bool) -> None:
        """Without `is_requested`, a change of a stale file's other keys rolls no model back."""
        if is_requested or _get_model_settings(config) != _get_model_settings(self._config):
            self._allows_rollback = True
            self._is_confirmed = self._is_requested = is_requested
        elif not self._is_pending:
            self._allows_rollback = self._is_confirmed = self._is_requested = False
        self._config, self._is_pending, self._compared_table = config, True, None

    def propose_slot_map(self, slot_map: SlotMap, shards: Collection[Shard]) -> SlotMap | None:
        """Return the successor of `slot_map` that applies the configuration, if one is due."""
        config, current_table = self._config, slot_map.model_table
        if current_table is not self._compared_table:
            self._compared_table = current_table
            if is_config_applied(current_table, config):
                self._known_names = _get_served_names(current_table)
        if not self._is_pending or slot_map.get_deciding_cell() != self._cell:
            self._is_pending = False
            return None
        if (body_bytes := config.limits.body_bytes) > slot_map.max_body_bytes:
            return replace(slot_map, version=slot_map.version + 1, max_body_bytes=body_bytes)
        if not (current_table.version or shards):
            return None  # A shard can have stored the name of the first model.
        stored_names = [shard.pools.first.model for shard in shards]
        if not (current_table.version or config.list_model_names()):
            stored_names += [
                e.spec.model for shard in shards for e in shard.pools.iterate_engines()
            ]
            if not any(stored_names):
                return None
        stored_name = next(filter(None, stored_names), "")
        has_served = any(shard.epoch > 1 for shard in shards)
        try:
            table = self._plan_table(current_table, stored_name, has_served)
            if not self._is_confirmed:
                removed_names = _get_served_names(current_table) - _get_served_names(table)
                check_implicit_retirement(removed_names, config.list_retired_names())
        except ConfigError as error:
            logger.error("keeping the previous models: %s", error)
            table = current_table
        is_rollback = table.models in current_table.replaced_models and table is not current_table
        if is_rollback and not self._allows_rollback:
            logger.warning(
                "keeping the fleet's models, which have replaced those of the configuration file; "
                "update the file, or send SIGHUP to apply it"
            )
            table = current_table
        if table is current_table:
            self._is_pending = False
            return None
        return replace(slot_map, version=slot_map.version + 1, model_table=table)

    def _plan_table(self, table: ModelTable, stored_name: str, has_served: bool) -> ModelTable:
        """SIGHUP retires omitted models. A restored file moves its aliases back before that.

        A file that omits a model which this process has never loaded is stale, and does neither.
        """
        config = self._config
        try:
            return plan_model_table(table, config, stored_name, has_served)
        except ConfigError:
            if _get_served_names(table).difference(self._known_names, config.list_model_names()):
                raise
            is_rollback = self._allows_rollback and is_former_config(table, config)
            if not (is_rollback or (self._is_requested and config.list_model_names())):
                raise
        config = add_omitted_models(table, config, is_retired=self._is_confirmed)
        return plan_model_table(table, config, stored_name, has_served)


def _get_model_settings(config: ClusterConfig) -> object:
    return config.list_model_names(), config.models, config.accepts_any_model_name


def _get_served_names(table: ModelTable) -> set[str]:
    return {model.name for model in table.models if not model.is_retired}
