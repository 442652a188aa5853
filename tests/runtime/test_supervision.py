"""Background tasks restart after an exception, and tests notice each contained failure."""

import asyncio
import subprocess
import sys

import pytest

from plas.engine.adapter.subscriber import receive_kv_events
from plas.runtime.config import ConfigError
from plas.runtime.supervision import start_background_task, supervise_task
from tests.injected_errors import InjectedError, find_unexpected_failures


def test_task_restarts_until_it_returns(caplog):
    errors = [InjectedError(), ExceptionGroup("tasks", [InjectedError()])]

    async def run_job():
        if errors:
            raise errors.pop()

    asyncio.run(supervise_task(run_job))
    assert not errors and caplog.text.count("contained a failure of a background task") == 2


@pytest.mark.parametrize("error", [ConfigError(), ExceptionGroup("tasks", [ConfigError()])])
def test_fatal_error_ends_the_task(error):
    async def run_job():
        raise error

    with pytest.raises(type(error)):
        asyncio.run(supervise_task(run_job))


def test_exception_during_a_cancellation_does_not_restart_the_task():
    async def run_job():
        try:
            await asyncio.Future()
        finally:
            raise InjectedError

    async def cancel_job():
        task = start_background_task(run_job)
        await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task], timeout=10)
        assert task.cancelled()

    asyncio.run(cancel_job())


def test_invalid_event_endpoint_ends_only_the_subscription():
    deliveries = []
    asyncio.run(receive_kv_events("no-transport", deliveries.append))
    assert deliveries == [None]


def test_failure_in_a_child_process_reaches_the_check_of_each_test(failure_log):
    script = (
        "from plas.protocol.failures import contain_statistics_errors\n"
        "from plas.runtime.logs import configure_logging\n"
        "configure_logging('error')\n"
        "contain_statistics_errors(lambda: 1 / 0)()"
    )
    subprocess.run([sys.executable, "-c", script], check=True, capture_output=True)
    [entry] = find_unexpected_failures(failure_log.read())
    assert "ZeroDivisionError" in entry
