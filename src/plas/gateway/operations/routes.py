"""The routes for operators, and the two of which tenants can read their own part."""

from functools import partial

from plas.gateway.context import Gateway
from plas.gateway.http.router import Router
from plas.gateway.operations.cluster_status import ClusterStatusApi
from plas.gateway.operations.dashboard import Dashboard
from plas.gateway.operations.history import FleetHistory
from plas.gateway.operations.metrics import get_metrics
from plas.gateway.operations.recording import RECORDING_PATH, read_recording
from plas.gateway.operations.tenants import TENANT_PATH, delete_tenant
from plas.gateway.operations.usage import UsageApi
from plas.gateway.stalled_resize import move_stalled_programs


def add_operations_routes(gateway: Gateway, multiplexed_router: Router) -> None:
    cluster_api, usage_api, history = (
        ClusterStatusApi(gateway),
        UsageApi(gateway),
        FleetHistory(gateway),
    )
    for router in (gateway.router, multiplexed_router):
        router.add("GET", "/v1/cluster", cluster_api.get_cluster)
        router.add("GET", "/v1/usage", usage_api.get_usage)
    gateway.router.add("GET", "/metrics", partial(get_metrics, gateway))
    gateway.router.add("DELETE", TENANT_PATH, partial(delete_tenant, gateway, usage_api))
    gateway.router.add("POST", RECORDING_PATH, partial(read_recording, gateway))
    Dashboard(gateway, history).add_routes()
    gateway.monitors += [history.run, partial(move_stalled_programs, gateway.owners)]
