"""Replaces the copies between device and host memory of vLLM's `OffloadingConnector`.

The connector's scheduler side is vLLM's own: its lookups, its host cache and its file store.
"""

import time
from collections import deque

from vllm.distributed.kv_transfer.kv_connector.v1.offloading.common import (
    OffloadingConnectorMetadata,
    OffloadingWorkerMetadata,
)
from vllm.v1.outputs import KVConnectorOutput

from plas.protocol.cost_model import HostTier


class SimulatedLink:
    """Runs one load at a time, beside the steps. Writes take no time."""

    def __init__(self, tier: HostTier, block_tokens: int, time_scale: float) -> None:
        self._tier = tier
        self._block_tokens = block_tokens
        self._time_scale = time_scale
        self._loads: deque[tuple[float, int, str]] = deque()
        """The end time, the job ID and the request ID of each."""

    def run_jobs(self, metadata: OffloadingConnectorMetadata, ends_at: float) -> KVConnectorOutput:
        """Start the jobs of a step, and return those that are done when it ends at `ends_at`."""
        loads, now = self._loads, time.monotonic()
        for job_id, job in metadata.load_jobs.items():
            token_count = len(job.dst_spec.block_ids) * self._block_tokens
            load_s = self._tier.compute_load_s(token_count, is_remote=self._tier.is_shared)
            started_at = max(now, loads[-1][0]) if loads else now
            loads.append((started_at + load_s / self._time_scale, job_id, job.req_id))
        completed_jobs, request_ids = dict.fromkeys(metadata.store_jobs, 1), set()
        while loads and loads[0][0] <= max(now, ends_at):
            _, job_id, request_id = loads.popleft()
            completed_jobs[job_id] = 1
            request_ids.add(request_id)
        return KVConnectorOutput(
            finished_recving=request_ids,
            kv_connector_worker_meta=OffloadingWorkerMetadata(completed_jobs),
        )
