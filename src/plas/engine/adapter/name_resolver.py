"""Asks a server whether a requested name selects an adapter that its last listing lacked.

An adapter can have been loaded since that listing. vLLM's LoRA resolvers and SGLang's
`MODEL:ADAPTER` also load one at the first request for it, and list it only then.
"""

import asyncio
import math

from plas.engine.adapter.client import ServerClient, ServerError
from plas.engine.adapter.discovery import ProbeRejectedError, send_plain_probe
from plas.engine.adapter.health import CircuitBreaker
from plas.engine.adapter.server_info import ServerInfo
from plas.engine.host.server import EngineHost

BASE_NAME_TTL_S = 60.0
"""Wall seconds for which a name that selects no adapter is not probed again. vLLM logs an error for
each such probe."""
MAX_BASE_NAME_COUNT = 256
UNKNOWN_NAME = "plas-unknown-model"


class NameResolver:
    def __init__(
        self, host: EngineHost, client: ServerClient, info: ServerInfo, breaker: CircuitBreaker
    ) -> None:
        self._host = host
        self._client = client
        self._info = info
        self._refresh_model_list = breaker.refresh_model_list
        self._expiry_times: dict[str, float] = {}
        """By each name that has selected the server's base model."""
        self._lookups: dict[str, asyncio.Task[bool | ServerError]] = {}

    async def is_adapter(self, name: str, is_streaming: bool) -> bool:
        """Return whether the base model must not answer for `name`, which is not listed so far.

        Raises `ProbeRejectedError` if the server cannot load the adapter, and another
        `ServerError` if it has not shown whether it has one.
        """
        if asyncio.get_running_loop().time() < self._expiry_times.get(name, -math.inf):
            # The probe after a response covers the other calls, which have shown no output.
            if is_streaming and self._info.variants:
                await self._refresh_model_list()
            return name in self._info.variants
        if (lookup := self._lookups.get(name)) is None:
            lookup = self._lookups[name] = asyncio.create_task(self._look_up_name(name))
            lookup.add_done_callback(lambda _: self._lookups.pop(name))
        if isinstance(result := await asyncio.shield(lookup), ServerError):
            error_type = (
                ProbeRejectedError if isinstance(result, ProbeRejectedError) else ServerError
            )
            raise error_type(str(result))
        return result

    def cancel_lookups(self) -> None:
        for lookup in self._lookups.values():
            lookup.cancel()

    async def _look_up_name(self, name: str) -> bool | ServerError:
        info = self._info
        error = await self._refresh_model_list()
        if name in info.variants:
            return True
        is_undeclared = self._host.accepts_any_model_name()  # Otherwise the name is an alias.
        if is_undeclared and info.kind == "sglang" and name.startswith(f"{info.model}:"):
            error = await self._probe_name(name)
            await self._refresh_model_list()
            return error if isinstance(error, ProbeRejectedError) else True
        # A `response_model` shows that the server accepts the same probe for its base model.
        if is_undeclared and info.kind == "vllm" and info.response_model:
            probe_error = await self._probe_name(name)
            error = await self._refresh_model_list()
            if name in info.variants:
                return True
            if probe_error is None or not await self._is_unknown_name_error(probe_error):
                error = probe_error or error
                is_new = name not in self._expiry_times
                if error is not None and (is_new or isinstance(error, ProbeRejectedError)):
                    return error
        if error is None:
            self._expiry_times.pop(name, None)
            self._expiry_times[name] = asyncio.get_running_loop().time() + BASE_NAME_TTL_S
            if len(self._expiry_times) > MAX_BASE_NAME_COUNT:
                del self._expiry_times[next(iter(self._expiry_times))]
        return False

    async def _is_unknown_name_error(self, error: ServerError) -> bool:
        """Return whether a working server, or its proxy, answers every unknown name like that."""
        if error.status in (None, 404, 429):
            return error.status == 404
        if await self._probe_name(self._info.model) is not None:
            return False
        unknown_error = await self._probe_name(UNKNOWN_NAME)
        return unknown_error is not None and unknown_error.status == error.status

    async def _probe_name(self, name: str) -> ServerError | None:
        try:
            await send_plain_probe(self._client, self._info, name)
        except ProbeRejectedError as rejection:
            cause = rejection.__cause__
            assert isinstance(cause, ServerError)
            return ProbeRejectedError(str(cause), cause.status)
        except ServerError as error:
            return error
        return None
