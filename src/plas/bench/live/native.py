"""Runs programs through the native API."""

import random
import time

from plas.bench.checker.recording import ProgramRecorder
from plas.bench.history import HistoryWriter, Pending, Total
from plas.bench.live.session import Answer, Message, Session, WrongAnswerError
from plas.bench.workload import WorkloadCall, WorkloadProgram
from plas.client import AsyncClient, CallRequest, Simulation

SERVICE_SAMPLE_SHARE = 0.05
"""With a history, this share of calls also reads the program's service while the call is open."""
SERVICE_SAMPLE_WAIT_S = 0.05


class _FixedLengthRequest(CallRequest):
    ignore_eos: bool = False
    """A server ignores `simulation`."""


async def finish_program(client: AsyncClient, session: Session) -> None:
    """Finish the program, and check that the cluster counted each of its calls once."""
    sent_at = time.time()
    state = await client.finish_program(session.program_id)
    program, service = session.program, state.attained_service
    if session.history is not None:
        total = Total(time.time(), program.tenant, session.program_id, sent_at, service.service_us)
        session.history.write(total)
    if state.call_count != len(program.calls):
        raise WrongAnswerError(f"call_count is {state.call_count}, expected {len(program.calls)}")


class NativeSession(Session):
    def __init__(
        self,
        program: WorkloadProgram,
        program_id: str,
        history: HistoryWriter | None,
        client: AsyncClient,
        poll_wait_s: float,
    ) -> None:
        super().__init__(program, program_id, history)
        self._client = client
        self._poll_wait_s = poll_wait_s

    async def send_call(self, call: WorkloadCall, messages: list[Message]) -> Answer:
        client, history = self._client, self.history
        program_id, call_id, tokens = self.program_id, call.call_id, call.output_tokens
        request = _FixedLengthRequest(
            messages,
            call.parent,
            call.depends_on,
            tokens,
            Simulation(tokens),
            model=call.model,
            service_tier="flex" if self.program.is_batch else None,
            ignore_eos=True,
        )
        # A short wait would also shorten a batch program's wait for admission.
        is_sampled = history is not None and (call.depends_on or not self.program.is_batch)
        samples_service = is_sampled and random.random() < SERVICE_SAMPLE_SHARE
        wait_s = SERVICE_SAMPLE_WAIT_S if samples_service else self._poll_wait_s
        state = await client.submit_call(program_id, call_id, request, wait_s)
        while not state.is_final:
            if history is not None:
                key = (self.program.tenant, program_id, call_id)
                history.write(Pending(time.time(), *key, state.usage.output_tokens))
                if samples_service:
                    samples_service = False
                    await ProgramRecorder(client, history, *key[:2]).record_total()
            state = await client.get_call(program_id, call_id, self._poll_wait_s)
        if (state.program_id, state.call_id) != (program_id, call_id) or not state.sequence:
            raise WrongAnswerError(
                f"call {call_id!r} was answered with call {state.call_id!r} of program "
                f"{state.program_id!r}, sequence {state.sequence}"
            )
        return Answer(
            state.status, state.text, state.usage, state.timing, state.sequence, state.model
        )

    async def finish(self) -> None:
        await finish_program(self._client, self)
