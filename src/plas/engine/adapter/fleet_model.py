"""The one model that all servers of a host must serve."""

import asyncio
from collections.abc import Callable

from plas.engine.adapter.client import ServerClient
from plas.engine.adapter.discovery import Model, ModelMismatchError, fetch_model
from plas.protocol.engines import SIMULATED_MODEL


class FleetModel:
    """Chooses the model. `list_cell_models` returns each shard's model and engine count.

    The first of these applies: the model that the cell serves now, `configured_name`, the real
    model that the cell has stored, and the model of the host's first server that answers.
    """

    def __init__(
        self, configured_name: str | None, list_cell_models: Callable[[], list[tuple[str, int]]]
    ) -> None:
        self.configured_name = self._name = configured_name
        self._list_cell_models = list_cell_models
        self._lock = asyncio.Lock()

    def get_name(self) -> str | None:
        models = self._list_cell_models()
        served = next((name for name, engine_count in models if engine_count), None)
        stored = next((name for name, _ in models if name not in ("", SIMULATED_MODEL)), None)
        self._name = self.configured_name or stored or self._name
        return served or self._name

    def check_name(self, name: str | None) -> None:
        """Raise `ModelMismatchError` if `name` is not None and not the fleet's model."""
        if name not in (None, fleet_name := self.get_name()):
            raise ModelMismatchError(f"the fleet's one model is {fleet_name!r}, and not {name!r}")

    async def fetch_entry(self, client: ServerClient) -> Model:
        """Return the server's entry for the model. Raises `ServerError`."""
        self.check_name(self.configured_name)
        if self._name is None:
            async with self._lock:  # Servers are asked in the order of the options.
                if self._name is None:
                    self._name = (await fetch_model(client, None)).id
        return await fetch_model(client, self.get_name())
