"""Authentication, tenant isolation, TLS and safe listening addresses."""

import json
import socket
import ssl
import subprocess
import sys

import httpx
import pytest

from plas.deploy.local import LocalCluster
from plas.runtime.config import AuthSettings

BODY = {"messages": [{"role": "user", "content": "x" * 4000}], "simulation": {"output_tokens": 1}}
CONFIG = """
[auth]
api_keys = {{ key-a = "a", key-b = "b" }}
operator_keys = ["key-operator"]

[tls]
certificate_file = "{0}/certificate.pem"
key_file = "{0}/key.pem"
ca_file = "{0}/certificate.pem"
"""
CERTIFICATE_COMMAND = (
    "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem "
    "-out certificate.pem -subj /CN=plas -addext subjectAltName=IP:127.0.0.1"
)


@pytest.fixture(scope="module")
def https(tmp_path_factory):
    directory = tmp_path_factory.mktemp("secure")
    subprocess.run(CERTIFICATE_COMMAND.split(), cwd=directory, check=True, capture_output=True)
    (directory / "config.toml").write_text(CONFIG.format(directory))
    arguments = ("--engines", 1, "--time-scale", 20, "--config", directory / "config.toml")
    context = ssl.create_default_context(cafile=directory / "certificate.pem")
    with (
        LocalCluster(directory / "cluster", *arguments) as cluster,
        httpx.Client(base_url=cluster.url, verify=context, timeout=60, trust_env=False) as client,
    ):
        assert cluster.url.startswith("https://")
        yield client


def authorize(key):
    return {"Authorization": f"Bearer {key}"}


@pytest.mark.parametrize(
    "headers", [{}, authorize("key-"), authorize("key-operator"), {"X-Tenant-Id": "a"}]
)
def test_every_tenant_route_requires_an_api_key(https, headers):
    paths = https.get("/openapi.json").json()["paths"]
    routes = [(method, path) for path in paths for method in paths[path] if "/v1/" in path]
    # Operators can read these two routes too.
    routes = [route for route in routes if route[1] not in ("/v1/cluster", "/v1/usage")]
    if headers == authorize("key-operator"):
        routes.remove(("delete", "/v1/tenants/{tenant}"))
    for method, path in [*routes, ("get", "/v1/multiplex")]:
        assert https.request(method, path, json=BODY, headers=headers).status_code == 401, path


def test_metrics_require_an_operator_key_and_health_requires_none(https):
    statuses = [
        https.get("/metrics", headers=authorize(key)).status_code
        for key in ("unknown", "key-a", "key-operator")
    ]
    assert statuses == [401, 403, 200]
    assert https.get("/metrics", auth=("anyone", "key-operator")).status_code == 200
    assert https.get("/health").status_code == 200


def test_tenant_cannot_reach_the_programs_of_another(https):
    call = https.put("/v1/programs/p/calls/c?wait_s=60", json=BODY, headers=authorize("key-a"))
    other_headers = {**authorize("key-b"), "X-Tenant-Id": "a"}
    assert https.get("/v1/programs/p/calls/c", headers=other_headers).status_code == 404
    assert https.delete("/v1/programs/p", headers=other_headers).status_code == 404
    assert https.get("/v1/programs/p/calls/c", headers={"x-api-key": "key-a"}).json() == call.json()


def test_cached_prompts_are_shared_only_within_a_tenant(https):
    messages = [{"role": "system", "content": "secret" * 1000}, {"role": "user", "content": "hi"}]

    def count_cached_tokens(key, program_id):
        headers = {**authorize(key), "X-Program-Id": program_id}
        body = {**BODY, "messages": messages}
        usage = https.post("/v1/chat/completions", json=body, headers=headers).json()["usage"]
        return usage["prompt_tokens_details"]["cached_tokens"]

    assert count_cached_tokens("key-a", "first") == 0
    assert count_cached_tokens("key-a", "second") >= 1500
    assert count_cached_tokens("key-b", "first") == 0


@pytest.mark.parametrize(
    ("host", "cause"), [("0.0.0.0", "requires `secret`"), ("127.0.0.1", "already in use")]
)
def test_unusable_address_is_rejected_in_one_line(tmp_path, host, cause):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        config_path = tmp_path / "config.toml"
        config_path.write_text(
            f'[[cells]]\nstore = "sqlite://127.0.0.1:1"\nschedulers = ["127.0.0.1:{port}"]\n'
        )
        command = [sys.executable, "-m", "plas", "gateway", "--config", config_path]
        result = subprocess.run(
            [*command, "--listen", f"{host}:{port}"], capture_output=True, text=True, timeout=60
        )
    assert result.returncode == 2
    assert cause in result.stderr
    assert result.stderr.count("\n") == 1


@pytest.mark.parametrize(
    ("headers", "code"),
    [
        ({"Origin": "https://site.example"}, "origin_not_allowed"),
        ({"Origin": "null"}, "origin_not_allowed"),
        ({"Origin": "http://127.0.0.1:1"}, "origin_not_allowed"),
        ({"Host": "site.example:8000"}, "host_not_allowed"),
        ({"Host": "127.0.0.1.site.example"}, "host_not_allowed"),
        ({"Host": "site.example", "Origin": "http://site.example"}, "host_not_allowed"),
    ],
)
def test_without_keys_a_foreign_origin_or_host_is_rejected(scripted, headers, code):
    for method, path in (
        ("POST", "/v1/chat/completions"),
        ("GET", "/v1/programs/p/results"),
        ("DELETE", "/v1/programs/p"),
        ("GET", "/v1/multiplex"),
        ("GET", "/dashboard/overview"),
    ):
        assert scripted.send(method, path, BODY, headers).read_error() == (403, code)


@pytest.mark.parametrize("host", ["localhost:8000", "[::1]:8000", "127.0.0.2", "PROXY.example"])
def test_without_keys_loopback_and_listed_hosts_are_served(start_scripted, host):
    scripted = start_scripted(auth=AuthSettings(allowed_hosts=["proxy.example"]))
    headers = {"Host": host, "Origin": f"http://{host}"}
    assert scripted.send("GET", "/openapi.json", headers=headers).read_json()[0] == 200


def test_a_tenant_key_that_a_browser_has_saved_does_not_serve_a_web_page(https):
    options = {"auth": ("any", "key-a"), "headers": {"Origin": "https://site.example"}}
    assert https.post("/v1/chat/completions", json=BODY, **options).status_code == 401


def test_usage_applies_its_filters_and_rejects_others(https):
    for key in ("key-a", "key-b"):
        https.post("/v1/chat/completions", json=BODY, headers=authorize(key)).raise_for_status()

    def get_usage(key, query):
        response = https.get(f"/v1/usage?{query}", headers=authorize(key))
        if response.is_error:
            return response.status_code
        return {item["tenant"]: item["call_count"] > 0 for item in response.json()["tenants"]}

    assert get_usage("key-operator", "") == {"a": True, "b": True}
    assert get_usage("key-operator", "tenant=b") == {"b": True}
    assert get_usage("key-a", "tenant=a&model=simulated") == {"a": True}
    assert get_usage("key-a", "model=other") == 400  # The fleet takes it for an alias.
    assert get_usage("key-a", "tenant=b") == 403
    assert get_usage("key-a", "start_time=1") == get_usage("key-a", "model=a&model=b") == 400


@pytest.mark.parametrize("api", ["chat/completions", "messages", "responses"])
@pytest.mark.parametrize(("is_streamed", "status"), [(True, b"505"), (False, b"200")])
def test_http_1_0_gets_no_stream_over_tls(https, api, is_streamed, status):
    body = json.dumps(BODY | {"input": "a", "stream": is_streamed})
    head = f"POST /v1/{api} HTTP/1.0\r\nx-api-key: key-a\r\nContent-Length: {len(body)}\r\n\r\n"
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    address = (https.base_url.host, https.base_url.port)
    with context.wrap_socket(socket.create_connection(address, 60)) as client:
        client.sendall((head + body).encode())
        assert client.recv(12).split()[1] == status
