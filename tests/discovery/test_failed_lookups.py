"""An outage of the resolver does not end an engine host."""

import subprocess
import sys

from tests.engine.helpers import TIMEOUT_S

# `run_until_stopped` tunes the interpreter, so it needs its own process.
SCRIPT = """
import asyncio, gc, uvloop
from plas.engine.host.process import run_until_stopped

HOST = "not a host name"  # The C library rejects it without a query.

async def abandon_lookup():
    loop = asyncio.get_running_loop()
    task = asyncio.create_task(loop.create_connection(asyncio.Protocol, HOST, 1))
    await asyncio.sleep(0)
    task.cancel()
    await asyncio.wait([task])
    del task
    for _ in range(20):
        await asyncio.gather(loop.getaddrinfo(HOST, 1), return_exceptions=True)
        gc.collect()

uvloop.run(run_until_stopped([abandon_lookup()], asyncio.Event().wait))
"""


def test_lookup_that_fails_after_its_connection_timeout_is_ignored():
    command = [sys.executable, "-c", SCRIPT]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert (result.returncode, result.stderr) == (0, "")


def test_exception_of_an_abandoned_task_does_not_stop_the_host():
    script = """
import asyncio, uvloop
from plas.engine.host.process import run_until_stopped

class InjectedError(Exception):
    pass

async def fail_probe():
    raise InjectedError

async def abandon_probe():
    asyncio.create_task(fail_probe())
    for _ in range(10):
        await asyncio.sleep(0)

uvloop.run(run_until_stopped([abandon_probe()], asyncio.Event().wait))
"""
    result = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert result.returncode == 0 and "contained a failure of a task" in result.stderr
