"""A scheduler's clocks."""

import time


def read_wait_clock() -> float:
    """This clock omits the thread's CPU time: moving a busy scheduler's shards moves its load."""
    return time.monotonic() - time.thread_time()


class WallClock:
    """Close to other machines' clocks, so that stored wait clocks carry over, but never jumping."""

    def __init__(self) -> None:
        self._offset_s = time.time() - time.monotonic()

    def get_time(self) -> float:
        return time.monotonic() + self._offset_s
