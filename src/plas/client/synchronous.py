"""The blocking client, which runs an `AsyncClient` on an event loop in its own thread."""

import asyncio
import functools
import threading
from collections.abc import Callable, Coroutine
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from plas.client.asynchronous import AsyncClient
from plas.client.errors import PlasError

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


def _make_blocking(
    method: Callable[Concatenate[AsyncClient, Parameters], Coroutine[Any, Any, Result]],
) -> Callable[Concatenate["Client", Parameters], Result]:
    def run_method(
        self: "Client", /, *args: Parameters.args, **kwargs: Parameters.kwargs
    ) -> Result:
        if self._loop.is_closed():
            raise PlasError("the client is closed")
        coroutine = method(self._client, *args, **kwargs)
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    functools.update_wrapper(run_method, method)
    return run_method


class Client:
    """The blocking form of `AsyncClient`, with the same arguments. Threads can share it."""

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        self._client = AsyncClient(*args, **kwargs)
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="plas", daemon=True)
        self._thread.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the connections. Admitted calls continue on the cluster."""
        if not self._loop.is_closed():
            asyncio.run_coroutine_threadsafe(self._drain(), self._loop).result()
            self._loop.call_soon_threadsafe(self._loop.stop)
            self._thread.join()
            self._loop.close()

    async def _drain(self) -> None:
        """Let the requests of other threads raise before the loop stops."""
        await self._client.close()
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        await asyncio.gather(*tasks, return_exceptions=True)

    submit_call = _make_blocking(AsyncClient.submit_call)
    run_call = _make_blocking(AsyncClient.run_call)
    get_call = _make_blocking(AsyncClient.get_call)
    wait_for_call = _make_blocking(AsyncClient.wait_for_call)
    cancel_call = _make_blocking(AsyncClient.cancel_call)
    get_results = _make_blocking(AsyncClient.get_results)
    get_program = _make_blocking(AsyncClient.get_program)
    finish_program = _make_blocking(AsyncClient.finish_program)
    delete_program = _make_blocking(AsyncClient.delete_program)
    get_cluster = _make_blocking(AsyncClient.get_cluster)
