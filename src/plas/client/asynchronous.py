"""The asyncio client."""

import asyncio
import copy
import os
import ssl
from collections.abc import Collection, Sequence
from contextlib import suppress
from functools import partial
from typing import Self
from urllib.parse import quote

import msgspec

from plas.client.compression import CallEncoder
from plas.client.connection import parse_endpoint
from plas.client.errors import ApiError
from plas.client.models import Call, CallRequest, ClusterInfo, Program, ResultPage
from plas.client.router import Router
from plas.client.submissions import CallKey, CallOrder
from plas.protocol.multiplex import CompressedSpan

DEFAULT_URL = "http://127.0.0.1:8000"
POLL_WAIT_S = 30.0
MIN_ADMISSION_POLL_INTERVAL_S = 0.05
MAX_ADMISSION_POLL_INTERVAL_S = 1.0
MISSING_DEPENDENCY_CODES = ("unknown_dependency", "model_not_found")
"""A call without a model has none until its program has an admitted call."""

_decode_call = msgspec.json.Decoder(Call).decode
_decode_program = msgspec.json.Decoder(Program).decode


def _quote_id(identifier: str) -> str:
    is_plain = identifier.isascii() and identifier.replace("-", "").isalnum()
    try:
        return identifier if is_plain else quote(identifier, safe="")
    except UnicodeError as error:
        raise _build_encoding_error(repr(identifier), error) from error


def _build_encoding_error(subject: str, error: Exception) -> ApiError:
    return ApiError(400, "invalid_request", f"cannot encode {subject}: {error}")


class AsyncClient:
    """A client of the native API that resubmits until it has a definite answer.

    `urls` are gateways of one fleet, in order of preference. `api_key` defaults to the environment
    variable `PLAS_API_KEY`. `tenant` applies only while authentication is off. A request raises
    `UnavailableError` after an outage of `retry_timeout_s`, which its `wait_s` does not count in.

    `model` is the default of `CallRequest.model`. With it, the client finishes or deletes only a
    program that has used no other model.
    """

    def __init__(
        self,
        urls: str | Sequence[str] = DEFAULT_URL,
        *,
        api_key: str | None = None,
        tenant: str | None = None,
        model: str | None = None,
        retry_timeout_s: float = 60.0,
        tls_context: ssl.SSLContext | None = None,
    ) -> None:
        endpoints = [parse_endpoint(url) for url in ([urls] if isinstance(urls, str) else urls)]
        if not endpoints:
            raise ValueError("urls is empty")
        api_key = api_key or os.environ.get("PLAS_API_KEY")
        if api_key and not api_key.isprintable():
            raise ValueError("api_key contains a control character")
        self._router = Router(endpoints, api_key, tls_context, retry_timeout_s)
        self._encoder = CallEncoder()
        self._order = CallOrder()
        self._tenant = tenant or ""
        self._session_id = ""
        self._model_query = "" if model is None else f"model={_quote_id(model)}"

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Close the connections. Admitted calls continue on the cluster."""
        await self._router.close()

    def with_tenant(self, tenant: str) -> Self:
        """Return a client for `tenant` that shares this client's connections."""
        client = copy.copy(self)
        client._tenant = tenant
        return client

    def with_model(self, model: str) -> Self:
        """Return a client for `model` that shares this client's connections."""
        client = copy.copy(self)
        client._model_query = f"model={_quote_id(model)}"
        return client

    def with_session(self, session_id: str) -> Self:
        """Return a client for the programs of one conversation, on this client's connections."""
        client = copy.copy(self)
        client._session_id = session_id
        return client

    async def submit_call(
        self,
        program_id: str,
        call_id: str,
        request: CallRequest,
        wait_s: float = 0.0,
        *,
        session_id: str | None = None,
    ) -> Call:
        """Return the call once it is final, or once it is admitted and `wait_s` has passed.

        Programs whose first calls have one `session_id` share a shard and its cache.
        """
        if session_id:
            client = self.with_session(session_id)
            return await client.submit_call(program_id, call_id, request, wait_s)
        path = f"/calls/{_quote_id(call_id)}?wait_s={wait_s:g}"
        try:
            body, span = self._encoder.encode_call(request)
        except (TypeError, ValueError, RecursionError) as error:
            raise _build_encoding_error("request", error) from error
        order, key = self._order, (self._tenant, program_id, call_id)
        dependency_ids = [
            dependency_id
            for dependency_id in (request.parent, *(request.depends_on or ()))
            if isinstance(dependency_id, str) and dependency_id != call_id
        ]
        earlier_dependencies = {
            dependency_id: futures
            for dependency_id in dependency_ids
            if (futures := order.list_end_futures((self._tenant, program_id, dependency_id)))
        }
        send = partial(self._request, "PUT", program_id, path, body, span, wait_s)
        with order.track_request(key):
            try:
                response = await send()
            except ApiError as error:
                if not earlier_dependencies or error.code not in MISSING_DEPENDENCY_CODES:
                    raise
                # The call has overtaken a dependency that was resubmitted or redirected.
                for dependency_id, futures in earlier_dependencies.items():
                    await self._wait_for_admission(program_id, dependency_id, futures)
                response = await send()
            order.record_dependencies(key, dependency_ids)
            return await self._deliver_call(key, response)

    async def _deliver_call(self, key: CallKey, response: bytes) -> Call:
        if (call := _decode_call(response)).is_final:
            await self._order.wait_for_dependencies(key)
        return call

    async def _wait_for_admission(
        self, program_id: str, call_id: str, end_futures: Collection[asyncio.Future[None]]
    ) -> None:
        """Return once the call is admitted, or its submissions have ended.

        This polls, because a submission with a `wait_s` gets no response at its admission.
        """
        interval_s = MIN_ADMISSION_POLL_INTERVAL_S
        while end_futures := (await asyncio.wait(end_futures, timeout=interval_s))[1]:
            with suppress(ApiError):
                await self.get_call(program_id, call_id)
                return
            interval_s = min(2 * interval_s, MAX_ADMISSION_POLL_INTERVAL_S)

    async def run_call(
        self, program_id: str, call_id: str, request: CallRequest, *, session_id: str | None = None
    ) -> Call:
        """Submit a call and return it once it is final."""
        client = self.with_session(session_id) if session_id else self
        with self._order.track_request((self._tenant, program_id, call_id)):
            call = await client.submit_call(program_id, call_id, request, POLL_WAIT_S)
            if call.is_final:
                return call
            client = client.with_model(request.model) if request.model else client
            return await client.wait_for_call(program_id, call_id)

    async def get_call(self, program_id: str, call_id: str, wait_s: float = 0.0) -> Call:
        path = f"/calls/{_quote_id(call_id)}?wait_s={wait_s:g}"
        return await self._request_call("GET", program_id, call_id, path, wait_s)

    async def wait_for_call(self, program_id: str, call_id: str) -> Call:
        """Return an admitted call once it is final."""
        with self._order.track_request((self._tenant, program_id, call_id)):
            while not (call := await self.get_call(program_id, call_id, POLL_WAIT_S)).is_final:
                pass
        return call

    async def cancel_call(self, program_id: str, call_id: str) -> Call:
        """Cancel a call and its dependents. A call that is already final does not change."""
        path = f"/calls/{_quote_id(call_id)}/cancel"
        return await self._request_call("POST", program_id, call_id, path)

    async def _request_call(
        self, method: str, program_id: str, call_id: str, path: str, wait_s: float = 0.0
    ) -> Call:
        with self._order.track_request(key := (self._tenant, program_id, call_id)):
            response = await self._request(method, program_id, path, wait_s=wait_s)
            return await self._deliver_call(key, response)

    async def get_results(self, program_id: str, after: int = 0, wait_s: float = 0.0) -> list[Call]:
        """Return one page of the final calls whose sequence number exceeds `after`, in order."""
        path = f"/results?after={after}&wait_s={wait_s:g}"
        body = await self._request("GET", program_id, path, wait_s=wait_s)
        return msgspec.json.decode(body, type=ResultPage).results

    async def get_program(self, program_id: str) -> Program:
        return _decode_program(await self._request("GET", program_id, ""))

    async def finish_program(self, program_id: str) -> Program:
        """Refuse further calls and free the program's cache. Its results stay."""
        return _decode_program(await self._request("POST", program_id, "/finish"))

    async def delete_program(self, program_id: str) -> None:
        """Cancel unfinished calls and delete the content. Deleting twice is not an error."""
        try:
            await self._request("DELETE", program_id, "")
        except ApiError as error:
            if error.status != 410:  # A resubmission finds the program deleted.
                raise

    async def get_cluster(self) -> ClusterInfo:
        return await self._router.get_cluster()

    async def _request(
        self,
        method: str,
        program_id: str,
        path: str,
        body: bytes = b"",
        span: CompressedSpan | None = None,
        wait_s: float = 0.0,
    ) -> bytes:
        router, tenant = self._router, self._tenant
        if not tenant.isascii():
            _quote_id(tenant)  # Text that cannot be encoded would fail the other requests' frame.
        target = f"/v1/programs/{_quote_id(program_id)}{path}"
        session_query = self._session_id and f"session_id={_quote_id(self._session_id)}"
        for query in filter(None, (self._model_query, session_query)):
            target += ("&" if "?" in target else "?") + query
        channel = await router.select_channel(tenant, self._session_id or program_id)
        return await router.request(channel, method, target, tenant, body, span, wait_s)
