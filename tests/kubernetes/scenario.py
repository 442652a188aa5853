"""The operations of docs/kubernetes.md and docs/upgrades.md, each as one step."""

import argparse
import hashlib
import json
import secrets

import trustme

from tests.kubernetes import manifests
from tests.kubernetes.client_pod import KEY_PATH
from tests.kubernetes.measurements import have_all_servers_served
from tests.kubernetes.namespace import TIMEOUT_S, Namespace, StepError, wait_until

RELEASE = "plas"
CHART_DIRECTORY = str(manifests.REPOSITORY / "deploy" / "helm" / "plas")
SERVER_COUNT = 2
MAX_CELL_COUNT = 2
KEY_CHECK_REQUEST_COUNT = 60


class Scenario:
    def __init__(self, namespace: Namespace, options: argparse.Namespace) -> None:
        self.namespace, self.options = namespace, options
        self.repository, _, self.tag = options.image.rpartition(":")
        self.host = f"{RELEASE}.{namespace.name}.svc"
        self.url = f"{'https' if options.tls else 'http'}://{self.host}:8000"

    def install(self) -> None:
        namespace, options = self.namespace, self.options
        namespace.apply_objects(manifests.build_test_objects(options.image, self.url, SERVER_COUNT))
        values = {"image": {"repository": self.repository, "tag": self.tag}}
        dns_url = f"http://server.{namespace.name}.svc.cluster.local:8000"
        values["servers"] = {"dns": dns_url} if options.dns else {"selector": "app=server"}
        if options.tls:
            names = [
                f"*.{RELEASE}-{role}-{cell}.{namespace.name}.svc.cluster.local"
                for role in ("scheduler", "store")
                for cell in range(MAX_CELL_COUNT)
            ]
            namespace.apply_objects([manifests.build_tls_secret(trustme.CA(), [self.host, *names])])
            values["tls"] = {"secretName": "tls"}
        if options.postgres:
            password = secrets.token_hex()
            namespace.apply_objects(manifests.build_postgres_objects(options.image, password))
            values["store"] = {"postgresUrls": [f"postgresql://plas:{password}@postgres/cell0"]}
        files = (f"--values={path}" for path in options.values)
        self._run_helm("install", RELEASE, CHART_DIRECTORY, *files, values=values)
        namespace.wait_for_rollouts()
        self._set_client_key(self._read_credential("api-key"))

    def scale_servers(self) -> None:
        for count in (SERVER_COUNT + 1, SERVER_COUNT + 2, SERVER_COUNT):
            self.namespace.run_kubectl("scale", "deployment/server", f"--replicas={count}")
            self.namespace.wait_for_rollouts()
            wait_until(
                lambda count=count: self.fetch_status()["engine_count"] == count,
                f"{count} engines serve",
            )
            wait_until(
                lambda: have_all_servers_served(self.namespace.log_directory),
                "every server has had a call",
            )

    def roll_servers(self) -> None:
        self.namespace.run_kubectl("rollout", "restart", "deployment/server")

    def roll_gateways(self) -> None:
        self._restart_role("gateway")

    def roll_engine_hosts(self) -> None:
        self._restart_role("engine")

    def roll_schedulers(self) -> None:
        self._restart_role("scheduler")

    def roll_stores(self) -> None:
        self._restart_role("store")

    def evict_pods(self) -> None:
        """Evict every pod as soon as its disruption budget allows, like `kubectl drain`."""
        names = {
            pod["metadata"]["name"]
            for pod in self.namespace.list_objects("pod")
            if "plas-cell" in pod["metadata"]["labels"]
        }

        def evict_remaining() -> bool:
            names.difference_update(list(filter(self.namespace.evict_pod, sorted(names))))
            return not names

        wait_until(evict_remaining, "every pod is evicted")

    def scale_roles(self) -> None:
        for count in (3, 2):
            self._upgrade(
                {role: {"replicas": count} for role in ("gateway", "engine", "scheduler")}
            )
            self.namespace.wait_for_rollouts()
            wait_until(self._is_healthy, "the schedulers have reloaded the list of schedulers")

    def rotate_keys(self) -> None:
        """Go from the generated key to a plain one, and then to a hashed one."""
        old_key, old_entries = (
            self._read_credential("api-key"),
            self._get_values()["auth"]["apiKeys"],
        )
        old_entry, plain_key, hashed_key = old_key, secrets.token_hex(), secrets.token_hex()
        digest = f"sha256:{hashlib.sha256(hashed_key.encode()).hexdigest()}"
        assert not old_entries, "the fleet must still have its generated key"
        for key, entry in ((plain_key, plain_key), (hashed_key, digest)):
            self._upgrade({"auth": {"apiKeys": {old_entry: "default", entry: "default"}}})
            self._wait_for_key_status(key, 200)
            self._set_client_key(key)
            self._upgrade({"auth": {"apiKeys": {old_entry: ""}}})
            self._wait_for_key_status(old_key, 401)
            old_key, old_entry = key, entry

    def add_cell(self) -> None:
        values = {"cellCount": MAX_CELL_COUNT}
        if urls := self._get_values()["store"]["postgresUrls"]:
            values["store"] = {"postgresUrls": [urls[0], urls[0].replace("/cell0", "/cell1")]}
        self._upgrade(values)
        self.namespace.wait_for_rollouts()
        release = json.loads(self.namespace.run_command("helm", "status", RELEASE, "--output=json"))
        try:
            self._run_helm("rollback", RELEASE)
        except StepError:
            self._run_helm("rollback", RELEASE, str(release["version"]))  # Ends `pending-rollback`.
        else:
            raise StepError("the chart has allowed a rollback that deletes a cell")
        cells = {shard["cell"] for shard in self.fetch_status()["shards"]}
        if len(cells) != MAX_CELL_COUNT:
            raise StepError(f"expected {MAX_CELL_COUNT} cells, but the shards are in {cells}")

    def upgrade(self) -> None:
        self._upgrade({"image": {"tag": self.options.next_tag}})
        self._expect_versions(node_offset=1)

    def roll_back(self) -> None:
        self._run_helm("rollback", RELEASE)
        self._expect_versions(node_offset=0)

    def finalize(self) -> None:
        version = self.fetch_status()["fleet_version"]
        self._upgrade({"finalizeTag": self.options.next_tag})
        if (new_version := self.fetch_status()["fleet_version"]) != version + 1:
            raise StepError(f"expected fleet version {version + 1}, but it is {new_version}")

    def fetch_status(self) -> dict:
        """Raises `StepError` unless `plas status` exits with 0."""
        options = [f"--url={self.url}", f"--api-key={self._read_credential('operator-key')}"]
        options += [f"--ca-file={manifests.TLS_DIRECTORY}/ca.crt"] * self.options.tls
        self._run_in_client("plas", "status", *options)
        return json.loads(self._run_in_client("plas", "status", "--json", *options))

    def _is_healthy(self) -> bool:
        try:
            return bool(self.fetch_status())
        except StepError:
            return False

    def _expect_versions(self, node_offset: int) -> None:
        self.namespace.wait_for_rollouts()
        status = self.fetch_status()
        if status["node_versions"] != [expected := status["fleet_version"] + node_offset]:
            raise StepError(f"expected nodes of version {expected}: {status['node_versions']}")

    def _restart_role(self, role: str) -> None:
        selector = f"--selector=app.kubernetes.io/component={role}"
        self.namespace.run_kubectl("rollout", "restart", "deployment,statefulset", selector)

    def _run_helm(self, *arguments: str, values: dict | None = None) -> None:
        options = ["--wait", "--wait-for-jobs", f"--timeout={TIMEOUT_S}s"]
        options += ["--values=-"] * bool(values)
        self.namespace.run_command("helm", *arguments, *options, input_text=json.dumps(values))

    def _upgrade(self, values: dict) -> None:
        options = (RELEASE, CHART_DIRECTORY, "--reset-then-reuse-values")
        self._run_helm("upgrade", *options, values=values)

    def _get_values(self) -> dict:
        arguments = ("get", "values", RELEASE, "--all", "--output=json")
        return json.loads(self.namespace.run_command("helm", *arguments))

    def _read_credential(self, name: str) -> str:
        template = f'--output=go-template={{{{index .data "{name}" | base64decode}}}}'
        return self.namespace.run_kubectl("get", f"secret/{RELEASE}-credentials", template)

    def _run_in_client(self, *command: str) -> str:
        return self.namespace.run_kubectl("exec", "deployment/client", "--", *command)

    def _set_client_key(self, key: str) -> None:
        self._run_in_client(
            "sh", "-c", f"echo {key} >{KEY_PATH}.new && mv {KEY_PATH}.new {KEY_PATH}"
        )

    def _wait_for_key_status(self, key: str, status: int) -> None:
        command = ("python", "-m", "tests.kubernetes.client_pod", self.url, key)
        duration_s = wait_until(
            lambda: self._run_in_client(*command, str(KEY_CHECK_REQUEST_COUNT)) == f"{status}\n",
            f"every gateway answers the key with {status}",
        )
        print(f"    every gateway answers the key with {status} after {duration_s:.0f} s")
