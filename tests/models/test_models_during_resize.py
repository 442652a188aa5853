"""The part of a model table that is published while a resize is open."""

import pytest
from msgspec.structs import replace

from plas.protocol.models import find_model
from plas.protocol.slots import Resize
from plas.runtime.config import ModelSettings
from plas.scheduler.server.model_publisher import ModelPublisher
from tests.models.test_model_table import apply_config, build_config, build_shard


@pytest.mark.parametrize("cell_models", ["ab", "abc"])
def test_retirement_is_published_during_a_resize(cell_models):
    """Otherwise the resize waits for the retired model's engines, which the launcher stops."""
    slot_map = apply_config(build_config("ab", a=["x"]))
    resize = Resize(slot_map.version, slot_map.assignment, slot_map.cells)
    config = build_config(cell_models, b=["x"])
    config.models["a"] = ModelSettings(retired=True)
    models = apply_config(config, replace(slot_map, resize=resize)).model_table.models
    assert (models[0].is_retired, find_model(models, "x")) == (True, 1)


@pytest.mark.parametrize("is_retired", [False, True])
@pytest.mark.parametrize("allows_rollback", [False, True])
def test_added_model_and_its_aliases_wait_for_the_end_of_a_resize(is_retired, allows_rollback):
    slot_map = apply_config(build_config("ab", b=["x"]))
    slot_map = replace(
        slot_map, resize=Resize(slot_map.version, slot_map.assignment, slot_map.cells)
    )
    config = build_config("abc", c=["x"])
    config.models["a"] = ModelSettings(retired=is_retired)
    publisher, shards = ModelPublisher(0, config, allows_rollback), [build_shard()]
    slot_map = publisher.propose_slot_map(slot_map, shards) or slot_map
    assert publisher.propose_slot_map(slot_map, shards) is None
    models = slot_map.model_table.models
    assert [model.is_retired for model in models] == [is_retired, False]
    assert (list(slot_map.cells), find_model(models, "x")) == ([0, 1], 1)
    slot_map = publisher.propose_slot_map(replace(slot_map, resize=None), shards)
    assert (list(slot_map.cells), find_model(slot_map.model_table.models, "x")) == ([0, 1, 2], 2)
