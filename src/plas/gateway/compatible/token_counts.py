"""Sends a token count, which belongs to no program, to whichever cell answers."""

import asyncio
from collections.abc import Callable, Iterator

from msgspec.structs import replace

from plas.gateway.context import Gateway
from plas.gateway.errors import build_request_error
from plas.gateway.http.exchange import Exchange
from plas.gateway.identifiers import generate_call_id
from plas.gateway.large_bodies import translate_by_size
from plas.gateway.owners import Owners
from plas.gateway.prompts import CallInput
from plas.protocol.calls import AnyReply, CountTokens, Submit, TokenCount
from plas.protocol.segments import count_tokens

HEDGE_DELAY_S = 2.0
"""The next cell also gets a query that has had no reply for this long."""
MAX_CELL_COUNT = 4
MAX_SAMPLE_COUNT = 64


async def count_prompt_tokens(
    gateway: Gateway,
    exchange: Exchange,
    build_call: Callable[[], CallInput],
    cost_bytes: int,
    model: str,
) -> int:
    """Return a real server's count of the call's whole prompt, or else the estimate."""
    tenant = gateway.authenticator.get_tenant(exchange)

    def build_submit() -> Submit:
        return gateway.prompts.build_submit(tenant, "", "", build_call(), is_incremental=False)

    submit = await translate_by_size(gateway, exchange, cost_bytes, build_submit)
    query = CountTokens(0, 0, tenant, "", submit.content, submit.sampling.options, model)
    buffered_bytes = max(len(exchange.body), len(submit.content))
    reply = await fetch_token_count(gateway.owners, query, buffered_bytes)
    assert isinstance(reply, TokenCount)
    if reply.error:
        raise build_request_error(reply.error)
    return reply.token_count or count_tokens(submit.segments)


async def fetch_token_count(owners: Owners, query: CountTokens, buffered_bytes: int) -> AnyReply:
    """Return the first reply of a cell. Raises `HttpError` if there is none."""
    timeout_s = owners.settings.outcome_timeout_s
    hedge_delay_s = min(HEDGE_DELAY_S, timeout_s / MAX_CELL_COUNT)
    queries = _iterate_cell_queries(owners, query)
    tasks: set[asyncio.Task[AnyReply]] = set()
    errors: list[BaseException] = []
    try:
        while (target := next(queries, None)) or tasks:
            if target:
                tasks.add(asyncio.create_task(owners.fetch(*target, timeout_s, buffered_bytes)))
            done, tasks = await asyncio.wait(
                tasks, timeout=hedge_delay_s, return_when=asyncio.FIRST_COMPLETED
            )
            errors += [error for task in done if (error := task.exception())]
            for task in done:
                if task.exception() is None:
                    return task.result()
        raise errors[0]
    finally:
        for task in tasks:
            task.cancel()


def _iterate_cell_queries(owners: Owners, query: CountTokens) -> Iterator[tuple[int, CountTokens]]:
    """Yield copies of `query` with random program IDs that select distinct cells."""
    cells: set[int] = set()
    for _ in range(MAX_SAMPLE_COUNT):
        cell_query = replace(query, program_id=generate_call_id())
        cell = owners.locate(cell_query)
        if cell not in cells and len(cells) < MAX_CELL_COUNT:
            cells.add(cell)
            yield cell, cell_query
