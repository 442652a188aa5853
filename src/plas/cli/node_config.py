"""Loads the configuration of one role."""

from pathlib import Path

from plas.deploy.policies import check_policy_settings
from plas.runtime.config import ClusterConfig, ConfigError, load_config


def load_node_config(path: Path, cell: int) -> ClusterConfig:
    """Raise `ConfigError` at start-up for what would otherwise fail at the first takeover."""
    config = load_config(path)
    if not 0 <= cell < len(config.cells):
        raise ConfigError(f"--cell is {cell}, but {path} has {len(config.cells)} cells")
    for index, settings in enumerate(config.cells):
        if config.get_shard_count(index) and not (settings.store and settings.schedulers):
            raise ConfigError(f"cell {index} in {path} needs `store` and `schedulers`")
    check_policy_settings(config.policy)
    config.check_models()
    return config
