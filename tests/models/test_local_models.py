"""The models and engines that `plas up` and `plas resize` plan for a data directory."""

import pytest

from plas.deploy.data_directory import CellSize, Identity
from plas.launcher.migration import adopt_cell_models
from plas.launcher.models import ModelOptions, assign_models
from plas.launcher.resize import plan_cell_sizes
from plas.runtime.config import ConfigError, ModelSettings


def build_identity(*cell_sizes, **fields):
    return Identity(1, 1, "sqlite", "", "", cell_sizes=list(cell_sizes), **fields)


def list_models(identity, names, is_new=False):
    options = ModelOptions([], None, dict.fromkeys(names, ModelSettings()), {})
    assign_models(identity, options, is_new)
    return [size.model_engine_counts for size in identity.cell_sizes]


def test_models_share_the_initial_engines_and_an_added_one_gets_its_own():
    identity = build_identity(CellSize("sqlite", 1, 5, 5), CellSize("sqlite", 2, 2, 2))
    assert list_models(identity, "ab", is_new=True) == [{"a": 3, "b": 2}, {"a": 1, "b": 1}]
    assert list_models(identity, "bc") == [{"b": 2, "c": 3}, {"b": 1, "c": 1}]
    assert (identity.served_models, identity.retired_models) == (["b", "c"], ["a"])


def test_resize_changes_the_engines_of_one_model_or_of_each():
    sizes = [CellSize("sqlite", 1, 6, 6, {"a": 4, "b": 2})]

    def plan_counts(*arguments):
        return [size.model_engine_counts for size in plan_cell_sizes(sizes, *arguments)]

    assert plan_counts(None, None, 1, None, "a") == [{"a": 1, "b": 2}]
    assert plan_counts(None, None, 3, None) == [{"a": 3, "b": 3}]
    assert plan_counts(2, None, None, None) == [{"a": 2, "b": 1}] * 2
    with pytest.raises(ConfigError, match="below the number of cells"):
        plan_counts(2, None, 1, None, "a")


def test_only_model_is_retired_if_the_file_says_so_and_adds_another():
    """A backup from before a rollout starts with the file from after it."""
    identity = build_identity(CellSize("sqlite", 1, 2, 2, {"old": 2}), served_models=["old"])
    listed = {"old": ModelSettings(retired=True), "new": ModelSettings()}
    assert assign_models(identity, ModelOptions([], None, listed, {}), is_new=False) == listed
    assert identity.cell_sizes[0].model_engine_counts == {"new": 2}


def test_released_directory_keeps_its_model_and_engines():
    identity = build_identity(CellSize("sqlite", 1, 2, 2, model="a"))
    adopt_cell_models(identity)
    assert list_models(identity, "ab") == [{"a": 2, "b": 2}]
