"""The endpoint under load, and one worker's connections to it."""

import asyncio
import functools
from collections.abc import Iterable, Sequence
from typing import Literal
from urllib.parse import quote

import aiohttp
import msgspec

from plas.bench.history import HistoryWriter
from plas.bench.live.chat import PLAS_ID_HEADERS, ChatSession
from plas.bench.live.chat_transport import ChatTransport
from plas.bench.live.native import NativeSession
from plas.bench.live.session import Session
from plas.bench.workload import WorkloadProgram
from plas.client import AsyncClient, ClusterInfo
from plas.client.asynchronous import POLL_WAIT_S
from plas.client.errors import build_api_error
from plas.runtime.config import ConfigError

PROBE_TIMEOUT_S = 15.0
POLLS_PER_PROGRESS_BOUND = 8
MIN_POLL_WAIT_S = 0.25


class Target(msgspec.Struct, frozen=True):
    urls: list[str]
    api: Literal["native", "chat"] = "native"
    is_streaming: bool = False
    api_key: str | None = None
    retry_timeout_s: float = 120.0
    cluster: ClusterInfo | None = None
    """None if the endpoint is not a plas gateway."""
    finishes_programs: bool = True
    id_headers: tuple[str, ...] = PLAS_ID_HEADERS
    """The headers that identify a chat completion."""


class _Model(msgspec.Struct):
    max_model_len: int | None


def _open_probe_session(target: Target) -> aiohttp.ClientSession:
    headers = {"Authorization": f"Bearer {target.api_key}"} if target.api_key else {}
    timeout = aiohttp.ClientTimeout(total=PROBE_TIMEOUT_S)
    return aiohttp.ClientSession(headers=headers, timeout=timeout)


async def _check_models(session: aiohttp.ClientSession, url: str, models: Iterable[str]) -> None:
    for model in models:
        async with session.get(f"{url}/v1/models/{quote(model, safe='')}") as response:
            status, body = response.status, await response.read()
        if status == 404:
            raise ConfigError(f"cannot use the model {model!r}: {build_api_error(status, body)}")
        if status == 200 and msgspec.json.decode(body, type=_Model).max_model_len is None:
            raise ConfigError(f"the model {model!r} has no engines at {url}")


async def _fetch_cluster(target: Target, models: Iterable[str]) -> ClusterInfo | None:
    errors = []
    async with _open_probe_session(target) as session:
        for url in target.urls:
            try:
                async with session.get(f"{url}/v1/cluster?cell=local") as response:
                    status, body = response.status, await response.read()
                if status == 200:
                    await _check_models(session, url, models)
                    return msgspec.json.decode(body, type=ClusterInfo)
            except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
                errors.append(f"{url}: {str(error) or type(error).__name__}")
                continue
            if target.api == "chat" and status in (404, 405):
                return None
            errors.append(f"{url}/v1/cluster: {build_api_error(status, body)}")
    raise ConfigError(f"cannot use the endpoint: {'; '.join(errors)}")


def probe_target(target: Target, models: Sequence[str] = ()) -> Target:
    """Return `target` with its `cluster`. Raises `ConfigError` unless it serves all `models`."""
    return msgspec.structs.replace(target, cluster=asyncio.run(_fetch_cluster(target, models)))


class Driver:
    """Opens sessions on the target. Workers start at different URLs, which spreads the load."""

    def __init__(self, target: Target, worker_index: int, history: HistoryWriter | None) -> None:
        self._target = target
        self._history = history
        first_index = worker_index % len(target.urls)
        urls = target.urls[first_index:] + target.urls[:first_index]
        self._client = AsyncClient(
            urls, api_key=target.api_key, retry_timeout_s=target.retry_timeout_s
        )
        self._get_tenant_client = functools.cache(self._client.with_tenant)
        self._transport = None
        if target.api == "chat":
            self._transport = ChatTransport(urls, target.api_key, target.retry_timeout_s)
        self._poll_wait_s = POLL_WAIT_S
        if history is not None and target.cluster is not None:
            # The checker sees a call's progress only in the replies to these polls.
            bound_s = target.cluster.progress_bound_s / target.cluster.time_scale
            self._poll_wait_s = min(
                max(bound_s / POLLS_PER_PROGRESS_BOUND, MIN_POLL_WAIT_S), POLL_WAIT_S
            )

    def open_session(self, program: WorkloadProgram, program_id: str) -> Session:
        target = self._target
        if target.cluster is not None and target.cluster.auth_enabled:
            program = msgspec.structs.replace(program, tenant=target.cluster.tenant)
        client = self._get_tenant_client(program.tenant)
        if program.session is not None:
            client = client.with_session(program.session)
        if self._transport is None:
            return NativeSession(program, program_id, self._history, client, self._poll_wait_s)
        return ChatSession(
            program,
            program_id,
            self._history,
            client if target.cluster else None,
            self._transport,
            target.is_streaming,
            target.id_headers,
        )

    async def close(self) -> None:
        await self._client.close()
        if self._transport is not None:
            await self._transport.close()
