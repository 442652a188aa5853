"""The model table: what a configuration makes of it, and which model a name selects."""

from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from plas.deploy.data_directory import CellSize, Identity
from plas.launcher.models import ModelOptions, assign_models
from plas.protocol.models import ModelEntry, ModelTable, find_model
from plas.protocol.slots import Resize
from plas.runtime.config import CellSettings, ClusterConfig, ConfigError, ModelSettings
from plas.runtime.models import plan_model_table
from plas.scheduler.server.model_publisher import ModelPublisher


def build_config(model="", retired="", **aliases):
    models = {name: ModelSettings(list(value)) for name, value in aliases.items()}
    models |= dict.fromkeys(retired, ModelSettings(retired=True))
    return ClusterConfig([CellSettings()] * 2, model=model, models=models)


def build_shard(stored_model="", engine_models=(), epoch=1):
    engines = [SimpleNamespace(spec=SimpleNamespace(model=name)) for name in engine_models]
    first = SimpleNamespace(model=stored_model)
    pools = SimpleNamespace(first=first, iterate_engines=lambda: engines)
    return SimpleNamespace(pools=pools, epoch=epoch)


def apply_config(config, slot_map=None):
    config.check_models()
    slot_map = slot_map or config.build_initial_map()
    return ModelPublisher(0, config).propose_slot_map(slot_map, [build_shard()]) or slot_map


def list_names(slot_map):
    return [model.name for model in slot_map.model_table.models]


def test_only_the_deciding_cell_names_the_model_and_only_once():
    config = build_config()
    slot_map, publisher = config.build_initial_map(), ModelPublisher(0, config)
    assert ModelPublisher(1, config).propose_slot_map(slot_map, [build_shard("", "b")]) is None
    assert publisher.propose_slot_map(slot_map, [build_shard()]) is None
    assert list_names(publisher.propose_slot_map(slot_map, [build_shard("c", "b")])) == ["c"]
    assert list_names(
        named_map := publisher.propose_slot_map(slot_map, [build_shard("", "a")])
    ) == ["a"]
    assert ModelPublisher(0, config).propose_slot_map(named_map, [build_shard("", "b")]) is None


def test_first_engine_names_a_model_that_accepts_no_other_name_while_a_server_is_unknown():
    identity = Identity(1, 1, "sqlite", "", "", cell_sizes=[CellSize("sqlite", 1, 2, 2)])
    assert assign_models(identity, ModelOptions(["a", "b"], None, {}, {}), is_new=True) == {}
    config = ClusterConfig([CellSettings()], accepts_any_model_name=identity.accepts_any_name)
    shards = [build_shard("", "a")]
    slot_map = ModelPublisher(0, config).propose_slot_map(config.build_initial_map(), shards)
    assert [find_model(slot_map.model_table.models, name) for name in "ab"] == [0, None]


def test_stored_model_stays_the_first_one():
    table = plan_model_table(ModelTable(), build_config(a=[], b=[]), stored_name="b")
    assert table.list_served_names() == ["b", "a"]


@pytest.mark.parametrize("is_resizing", [False, True])
def test_change_of_the_models_moves_no_program_and_keeps_their_indexes(is_resizing):
    first = apply_config(build_config(a=["x"]))
    if is_resizing:
        first = replace(first, resize=Resize(first.version, first.assignment, first.cells))
    second = apply_config(build_config(retired="a", c=[], b=["x"]), first)
    third = apply_config(build_config(b=["x"], c=["y"]), second)
    assert (third.assignment, third.cells) == (first.assignment, first.cells)
    assert (list_names(third), third.model_table.list_served_names()) == ([*"acb"], [*"cb"])
    assert [find_model(third.model_table.models, name) for name in "axy"] == [None, 2, 1]


def test_former_aliases_return_only_if_a_rollback_is_allowed():
    former_config = build_config(a=["x"], b=[])
    slot_map = apply_config(build_config(a=[], b=["x"]), apply_config(former_config))

    def propose_slot_map(config, allows_rollback=False):
        publisher = ModelPublisher(0, config, allows_rollback)
        return publisher.propose_slot_map(slot_map, [build_shard()])

    assert propose_slot_map(former_config) is None
    assert find_model(propose_slot_map(former_config, True).model_table.models, "x") == 0
    assert find_model(propose_slot_map(build_config(a=["y"], b=[])).model_table.models, "y") == 0


def reload_models(publisher, slot_map, config, is_requested=False):
    publisher.replace_config(config, is_requested)
    while proposal := publisher.propose_slot_map(slot_map, [build_shard()]):
        slot_map = proposal
    return slot_map


def test_changed_key_in_a_stale_file_rolls_no_alias_back():
    stale_config, current_config = build_config(a=["x"], b=[]), build_config(a=[], b=["x"])
    publisher = ModelPublisher(0, stale_config)
    slot_map = reload_models(publisher, stale_config.build_initial_map(), stale_config, True)
    slot_map = apply_config(current_config, slot_map)
    assert reload_models(publisher, slot_map, replace(stale_config, secret="s")) is slot_map
    assert reload_models(publisher, slot_map, current_config) is slot_map
    reverted_map = reload_models(publisher, slot_map, stale_config)
    assert find_model(reverted_map.model_table.models, "x") == 0


def test_unfinished_list_replaces_the_only_model_only_on_request():
    slot_map = apply_config(config := build_config("a"))
    publisher = ModelPublisher(0, config)
    assert reload_models(publisher, slot_map, build_config(b=[])) is slot_map
    assert list_names(reload_models(publisher, slot_map, build_config(b=[]), True)) == ["b"]
    retired_map = reload_models(publisher, slot_map, build_config(retired="a", b=[]))
    assert retired_map.model_table.list_served_names() == ["b"]


@pytest.mark.parametrize("config", [build_config(), build_config("a"), build_config(b=[], c=[])])
def test_configuration_that_omits_a_served_model_is_ignored(config):
    slot_map = apply_config(build_config(a=[], b=[]))
    assert apply_config(config, slot_map) is slot_map


def test_only_model_is_replaced_only_by_one_that_is_named_for_it():
    slot_map = apply_config(build_config("a"))
    assert apply_config(build_config(b=[], c=[]), slot_map) is slot_map
    assert list_names(apply_config(build_config(b=[]), slot_map)) == ["b"]
    assert list_names(apply_config(build_config("c", b=[]), slot_map)) == ["c", "b"]


def test_model_of_a_cell_is_served_by_the_whole_fleet():
    cells = [CellSettings(model=name) for name in "ab"]
    slot_map = apply_config(ClusterConfig(cells, initial_cell_count=2))
    assert list_names(slot_map) == ["a", "b"]
    assert {slot_map.locate_program("t", f"p{index}")[0] for index in range(50)} == {0, 1}


def test_released_file_keeps_its_initial_cells():
    config = ClusterConfig([CellSettings(model=name) for name in "aab"])
    assert (config.get_initial_cell_count(), config.list_model_names()) == (2, ["a", "b"])


@pytest.mark.parametrize(
    ("config", "expected"),
    [(build_config("b", a=["b"]), "both models"), (build_config(retired="a"), "every model")],
)
def test_invalid_configuration_is_rejected(config, expected):
    with pytest.raises(ConfigError, match=expected):
        config.check_models()


@pytest.mark.parametrize(
    ("name", "expected"),
    [("claude-a", 1), ("claude-haiku-4", 1), ("claude-opus-4", 0), ("Claude-x", None), ("", None)],
)
def test_name_precedes_aliases_and_the_longest_alias_wins(name, expected):
    models = [
        ModelEntry("large", ("claude-*",), accepts_any_name=False),
        ModelEntry("claude-a", ("claude-haiku-*",), accepts_any_name=False),
    ]
    assert find_model(models, name) == expected


@pytest.mark.parametrize("has_served", [False, True])
def test_only_the_first_table_decides_whether_earlier_calls_can_exist(has_served):
    first = plan_model_table(ModelTable(), build_config("large"), "", has_served)
    second = plan_model_table(first, build_config(large=["a"]), "", not has_served)
    assert second.version == 2
    assert first.may_have_earlier_calls == second.may_have_earlier_calls == has_served


@pytest.mark.parametrize(("model_indexes", "expected"), [({}, False), ({0: 0, 1: 1}, True)])
def test_released_table_needs_a_migration_only_with_several_models(model_indexes, expected):
    data = msgspec.msgpack.encode([2, [["a", [], False, False]], [], model_indexes, False])
    table = msgspec.msgpack.decode(data, type=ModelTable)
    slot_map = replace(build_config().build_initial_map(), model_table=table)
    assert slot_map.needs_migration() == expected


@pytest.mark.parametrize(
    "former_config", [build_config(a=["x"]), build_config("a"), build_config()]
)
def test_restored_file_rolls_back_at_once_and_retires_the_new_model_on_request(former_config):
    publisher, new_config = ModelPublisher(0, former_config), build_config(a=[], b=["x"])
    slot_map = apply_config(former_config if former_config.models else build_config("a"))
    for _ in range(2):
        slot_map = reload_models(publisher, slot_map, new_config)
        assert find_model(slot_map.model_table.models, "x") == 1
        restarted = ModelPublisher(0, former_config, allows_rollback=False)
        assert restarted.propose_slot_map(slot_map, [build_shard()]) is None
        slot_map = reload_models(publisher, slot_map, former_config)
        assert find_model(slot_map.model_table.models, "x") == 0
        assert find_model(slot_map.model_table.models, "b") == 1
        assert slot_map.model_table.list_served_names() == ["a", "b"]
        slot_map = reload_models(publisher, slot_map, former_config, is_requested=True)
        assert find_model(slot_map.model_table.models, "x") == 0
        assert slot_map.model_table.list_served_names() == ["a"]


def test_only_an_explicit_reload_retires_an_omitted_model():
    slot_map = apply_config(config := build_config(a=[], b=[]))
    publisher = ModelPublisher(0, config)
    assert publisher.propose_slot_map(slot_map, [build_shard()]) is None
    assert reload_models(publisher, slot_map, build_config(b=[])) is slot_map
    assert reload_models(publisher, slot_map, build_config(), True) is slot_map
    slot_map = reload_models(publisher, slot_map, build_config(b=[]), True)
    assert slot_map.model_table.list_served_names() == ["b"]


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(
    "stale_config", [build_config(a=["x"]), build_config("a"), build_config(a=["x"], c=[])]
)
def test_explicit_reload_of_a_stale_file_keeps_the_added_model(stale_config, is_restarted):
    publisher = ModelPublisher(0, stale_config)
    slot_map = reload_models(publisher, stale_config.build_initial_map(), stale_config, True)
    slot_map = apply_config(build_config(a=[], b=["x"], c=[]), slot_map)
    if is_restarted:
        publisher = ModelPublisher(0, stale_config, allows_rollback=False)
    assert publisher.propose_slot_map(slot_map, [build_shard()]) is None
    assert reload_models(publisher, slot_map, stale_config, is_requested=True) is slot_map


def test_late_arrival_of_an_outdated_file_rolls_no_alias_back():
    configs = build_config(a=["x"]), build_config(a=["x", "y"]), build_config(a=[], b=["x", "y"])
    publisher = ModelPublisher(0, configs[0])
    slot_map = reload_models(publisher, configs[0].build_initial_map(), configs[0], True)
    slot_map = apply_config(configs[2], apply_config(configs[1], slot_map))
    assert reload_models(publisher, slot_map, configs[1]) is slot_map


def test_restored_file_is_stale_once_the_rollout_has_been_repeated():
    former_config, new_config = build_config(a=["x"]), build_config(a=[], b=["x"])
    first, second = ModelPublisher(0, former_config), ModelPublisher(0, former_config)
    slot_map = former_config.build_initial_map()
    for config in (former_config, new_config, former_config):
        slot_map = reload_models(second, reload_models(first, slot_map, config), config)
    for config in (former_config, new_config):
        slot_map = reload_models(first, slot_map, config, is_requested=True)
        assert second.propose_slot_map(slot_map, [build_shard()]) is None
    assert reload_models(second, slot_map, former_config, is_requested=True) is slot_map
