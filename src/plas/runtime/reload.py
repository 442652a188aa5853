"""Applies a changed configuration file to a running process."""

import asyncio
import logging
import signal
from collections.abc import Callable

import msgspec

from plas.runtime.config import ClusterConfig, ConfigError

RESTART_KEYS = (
    "secret",
    "fleet_id",
    "tls",
    "time_scale",
    "batch_pause_s",
    "policy",
    "postgres_parameters",
)
"""Keys of the configuration that a running process cannot change."""

logger = logging.getLogger(__name__)


def merge_reloaded_config(current: ClusterConfig, reloaded: ClusterConfig) -> ClusterConfig:
    """Return `reloaded` with the current values of `RESTART_KEYS`.

    Raises `ConfigError` if `reloaded` turns authentication off, as a truncated file would.
    """
    if current.auth.api_keys and not reloaded.auth.api_keys:
        raise ConfigError("`auth.api_keys` is empty; turning authentication off requires a restart")
    kept_values = {
        key: getattr(current, key)
        for key in RESTART_KEYS
        if getattr(current, key) != getattr(reloaded, key)
    }
    if kept_values:
        logger.warning("changes to %s take effect at the next start", ", ".join(kept_values))
    return msgspec.structs.replace(reloaded, **kept_values)


def reload_on_hangup(
    config: ClusterConfig,
    load_config: Callable[[], ClusterConfig],
    apply_config: Callable[[ClusterConfig], None],
) -> None:
    """On each SIGHUP, pass the result of `load_config` to `apply_config`.

    If either raises `ConfigError`, the process logs the error and keeps its configuration.
    """

    def reload_config(is_requested: bool = True) -> None:
        nonlocal config
        try:
            reloaded = merge_reloaded_config(config, load_config())
            if is_requested or reloaded != config:
                apply_config(reloaded)
                config = reloaded
                logger.info("reloaded the configuration")
        except ConfigError as error:
            logger.error("keeping the previous configuration: %s", error)

    asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, reload_config)
    reload_config(is_requested=False)  # SIGHUP was ignored while the process started.
