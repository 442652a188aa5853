"""Open bugs in the publication of the model table."""

import pytest
from msgspec.structs import replace

from plas.protocol.models import find_model
from plas.protocol.slots import Resize
from plas.runtime.config import ModelSettings
from tests.models.test_model_table import apply_config, build_config
from tests.scheduler.test_dropped_work import mark_open_bug


@pytest.mark.parametrize(
    "cell_models",
    ["ab", pytest.param("abc", marks=mark_open_bug("the whole table waits for the resize"))],
)
def test_retirement_is_published_during_a_resize(cell_models):
    """Otherwise the resize waits for the retired model's engines, which the launcher stops."""
    slot_map = apply_config(build_config("ab", a=["x"]))
    resize = Resize(slot_map.version, slot_map.assignment, slot_map.cells)
    config = build_config(cell_models, b=["x"])
    config.models["a"] = ModelSettings(retired=True)
    models = apply_config(config, replace(slot_map, resize=resize)).model_table.models
    assert (models[0].is_retired, find_model(models, "x")) == (True, 1)
