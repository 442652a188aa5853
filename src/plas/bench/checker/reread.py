"""Reads every call and program of a history again from the cluster."""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from plas.bench.checker.recording import ProgramRecorder
from plas.bench.history import CallEvent, HistoryWriter, read_history
from plas.client import ApiError, AsyncClient, ClusterInfo, PlasError
from plas.runtime.config import ConfigError

CONCURRENT_PROGRAM_COUNT = 64
POLL_WAIT_S = 1.0


async def reread_program(recorder: ProgramRecorder, call_ids: set[str], deadline: float) -> None:
    """Record each call's result, waiting until `deadline` for open ones, and then the total."""
    sequence = 0
    # A program that was never admitted, or that was lost, is recorded call by call below.
    with contextlib.suppress(ApiError):
        while call_ids and (
            page := await recorder.client.get_results(recorder.program_id, sequence)
        ):
            for result in page:
                recorder.record_call(result)
                call_ids.discard(result.call_id)
            sequence = page[-1].sequence or 0
    while True:
        for call_id in sorted(call_ids):
            call = await recorder.poll_call(call_id, 0.0)
            while call is not None and not call.is_final and time.monotonic() < deadline:
                call = await recorder.poll_call(call_id, POLL_WAIT_S)
        # A client that has left before the first output does not know its call's ID.
        call_ids = {call.call_id for call in await recorder.record_total()}
        if not call_ids or time.monotonic() >= deadline:
            return


def _check_tenants(cluster: ClusterInfo, tenants: set[str]) -> None:
    if cluster.auth_enabled and (others := tenants - {cluster.tenant}):
        raise PlasError(
            f"$PLAS_API_KEY belongs to tenant {cluster.tenant!r}, and cannot read the programs of "
            f"tenant {min(others)!r}; check each tenant's history with its own key"
        )


async def reread_history(
    history_paths: Iterable[Path], urls: list[str], output_path: Path, timeout_s: float
) -> None:
    """Write a further history to `output_path`. Open calls get `timeout_s` in all to finish."""
    call_ids: dict[tuple[str, str], set[str]] = defaultdict(set)
    for path in history_paths:
        for record in read_history(path):
            if isinstance(record, CallEvent):
                call_ids[record.tenant, record.program_id].add(record.call_id)
    programs = iter(call_ids.items())
    deadline = time.monotonic() + timeout_s

    async def reread_programs(client: AsyncClient, history: HistoryWriter) -> None:
        for key, program_call_ids in programs:
            await reread_program(ProgramRecorder(client, history, *key), program_call_ids, deadline)

    try:
        with HistoryWriter(output_path) as history:
            async with AsyncClient(urls) as client, asyncio.TaskGroup() as tasks:
                _check_tenants(await client.get_cluster(), {tenant for tenant, _ in call_ids})
                for _ in range(CONCURRENT_PROGRAM_COUNT):
                    tasks.create_task(reread_programs(client, history))
    except* PlasError as errors:
        raise ConfigError(f"cannot re-read from {urls[0]}: {errors.exceptions[0]}") from None
