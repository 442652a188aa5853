"""A node's event loop keeps running while a reload parses its configuration."""

import asyncio
import threading
from unittest.mock import Mock, patch

import pytest

from plas.runtime.config import CellSettings, ClusterConfig
from plas.runtime.reload import start_reloading


@pytest.mark.anyio
async def test_reloads_parse_in_a_thread_and_apply_in_order():
    threads, applied = [], []

    def load_config():
        threads.append(threading.current_thread())
        return ClusterConfig([CellSettings()], retention_s=len(threads))

    with patch("asyncio.get_running_loop", return_value=(loop := Mock())):
        config = ClusterConfig([CellSettings()], retention_s=1)
        start_reloading(config, None, load_config, lambda new, _: applied.append(new.retention_s))
    _, handle_hangup = loop.add_signal_handler.call_args.args
    await asyncio.gather(handle_hangup(), handle_hangup())
    assert applied == [2, 3] and threading.current_thread() not in threads[1:]
