"""Write the fixtures of test_model_migration.py: fleets with several models, and their backups.

The script imports the modules of a release, 0.3.0 or 0.4.0 (ebf8cea):

git worktree add /tmp/released ebf8cea
PYTHONPATH=/tmp/released/src:/tmp/released python tests/store/upgrade/make_model_fixtures.py 0.4.0
"""

import json
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import httpx
from fixtures import pack_fixture
from model_settings import FIRST_SETTINGS, IDLE_TIMEOUT_S, LAST_SETTINGS, UP_ARGUMENTS

from plas.deploy.local import LocalCluster
from tests.store.postgres_server import PostgresServer

STATES = ("finished", "deleted", "idle", "live")
MODELS = ("large", "small", "old")
TOOLS = [{"type": "function", "function": {"name": "run", "parameters": {}}}]


class Recorder:
    """Records each program's exchanges in the order of their results."""

    def __init__(self, client):
        self.client, self.programs = client, {}

    def send(self, name, method, url, body, headers=None):
        request = {"method": method, "url": url, "content": json.dumps(body), "headers": headers}
        response = self.client.request(**request).raise_for_status()
        program_id = response.headers.get("x-program-id", name)
        exchange = {"request": request, "response": response.json(), "program_id": program_id}
        self.programs.setdefault(name, []).append(exchange)
        return exchange["response"]

    def call(self, name, call_id, model, wait_s=60, **fields):
        # The text of a first call is long enough to be stored compressed.
        text = f"{name} {call_id} " * (5 if fields else 800)
        body = {"model": model, "messages": [{"role": "user", "content": text}], "max_tokens": 8}
        url = f"/v1/programs/{name}/calls/{call_id}?wait_s={wait_s}"
        self.send(name, "PUT", url, body | fields)

    def chat(self, name, key, model, headers=None):
        body = {"model": model, "messages": [{"role": "user", "content": name}], "max_tokens": 8}
        headers = {"Idempotency-Key": key} | (headers or {})
        self.send(name, "POST", "/v1/chat/completions", body, headers)

    def run_programs(self, state):
        self.call(f"mixed-{state}", "c0", "small")
        self.call(f"mixed-{state}", "c1", "large")
        self.call(f"mixed-{state}", "c2", "haiku", parent="c0")
        self.call(f"mixed-{state}", "c3", "large", parent="c1")
        for model in ("large", "small"):
            self.call(f"{model}-{state}", "c0", model)
            self.call(f"{model}-{state}", "c1", model, parent="c0")
            self.call(f"duplicate-{state}", "c0", model)
            self.chat(f"chat-{model}-{state}", f"{state}-{model}", model)
            self.chat(f"chat-duplicate-{state}", state, model)
            self.chat(f"session-{state}", f"turn-{model}", model, {"X-Session-Id": f"s-{state}"})
        self.call(f"duplicate-{state}", "c1", "small", parent="c0")
        self.call(f"rollout-{state}", "c1", "agent")
        previous = {}
        for index, model in enumerate(("large", "small", "small")):
            body = {"model": model, "input": f"responses {state} {index}", "max_output_tokens": 16}
            headers = {"Idempotency-Key": f"responses-{state}-{index}"}
            response = self.send(
                f"responses-{state}", "POST", "/v1/responses", body | previous, headers
            )
            previous = {"previous_response_id": response["id"]}
        names = [name for name in self.programs if name.endswith(state)]
        for program_id in {item["program_id"] for name in names for item in self.programs[name]}:
            if state == "finished":
                self.client.post(f"/v1/programs/{program_id}/finish").raise_for_status()
            elif state == "deleted":
                self.client.delete(f"/v1/programs/{program_id}").raise_for_status()

    def run_partly_ended_programs(self):
        for model in ("large", "small"):
            for name in (f"without-{model}", f"ended-{model}"):
                self.call(name, "in-large", "large")
                self.call(name, "in-small", "small")
            self.client.delete(f"/v1/programs/without-{model}?model={model}").raise_for_status()
            self.client.post(f"/v1/programs/ended-{model}/finish?model={model}").raise_for_status()

    def run_duplicate_calls(self, state):
        """Use one call ID in three programs of a session, one per model."""
        for deleted_model in ("none", "large", "small"):
            name = f"session-{state}-without-{deleted_model}"
            for index, model in enumerate(MODELS):
                # A reply without a call of an offered tool ends the program.
                keys = [(f"{model}-end-{number}", TOOLS) for number in range(index)]
                keys += [(f"{model}-start", None), ("equal-body", None), ("other-body", None)]
                for key, tools in keys:
                    text = model if key == "other-body" else "hello"
                    body = {"model": model, "messages": [{"role": "user", "content": text}]}
                    body |= {"max_tokens": 8} | ({"tools": tools} if tools else {})
                    headers = {"Idempotency-Key": key, "X-Session-Id": name}
                    group = f"{name}-{model}" + "-deleted" * (model == deleted_model)
                    self.send(group, "POST", "/v1/chat/completions", body, headers)
            deleted_calls = self.programs.get(f"{name}-{deleted_model}-deleted", ())
            for program_id in {item["program_id"] for item in deleted_calls}:
                path = f"/v1/programs/{program_id}?model={deleted_model}"
                self.client.delete(path).raise_for_status()

    def open_calls(self):
        for model in ("large", "small"):
            long_output = {"max_tokens": 3000, "simulation": {"output_tokens": 3000}}
            self.call("open", f"first-{model}", model)
            self.call("open", "running", model, 0, parent=f"first-{model}", **long_output)
            self.call("open", f"waiting-{model}", model, 0, parent="running")
        time.sleep(0.3)

    def describe(self):
        return {"programs": self.programs, "usage": self.client.get("/v1/usage").json()}


def run_plas(*arguments):
    subprocess.run([sys.executable, "-m", "plas", *map(str, arguments)], check=True)


def write_backup(cluster, release, description):
    directory = cluster.data_dir.with_name("backup")
    run_plas("backup", "--data-dir", cluster.data_dir, directory / "backup")
    (directory / "programs.json").write_text(json.dumps(description))
    with tarfile.open(
        Path(__file__).with_name(f"backup-{release}-sqlite.tar.xz"), "w:xz"
    ) as archive:
        archive.add(directory, ".")


def interrupt_resize(cluster, recorder):
    """Stop once the slots have moved. A later call moves only its own part."""
    command = [sys.executable, "-m", "plas", "resize", "--data-dir", cluster.data_dir]
    with subprocess.Popen([*command, "--shards", "1"], stderr=subprocess.PIPE, text=True) as resize:
        next(line for line in resize.stderr if "100% of the moving slots" in line)
        resize.kill()
    recorder.call("mixed-live", "c4", "large")
    recorder.call("mixed-idle", "c4", "small")


def write_fixture(directory, release, postgres=None, prefix="models"):
    name = f"{prefix}-{release}-{'postgres' if postgres else 'sqlite'}"
    settings_path = directory / "settings.toml"
    settings_path.write_text(FIRST_SETTINGS)
    arguments = ["--config", settings_path, "--store", postgres.url if postgres else "sqlite"]
    with (
        LocalCluster(directory / name, *UP_ARGUMENTS, *arguments) as cluster,
        httpx.Client(base_url=cluster.url, timeout=60, trust_env=False) as client,
    ):
        recorder = Recorder(client)
        for state in STATES:
            recorder.call(f"rollout-{state}", "c0", "agent")
            recorder.call(f"retired-{state}", "c0", "old")
        settings_path.write_text(LAST_SETTINGS)
        run_plas("reload", "--data-dir", cluster.data_dir)
        for state in STATES:
            time.sleep(2 * IDLE_TIMEOUT_S * (state == "live"))
            recorder.run_programs(state)
        recorder.run_partly_ended_programs()
        if prefix == "resizing":
            interrupt_resize(cluster, recorder)
        else:
            if not postgres:
                write_backup(cluster, release, recorder.describe())
            recorder.open_calls()
        pack_fixture(cluster, name, recorder.describe(), postgres)


def write_duplicates_fixture(directory, release):
    name, settings_path = f"duplicates-{release}-sqlite", directory / "settings.toml"
    settings_path.write_text(FIRST_SETTINGS)
    with (
        LocalCluster(directory / name, *UP_ARGUMENTS, "--config", settings_path) as cluster,
        httpx.Client(base_url=cluster.url, timeout=60, trust_env=False) as client,
    ):
        recorder = Recorder(client)
        recorder.run_duplicate_calls("idle")
        time.sleep(2 * IDLE_TIMEOUT_S)
        recorder.run_duplicate_calls("live")
        pack_fixture(cluster, name, recorder.describe())


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as path, PostgresServer(Path(path)) as server:
        write_fixture(Path(path), sys.argv[1])
        write_fixture(Path(path), sys.argv[1], server)
        write_duplicates_fixture(Path(path), sys.argv[1])
        if sys.argv[1] == "0.4.0":
            write_fixture(Path(path), sys.argv[1], prefix="resizing")
