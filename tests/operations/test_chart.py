"""The Helm chart renders valid objects, whose commands and configuration plas accepts."""

import argparse
import base64
import importlib
import json
import shutil
import subprocess
import sys
import tomllib

import pytest
import yaml
from kubernetes_validate import validate

from plas.cli.node_config import load_node_config
from plas.protocol.rpc import split_address
from plas.protocol.settings import TenantSettings
from plas.store.postgres.replication import get_members
from tests.operations.helpers import DEPLOY_DIRECTORY

CHART_DIRECTORY = DEPLOY_DIRECTORY / "helm" / "plas"
KUBERNETES_VERSION = "1.34"
DNS_CACHE_TTL_S = 30
HOOK_KEY = "helm.sh/hook"
VALUES = {
    "default": {},
    "selector": {
        "cellCount": 2,
        "shardsPerCell": 2,
        "servers": {"selector": "app in (a, b)", "namespace": "gpu", "apiKeySecretName": "key"},
        "auth": {"apiKeys": {'quoted"key': "tenant #1"}, "operatorKeys": ["operator"]},
        "settings": 'retention_s = 604800\n[tenants."tenant #1"]\nweight = 3',
        "tenants": {"rl.team": {"service_class": "batch", "tokens_per_minute": 5_000_000}},
        "tls": {"secretName": "certificate"},
        "engine": {"arguments": ["--server-model=large"]},
    },
    "external": {
        "store": {"postgresUrls": ["postgresql://plas:password@db.example.com/plas"]},
        "servers": {"dns": "http://vllm.example.com:8000"},
        "persistence": {"enabled": False},
    },
}

pytestmark = pytest.mark.skipif(not shutil.which("helm"), reason="helm is not on PATH")


def run_helm(values, *options):
    command = ["helm", "template", "fleet", CHART_DIRECTORY, "--namespace=llm", "--values=-"]
    command += [f"--kube-version={KUBERNETES_VERSION}.0", *options]
    return subprocess.run(command, input=json.dumps(values), capture_output=True, text=True)


def render_objects(values, *options):
    result = run_helm(values, *options)
    assert result.returncode == 0, result.stderr
    return list(filter(None, yaml.safe_load_all(result.stdout)))


def select_objects(objects, *kinds, hook=None):
    return {
        item["metadata"]["name"]: item
        for item in objects
        if item["kind"] in kinds and item["metadata"].get("annotations", {}).get(HOOK_KEY) == hook
    }


def write_config(objects, directory):
    data = select_objects(objects, "Secret")["fleet-config"]["data"]
    (directory / "fleet.toml").write_bytes(base64.b64decode(data["fleet.toml"]))
    return directory / "fleet.toml"


def get_container(workload):
    [container] = workload["spec"]["template"]["spec"]["containers"]
    return container


def parse_arguments(workload, pod_index=0, pod_ip="10.0.0.1"):
    command, *options = (
        item.replace("$(POD_INDEX)", str(pod_index)).replace("$(POD_IP)", pod_ip)
        for item in get_container(workload)["args"]
    )
    parser = argparse.ArgumentParser(allow_abbrev=False)
    importlib.import_module(f"plas.cli.{command}").add_arguments(parser)
    return parser.parse_args(options)


@pytest.mark.parametrize("values", VALUES.values(), ids=VALUES)
def test_objects_are_valid_and_match_the_configuration(values, tmp_path):
    objects = render_objects(values)
    for item in objects:
        validate(item, KUBERNETES_VERSION, strict=True)
    config = load_node_config(write_config(objects, tmp_path), 0)
    assert len(config.cells) == values.get("cellCount", 1)
    for name, settings in values.get("tenants", {}).items():
        assert config.tenants[name] == TenantSettings(**settings)
    assert config.secret and config.auth.api_keys and config.auth.operator_keys
    for job in select_objects(objects, "Job").values():
        parse_arguments(job)
    budgets = select_objects(objects, "PodDisruptionBudget")
    services, advertised_addresses, members = select_objects(objects, "Service"), [], []
    for name, workload in select_objects(objects, "Deployment", "StatefulSet").items():
        spec = workload["spec"]
        assert budgets[name]["spec"]["selector"] == spec["selector"]
        assert spec["replicas"] > 1 and "readinessProbe" in get_container(workload)
        for index in range(spec["replicas"]):
            arguments, host = parse_arguments(workload, index), f"{name}-{index}.{name}.llm.svc"
            if "serviceName" in spec:
                assert services[spec["serviceName"]]["spec"]["publishNotReadyAddresses"]
            if "advertise" in arguments:
                assert arguments.advertise == f"{host}.cluster.local:7100"
                advertised_addresses.append(arguments.advertise)
            if "member" in arguments:
                hosts = {item.name: item.host for item in get_members(config, arguments.cell)}
                assert hosts[arguments.member] == f"{host}.cluster.local"
                members.append(host)
    assert advertised_addresses == [item for cell in config.cells for item in cell.schedulers]
    assert len(members) == sum(len(cell.store_members) for cell in config.cells)


def test_text_of_values_reaches_plas_unchanged(tmp_path):
    objects = render_objects(VALUES["selector"])
    config = load_node_config(write_config(objects, tmp_path), 0)
    assert config.auth.api_keys == {'quoted"key': "tenant #1"}
    assert (config.retention_s, config.tenants["tenant #1"].weight) == (604800, 3)
    arguments = parse_arguments(select_objects(objects, "Deployment")["fleet-engine-1"])
    assert (arguments.server_selector, arguments.server_namespace) == ("app in (a, b)", "gpu")
    assert [item["metadata"]["namespace"] for item in objects if "Role" in item["kind"]] == [
        "gpu"
    ] * 2


def test_upgrade_adds_a_cell_and_neither_initializes_nor_restarts_anything():
    installed, upgraded = render_objects({}), render_objects({"cellCount": 2}, "--is-upgrade")
    for objects, command in ((installed, "init"), (upgraded, "resize")):
        assert [name.split("-")[1] for name in select_objects(objects, "Job")] == [command]
    workloads = select_objects(installed, "Deployment", "StatefulSet").values()
    assert len(workloads) == 4 and all(item in upgraded for item in workloads)


def test_only_the_named_tag_is_finalized():
    def list_finalize_options(tag):
        objects = render_objects({"image": {"tag": tag}, "finalizeTag": "0.6.0"}, "--is-upgrade")
        jobs = select_objects(objects, "Job").values()
        return [vars(parse_arguments(job)).get("finalize") for job in jobs]

    assert list_finalize_options("0.7.0") == [None]
    assert list_finalize_options("0.6.0") == [None, True]


@pytest.mark.parametrize(
    ("values", "message"),
    [
        ({"servers": {"selector": "a=b", "dns": "http://a"}}, "only one of"),
        (VALUES["external"] | {"cellCount": 2}, "one URL for each"),
        ({"cellCount": 0}, "at least 1"),
        ({"auth": {"apiKeys": {"revoked": ""}}}, "authentication would be off"),
    ],
)
def test_contradictory_values_are_rejected(values, message):
    result = run_helm(values)
    assert (result.returncode, message in result.stderr) == (1, True)


def test_chart_has_the_version_of_the_package():
    project = tomllib.loads((DEPLOY_DIRECTORY.parent / "pyproject.toml").read_text())["project"]
    chart = yaml.safe_load((CHART_DIRECTORY / "Chart.yaml").read_text())
    assert chart["version"] == chart["appVersion"] == project["version"]


def test_schedulers_get_further_environment_variables():
    variable = {"name": "OTEL_EXPORTER_OTLP_ENDPOINT", "value": "http://collector:4318"}
    workloads = select_objects(render_objects({"scheduler": {"env": [variable]}}), "StatefulSet")
    container = get_container(workloads["fleet-scheduler-0"])
    assert [item["name"] for item in container["env"]] == ["POD_IP", "POD_INDEX", variable["name"]]
    assert container["env"][-1] == variable


@pytest.mark.parametrize(
    "settings",
    [
        "",
        "[limits]\nprompt_cache_bytes = 8_589_934_592  # 8 GiB",
        "# limits.prompt_cache_bytes = 1\nlimits = { prompt_cache_bytes=5000000 }",
    ],
)
def test_memory_requests_cover_the_prompt_caches(settings, tmp_path):
    objects = render_objects({"servers": {"selector": "app=vllm"}, "settings": settings})
    cache_bytes = load_node_config(write_config(objects, tmp_path), 0).limits.prompt_cache_bytes
    workloads = select_objects(objects, "Deployment", "StatefulSet")
    for name in ("fleet-scheduler-0", "fleet-engine-0"):
        requests = get_container(workloads[name])["resources"]["requests"]
        assert requests == {"cpu": "250m", "memory": f"{(cache_bytes >> 20) + 512}Mi"}


def test_memory_request_is_small_without_servers_and_can_be_set():
    objects = render_objects({"engine": {"resources": {"requests": {"memory": "5Gi"}}}})
    workloads = select_objects(objects, "Deployment", "StatefulSet")
    for name, memory in (("fleet-scheduler-0", "256Mi"), ("fleet-engine-0", "5Gi")):
        assert get_container(workloads[name])["resources"]["requests"]["memory"] == memory


def test_readiness_alone_delays_the_stop_of_the_next_stateful_pod():
    """A disruption budget ignores `minReadySeconds`."""
    workloads = select_objects(render_objects({}), "StatefulSet")
    probes = {name: get_container(item)["readinessProbe"] for name, item in workloads.items()}
    assert all(probe["initialDelaySeconds"] > DNS_CACHE_TTL_S for probe in probes.values())
    _, port = parse_arguments(workloads["fleet-store-0"]).readiness_listen
    assert probes["fleet-store-0"]["httpGet"] == {"path": "/ready", "port": port}


@pytest.mark.parametrize(("target_count", "exit_code"), [(1, 1), (2, 0), (3, 0)])
def test_rollback_cannot_remove_a_cell(target_count, exit_code, tmp_path):
    current_path = write_config(render_objects({"cellCount": 2}), tmp_path)
    target_objects = render_objects({"cellCount": target_count})
    [job] = select_objects(target_objects, "Job", hook="pre-rollback").values()
    script, _, count = get_container(job)["args"]
    command = [sys.executable, "-c", script, current_path, count]
    result = subprocess.run(command, capture_output=True, text=True)
    assert (result.returncode, "delete a cell" in result.stderr) == (exit_code, bool(exit_code))


def test_empty_tenant_revokes_a_key(tmp_path):
    objects = render_objects({"auth": {"apiKeys": {"old": "", "new": "tenant"}}})
    assert load_node_config(write_config(objects, tmp_path), 0).auth.api_keys == {"new": "tenant"}


@pytest.mark.parametrize(
    ("option", "name"),
    [
        ("auth.apiKeys.key=1234567", "apiKeys"),
        ("auth.apiKeys.key=true", "apiKeys"),
        ("auth.apiKeys.sk-live.abc=tenant", "sk-live"),
        ("auth.apiKeys.83=a", "reads as a number"),
        ("auth.apiKeys.true=a", "reads as a number"),
        ("auth.operatorKeys={1234567}", "operatorKeys"),
        ("auth.secret=123456789012345678", "secret"),
        ("auth.apikeys.key=tenant", "apikeys"),
        ("image.tag=20270110", "tag"),
        ("finalizeTag=20270110", "finalizeTag"),
        ("engine.arguments={--server-concurrency,1000000}", "arguments"),
        ("gateway.replicas=2.5", "replicas"),
        ("persistence.enabled=no", "enabled"),
        ("tenants.rl.team.weight=2", "team"),
        ("tenants.a.weight=0.0", "weight"),
        ("tenants.a.weight=half", "weight"),
        ("tenants.a.tokens_per_minute=1e6", "tokens_per_minute"),
        ("tenants.a.service_class=flex", "service_class"),
        ("shardsPerCell=null", "shardsPerCell"),
        ("clusterDomain=null", "clusterDomain"),
        ("settings=null", "settings"),
        ("servers.port=null", "port"),
        ("gateway.replicas=null", "replicas"),
        ("scheduler.replicas=null", "replicas"),
        ("engine.replicas=null", "replicas"),
        ("engine.drainTimeoutSeconds=null", "drainTimeoutSeconds"),
        ("store.size=null", "size"),
    ],
)
def test_value_that_cannot_be_rendered_exactly_is_rejected_by_name(option, name):
    result = run_helm({}, "--set", option)
    assert (result.returncode, name in result.stderr) == (1, True)


def test_numeric_text_and_fractional_weights_are_kept(tmp_path):
    options = "--set-string=auth.apiKeys.k=1234567,image.tag=20270110", "--set=tenants.a.weight=0.5"
    values = {"tenants": {"b": {"weight": 1234567}}, "auth": {"allowedMediaHosts": ["a.example"]}}
    objects = render_objects(values, *options)
    config = load_node_config(write_config(objects, tmp_path), 0)
    assert config.auth.api_keys == {"k": "1234567"}
    variable = {"name": "PLAS_ALLOWED_MEDIA_HOSTS", "value": "a.example"}
    for workload in select_objects(objects, "Deployment").values():
        assert get_container(workload)["env"][1:] == [variable]
    assert [config.tenants[name].weight for name in "ab"] == [0.5, 1234567]
    gateway = select_objects(objects, "Deployment")["fleet-gateway-0"]
    assert get_container(gateway)["image"] == "plas:20270110"


def run_upgrade_hook(running_values, values, directory):
    """Run the hook's command on its mounted Secrets, of which one is the running release's."""
    objects = render_objects(values, "--is-upgrade")
    secrets = select_objects(render_objects(running_values), "Secret")
    secrets |= select_objects(objects, "Secret", hook="pre-upgrade")
    [job] = select_objects(objects, "Job", hook="pre-upgrade").values()
    validate(job, KUBERNETES_VERSION, strict=True)
    volumes = {item["name"]: item for item in job["spec"]["template"]["spec"]["volumes"]}
    for mount in get_container(job)["volumeMounts"]:
        if source := volumes[mount["name"]].get("secret"):
            (path := directory / mount["mountPath"].lstrip("/")).mkdir(parents=True)
            data = secrets[source["secretName"]]["data"]["fleet.toml"]
            (path / "fleet.toml").write_bytes(base64.b64decode(data))
    script, *paths = get_container(job)["args"]
    command = [sys.executable, "-c", script, *(f"{directory}{path}" for path in paths)]
    return subprocess.run(command, capture_output=True, text=True)


@pytest.mark.parametrize(
    ("settings", "message"),
    [("retention_s = 60", ""), ("retention = 60", "retention"), ("retention_s =", "line")],
)
def test_upgrade_fails_if_its_configuration_does_not_load(settings, message, tmp_path):
    result = run_upgrade_hook({}, {"settings": settings}, tmp_path)
    assert (result.returncode, message in result.stderr) == (int(bool(message)), True)


@pytest.mark.parametrize(
    ("running_values", "api_keys", "is_rejected"),
    [
        ({}, {"key": "other"}, True),
        ({}, {"key": "evaluation"}, False),
        ({"tenants": {"evaluation": {"weight": 3}}}, {"old": "", "key": "other"}, False),
        ({"settings": "retention_s ="}, {"key": "evaluation"}, False),
    ],
)
def test_upgrade_fails_if_pods_would_reject_a_tenant_without_a_key(
    running_values, api_keys, is_rejected, tmp_path
):
    values = {"auth": {"apiKeys": api_keys}, "tenants": {"evaluation": {"weight": 2}}}
    result = run_upgrade_hook(running_values, values, tmp_path)
    assert (result.returncode, "['evaluation']" in result.stderr) == (is_rejected, is_rejected)


def test_key_that_ends_in_an_equals_sign_is_revoked_only_with_an_escape(tmp_path):
    values = {"auth": {"apiKeys": {"b2xkLWtleQ=": "tenant", "new": "tenant"}}}
    result = run_helm(values, "--set", "auth.apiKeys.b2xkLWtleQ==")
    assert result.returncode == 1 and "auth.apiKeys" in result.stderr
    assert "b2xk" not in result.stderr
    objects = render_objects(values, "--set", r"auth.apiKeys.b2xkLWtleQ\==")
    assert load_node_config(write_config(objects, tmp_path), 0).auth.api_keys == {"new": "tenant"}


@pytest.mark.parametrize("pod_ip", ["10.0.0.1", "fd00::1"])
def test_each_pod_listens_on_its_own_address(pod_ip):
    workloads = select_objects(render_objects({}), "Deployment", "StatefulSet").values()
    assert len(workloads) == 4
    for workload in workloads:
        assert get_container(workload)["env"][0]["name"] == "POD_IP"
        arguments = parse_arguments(workload, pod_ip=pod_ip)
        if listen := getattr(arguments, "listen", None):
            host, _ = split_address(listen if isinstance(listen, str) else listen[0])
        else:
            host, _ = arguments.readiness_listen
        assert host == pod_ip
