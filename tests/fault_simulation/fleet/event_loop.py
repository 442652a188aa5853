"""Virtual time, and one asyncio event loop for each simulated process."""

import asyncio
import heapq
import random
from collections import deque
from itertools import count

from tests.fault_simulation.fleet.sockets import Sockets

MAX_CALLBACKS_PER_INSTANT = 100_000


class Simulation:
    def __init__(self, seed):
        self.now = 0.0
        self.seed = seed
        self.sockets = Sockets(self)
        self.processes = []
        self.running_process = None
        self.disk_latency_s = 0.001
        self._errors = []
        self._events = []
        self._order = count()

    def create_rng(self, *names):
        """Return an independent stream, so that no draw depends on the iteration order of a set."""
        return random.Random(repr((self.seed, names)))

    def call_at(self, due_at, callback, *arguments):
        heapq.heappush(
            self._events, (max(due_at, self.now), next(self._order), callback, arguments)
        )

    def record_error(self, error):
        self._errors.append(error)

    def run_for(self, duration_s):
        """Raise the first exception that a process does not handle."""
        end_s, events = self.now + duration_s, self._events
        while events and events[0][0] <= end_s and not self._errors:
            self.now, _, callback, arguments = heapq.heappop(events)
            callback(*arguments)
        if self._errors:
            raise self._errors[0]
        self.now = end_s

    def run_until(self, condition, timeout_s, message):
        deadline = self.now + timeout_s
        while not condition():
            assert self.now < deadline, f"{message} within {timeout_s} s"
            self.run_for(0.25)

    def close(self):
        for process in self.processes:
            process.kill()


class Process(asyncio.AbstractEventLoop):
    """Callbacks take no time. The process ends with its `main_task`."""

    def __init__(self, simulation, name):
        self.simulation, self.name = simulation, name
        self.rng = simulation.create_rng(name, simulation.now)
        self.is_alive = True
        self.main_task = None
        self.signal_handlers = {}
        self.disk_latency_s = simulation.disk_latency_s
        self._paused_until = 0.0
        self._ready = deque()
        self._tasks = {}
        simulation.processes.append(self)

    def __str__(self):
        return self.name

    def start(self, coroutine):
        self.main_task = self.create_task(coroutine)
        self.main_task.add_done_callback(self._handle_exit)
        self.simulation.call_at(0.0, self._run_callbacks)
        return self

    def pause(self, duration_s):
        self._paused_until = max(self._paused_until, self.simulation.now + duration_s)
        self.simulation.call_at(self._paused_until, self._run_callbacks)

    def send_signal(self, number):
        if number in self.signal_handlers:
            self.call_later(0.0, *self.signal_handlers[number])

    def kill(self):
        """The tasks are unwound only to release their files, after the sockets have closed."""
        if not self.is_alive:
            return
        self.is_alive, self._paused_until = False, 0.0
        self.simulation.sockets.close_process(self)
        self._run_callbacks()
        while self._tasks:
            for task in list(self._tasks):
                task.cancel()
            self._run_callbacks()

    def deliver(self, handle):
        if self.is_alive and not handle.cancelled():
            self._ready.append(handle)
            self._run_callbacks()

    def run_handle(self, handle):
        handle._run()

    def _run_callbacks(self):
        simulation, ready = self.simulation, self._ready
        if simulation.now < self._paused_until:
            return
        simulation.running_process = self
        asyncio._set_running_loop(self)
        try:
            for _ in range(MAX_CALLBACKS_PER_INSTANT):
                if not ready or simulation.now < self._paused_until:
                    return
                if not (handle := ready.popleft()).cancelled():
                    self.run_handle(handle)
            raise AssertionError(f"{self.name} is in a busy loop")
        finally:
            asyncio._set_running_loop(None)
            simulation.running_process = None

    def _handle_exit(self, task):
        if not task.cancelled() and task.exception() is not None:
            self.call_exception_handler({"exception": task.exception()})
        self.simulation.call_at(0.0, self.kill)

    # The remaining methods implement `asyncio.AbstractEventLoop`.

    def time(self):
        return self.simulation.now

    def call_soon(self, callback, *arguments, context=None):
        self._ready.append(handle := asyncio.Handle(callback, arguments, self, context))
        return handle

    def call_later(self, delay_s, callback, *arguments, context=None):
        return self.call_at(self.simulation.now + delay_s, callback, *arguments, context=context)

    def call_at(self, due_at, callback, *arguments, context=None):
        handle = asyncio.TimerHandle(due_at, callback, arguments, self, context)
        self.simulation.call_at(due_at, self.deliver, handle)
        return handle

    def create_future(self):
        return asyncio.Future(loop=self)

    def create_task(self, coroutine, **options):
        task = asyncio.Task(coroutine, loop=self, **options)
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop)
        return task

    async def run_in_executor(self, _executor, function, *arguments):
        await asyncio.sleep(self.rng.uniform(0, self.disk_latency_s))
        result = function(*arguments)
        await asyncio.sleep(self.rng.uniform(0, self.disk_latency_s))
        return result

    async def create_server(self, create_protocol, _host, port, **_options):
        return self.simulation.sockets.listen(self, port, create_protocol)

    async def create_connection(self, create_protocol, _host, port, **_options):
        return await self.simulation.sockets.connect(self, port, create_protocol)

    def add_reader(self, raw_socket, callback):
        raw_socket.set_callback("read", callback)

    def add_writer(self, raw_socket, callback):
        raw_socket.set_callback("write", callback)

    def remove_reader(self, raw_socket):
        raw_socket.set_callback("read", None)

    def remove_writer(self, raw_socket):
        raw_socket.set_callback("write", None)

    def add_signal_handler(self, number, callback, *arguments):
        self.signal_handlers[number] = (callback, *arguments)

    def call_exception_handler(self, context):
        # The garbage collector reports unretrieved exceptions at times that no seed determines.
        if self.is_alive and "never retrieved" not in context.get("message", ""):
            error = context.get("exception") or RuntimeError(context["message"])
            while isinstance(error, ExceptionGroup):
                error = error.exceptions[0]
            error.add_note(f"in process {self.name} at {self.time():.3f} s")
            self.simulation.record_error(error)

    def set_exception_handler(self, _handler):
        pass  # Every unhandled exception fails the run.

    def get_debug(self):
        return False

    def is_closed(self):
        return False

    def _timer_handle_cancelled(self, _handle):
        pass
