"""Takes each ready pod of a label selector as one server. It needs the extra `kubernetes`."""

import asyncio
import os
from typing import Any

from kubernetes_asyncio import client, config, watch

from plas.engine.discovery.source import DiscoveryError, ReportUrls
from plas.runtime.config import ConfigError
from plas.runtime.ports import join_address

LIST_TIMEOUT_S = 10
CREDENTIAL_TIMEOUT_S = 60
WATCH_DURATION_S = 60
"""The pods are then listed again, which also replaces a connection that has silently failed."""

Pod = dict[str, Any]
"""As JSON. Building the client's models for a long list would stall the host's heartbeats."""


def get_server_url(pod: Pod, port: int) -> str | None:
    """Return None unless `pod` is ready and is not terminating."""
    status = pod.get("status", {})
    conditions = {item["type"]: item["status"] for item in status.get("conditions", ())}
    if conditions.get("Ready") != "True" or pod["metadata"].get("deletionTimestamp"):
        return None
    return f"http://{join_address(status['podIP'], port)}" if status.get("podIP") else None


async def load_credentials() -> client.Configuration:
    """Use the file that `$KUBECONFIG` names, or else the pod's service account."""
    configuration = client.Configuration()
    # Python 3.13 also demands X.509 extensions that kubectl does not, and that many clusters'
    # certificates lack. The chain and the host name are verified either way.
    configuration.disable_strict_ssl_verification = True
    try:
        if "KUBECONFIG" in os.environ:
            async with asyncio.timeout(CREDENTIAL_TIMEOUT_S):
                await config.load_kube_config(client_configuration=configuration)
        else:
            config.load_incluster_config(configuration)
    except config.ConfigException as error:
        raise ConfigError(
            f"--server-selector requires $KUBECONFIG or a pod's service account: {error}"
        ) from error
    return configuration


async def watch_pods(namespace: str, selector: str, port: int, report_urls: ReportUrls) -> None:
    """List the pods, and follow their changes for `WATCH_DURATION_S`."""
    urls_by_name: dict[str, str | None] = {}
    try:
        async with (
            client.ApiClient(await load_credentials()) as api,
            watch.Watch(return_type="object") as watcher,
        ):
            list_pods = client.CoreV1Api(api).list_namespaced_pod
            response = await list_pods(
                namespace,
                label_selector=selector,
                _preload_content=False,
                _request_timeout=LIST_TIMEOUT_S,
            )
            if not response.ok:
                raise client.ApiException(response.status, await response.text())
            pods = await response.json()
            for pod in pods["items"]:
                urls_by_name[pod["metadata"]["name"]] = get_server_url(pod, port)
            report_urls(set(filter(None, urls_by_name.values())))
            async for event in watcher.stream(
                list_pods,
                namespace,
                label_selector=selector,
                resource_version=pods["metadata"]["resourceVersion"],
                timeout_seconds=WATCH_DURATION_S,
                _request_timeout=WATCH_DURATION_S + LIST_TIMEOUT_S,
            ):
                if not isinstance(event, dict):
                    raise DiscoveryError("the watch of the pods has sent an event that is not JSON")
                pod = event["raw_object"]
                url = None if event["type"] == "DELETED" else get_server_url(pod, port)
                urls_by_name[pod["metadata"]["name"]] = url
                report_urls(set(filter(None, urls_by_name.values())))
    except (ConfigError, DiscoveryError):
        raise
    except Exception as error:  # The client indexes responses and a plugin's output unchecked.
        cause = str(error) or repr(error)
        raise DiscoveryError(f"cannot watch {selector!r} in {namespace!r}: {cause}") from error
