"""The model table: what a configuration makes of it, and where it sends a call."""

import random
from types import SimpleNamespace

import msgspec
import pytest

from plas.deploy.data_directory import CellSize, Identity
from plas.deploy.local_models import ModelOptions, assign_models
from plas.gateway.http.exchange import HttpError
from plas.gateway.model_routes import ModelRoutes
from plas.protocol.models import ModelEntry, find_model
from plas.runtime.config import CellSettings, ClusterConfig, ConfigError, ModelSettings
from plas.runtime.models import apply_model_table, plan_model_table
from plas.scheduler.core.model_names import record_model_name
from plas.scheduler.core.route_check import check_route
from plas.scheduler.core.state import Program
from plas.scheduler.core.submission import RequestError
from plas.scheduler.server.model_publisher import ModelPublisher

MODEL_NAMES = ("a", "b", "c")
ALIASES = ("x", "y")


def build_config(cell_models, **aliases):
    models = {name: ModelSettings(list(value)) for name, value in aliases.items()}
    return ClusterConfig([CellSettings(model=name) for name in cell_models], models=models)


def build_shard(stored_model="", engine_models=(), epoch=1):
    hosts = SimpleNamespace(model=stored_model)
    return SimpleNamespace(hosts=hosts, epoch=epoch, list_engine_models=lambda: list(engine_models))


def apply_config(config, slot_map=None):
    config.check_models()
    slot_map = slot_map or config.build_initial_map()
    return ModelPublisher(0, config).propose_slot_map(slot_map, [build_shard()]) or slot_map


def test_only_the_deciding_cell_names_the_model_and_only_once():
    config = build_config(["", ""])
    slot_map, publisher = config.build_initial_map(), ModelPublisher(0, config)
    assert ModelPublisher(1, config).propose_slot_map(slot_map, [build_shard("", "b")]) is None
    assert publisher.propose_slot_map(slot_map, [build_shard()]) is None
    stored_map = publisher.propose_slot_map(slot_map, [build_shard("c", "b")])
    assert stored_map.model_table.get_cell_model(1).name == "c"
    named_map = publisher.propose_slot_map(slot_map, [build_shard("", "a")])
    assert named_map.model_table.get_cell_model(1).name == "a"
    assert ModelPublisher(0, config).propose_slot_map(named_map, [build_shard("", "b")]) is None


def test_first_engine_names_a_model_that_accepts_no_other_name_while_a_server_is_unknown():
    identity = Identity(1, 1, "sqlite", "", "", cell_sizes=[CellSize("sqlite", 1, 2, 2)])
    assert assign_models(identity, ModelOptions(["a", "b"], None, {}, {}), is_new=True) == {}
    config = ClusterConfig([CellSettings()], accepts_any_model_name=identity.accepts_any_name)
    shards = [build_shard("", "a")]
    slot_map = ModelPublisher(0, config).propose_slot_map(config.build_initial_map(), shards)
    assert [find_model(slot_map.model_table.models, name) for name in "ab"] == [0, None]


@pytest.mark.parametrize("name", ["x", "y", "unlisted"])
def test_first_table_keeps_the_calls_of_a_store_that_names_no_model(name):
    config = build_config("ab", a=["x"], b=["y"])

    def build_route(shard):
        slot_map = ModelPublisher(0, config).propose_slot_map(config.build_initial_map(), [shard])
        return slot_map.model_table.build_route(name)

    assert build_route(build_shard(epoch=7)) == build_route(build_shard("a", epoch=7))
    assert 0 in [step.model_index for step in build_route(build_shard(epoch=7))]
    assert len(build_route(build_shard())) == (name != "unlisted")


def test_added_model_moves_no_program_and_uses_all_of_its_cells():
    one_model = apply_config(build_config("aa"))
    two_models = apply_config(build_config("aabbb"), one_model)
    program_ids = [f"p{index}" for index in range(200)]
    for program_id in program_ids:
        assert two_models.locate_program("t", program_id) == one_model.locate_program(
            "t", program_id
        )
    assert {two_models.locate_program("t", p, 1)[0] for p in program_ids} == {2, 3, 4}
    assert two_models.assignment == apply_config(build_config("aabbb")).assignment


def test_former_aliases_return_only_if_a_rollback_is_allowed():
    former_config = build_config("ab", a=["x"])
    slot_map = apply_config(build_config("ab", b=["x"]), apply_config(former_config))

    def propose_slot_map(config, allows_rollback=False):
        publisher = ModelPublisher(0, config, allows_rollback)
        return publisher.propose_slot_map(slot_map, [build_shard()])

    assert propose_slot_map(former_config) is None
    assert find_model(propose_slot_map(former_config, True).model_table.models, "x") == 0
    assert find_model(propose_slot_map(build_config("ab", a=["y"])).model_table.models, "y") == 0


@pytest.mark.parametrize("cell_models", ["aa", "abb", "aaa", "bba"])
def test_configuration_that_drops_a_model_or_reassigns_a_cell_is_ignored(cell_models):
    slot_map = apply_config(build_config("aab"))
    assert apply_config(build_config(cell_models), slot_map) is slot_map


@pytest.mark.parametrize(
    ("config", "expected"),
    [
        (build_config(["a", ""]), "cell 1 needs `model`"),
        (build_config(["", ""], a=[], b=[]), "cell 0 needs `model`"),
        (build_config("a", b=[]), "no cell has"),
        (build_config("ab", a=["b"]), "both models"),
    ],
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


def draw_tables(rng):
    slot_map, tables = None, []
    for _ in range(6):
        targets = {alias: rng.choice((*MODEL_NAMES, None)) for alias in ALIASES}
        aliases = {name: [a for a in ALIASES if targets[a] == name] for name in MODEL_NAMES}
        slot_map = apply_config(build_config(MODEL_NAMES, **aliases), slot_map)
        tables.append(msgspec.convert(msgspec.to_builtins(slot_map), type(slot_map)).model_table)
    return tables


@pytest.mark.parametrize("seed", range(60))
def test_nodes_with_different_tables_keep_a_program_in_one_model_for_each_name(seed):
    """Gateways and shards advance through the tables at random, between the steps of routes."""
    rng = random.Random(seed)
    tables, versions = draw_tables(rng), dict.fromkeys((0, 1, 2, "g0", "g1"), 0)
    programs, models_by_request = {}, {}

    def submit_call(gateway, program_id, name):
        step = ModelRoutes(tables[versions[gateway]]).select_first_step(name)
        while True:
            yield
            key, request = (step.model_index, program_id), SimpleNamespace(route_step=step)
            program = programs.setdefault(key, Program(program_id, "t", program_id, 0.0, 0.0))
            request.is_inferred = False
            try:
                check_route(tables[versions[step.model_index]], program, request)
            except RequestError as error:
                yield
                routes = ModelRoutes(tables[versions[gateway]])
                step = routes.select_next_step(name, step, error.code)
            else:
                record_model_name(program, request)
                program.call_count += 1
                assert models_by_request.setdefault((program_id, name), key[0]) == key[0]
                assert any(find_model(table.models, name) == key[0] for table in tables)
                return

    submissions = []
    for _ in range(600):
        if rng.random() < 0.05:
            node = rng.choice(list(versions))
            versions[node] = min(min(versions.values()) + 2, versions[node] + 1, len(tables) - 1)
        if rng.random() < 0.2:
            gateway, name = rng.choice(("g0", "g1")), rng.choice(ALIASES + MODEL_NAMES)
            submissions.append(submit_call(gateway, f"p{rng.randrange(8)}", name))
        for submission in rng.sample(submissions, min(3, len(submissions))):
            try:
                next(submission)
            except (StopIteration, HttpError):
                submissions.remove(submission)
    assert models_by_request


@pytest.mark.parametrize("has_served", [False, True])
def test_only_the_first_table_decides_whether_earlier_calls_can_exist(has_served):
    config = build_config(["large"])
    first = plan_model_table(slot_map := config.build_initial_map(), config, "", has_served)
    slot_map = apply_model_table(slot_map, first, config)
    second = plan_model_table(slot_map, build_config(["large"], large=["a"]), "", not has_served)
    assert second.version == 2
    assert first.may_have_earlier_calls == second.may_have_earlier_calls == has_served


def test_only_model_keeps_its_cell_if_the_file_retires_it_and_adds_another():
    """A backup from before a rollout starts with the file from after it."""
    cell = CellSize("sqlite", 1, 2, 2, model="old")
    identity = Identity(1, 1, "sqlite", "", "", cell_sizes=[cell])
    listed = {"old": ModelSettings(retired=True), "new": ModelSettings()}
    assert assign_models(identity, ModelOptions([], None, listed, {}), is_new=False) == listed
    cells = [(cell.model, cell.target_engine_count) for cell in identity.cell_sizes]
    assert cells == [("old", 0), ("new", 2)]
