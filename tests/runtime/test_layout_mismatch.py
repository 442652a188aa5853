from unittest.mock import Mock

import pytest
import uvloop

from plas.protocol import rpc
from plas.runtime.config import CellSettings, ClusterConfig
from plas.runtime.security import build_credentials


def test_error_for_an_added_cell_names_initial_cell_count():
    cell = CellSettings(store="sqlite://127.0.0.1:1", schedulers=[])
    running, edited = (build_credentials(ClusterConfig(cells=[cell] * n), 0) for n in (1, 2))

    async def connect_to_fleet():
        async with await rpc.serve("127.0.0.1:0", running, int, Mock(), Mock(), Mock()) as listener:
            address = f"127.0.0.1:{listener.sockets[0].getsockname()[1]}"
            await rpc.connect(address, edited, int, Mock(), Mock())

    with pytest.raises(rpc.HandshakeError, match="`initial_cell_count`"):
        uvloop.run(connect_to_fleet())
