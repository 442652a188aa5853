"""Conversations with `digest_server`, whose outputs prove which prompt reached the engine."""

import asyncio
import itertools
import time
from typing import Any

from .digest_server import compute_output
from .programs import COMPATIBLE_PATHS, Program
from .recorder import Exchange, Recorder, extract_text

STYLES = ("native", "chat", "messages", "responses", "previous-response")
MESSAGE_TOKENS = (5, 5, 300, 300, 6000, 6000, 50_000)
WORKER_COUNT = 150


class Conversation(Program):
    def __init__(self, recorder: Recorder, program_id: str, violations: list[str]) -> None:
        super().__init__(recorder, "red", program_id, program_id)
        self.style = self.rng.choice(STYLES)
        self.ending = self.rng.choice(["idle", "finish", "delete"])
        self.histories: dict[str | None, list[dict[str, str]]] = {None: []}
        """The prompt and the output of each completed call."""
        self._response_ids: dict[str | None, str | None] = {None: None}
        self._violations = violations

    async def run(self, deadline: float, max_pause_s: float) -> None:
        for _ in range(self.rng.choice([2, 5, 20, 1000])):
            if not await self.add_turn():
                return
            is_long = self.rng.random() < 0.1
            pause_s = self.rng.uniform(0, max_pause_s if is_long else max_pause_s / 30)
            await asyncio.sleep(max(0, min(pause_s, deadline - time.monotonic())))
            if time.monotonic() >= deadline:
                break
        if self.ending == "finish":
            await self.send("finish", "POST", "/finish")
        elif self.ending == "delete":
            await self.send("delete", "DELETE", "")

    async def add_turn(self) -> bool:
        """Extend the last call, or branch from an earlier one. Return whether it completed."""
        rng, call_ids = self.rng, list(self.histories)
        parent = rng.choice(call_ids[1:] or [None]) if rng.random() < 0.1 else call_ids[-1]
        call_id, messages = f"c{len(call_ids)}", list(self.histories[parent])
        if parent is None:  # The compressor stores a text this short verbatim.
            messages.append({"role": "user", "content": f"<prompt {self.program_id}>"})
        else:
            if self.style in COMPATIBLE_PATHS and rng.random() < 0.1:
                index = rng.randrange(1, len(messages))
                messages[index] = {**messages[index], "content": f"edited in {call_id}"}
            has_room = sum(len(message["content"]) for message in messages) < 100_000
            messages.append(self.build_message(rng.choice(MESSAGE_TOKENS) if has_room else 5))
        exchange = await self._submit_turn(call_id, parent, messages)
        if exchange.status != 200:
            if parent or exchange.status != 429:
                self._report(f"{call_id} got {exchange.status}: {exchange.body}")
            return False
        if self.style == "native":
            output = (exchange.body["output"] or {}).get("content")
        else:
            output = extract_text(exchange)
        if output != compute_output(messages):
            self._report(f"the engine got another prompt for {call_id}: {exchange.body}")
            return False
        self.histories[call_id] = [*messages, {"role": "assistant", "content": output}]
        self._response_ids[call_id] = exchange.body.get("id")
        return True

    async def check_stored_state(self) -> None:
        """The results are unchanged, and an unfinished program can continue."""
        if self.ending == "delete":
            if (status := (await self.get_call("c1")).status) != 410:
                self._report(f"got {status} after its deletion")
            return
        if self.ending == "idle":
            await self.add_turn()
        results = await self.read_results(len(self.histories), wait_s=0, limit=1000)
        outputs = [(call["call_id"], call["output"]["content"]) for call in results]
        if outputs != [(c, history[-1]["content"]) for c, history in self.histories.items() if c]:
            self._report("the stored results differ from the acknowledged ones")

    async def _submit_turn(self, call_id: str, parent: str | None, messages: list[Any]) -> Exchange:
        if self.style == "native":
            self.calls[call_id] = {"messages": messages[-1:], "parent": parent}, {}
            return await self.run_call(call_id)
        api, body = self.style, {"messages": messages, "max_tokens": 100}
        if api == "responses":
            body = {"input": messages}
        elif api == "previous-response":
            api = "responses"
            body = {"input": messages[-1:], "previous_response_id": self._response_ids[parent]}
        body |= {"model": "m", "stream": self.rng.random() < 0.5}
        request = {"stream": body["stream"], "wait_s": 20}
        template = Exchange(api, self.tenant, self.program_id, call_id, request)
        headers = {"X-Program-Id": self.program_id, "X-Call-Id": call_id}
        path = COMPATIBLE_PATHS[api]
        return await self.recorder.send_until_known(template, "POST", path, body, headers)

    def _report(self, message: str) -> None:
        self._violations.append(f"{self.program_id} ({self.style}): {message:.300}")


async def run_conversations(
    recorder: Recorder, seed: int, duration_s: float, max_pause_s: float, violations: list[str]
) -> list[Conversation]:
    """Return the conversations that were admitted."""
    deadline, numbers = time.monotonic() + duration_s, itertools.count()
    conversations: list[Conversation] = []

    async def run_worker() -> None:
        while time.monotonic() < deadline:
            conversation = Conversation(recorder, f"t{seed}-{next(numbers)}", violations)
            await conversation.run(deadline, max_pause_s)
            if len(conversation.histories) > 1:
                conversations.append(conversation)
            else:
                await asyncio.sleep(1)

    await asyncio.gather(*(run_worker() for _ in range(WORKER_COUNT)))
    return conversations


async def check_conversations(conversations: list[Conversation]) -> None:
    for start in range(0, len(conversations), WORKER_COUNT):
        group = conversations[start : start + WORKER_COUNT]
        await asyncio.gather(*(conversation.check_stored_state() for conversation in group))
