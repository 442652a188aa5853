"""SDK requests that write their replies to a history."""

import time
from collections.abc import Awaitable
from http import HTTPStatus

from plas.bench.history import Failure, HistoryWriter, Pending, Result, Total, compute_digest
from plas.client import ApiError, AsyncClient
from plas.client.models import Call


class ProgramRecorder:
    def __init__(
        self, client: AsyncClient, history: HistoryWriter, tenant: str, program_id: str
    ) -> None:
        self.client = client.with_tenant(tenant)
        self.history = history
        self.tenant = tenant
        self.program_id = program_id

    def record_call(self, call: Call) -> None:
        key = (time.time(), self.tenant, self.program_id, call.call_id)
        usage = call.usage
        if call.is_final:
            digest, sequence = compute_digest(call.text), call.sequence or 0
            counts = (usage.output_tokens, sequence, usage.prompt_tokens)
            model = call.model or ""
            self.history.write(
                Result(*key, call.status, digest, *counts, model, call.attempt_count)
            )
        else:
            self.history.write(Pending(*key, usage.output_tokens))

    async def record_reply(self, call_id: str, reply: Awaitable[Call]) -> Call | None:
        """Return the call, or None if the reply is an error."""
        try:
            call = await reply
        except ApiError as error:
            key = (self.tenant, self.program_id, call_id)
            self.history.write(Failure(time.time(), *key, error.status))
            return None
        self.record_call(call)
        return call

    async def poll_call(self, call_id: str, wait_s: float) -> Call | None:
        reply = self.client.get_call(self.program_id, call_id, wait_s)
        return await self.record_reply(call_id, reply)

    async def record_total(self) -> list[Call]:
        """Return the program's open calls."""
        sent_at = time.time()
        try:
            program = await self.client.get_program(self.program_id)
            service_us, open_calls = program.attained_service.service_us, program.open_calls
        except ApiError as error:
            if error.status != HTTPStatus.NOT_FOUND:
                raise
            service_us, open_calls = 0, []
        key = (time.time(), self.tenant, self.program_id)
        self.history.write(Total(*key, sent_at, service_us, len(open_calls)))
        return open_calls
