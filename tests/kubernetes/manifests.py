"""The objects that surround the chart. Their pods run this package with the image's Python."""

from pathlib import Path

import trustme

REPOSITORY = Path(__file__).parents[2]
SOURCE_PATHS = (
    "tests/acceptance/digest_server.py",
    "tests/kubernetes/client_pod.py",
    "tests/kubernetes/server_pod.py",
    "tests/upgrades/stock_streams.py",
)
SERVER_LABELS = {"app": "server"}
TLS_DIRECTORY = "/etc/tls"
POSTGRES_SCRIPT = """
echo "$PASSWORD" >/tmp/password
initdb --pgdata /tmp/data --username plas --pwfile /tmp/password --data-checksums
echo 'host all all all scram-sha-256' >>/tmp/data/pg_hba.conf
printf 'CREATE DATABASE %s\\n' cell0 cell1 | postgres --single -D /tmp/data postgres
exec postgres -D /tmp/data -h '*' -k /tmp
"""


def build_object(kind: str, name: str, api_version: str = "v1", **fields) -> dict:
    return {"apiVersion": api_version, "kind": kind, "metadata": {"name": name}, **fields}


def build_deployment(name: str, image: str, replica_count: int, command: list[str], **fields):
    """`fields` are those of the container."""
    items = [{"key": Path(path).name, "path": path} for path in SOURCE_PATHS]
    container = {
        "name": name,
        "image": image,
        "command": ["tini", "--", *command],
        "workingDir": "/source",
        "volumeMounts": [
            {"name": "source", "mountPath": "/source"},
            {"name": "tls", "mountPath": TLS_DIRECTORY},
        ],
        **fields,
    }
    volumes = [
        {"name": "source", "configMap": {"name": "source", "items": items}},
        {"name": "tls", "secret": {"secretName": "tls", "optional": True}},
    ]
    spec = {
        "replicas": replica_count,
        "minReadySeconds": 5,
        "selector": {"matchLabels": {"app": name}},
        "strategy": {"rollingUpdate": {"maxSurge": 1, "maxUnavailable": 0}},
        "template": {
            "metadata": {"labels": {"app": name}},
            "spec": {"containers": [container], "volumes": volumes},
        },
    }
    return build_object("Deployment", name, "apps/v1", spec=spec)


def build_test_objects(image: str, gateway_url: str, server_count: int) -> list[dict]:
    sources = {Path(path).name: (REPOSITORY / path).read_text() for path in SOURCE_PATHS}
    variables = [{"name": "CA_FILE", "value": f"{TLS_DIRECTORY}/ca.crt"}]
    return [
        build_object("ConfigMap", "source", data=sources),
        build_object("Service", "server", spec={"clusterIP": "None", "selector": SERVER_LABELS}),
        build_deployment(
            "server",
            image,
            server_count,
            ["python", "-m", "tests.kubernetes.server_pod"],
            readinessProbe={
                "httpGet": {"path": "/ready", "port": 8001},
                "periodSeconds": 1,
                "timeoutSeconds": 5,
            },
            lifecycle={"preStop": {"httpGet": {"path": "/stop", "port": 8001}}},
        ),
        build_deployment(
            "client",
            image,
            1,
            ["python", "-m", "tests.kubernetes.client_pod", gateway_url],
            env=variables if gateway_url.startswith("https") else [],
        ),
    ]


def build_postgres_objects(image: str, password: str) -> list[dict]:
    service_spec = {"selector": {"app": "postgres"}, "ports": [{"port": 5432}]}
    return [
        build_object("Service", "postgres", spec=service_spec),
        build_deployment(
            "postgres",
            image,
            1,
            ["sh", "-ec", POSTGRES_SCRIPT],
            env=[{"name": "PASSWORD", "value": password}],
            readinessProbe={"tcpSocket": {"port": 5432}, "periodSeconds": 2},
        ),
    ]


def build_tls_secret(authority: trustme.CA, names: list[str]) -> dict:
    certificate = authority.issue_cert(*names)
    entries = {
        "tls.crt": certificate.cert_chain_pems[0],
        "tls.key": certificate.private_key_pem,
        "ca.crt": authority.cert_pem,
    }
    texts = {name: pem.bytes().decode() for name, pem in entries.items()}
    return build_object("Secret", "tls", stringData=texts)
