"""docs/production.md with `[tls]`: two servers and PostgreSQL, behind nginx, under Prometheus."""

import re
import signal
import ssl
import subprocess
from contextlib import ExitStack, suppress

import httpx
import trustme
from playwright.sync_api import expect

from plas.client import Client
from tests.engine.helpers import wait_until
from tests.engine.mock_server import run_mock_server
from tests.operations.browser import get_cells, get_total, open_dashboard
from tests.operations.helpers import (
    AUTH_TABLE,
    DEPLOY_DIRECTORY,
    get_response,
    read_deploy_file,
    run_chain,
    signal_process,
    suspend_restarts,
    write_settings,
)
from tests.operations.nginx import start_nginx


def enable_tls(text):
    """Apply the guide's `sed` script."""
    guide = (DEPLOY_DIRECTORY.parent / "docs" / "production.md").read_text()
    [script] = re.findall(r"^sed -i '(.*)'", guide, re.MULTILINE)
    return subprocess.check_output(["sed", script], input=text, text=True)


def write_certificates(directory):
    """Return the `[tls]` table. The gateway and nginx use one certificate."""
    authority = trustme.CA()
    certificate = authority.issue_cert("127.0.0.1", "plas.example.com")
    for name in ("ca.pem", "plas-ca.pem"):
        authority.cert_pem.write_to_path(directory / name)
    certificate.cert_chain_pems[0].write_to_path(directory / "site.pem")
    certificate.private_key_pem.write_to_path(directory / "site.key")
    files = {"certificate_file": "site.pem", "key_file": "site.key", "ca_file": "ca.pem"}
    return "[tls]\n" + "".join(f'{key} = "{directory / name}"\n' for key, name in files.items())


def start_prometheus(start_process, directory, gateway_address, port):
    """Only the intervals and the alerts' delays are shortened."""
    replacements = {"127.0.0.1:8000": gateway_address, "/etc/prometheus": directory, "15s": "1s"}
    config = enable_tls(read_deploy_file("prometheus.yml", replacements))
    (directory / "prometheus.yml").write_text(config + "global: {evaluation_interval: 500ms}\n")
    rules = read_deploy_file("alerts.yml", {})
    (directory / "alerts.yml").write_text(re.sub(r"for: \w+", "for: 1s", rules))
    (directory / "plas-operator-key").write_text("operator-key\n")
    start_process(
        *("prometheus", "--log.level=error", f"--config.file={directory}/prometheus.yml"),
        *(f"--storage.tsdb.path={directory}/prometheus", f"--web.listen-address=127.0.0.1:{port}"),
    )


def query_labels(port, query):
    with suppress(httpx.HTTPError):
        response = get_response(f"http://127.0.0.1:{port}/api/v1/query", params={"query": query})
        return [item["metric"] for item in response.raise_for_status().json()["data"]["result"]]
    return []


def test_the_loss_of_a_server_or_a_store_member_is_shown_and_alerted(
    start_cluster, start_process, allocate_port, tmp_path, page
):
    with ExitStack() as stack:
        servers = [stack.enter_context(run_mock_server()) for _ in range(2)]
        settings_path = write_settings(tmp_path, AUTH_TABLE + write_certificates(tmp_path))
        cluster = start_cluster(
            *(f"--server-url={server.url}" for server in servers),
            *("--store", "postgres", "--config", settings_path),
        )
        address = cluster.url.removeprefix("https://")
        proxy_port, prometheus_port = allocate_port(), allocate_port()
        start_prometheus(start_process, tmp_path, address, prometheus_port)
        replacements = {
            "127.0.0.1:8000": address,
            "listen 443": f"listen 127.0.0.1:{proxy_port}",
            "/etc/plas": tmp_path,
        }
        site = enable_tls(read_deploy_file("nginx.conf", replacements))
        start_nginx(start_process, tmp_path, site, proxy_port)
        url = f"https://127.0.0.1:{proxy_port}"
        context = ssl.create_default_context(cafile=tmp_path / "ca.pem")
        client = stack.enter_context(Client(url, api_key="tenant-key", tls_context=context))

        def list_alerts():
            series = query_labels(prometheus_port, 'ALERTS{alertstate="firing"}')
            return {labels["alertname"] for labels in series}

        assert run_chain(client, "before", 2)[-1].status == "completed"
        open_dashboard(page, url)
        health = page.get_by_role("status")
        expect(health).to_have_text("All shards serving")
        expect(get_total(page, "Calls completed")).to_have_text("2")
        wait_until(lambda: query_labels(prometheus_port, "plas_engines == 2"))
        assert "PlasEnginesMissing" not in list_alerts()

        servers[1].stop()
        expect(health).to_have_text("1 of 2 engines missing")
        expect(get_cells(page, "engines", "missing").first).to_have_text(servers[1].url)
        wait_until(lambda: "PlasEnginesMissing" in list_alerts())
        assert run_chain(client, "after", 2)[-1].status == "completed"
        servers[1].start()
        expect(health).to_have_text("All shards serving")

        with suspend_restarts(cluster):
            signal_process(cluster, "store", signal.SIGKILL, 2)
            expect(health).to_have_text("A store member is not ready for a failover")
            wait_until(lambda: list_alerts() >= {"PlasStoreStandbyMissing"})
        wait_until(lambda: "PlasEnginesMissing" not in list_alerts())
