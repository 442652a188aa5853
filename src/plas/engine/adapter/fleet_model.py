"""The one model that all servers of a host must serve."""

from collections.abc import Callable

from plas.engine.adapter.client import ServerClient
from plas.engine.adapter.discovery import Model, ModelMismatchError, fetch_model


class FleetModel:
    """`get_cell_model` returns the name that the model table gives the host's cell, or "".

    Until the table has a name, each server offers `configured_name`, or else its own first model.
    """

    def __init__(self, configured_name: str | None, get_cell_model: Callable[[], str]) -> None:
        self._configured_name = configured_name
        self._get_cell_model = get_cell_model

    def get_name(self) -> str | None:
        return self._get_cell_model() or self._configured_name

    def check_name(self, name: str | None) -> None:
        """Raise `ModelMismatchError` if `name` is not None and the cell serves another model."""
        if (cell_name := self.get_name()) and name not in (None, cell_name):
            raise ModelMismatchError(f"the cell's model is {cell_name!r}, and not {name!r}")

    async def fetch_entry(self, client: ServerClient) -> Model:
        """Return the server's entry for the model. Raises `ServerError`."""
        self.check_name(self._configured_name)
        return await fetch_model(client, self.get_name())
