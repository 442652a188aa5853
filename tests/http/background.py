"""Runs servers on an event loop in a thread, so that tests can use blocking clients."""

import asyncio
import threading
import time

import uvloop

TIMEOUT_S = 30


class BackgroundLoop:
    def __init__(self):
        self._loop = uvloop.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def start(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop)

    def run(self, coroutine):
        return self.start(coroutine).result(TIMEOUT_S)

    def call(self, function, *arguments):
        async def call_function():
            return function(*arguments)

        return self.run(call_function())

    def close(self):
        self.run(asyncio.sleep(0.01))
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"the condition did not hold within {TIMEOUT_S} s"
        time.sleep(0.02)
