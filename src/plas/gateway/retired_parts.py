"""Retains a program's parts in retired models while a client waits for one of its calls."""

import asyncio
from contextlib import suppress
from itertools import product

from plas.gateway.context import Gateway
from plas.gateway.http.exchange import HttpError
from plas.gateway.owners import Owners
from plas.protocol.calls import GetCall, GetProgram, GetResults

RENEWALS_PER_RETENTION = 4
MIN_INTERVAL_S = 1.0
MAX_INTERVAL_S = 30.0


async def renew_retired_parts(gateway: Gateway) -> None:
    """A submission renews those parts too, so only a wait that spans two scans needs this."""
    owners = gateway.owners
    previous_programs: set[tuple[str, str]] = set()
    while True:
        retention_s = gateway.config.retention_s
        interval_s = retention_s / RENEWALS_PER_RETENTION if retention_s else MAX_INTERVAL_S
        await asyncio.sleep(min(max(interval_s, MIN_INTERVAL_S), MAX_INTERVAL_S))
        models = owners.slot_map.model_table.models
        indexes = [index for index, model in enumerate(models) if model.is_retired]
        programs = _list_awaited_programs(owners) if retention_s and indexes else set()
        for index, (tenant, program_id) in product(indexes, programs & previous_programs):
            request = GetProgram(0, 0, tenant, program_id, renews_retention=True)
            with suppress(HttpError):  # There is no such part, or the next scan repeats this.
                cell = owners.locate(request, index)
                await owners.fetch(cell, request, owners.settings.outcome_timeout_s)
        previous_programs = programs


def _list_awaited_programs(owners: Owners) -> set[tuple[str, str]]:
    """Return tenants and program IDs. An admitted `Submit` continues as a `GetCall`."""
    requests = (operation.request for operation in owners.cells.iterate_operations())
    return {
        (item.tenant, item.program_id)
        for item in requests
        if isinstance(item, GetCall | GetResults) and item.wait
    }
