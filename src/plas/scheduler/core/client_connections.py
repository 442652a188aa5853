"""Remembers the latest connection of each SDK session that has replaced one. See `ConnectionId`."""

from collections import OrderedDict

from plas.protocol.multiplex import ConnectionId

MAX_SESSION_COUNT = 1 << 15


class ClientConnections:
    def __init__(self) -> None:
        self._numbers: OrderedDict[tuple[str, int], int] = OrderedDict()
        """By tenant and session, with the oldest change first."""

    def accept_connection(self, tenant: str, connection_id: ConnectionId) -> bool:
        """Return false if the session has used a later connection."""
        key = tenant, connection_id.session
        latest_number = self._numbers.get(key, 0)
        if connection_id.number > latest_number:
            self._numbers[key] = connection_id.number
            self._numbers.move_to_end(key)
            if len(self._numbers) > MAX_SESSION_COUNT:
                self._numbers.popitem(last=False)
        return connection_id.number >= latest_number
