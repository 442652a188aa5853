"""Clients that run programs through the native and compatible APIs, and record their history."""

import asyncio
from urllib.parse import quote

from tests.fault_simulation.fleet.history import AgentHistory, CallHistory, Reply, Request
from tests.fault_simulation.fleet.http_client import HttpClient

KINDS = ("native", "native", "explicit", "session", "tool_calls", "reply", "responses")
"""Except for `native`, the evidence by which a gateway finds the program of a call."""
TENANTS = ("a", "b")
TOOLS = [{"type": "function", "function": {"name": "run", "parameters": {"type": "object"}}}]


def build_program_path(program_id):
    return f"/v1/programs/{quote(program_id, safe='')}"


def read_output_text(body):
    if "choices" in body:
        return body["choices"][0]["message"]["content"]
    output = body["output"]
    return output["content"] if isinstance(output, dict) else output[0]["content"][0]["text"]


async def submit_call(client, history, call):
    """Submit or resubmit `call`. Return the reply's body, or None if the call has no result."""
    request = call.request

    def record_unknown_outcome():
        if call.call_id is None:
            history.has_unknown_calls = True
            request.headers["x-stainless-retry-count"] = "1"

    while (response := await client.fetch(request, record_unknown_outcome)).status == 202:
        call.is_admitted, call.program_id = True, response.body["program_id"]
        await asyncio.sleep(0.5)
    is_new = not (call.is_admitted or call.replies)
    if is_new and response.error_code in ("program_finished", "previous_response_not_found"):
        return None
    if "is retired" in str(response.body.get("error")):
        call.cancelled_at = min(call.cancelled_at, response.received_at)
        history.has_unknown_calls = True
        return None
    if call.call_id is None and response.error_code == "call_cancelled":
        history.has_unknown_calls = True  # Its gateway was cut off from the shard for too long.
        return None
    assert response.status in (200, 410), f"P1: {history.kind} call {call.call_id} got {response}"
    program_id = text = None
    if response.status == 200:
        program_id = response.headers.get("x-program-id") or response.body["program_id"]
        assert response.body.get("status", "completed") == "completed", f"P4: {response}"
        call.is_admitted, call.program_id, text = True, program_id, read_output_text(response.body)
        if call.call_id is None:
            call.call_id = request.headers["x-call-id"] = response.headers["x-call-id"]
            request.headers.pop("x-stainless-retry-count", None)
    model = response.body.get("model")
    call.replies.append(Reply(response.sent_at, response.received_at, program_id, text, model))
    if text is None and call.program_id is not None:
        history.get_program(call.program_id).deletions.append(response.received_at)
    return response.body if text else None


async def delete_tenant(deployment, tenant, agents):
    client = HttpClient(deployment, tenant, deployment.simulation.create_rng("tenant", tenant))
    sent_at, request = deployment.simulation.now, Request("DELETE", f"/v1/tenants/{tenant}")
    while (response := await client.fetch(request)).status == 202:
        await asyncio.sleep(0.5)
    assert response.status == 200, f"the deletion of tenant {tenant} got {response}"
    for history in (agent.history for agent in agents if agent.history.tenant == tenant):
        history.tenant_deleted_at = response.received_at
        for call in history.calls:
            if call.program_id is not None:
                program = history.get_program(call.program_id)
                program.deletion_sent_at = min(program.deletion_sent_at, sent_at)
                program.deletions.append(response.received_at)
                program.confirmed_deletions.append((sent_at, response.received_at))


class Agent:
    def __init__(self, deployment, name):
        self._simulation, self._config = deployment.simulation, deployment.config
        self._rng = rng = self._simulation.create_rng(name)
        self.history = AgentHistory(name, rng.choice(TENANTS), rng.choice(KINDS))
        self.history.retention_s = self._config.retention_s
        self._client = HttpClient(deployment, self.history.tenant, rng)
        self._generated_share = rng.choice([0.0, 0.0, 0.5, 1.0])
        self._messages = []
        self._previous_response_id = None
        self._session_rng = self._simulation.create_rng(name, "sessions")
        if self.history.kind in ("native", "explicit") and self._session_rng.random() < 0.6:
            self._client.draw_headers = self._draw_session_header

    async def run(self, latest_start_s):
        rng, history = self._rng, self.history
        await asyncio.sleep(rng.uniform(0, latest_start_s))
        async with asyncio.TaskGroup() as tasks:
            for index in range(rng.randint(1, 5)):
                history.calls.append(call := self._plan_call(index))
                if call.call_id and rng.random() < 0.2:
                    tasks.create_task(self._resubmit_call(call, rng.uniform(0, 1)))
                if (body := await submit_call(self._client, history, call)) is None:
                    break
                self._append_output(body)
                if rng.random() < 0.5:
                    tasks.create_task(self._resubmit_call(call, rng.uniform(0, 10)))
                if rng.random() < 0.1:
                    tasks.create_task(self._end_program(call.program_id, rng.random() < 0.5))
                await asyncio.sleep(self._draw_idle_s() if rng.random() < 0.2 else rng.random())
        for is_deletion in (False, True):
            if rng.random() < (0.3 if is_deletion else 0.7):
                await asyncio.sleep(self._draw_idle_s())
                await self._end_all_programs(is_deletion)

    async def delete_all_programs(self):
        await self._end_all_programs(is_deletion=True)

    async def resubmit_all_calls(self):
        calls = [call for call in self.history.calls if call.is_admitted]
        await asyncio.gather(*(submit_call(self._client, self.history, call) for call in calls))

    async def _end_all_programs(self, is_deletion):
        for program_id in dict.fromkeys(call.program_id for call in self.history.calls):
            await self._end_program(program_id, is_deletion)
        await self.resubmit_all_calls()

    def _draw_session_header(self):
        """Each attempt of an explicit program's request names any session, or none."""
        session = self._session_rng.choice([None, "s0", "s0", "s0", "s1", "agent0"])
        return {"x-session-id": session} if session else {}

    def _draw_idle_s(self):
        """Often return just as the program becomes dormant, or as retention deletes it."""
        dormant_after_s = min(5.0, self._config.policy.idle_timeout_s / self._config.time_scale)
        expires_after_s = dormant_after_s + (self._config.retention_s or 0.0)
        return self._rng.choice([dormant_after_s, expires_after_s]) + self._rng.uniform(-0.5, 2)

    async def _resubmit_call(self, call, delay_s):
        await asyncio.sleep(delay_s)
        await submit_call(self._client, self.history, call)

    async def _end_program(self, program_id, is_deletion):
        if program_id is None:
            return
        program, path = self.history.get_program(program_id), build_program_path(program_id)
        calls = self.history.list_calls(program_id)
        if is_deletion:
            program.deletion_sent_at = min(program.deletion_sent_at, self._simulation.now)
            response = await self._client.fetch(Request("DELETE", path))
        else:
            program.finish_sent_at = min(program.finish_sent_at, self._simulation.now)
            response = await self._client.fetch(Request("POST", f"{path}/finish"))
        can_be_absent = self.history.can_be_absent(calls, response)
        statuses = (200, 410, 404) if can_be_absent else (200, 410)
        assert response.status in statuses, f"P1: program {program_id}: {response}"
        if is_deletion or response.status != 200:
            program.deletions.append(response.received_at)
            program.confirmed_deletions.append((response.sent_at, response.received_at))
        else:
            program.is_finished = True

    def _plan_call(self, index):
        rng, name, kind = self._rng, self.history.name, self.history.kind
        is_generated = kind != "native" and rng.random() < self._generated_share
        call_id = None if is_generated else f"{name}-call{index}"
        output_tokens = rng.choice(
            [16, 16, 60, round(rng.uniform(50, 400) * self._config.time_scale)]
        )
        content = f"{self.history.marker} {index} " + "text " * rng.choice([1, 100, 2000])
        self._messages.append(message := {"role": "user", "content": content})
        body = {"simulation": {"output_tokens": output_tokens}}
        headers = {"x-call-id": call_id} if call_id else {}
        if kind == "native":
            body |= {"messages": [message], "parent": f"{name}-call{index - 1}" if index else None}
            path = f"{build_program_path(name)}/calls/{call_id}?wait_s={rng.choice([0, 10])}"
            request = Request("PUT", path, {}, body)
        elif kind == "responses":
            body |= {"model": "m", "input": content}
            body["previous_response_id"] = self._previous_response_id
            request = Request("POST", "/v1/responses", headers, body)
        else:
            body |= {"model": "m", "messages": list(self._messages)}
            if kind in ("explicit", "session"):
                headers["x-program-id" if kind == "explicit" else "x-session-id"] = name
            if kind == "tool_calls" or (kind == "session" and rng.random() < 0.5):
                body["tools"] = TOOLS
                if rng.random() < 0.7:  # A reply without a tool call ends an inferred program.
                    body["simulation"]["tool_calls"] = [{"name": "run", "arguments": {}}]
            body["stream"] = rng.random() < 0.3
            request = Request("POST", "/v1/chat/completions", headers, body)
        return CallHistory(request, call_id, output_tokens, self._simulation.now, is_generated)

    def _append_output(self, body):
        self._previous_response_id = body.get("id")
        for choice in body.get("choices", []):
            self._messages.append(choice["message"])
            for tool_call in choice["message"].get("tool_calls") or []:
                self._messages.append(
                    {"role": "tool", "tool_call_id": tool_call["id"], "content": ""}
                )
