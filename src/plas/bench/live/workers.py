"""Worker processes that start at the same instant and send updates to their parent."""

import asyncio
import contextlib
import multiprocessing
import signal
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from multiprocessing.connection import Connection, wait
from typing import Any, Generic, Self, TypeVar, cast

import uvloop

from plas.bench.prompt_text import build_corpus
from plas.runtime.config import ConfigError
from plas.runtime.tuning import tune_interpreter

Update = TypeVar("Update")

START_DELAY_S = 0.2
UPDATE_INTERVAL_S = 0.25


class WorkerLink(Generic[Update]):
    """A worker's end of the pipe to its parent."""

    def __init__(self, pipe: Connection) -> None:
        self._pipe = pipe

    def wait_for_start(self) -> float:
        """Report that the worker is ready, and return the start time on the monotonic clock."""
        tune_interpreter()
        self._pipe.send(None)
        started_at: float = self._pipe.recv()
        return time.monotonic() + started_at - time.time()

    async def run_until_stopped(
        self, work: Awaitable[None], take_update: Callable[[], Update]
    ) -> None:
        """Send updates until `work` ends. Cancel it if the parent asks for that, or has died."""
        task = asyncio.ensure_future(work)
        while not task.done():
            await asyncio.wait([task], timeout=UPDATE_INTERVAL_S)
            if self._pipe.poll() and not task.cancelling():
                task.cancel()
            self._pipe.send(take_update())
        if not task.cancelled():
            task.result()


WorkerMain = Callable[[Any, WorkerLink[Update]], Awaitable[None]]


def _run_worker(main: WorkerMain[Any], job: Any, pipe: Connection) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent stops its workers in order.
    build_corpus()

    async def run_main() -> None:
        await main(job, WorkerLink(pipe))

    with contextlib.suppress(EOFError, ConnectionError):  # The parent has died.
        try:
            uvloop.run(run_main())
        except ConfigError as error:
            pipe.send(error)


class WorkerPool(Generic[Update]):
    """Runs `main(job, link)` for each job. SIGINT and SIGTERM stop the workers in order."""

    def __init__(self, main: WorkerMain[Update], jobs: Sequence[Any]) -> None:
        self._main = main
        self._jobs = jobs
        self._processes: dict[Connection, multiprocessing.process.BaseProcess] = {}
        self._exit_stack = contextlib.ExitStack()
        self.stop_signal: int | None = None

    def __enter__(self) -> Self:
        context = multiprocessing.get_context("spawn")
        for job in self._jobs:
            pipe, child_pipe = context.Pipe()
            process = context.Process(
                target=_run_worker, args=(self._main, job, child_pipe), daemon=True
            )
            process.start()
            child_pipe.close()
            self._processes[pipe] = process
        return self

    def __exit__(self, *_: object) -> None:
        self._exit_stack.close()
        for pipe, process in self._processes.items():
            process.kill()
            process.join()
            process.close()
            pipe.close()

    def get_pids(self) -> list[int]:
        return [cast(int, process.pid) for process in self._processes.values()]

    def start(self, started_at: float | None = None) -> float:
        """Wait until all workers are ready, and return the Unix time at which they start."""
        for pipe in self._processes:
            self._receive(pipe)
        if started_at is None:
            started_at = time.time() + START_DELAY_S
        self._send_to_all(started_at)
        for number in (signal.SIGINT, signal.SIGTERM):
            previous_handler = signal.signal(number, self._handle_signal)
            self._exit_stack.callback(signal.signal, number, previous_handler)
        return started_at

    def receive_updates(self) -> Iterator[tuple[int, Update]]:
        """Yield the index of a worker and its update, until all workers have ended."""
        indices = {pipe: index for index, pipe in enumerate(self._processes)}
        while indices:
            for pipe in cast(list[Connection], wait(list(indices))):
                if (update := self._receive(pipe)) is None:
                    del indices[pipe]
                else:
                    yield indices[pipe], update

    def _receive(self, pipe: Connection) -> Update | None:
        try:
            message: Update | ConfigError | None = pipe.recv()
        except (EOFError, ConnectionError):
            process = self._processes[pipe]
            process.join()
            if process.exitcode:
                raise ConfigError(
                    f"worker process {process.pid} ended with exit code {process.exitcode}"
                ) from None
            return None
        if isinstance(message, ConfigError):
            raise message
        return message

    def _send_to_all(self, message: object) -> None:
        for pipe in self._processes:
            with contextlib.suppress(ConnectionError):
                pipe.send(message)

    def _handle_signal(self, number: int, _frame: object) -> None:
        self.stop_signal = number
        self._send_to_all("stop")
