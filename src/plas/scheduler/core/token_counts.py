"""Relays requests for a prompt's token count to a real server. A count is not a call."""

import math
from itertools import count

import msgspec

from plas.protocol.calls import CountTokens, Error, TokenCount
from plas.protocol.chat import measure_content
from plas.protocol.engines import CountPrompt, PromptCounted
from plas.protocol.segments import MAX_BYTES_PER_TOKEN
from plas.scheduler.core.model_selection import build_model_error
from plas.scheduler.pools.registry import ModelPools
from plas.scheduler.state.commits import CommitQueue
from plas.scheduler.state.hosts import HostLinks

COUNT_TIMEOUT_S = 20.0
"""In wall seconds. It is below the default of `gateway.outcome_timeout_s`."""
MAX_TENANT_QUERY_COUNT = 64
"""Counts bypass admission. Each host also limits the text that a tenant's counts give a server."""


class _Query(msgspec.Struct, gc=False):
    peer: int
    request_id: int
    tenant: str
    deadline: float


class TokenCounts:
    def __init__(
        self,
        commits: CommitQueue,
        hosts: HostLinks,
        pools: ModelPools,
        first_query_id: int,
        time_scale: float,
    ) -> None:
        self._commits = commits
        self._hosts = hosts
        self._pools = pools
        self._timeout_s = COUNT_TIMEOUT_S * time_scale
        self._query_ids = count(first_query_id)
        self._queries: dict[int, _Query] = {}

    def handle_request(self, peer: int, request: CountTokens, now: float) -> None:
        query = _Query(peer, request.request_id, request.tenant, now + self._timeout_s)
        if (pool := self._pools.resolve_name(request.model_name)) is None:
            error = build_model_error(self._pools, request.model_name)
            self._commits.add_reply(peer, error.build_reply(request.request_id))
            return
        if not pool.engines.has_servers():
            self._commits.add_reply(peer, TokenCount(request.request_id, None))
            return
        links = self._hosts.by_incarnation
        engines = [engine for engine in pool.engines.list_responsive() if engine.spec.is_server]
        open_count = sum(other.tenant == query.tenant for other in self._queries.values())
        if not engines:
            self._fail_query(query, "no server can count tokens now")
        elif open_count >= MAX_TENANT_QUERY_COUNT:
            self._fail_query(query, f"the tenant is at its limit of {open_count} open counts")
        else:
            # A host rejects a text that is far beyond the context of its own server.
            contexts = [engine.spec.context_tokens or math.inf for engine in engines]
            min_tokens = min(max(contexts), measure_content(request.content) / MAX_BYTES_PER_TOKEN)
            engines = [e for e, size in zip(engines, contexts, strict=True) if size >= min_tokens]
            query_id = next(self._query_ids)
            engine, self._queries[query_id] = engines[query_id % len(engines)], query
            command = CountPrompt(
                engine.spec.engine, query_id, request.tenant, request.content, request.options
            )
            self._hosts.add_command(links[engine.incarnation], command)

    def handle_report(self, report: PromptCounted) -> None:
        if (query := self._queries.pop(report.query_id, None)) is None:
            return
        if report.error and not report.is_invalid:
            self._fail_query(query, report.error)
        else:
            reply = TokenCount(query.request_id, report.token_count, report.error)
            self._commits.add_reply(query.peer, reply)

    def tick(self, now: float) -> None:
        for query_id in [key for key, query in self._queries.items() if query.deadline <= now]:
            message = f"the server did not count the tokens within {COUNT_TIMEOUT_S:g} s"
            self._fail_query(self._queries.pop(query_id), message)

    def _fail_query(self, query: _Query, message: str) -> None:
        self._commits.add_reply(
            query.peer, Error(query.request_id, "scheduler_overloaded", message)
        )
