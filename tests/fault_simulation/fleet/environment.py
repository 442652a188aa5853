"""Replaces the clocks, the entropy and the event loop that production code uses."""

import random
import sqlite3
from contextlib import ExitStack, contextmanager
from unittest.mock import patch

from plas.protocol import failures
from plas.runtime.files import write_atomically
from plas.store.sqlite import database
from tests.fault_simulation.fleet.event_loop import Process
from tests.fault_simulation.fleet.raw_socket import RawSocket
from tests.injected_errors import InjectedError

UNIX_ORIGIN_S = 1_800_000_000
COMMAND_TIMEOUT_S = 600.0


@contextmanager
def patch_environment(simulation):
    """A command, such as a backup, runs outside of every process and blocks its caller.

    The fleet advances while the command sleeps, runs an event loop or opens a database.
    """
    command_rng, delay_rng = simulation.create_rng("command"), simulation.create_rng("delays")
    seed_rng, connect = random.Random.seed, sqlite3.connect

    def read_entropy(size):
        process = simulation.running_process
        return (process.rng if process else command_rng).randbytes(size)

    def seed_from_entropy(rng, seed=None, *arguments):
        seed_rng(rng, read_entropy(8) if seed is None else seed, *arguments)

    def read_unix_time():
        return UNIX_ORIGIN_S + simulation.now

    def run_command(coroutine):
        async def capture_outcome():
            try:
                return await coroutine, None
            except Exception as error:
                return None, error

        task = Process(simulation, "command").start(capture_outcome()).main_task
        simulation.run_until(task.done, COMMAND_TIMEOUT_S, "a command did not end")
        result, error = task.result()
        if error is not None:
            raise error
        return result

    def connect_after_delay(*arguments, **options):
        if simulation.running_process is None:
            simulation.run_for(delay_rng.choice([0.0, 0.1, 3.0]) * delay_rng.random())
        return connect(*arguments, **options)

    def write_unless_killed(*arguments, **options):
        """`Process.kill` unwinds the tasks, which a real SIGKILL does not."""
        if simulation.running_process.is_alive:
            write_atomically(*arguments, **options)

    def report_contained_failure(record):
        if not isinstance(error := record.exc_info[1], InjectedError):
            simulation.record_error(error)
        return isinstance(error, InjectedError)

    replacements = {
        "plas.scheduler.server.position_file.write_atomically": write_unless_killed,
        "plas.engine.adapter.connection.open_socket": lambda _: RawSocket(simulation),
        "time.monotonic": lambda: simulation.now,
        "time.time": read_unix_time,
        "time.thread_time": lambda: 0.0,
        "time.perf_counter": lambda: 0.0,
        "time.sleep": simulation.run_for,
        "os.urandom": read_entropy,
        "random._urandom": read_entropy,
        "random.Random.seed": seed_from_entropy,
        "uvloop.run": run_command,
        "sqlite3.connect": connect_after_delay,
        "plas.runtime.tuning.start_heap_collapse": lambda: None,
        "gc.freeze": lambda: None,
        "gc.set_threshold": lambda *_: None,
        "plas.runtime.garbage_collection.COLLECTION_INTERVAL_S": 1e9,
        "plas.runtime.garbage_collection.HEAP_PRIMING_BYTES": 0,
        # No fault loses a write that the operating system has accepted.
        "os.fsync": lambda _: None,
        "plas.store.sqlite.database._PRAGMAS": database._PRAGMAS.replace("= FULL", "= OFF"),
    }
    with ExitStack() as stack:
        for target, replacement in replacements.items():
            stack.enter_context(patch(target, replacement))
        failures.reset_failures()
        stack.enter_context(patch.object(failures.logger, "filters", [report_contained_failure]))
        stack.callback(simulation.close)
        yield
