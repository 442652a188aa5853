"""`DELETE /v1/tenants/{tenant}`: deletes a tenant's programs in every shard."""

import asyncio

import msgspec

from plas.gateway.context import Gateway
from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.identifiers import check_id
from plas.gateway.operations.usage import UsageApi
from plas.protocol.calls import DeleteProgram
from plas.protocol.moves import ListPrograms, MoveOutcome, ProgramKeys, PurgeTenantText
from plas.protocol.routing import split_program_key
from plas.protocol.slots import ShardAddress, list_shards

TENANT_PATH = "/v1/tenants/{tenant}"
PASS_TIMEOUT_S = 20.0
"""The response is sent before proxies time out. A repetition skips what is already deleted."""
CONCURRENT_DELETIONS_PER_SHARD = 32
PURGE_POLL_INTERVAL_S = 0.1


class TenantDeletion(msgspec.Struct):
    tenant: str
    deleted_program_count: int = 0
    """By this request."""
    is_complete: bool = False
    has_api_key: bool = False
    """The tenant is not removed, since it can still start new programs."""


async def delete_tenant(
    gateway: Gateway, usage_api: UsageApi, exchange: Exchange, tenant: str
) -> None:
    """Answer with 200 if no program or text from before the request is left, or else with 202."""
    gateway.authenticator.check_operator(exchange)
    deletion, slot_map = TenantDeletion(check_id(tenant, "tenant")), gateway.owners.slot_map
    arrived_at = exchange.estimate_send_time()
    sweeps = [
        asyncio.create_task(_sweep_shard(gateway, deletion, address, arrived_at))
        for address in list_shards(slot_map.cells)
    ]
    try:
        done, pending = await asyncio.wait(sweeps, timeout=PASS_TIMEOUT_S)
    finally:
        for sweep in sweeps:
            sweep.cancel()
    has_swept_all = all(sweep.result() for sweep in done) and not pending
    # A resize can move a program into a shard whose sweep has ended.
    is_stable = slot_map.resize is None and gateway.owners.slot_map.version == slot_map.version
    deletion.is_complete = has_swept_all and is_stable
    deletion.has_api_key = tenant in gateway.config.auth.api_keys.values()
    if deletion.is_complete and not (deletion.deleted_program_count or deletion.has_api_key):
        has_usage = await usage_api.has_usage(tenant)
        if has_usage is False:
            message = f"the tenant {tenant!r} has no key, no program and no usage; check its name"
            raise HttpError(404, "tenant_not_found", message)
        deletion.is_complete = has_usage is not None
    status, headers = (200, b"") if deletion.is_complete else (202, b"Retry-After: 1\r\n")
    exchange.respond(status, msgspec.json.encode(deletion), headers=headers)


async def _sweep_shard(
    gateway: Gateway, deletion: TenantDeletion, address: ShardAddress, arrived_at: float
) -> bool:
    """Return whether all programs are deleted. The live ones are first: they can become stored."""
    owners, (cell, shard), is_complete = gateway.owners, address, True

    async def delete_programs(keys: list[str]) -> bool:
        for key in keys:
            request = DeleteProgram(0, 0, *split_program_key(key), arrived_at=arrived_at)
            try:
                await owners.fetch(owners.locate(request), request, PASS_TIMEOUT_S)
                deletion.deleted_program_count += 1
            except HttpError as error:
                if error.status not in (404, 410):
                    return False
        return True

    after_key, stride = None, CONCURRENT_DELETIONS_PER_SHARD
    while True:
        request = ListPrograms(0, shard, owners.slot_map.version, after_key, deletion.tenant)
        try:
            page = await owners.fetch(cell, request, PASS_TIMEOUT_S)
        except HttpError:
            return False
        if not isinstance(page, ProgramKeys):
            return False
        groups = (page.keys[index::stride] for index in range(min(stride, len(page.keys))))
        is_complete &= all(await asyncio.gather(*map(delete_programs, groups)))
        if (after_key := page.last_key) is None:
            return is_complete and await _purge_log(gateway, deletion.tenant, address)


async def _purge_log(gateway: Gateway, tenant: str, address: ShardAddress) -> bool:
    """Return true once the text of the tenant's deleted programs has left the shard's log."""
    (cell, shard), commit_number = address, 0
    while True:
        request = PurgeTenantText(0, shard, tenant, commit_number)
        try:
            outcome = await gateway.owners.fetch(cell, request, PASS_TIMEOUT_S)
        except HttpError:
            return False
        assert isinstance(outcome, MoveOutcome)
        if outcome.status == "done":
            return True
        commit_number = outcome.offset
        await asyncio.sleep(PURGE_POLL_INTERVAL_S)
