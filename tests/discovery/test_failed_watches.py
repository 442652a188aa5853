"""After its first report, no failure of the Kubernetes client ends a host's discovery."""

import asyncio
from functools import partial
from pathlib import Path

import pytest
from kubernetes_asyncio.config import kube_config

from plas.engine.discovery import kubernetes, source
from plas.runtime.config import ConfigError
from tests.discovery.sources import NAMESPACE, SELECTOR, MockApiServer, run_in_thread
from tests.engine.helpers import TIMEOUT_S

pytestmark = pytest.mark.anyio

watch_pods = partial(kubernetes.watch_pods, NAMESPACE, SELECTOR, 8000)


@pytest.fixture
def api(tmp_path, monkeypatch):
    monkeypatch.setenv("KUBECONFIG", path := str(tmp_path / "kubeconfig"))
    monkeypatch.setattr(kube_config, "KUBE_CONFIG_DEFAULT_LOCATION", path)
    monkeypatch.setattr(source, "RETRY_INTERVAL_S", 0.01)
    with run_in_thread(MockApiServer(tmp_path)) as api:
        api.kubeconfig = Path(path)
        yield api


async def wait_until(condition, task):
    async with asyncio.timeout(TIMEOUT_S):
        while not condition():
            assert not task.done(), task.exception()
            await asyncio.sleep(0.01)


@pytest.mark.parametrize("has_invalid_credentials", [False, True])
async def test_discovery_continues(api, caplog, has_invalid_credentials):
    reports, content = [], api.kubeconfig.read_text()
    task = asyncio.create_task(source.follow_source(watch_pods, reports.append))
    await wait_until(lambda: api.watches, task)
    events = api.watches.pop()
    if has_invalid_credentials:
        api.kubeconfig.write_text("{}")
    else:
        events.put({"type": "ERROR", "object": {"code": 500}})
    events.put(None)
    await wait_until(lambda: "keeping the previous servers" in caplog.text, task)
    api.kubeconfig.write_text(content)
    api.add_address("127.0.0.2")
    await wait_until(lambda: reports[-1] == {"http://127.0.0.2:8000"}, task)
    task.cancel()
    await asyncio.wait([task])


async def test_invalid_credentials_fail_the_start(api):
    api.kubeconfig.write_text("{}")
    with pytest.raises(ConfigError, match="KUBECONFIG"):
        await source.follow_source(watch_pods, print)
