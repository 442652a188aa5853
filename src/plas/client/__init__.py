"""The Python SDK for the native API."""

from plas.client.asynchronous import AsyncClient
from plas.client.errors import ApiError, PlasError, ProgramRejectedError, UnavailableError
from plas.client.models import Call, CallRequest, ClusterInfo, Program, Simulation
from plas.client.synchronous import Client

__all__ = [
    "ApiError",
    "AsyncClient",
    "Call",
    "CallRequest",
    "Client",
    "ClusterInfo",
    "PlasError",
    "Program",
    "ProgramRejectedError",
    "Simulation",
    "UnavailableError",
]
