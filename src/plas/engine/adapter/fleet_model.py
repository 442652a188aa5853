"""The one model that all servers of a host must serve."""

import asyncio
from collections.abc import Callable

from plas.engine.adapter.client import ServerClient
from plas.engine.adapter.discovery import Model, ModelMismatchError, fetch_model


class FleetModel:
    """It is the model of the cell's engines, else `configured_name`, else the first server's.

    The name outlasts those engines, so that another model does not take over in their outage.
    """

    def __init__(
        self, configured_name: str | None, get_cell_model: Callable[[], str | None]
    ) -> None:
        self._configured_name = self._name = configured_name
        self._get_cell_model = get_cell_model
        self._lock = asyncio.Lock()

    def get_name(self) -> str | None:
        self._name = self._get_cell_model() or self._name
        return self._name

    def check_name(self, name: str | None) -> None:
        """Raise `ModelMismatchError` if `name` is not None and not the fleet's model."""
        if name not in (None, self.get_name()):
            raise ModelMismatchError(f"the fleet's one model is {self._name!r}, and not {name!r}")

    async def fetch_entry(self, client: ServerClient) -> Model:
        """Return the server's entry for the model. Raises `ServerError`."""
        self.check_name(self._configured_name)
        if self._name is None:
            async with self._lock:  # Servers are asked in the order of the options.
                if self._name is None:
                    self._name = (await fetch_model(client, None)).id
        return await fetch_model(client, self.get_name())
