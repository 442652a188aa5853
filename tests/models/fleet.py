"""A local cluster in front of mock servers, each of which has its own model."""

import itertools
from contextlib import ExitStack

import httpx

from plas.client import CallRequest, Client
from plas.deploy.local import LocalCluster
from tests.engine.helpers import TIMEOUT_S
from tests.engine.mock_server import run_mock_server
from tests.operations.helpers import run_plas

ALIASES = """
[models.large]
aliases = ["claude-sonnet-*", "agent"]
[models.small]
aliases = ["claude-haiku-*"]
"""
REPOINTED_ALIASES = """
[models.small]
aliases = ["claude-*", "agent"]
"""
RETIRED = f"{REPOINTED_ALIASES}[models.large]\nretired = true"
SIMULATED_MODELS = "[models.large]\n[models.small]\n"
_prompt_indexes = itertools.count()


def build_messages(text=None):
    return [{"role": "user", "content": text or f"task {next(_prompt_indexes)}"}]


def build_call(model=None, **fields):
    return CallRequest(build_messages(), max_tokens=5, model=model, **fields)


def get_error_code(response):
    return response.json()["error"]["code"]


class ModelFleet(ExitStack):
    def __init__(self, directory):
        super().__init__()
        self.servers = {}
        self.data_dir, self.settings_path = directory / "cluster", directory / "settings.toml"
        self.settings_path.write_text("")
        self.cluster = None
        for name in ("large", "small"):
            self.servers[name] = self.enter_context(run_mock_server())
            self.servers[name].model["id"] = name

    def start(self, settings="", names=("large", "small"), options=()):
        """Start or restart `plas up` with the servers of `names`."""
        if self.cluster is not None:
            self.cluster.stop()
        self.settings_path.write_text(settings)
        urls = [f"--server-url={self.servers[name].url}" for name in names]
        cluster = LocalCluster(self.data_dir, "--config", self.settings_path, *urls, *options)
        self.cluster = self.enter_context(cluster)
        self.client = self.enter_context(Client(cluster.url))
        self.http = self.enter_context(
            httpx.Client(base_url=cluster.url, timeout=TIMEOUT_S, trust_env=False)
        )

    def reload(self, settings):
        self.settings_path.write_text(settings)
        return run_plas("reload", "--data-dir", self.data_dir)

    def send_chat(self, model, messages=None, headers=None, **fields):
        body = {"model": model, "messages": messages or build_messages(), "max_tokens": 5}
        return self.http.post("/v1/chat/completions", json=body | fields, headers=headers)

    def submit_call(self, program_id, call_id, model="agent", **fields):
        body = {"model": model, "messages": build_messages(call_id), "max_tokens": 5} | fields
        return self.http.put(f"/v1/programs/{program_id}/calls/{call_id}?wait_s=60", json=body)

    def get_answering_model(self, model, *arguments, **options):
        """Return the model of the server that has received the request. The reply must name it."""
        counts = self.count_requests()
        reply = self.send_chat(model, *arguments, **options).raise_for_status().json()
        counts[reply["model"]] += 1
        assert self.count_requests() == counts
        return reply["model"]

    def count_requests(self):
        return {name: len(server.requests) for name, server in self.servers.items()}

    def list_models(self):
        return [item["id"] for item in self.http.get("/v1/models").json()["data"]]

    def count_calls_by_model(self):
        [tenant] = self.http.get("/v1/usage").json()["tenants"]
        for counter in tenant.keys() - {"tenant", "models"}:
            assert tenant[counter] == sum(item[counter] for item in tenant["models"])
        return {item["model"]: item["call_count"] for item in tenant["models"]}
