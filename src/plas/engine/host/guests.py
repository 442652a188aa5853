"""Adds a host's largest server as a guest to the shards that have none with so long a context."""

from itertools import count

from plas.engine.host.group import EngineGroup
from plas.engine.interface import Engine, SharedEngine
from plas.protocol.engines import UNKNOWN_CONTEXT_TOKENS


def _get_context_tokens(engine: Engine) -> int:
    return engine.spec.context_tokens or UNKNOWN_CONTEXT_TOKENS


class Guests:
    """A guest stays until its server fails, its host drains or its shard is removed."""

    def __init__(self, group_by_engine: dict[int, EngineGroup], first_index: int) -> None:
        """The host keeps `group_by_engine` current, for guests too."""
        self.server_by_guest: dict[Engine, SharedEngine] = {}
        self._servers: dict[int, SharedEngine] = {}
        self._group_by_engine = group_by_engine
        self._indexes = count(first_index)

    def add_server(self, engine: Engine) -> None:
        if engine.spec.is_server and isinstance(engine, SharedEngine):
            self._servers[engine.spec.engine] = engine

    def remove_engine(self, engine: Engine) -> list[Engine]:
        """Forget a server or a guest. Return its guests, which the caller removes too."""
        self._servers.pop(engine.spec.engine, None)
        if (server := self.server_by_guest.pop(engine, None)) is not None:
            server.remove_guest(engine.spec.engine)
        return self.list_guests(engine)

    def list_guests(self, engine: Engine) -> list[Engine]:
        return [guest for guest, server in self.server_by_guest.items() if server is engine]

    def list_unsuspected_servers(self) -> list[SharedEngine]:
        return [server for server in self._servers.values() if not server.is_suspected]

    def create_guest(self, group: EngineGroup, context_tokens: int) -> Engine | None:
        """Return a new guest if `group`, whose shard has `context_tokens`, needs one."""
        server = max(self.list_unsuspected_servers(), key=_get_context_tokens, default=None)
        if server is None or not 0 < context_tokens < (tokens := _get_context_tokens(server)):
            return None
        engines = (engine for index, engine in group.engines.items() if index not in group.draining)
        if any(_get_context_tokens(engine) >= tokens for engine in engines):
            return None
        guest = server.create_guest(next(self._indexes))
        self.server_by_guest[guest] = server
        return guest

    def advance_groups(self, now: float) -> None:
        """Apply expired leases and take reports, since a guest and its server change each other."""
        engines = (*self.server_by_guest, *self.server_by_guest.values())
        for engine in engines:
            self._group_by_engine[engine.spec.engine].advance(now)
        for engine in engines:
            self._group_by_engine[engine.spec.engine].collect_reports(engine)
