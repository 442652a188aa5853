"""Presents one data-parallel rank of vLLM or SGLang as a server. See journal/data-parallel.md.

Both select a rank by its index among the ranks behind a URL. vLLM's reports name it by a *label*,
its rank in the whole deployment, which differs with `--data-parallel-hybrid-lb`.
"""

import asyncio
import contextlib
import logging
import math
import re
from collections import defaultdict
from typing import Any

import msgspec

from plas.engine.adapter.client import ServerClient, ServerError
from plas.engine.adapter.discovery import (
    KvEventSource,
    Model,
    ProbeRejectedError,
    fetch_document,
    fetch_optional,
    probe_chat_template,
)
from plas.engine.adapter.server_info import ServerInfo, ServerKind, ServerSettings

RANK_HEADER = "X-Data-Parallel-Rank"
MISSING_RANK_STATUS = 421
"""Replaces the servers' 400, so that the engine fails, and not the client's request."""
MIN_METRICS_INTERVAL_S = 0.5

_match_missing_rank = re.compile(
    r"(HTTP 400|error event): (data_parallel_rank |routed_dp_rank=)\d+ (is )?out of range"
).match
_search_engine_label = re.compile(rb'[{,]engine="(\d+)"').search
_replace_block_count = re.compile(rb'(?<=num_gpu_blocks=")\d+').sub
_JsonObject = dict[str, msgspec.Raw]

logger = logging.getLogger(__name__)


class _SglangInfo(msgspec.Struct):
    internal_states: list[msgspec.Raw] = []


def split_metrics(body: bytes) -> dict[int | None, bytes]:
    """Return the lines of vLLM's `/metrics` by their label `engine`."""
    lines: defaultdict[int | None, list[bytes]] = defaultdict(list)
    for line in body.splitlines(keepends=True):
        match = _search_engine_label(line)
        lines[int(match[1]) if match else None].append(line)
    return {label: b"".join(items) for label, items in lines.items()}


async def list_rank_labels(client: ServerClient, kind: ServerKind | None) -> list[int]:
    """Return the ranks that the server reports, or [] for only one. Raises `ServerError`."""
    labels: set[int | None] = set()
    if kind == "vllm":
        labels.update(split_metrics(await fetch_optional(client, "/metrics")))
        labels.update(await fetch_document(client, "/kv_event_sources", dict[int, Any]) or ())
    elif kind == "sglang" and (info := await fetch_document(client, "/server_info", _SglangInfo)):
        labels.update(range(len(info.internal_states)))
    sorted_labels = sorted(label for label in labels if label is not None)
    return sorted_labels if len(sorted_labels) > 1 else []


class SharedMetrics:
    """Fetches `/metrics` once for all ranks that have asked. vLLM renders it in its event loop."""

    def __init__(self, client: ServerClient) -> None:
        self._client = client
        self._next_fetch: asyncio.Task[dict[int | None, bytes] | ServerError] | None = None
        self._started_at = -math.inf

    async def fetch_lines(self, label: int) -> bytes:
        """Raises `ServerError`."""
        self._next_fetch = self._next_fetch or asyncio.create_task(self._fetch_metrics())
        if isinstance(result := await asyncio.shield(self._next_fetch), ServerError):
            raise result
        return result.get(None, b"") + result.get(label, b"")

    async def _fetch_metrics(self) -> dict[int | None, bytes] | ServerError:
        loop = asyncio.get_running_loop()
        await asyncio.sleep(max(0.0, self._started_at + MIN_METRICS_INTERVAL_S - loop.time()))
        self._next_fetch, self._started_at = None, loop.time()
        try:
            return split_metrics(await self._client.fetch("/metrics"))
        except ServerError as error:
            return error


class RankClient(ServerClient):
    """Its requests reach only the rank `index`, and its reports cover only that rank."""

    def __init__(
        self, settings: ServerSettings, labels: list[int], index: int, metrics: SharedMetrics
    ) -> None:
        super().__init__(settings.url, settings.api_key, {RANK_HEADER: str(index)})
        self._labels = labels
        self._index = index
        self._metrics = metrics

    async def fetch(self, path: str, *arguments: Any, **options: Any) -> bytes:
        if path == "/metrics":
            lines = await self._metrics.fetch_lines(self._labels[self._index])
            # vLLM states the sum of all ranks for each of them.
            return _replace_block_count(lambda m: b"%d" % (int(m[0]) // len(self._labels)), lines)
        if path.startswith("/v1/loads?"):
            path += f"&dp_rank={self._index}"
        body = await super().fetch(path, *arguments, **options)
        with contextlib.suppress(msgspec.DecodeError, UnicodeError, LookupError):
            if path == "/server_info":
                return self._select_state(body)
            if path == "/kv_event_sources":
                return self._select_event_source(body)
            return body
        return b""

    async def stream_completion(self, *arguments: Any, **options: Any) -> None:
        try:
            await super().stream_completion(*arguments, **options)
        except ServerError as error:
            if error.is_invalid_request() and _match_missing_rank(str(error)):
                raise ServerError(str(error), MISSING_RANK_STATUS) from error
            raise

    def _select_state(self, body: bytes) -> bytes:
        states = msgspec.json.decode(body, type=_SglangInfo).internal_states
        document = msgspec.json.decode(body, type=_JsonObject)
        return msgspec.json.encode({**document, "internal_states": [states[self._index]]})

    def _select_event_source(self, body: bytes) -> bytes:
        """A rank on another machine than the first has none, since no other host is contacted."""
        sources = msgspec.json.decode(body, type=dict[int, KvEventSource])
        first, own = sources[self._labels[0]], sources[self._labels[self._index]]
        is_local = first.endpoint.rpartition(":")[0] == own.endpoint.rpartition(":")[0]
        return msgspec.json.encode({"0": own} if is_local else {})


async def is_rank_selectable(
    settings: ServerSettings, model: Model, labels: list[int], metrics: SharedMetrics
) -> bool:
    """Return whether the server rejects a rank beyond its last one. Raises `ServerError`.

    An older server ignores the header, and a proxy can remove it.
    """

    async def probe_rank(index: int) -> None:
        client = RankClient(settings, labels, index, metrics)
        with contextlib.closing(client.pool):
            await probe_chat_template(client, ServerInfo(kind="generic", model=model.id))

    try:
        await probe_rank(len(labels))
    except ServerError as error:
        if error.status is None and not isinstance(error, ProbeRejectedError):
            raise
        if error.status != MISSING_RANK_STATUS:  # Another version or frontend has another error.
            await probe_rank(0)
        return True
    logger.warning(
        "server %s has %d data-parallel ranks but ignores the header %s, so it is one engine and "
        "follow-ups miss its caches; let any proxy pass that header",
        *(settings.url, len(labels), RANK_HEADER),
    )
    return False
