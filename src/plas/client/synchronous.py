"""The blocking client, which runs an `AsyncClient` on an event loop in its own thread."""

import asyncio
import functools
import os
import threading
import weakref
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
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
        with self._lock:
            if self._is_closed:
                raise PlasError("the client is closed")
            future = self._start_coroutine(method(self._client, *args, **kwargs))
        return future.result()

    functools.update_wrapper(run_method, method)
    return run_method


class Client:
    """The blocking form of `AsyncClient`, with the same arguments. Threads can share it."""

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        self._client = AsyncClient(*args, **kwargs)
        self._is_closed = False
        self._lock = threading.Lock()
        """Orders each request before the drain of `close`, or else makes it raise."""
        self._runner: tuple[asyncio.AbstractEventLoop, threading.Thread] | None = None
        _clients.add(self)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the connections. Admitted calls continue on the cluster."""
        with self._lock:
            self._is_closed = True
            if self._runner is not None:
                self._start_coroutine(self._drain()).result()
                (loop, thread), self._runner = self._runner, None
                loop.call_soon_threadsafe(loop.stop)
                thread.join()
                loop.close()

    def _start_coroutine(self, coroutine: Coroutine[Any, Any, Result]) -> Future[Result]:
        if self._runner is None:
            loop = asyncio.new_event_loop()
            thread = threading.Thread(target=loop.run_forever, name="plas", daemon=True)
            thread.start()
            self._runner = loop, thread
        return asyncio.run_coroutine_threadsafe(coroutine, self._runner[0])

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


def _forget_threads() -> None:
    """A forked child has only the forking thread, so each client starts another event loop."""
    for client in _clients:
        client._lock, client._runner = threading.Lock(), None


_clients: weakref.WeakSet[Client] = weakref.WeakSet()
os.register_at_fork(after_in_child=_forget_threads)
