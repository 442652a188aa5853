"""Chooses the model under which a server joins the fleet."""

from collections.abc import Callable

from plas.engine.adapter.client import ServerClient
from plas.engine.adapter.discovery import Model, ModelMismatchError, fetch_model
from plas.engine.adapter.server_info import ServerInfo

MAX_VARIANT_COUNT = 4096


class FleetModel:
    """A server offers `configured_name`, or else the first of its models that the fleet has.

    `list_fleet_models` returns the names in the model table. While there is none, any model fits.
    """

    def __init__(
        self, configured_name: str | None, list_fleet_models: Callable[[], list[str]]
    ) -> None:
        self._configured_name = configured_name
        self._list_fleet_models = list_fleet_models
        self._variants: dict[tuple[str, str], None] = {}

    def record_variants(self, info: ServerInfo) -> None:
        """Remember them for the host's other servers, since shards learn of them only later."""
        self._variants |= dict.fromkeys((info.model, name) for name in info.variants)
        self._variants = dict.fromkeys(list(self._variants)[-MAX_VARIANT_COUNT:])

    def is_variant(self, info: ServerInfo, name: str) -> bool:
        """Return whether a server of this host has listed `name` beside the model of `info`."""
        return name in info.variants or (info.model, name) in self._variants

    def check_name(self, name: str | None) -> None:
        """Raise `ModelMismatchError` if `name` is not None and the fleet has only other models."""
        if (names := self._list_fleet_models()) and name not in (None, *names):
            raise ModelMismatchError(f"the fleet's models are {names}, and not {name!r}")

    async def fetch_entry(self, client: ServerClient) -> Model:
        """Return the server's entry for the model. Raises `ServerError`."""
        self.check_name(name := self._configured_name)
        return await fetch_model(client, *([name] if name else self._list_fleet_models()))
