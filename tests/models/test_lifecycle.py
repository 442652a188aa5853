"""Models are added, retired and replaced, and keep their data through resizes and backups."""

import json
import time

from msgspec.structs import replace

from plas.bench.workload import write_workload
from plas.client import CallRequest, Simulation
from plas.protocol.settings import HEARTBEAT_INTERVAL_S
from tests.bench.test_live_stock_client import PROGRAM
from tests.engine.helpers import wait_until
from tests.models.fleet import ALIASES, RETIRED, SIMULATED_MODELS, build_messages
from tests.operations.helpers import get_status, run_plas
from tests.operations.test_resize import resize_cluster


def count_engines(fleet):
    return {item["name"]: item["engine_count"] for item in get_status(fleet.cluster.url)["models"]}


def test_one_model_becomes_two_and_then_the_other_one(fleet):
    program, keyed_messages = {"X-Program-Id": "p"}, build_messages()

    def send_keyed_call():
        response = fleet.send_chat("agent", keyed_messages, program | {"X-Call-Id": "key"})
        return response.raise_for_status().json()["model"]

    fleet.start(names=["large"])
    assert send_keyed_call() == "large"
    identity_path = fleet.data_dir / "identity.json"
    identity = json.loads(identity_path.read_text())
    identity["server_models"], identity["served_models"] = {}, []  # As in release 0.2.0.
    identity_path.write_text(json.dumps(identity))

    fleet.start('[models.small]\naliases = ["agent"]', names=["small", "large"])
    assert fleet.list_models() == ["large", "small"]
    assert fleet.get_answering_model("agent") == "small"
    assert fleet.get_answering_model("agent", headers=program) == "large"
    assert fleet.send_chat("other").status_code == 404

    fleet.start(names=["small"])
    assert fleet.list_models() == ["small"]
    assert fleet.get_answering_model("agent", headers=program) == "small"
    assert fleet.get_answering_model("other") == "small"
    assert fleet.send_chat("large").status_code == 404
    assert (send_keyed_call(), fleet.client.get_call("p", "key").model) == ("large", "large")
    assert fleet.count_calls_by_model() == fleet.count_requests() == {"large": 2, "small": 3}
    assert run_plas("status", "--data-dir", fleet.data_dir).returncode == 0


def test_status_does_not_need_the_server_of_a_retired_model(fleet):
    def get_exit_code():
        return run_plas("status", "--data-dir", fleet.data_dir).returncode

    fleet.start(ALIASES)
    for _ in range(2):
        assert fleet.reload(RETIRED).returncode == 0
    fleet.servers["large"].stop()
    wait_until(lambda: get_status(fleet.cluster.url)["engine_count"] == 1)
    time.sleep(4 * HEARTBEAT_INTERVAL_S)  # A new host would report the server as missing.
    assert get_exit_code() == 0
    fleet.servers["large"].start()
    assert fleet.reload(ALIASES).returncode == 0
    wait_until(lambda: fleet.send_chat("agent").json().get("model") == "large")
    wait_until(lambda: get_exit_code() == 0)


def test_call_that_named_a_model_before_it_was_added_is_not_run_again(fleet):
    messages = build_messages()

    def send_keyed_call(model, program_id):
        return fleet.send_chat(model, messages, {"X-Program-Id": program_id, "X-Call-Id": "key"})

    fleet.start(names=["large"])
    for program_id in ("kept", "deleted"):
        assert send_keyed_call("small", program_id).json()["model"] == "large"
    fleet.client.delete_program("deleted")
    fleet.start()
    assert send_keyed_call("small", "kept").json()["model"] == "large"
    assert send_keyed_call("small", "deleted").status_code == 410
    assert fleet.count_requests() == {"large": 2, "small": 0}
    assert fleet.get_answering_model("small", headers={"X-Program-Id": "kept"}) == "small"


def test_server_that_is_down_at_a_start_keeps_or_gets_its_model(fleet):
    fleet.servers["small"].stop()
    for _ in range(2):
        fleet.start()
        assert fleet.list_models() == ["large"]
        assert fleet.send_chat("small").status_code == 404
    fleet.servers["small"].start()
    wait_until(lambda: fleet.send_chat("small").json().get("model") == "small")
    fleet.servers["large"].stop()
    fleet.start()
    assert fleet.list_models() == ["large", "small"]
    assert fleet.send_chat("large").status_code == 429
    assert fleet.get_answering_model("small") == "small"


def test_any_name_is_accepted_from_the_time_that_all_servers_have_reported_one_model(fleet):
    fleet.servers["small"].model["id"] = "large"
    fleet.servers["small"].stop()
    fleet.start()
    assert fleet.send_chat("any").status_code == 404
    fleet.servers["small"].start()
    wait_until(lambda: fleet.send_chat("any").status_code == 200)
    fleet.start(names=["large"])
    fleet.servers["small"].stop()
    fleet.start()  # An added server that is still starting must not interrupt the clients.
    assert fleet.get_answering_model("any") == "large"


def test_only_model_is_replaced_once_the_operator_names_the_new_one(fleet):
    fleet.start(names=[])
    assert fleet.client.run_call("p", "c0", CallRequest(build_messages(), max_tokens=5)).is_final
    fleet.start(names=["large"])
    assert fleet.get_answering_model("any") == "large"
    fleet.start(names=["small"], options=["--server-model=small"])
    assert fleet.get_answering_model("any") == "small"
    assert fleet.client.get_call("p", "c0").model == "simulated"
    assert fleet.count_calls_by_model() == {"simulated": 1, "large": 1, "small": 1}
    fleet.cluster.stop()
    result = run_plas("up", "--data-dir", fleet.data_dir, "--port", 0)
    assert (result.returncode, "--server-model" in result.stderr) == (2, True)


def test_invalid_models_are_rejected_and_change_nothing(fleet):
    fleet.start(ALIASES)
    for settings, expected_text in (
        ('[models.large]\naliases = ["a*"]\n[models.small]\naliases = ["a*"]', "both models"),
        ('[models.large]\naliases = ["small"]', "both models"),
        ("[models.smal]", "the servers report"),
    ):
        result = fleet.reload(settings)
        assert (result.returncode, expected_text in result.stderr) == (2, True)
        assert fleet.get_answering_model("claude-haiku-9") == "small"


def test_models_keep_their_programs_through_a_resize_and_a_restore(fleet, tmp_path):
    calls = {f"p{index}": name for index in range(20) for name in [[*fleet.servers][index % 2]]}

    def check_calls():
        assert {p: fleet.client.get_call(p, "c0").model for p in calls} == calls
        assert fleet.count_calls_by_model() == {"large": 10, "small": 10}

    fleet.start(SIMULATED_MODELS, names=[], options=["--engines=4"])
    for program_id, name in calls.items():
        fleet.client.run_call(
            program_id, "c0", CallRequest(build_messages(), max_tokens=1, model=name)
        )
    resize_cluster(fleet.data_dir, "--cells", 2, "--shards", 2, "--engines", 4)
    resize_cluster(fleet.data_dir, "--model", "small", "--engines", 6)
    wait_until(lambda: count_engines(fleet) == {"large": 4, "small": 6})
    check_calls()
    run_plas("backup", "--data-dir", fleet.data_dir, tmp_path / "backup").check_returncode()
    fleet.data_dir = tmp_path / "restored"
    run_plas("restore", tmp_path / "backup", "--data-dir", fleet.data_dir).check_returncode()
    fleet.start(SIMULATED_MODELS, names=[], options=["--engines=4"])
    assert count_engines(fleet) == {"large": 4, "small": 6}
    check_calls()
    resize_cluster(fleet.data_dir, "--cells", 1, "--shards", 2, "--engines", 2)
    check_calls()
    assert {fleet.send_chat("small").json()["model"] for _ in range(8)} == {"small"}


def test_native_replay_names_its_model(fleet, tmp_path):
    path = tmp_path / "workload.jsonl"
    write_workload(path, [PROGRAM])
    fleet.start(SIMULATED_MODELS, names=[], options=["--engines=2"])
    run_plas("replay", path, "--url", fleet.cluster.url, "--model=small").check_returncode()
    assert fleet.count_calls_by_model() == {"small": 1}


def test_reload_adds_retires_and_restores_simulated_models(fleet):
    fleet.start("[models.large]", names=[], options=["--engines=2"])
    assert fleet.reload(SIMULATED_MODELS).returncode == 0
    wait_until(lambda: fleet.send_chat("small").json().get("model") == "small")
    open_call = CallRequest(build_messages(), simulation=Simulation(300), model="large")
    fleet.client.submit_call("p", "c0", open_call)
    fleet.client.submit_call("p", "c1", replace(open_call, depends_on=["c0"]))
    assert fleet.reload('[models.small]\naliases = ["large"]').returncode == 0
    assert fleet.client.wait_for_call("p", "c1").status == "completed"
    assert fleet.send_chat("large", headers={"X-Program-Id": "p"}).json()["model"] == "small"
    fleet.start("[models.small]", names=[], options=["--engines=4"])
    assert fleet.client.get_cluster().engine_count == 4
    assert fleet.reload(SIMULATED_MODELS).returncode == 0
    wait_until(lambda: fleet.send_chat("large").json().get("model") == "large")
