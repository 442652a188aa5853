"""Small programs that measure stalls, submit whole chains at once, and resubmit old calls.

A probe has little service and a short prompt, so it neither queues nor recomputes: an interval
without a new token is the cluster's stall.
"""

import asyncio
import itertools
import random
import secrets
import time
from collections import deque

from plas.bench.checker.recording import ProgramRecorder
from plas.bench.history import Bounds, HistoryWriter, Stall, Submitted
from plas.client import AsyncClient, CallRequest, Simulation

PROGRAM_ID_PREFIX = "probe-"
PROBE_COUNT = 24
CALLS_PER_PROBE_PROGRAM = 4
TOKENS_PER_CALL_AT_REAL_SPEED = 60
POLL_WAIT_S = 0.1
MIN_RECORDED_STALL_S = 0.25
REJECTION_DELAY_S = 0.5
RETRY_TIMEOUT_S = 600.0
RESUBMISSION_WINDOW = 1000
"""Resubmitted calls are drawn from this many of the most recent probe programs."""


class Probes:
    """Runs on one event loop. Another thread may read `progressed_at` and call `stop`."""

    def __init__(self, urls: list[str], history: HistoryWriter) -> None:
        self.is_stopping = False
        self.progressed_at = [0.0] * PROBE_COUNT
        """When each probe last got a token, a result or a rejection."""
        self._urls = urls
        self._history = history
        self._run_id = secrets.token_hex(4)
        self._program_numbers = itertools.count()
        self._ended_program_ids: deque[str] = deque(maxlen=RESUBMISSION_WINDOW)
        self._output_tokens = 0

    def stop(self) -> None:
        self.is_stopping = True

    async def run(self) -> None:
        """Keep probes on every gateway until `stop` is called."""
        async with AsyncClient(self._urls) as client:
            cluster = await client.get_cluster()
        self._history.write(
            Bounds(
                cluster.time_scale,
                cluster.progress_bound_s,
                cluster.grant_us,
                cluster.promotion_threshold_s,
            )
        )
        self._output_tokens = max(1, round(TOKENS_PER_CALL_AT_REAL_SPEED * cluster.time_scale))
        self.progressed_at = [time.time()] * PROBE_COUNT
        async with asyncio.TaskGroup() as tasks:
            probes = [
                tasks.create_task(self._run_probe(index, cluster.tenant))
                for index in range(PROBE_COUNT)
            ]
            while not self.is_stopping:
                await asyncio.sleep(POLL_WAIT_S)
            for index, probe in enumerate(probes):
                self._note_progress(index)  # A stall that never ended is recorded too.
                probe.cancel()

    async def _run_probe(self, index: int, tenant: str) -> None:
        first_index = index % len(self._urls)
        urls = self._urls[first_index:] + self._urls[:first_index]
        while True:
            program_id = f"{PROGRAM_ID_PREFIX}{self._run_id}-{next(self._program_numbers)}"
            # A client stays on the gateway that it failed over to, so each program gets a new one.
            async with AsyncClient(urls, retry_timeout_s=RETRY_TIMEOUT_S) as client:
                recorder = ProgramRecorder(client, self._history, tenant, program_id)
                await self._run_program(index, recorder)

    async def _submit_call(self, recorder: ProgramRecorder, call_index: int) -> bool:
        call_id, tokens = f"c{call_index}", self._output_tokens
        # Odd calls extend their parent. Even calls start a new prompt, which any engine can take.
        previous_id = f"c{call_index - 1}"
        dependencies = (previous_id,) if call_index else ()
        request = CallRequest(
            [{"role": "user", "content": f"{recorder.program_id} {call_id}"}],
            parent=previous_id if call_index % 2 else None,
            depends_on=dependencies,
            max_tokens=tokens,
            simulation=Simulation(tokens),
        )
        key = (recorder.tenant, recorder.program_id, call_id)
        self._history.write(Submitted(time.time(), *key, dependencies))
        reply = recorder.client.submit_call(recorder.program_id, call_id, request)
        return await recorder.record_reply(call_id, reply) is not None

    async def _run_program(self, index: int, recorder: ProgramRecorder) -> None:
        for call_index in range(CALLS_PER_PROBE_PROGRAM):
            if not await self._submit_call(recorder, call_index):
                self._note_progress(index)
                await asyncio.sleep(REJECTION_DELAY_S)
                self.progressed_at[index] = time.time()
                return
        for call_index in range(CALLS_PER_PROBE_PROGRAM):
            output_tokens = 0
            while call := await recorder.poll_call(f"c{call_index}", POLL_WAIT_S):
                if call.is_final or call.usage.output_tokens > output_tokens:
                    self._note_progress(index)
                if call.is_final:
                    break
                output_tokens = call.usage.output_tokens
            await recorder.record_total()
        await recorder.client.finish_program(recorder.program_id)
        self._ended_program_ids.append(recorder.program_id)
        old_program_id = random.choice(self._ended_program_ids)
        old_recorder = ProgramRecorder(
            recorder.client, self._history, recorder.tenant, old_program_id
        )
        await self._submit_call(old_recorder, random.randrange(CALLS_PER_PROBE_PROGRAM))
        self._note_progress(index)

    def _note_progress(self, index: int) -> None:
        now = time.time()
        if now - self.progressed_at[index] >= MIN_RECORDED_STALL_S:
            self._history.write(Stall(self.progressed_at[index], now))
        self.progressed_at[index] = now
