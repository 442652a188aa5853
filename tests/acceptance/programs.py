"""The behaviours of the programs that make up the load."""

import asyncio
import random
from typing import Any

from tests.acceptance.recorder import Exchange, Recorder, extract_text

WAIT_S = 5
NATIVE_FIELDS: dict[str, Any] = {}
"""Added to each native call. A fleet with several models needs `model`."""
COMPATIBLE_PATHS = {
    "chat": "/v1/chat/completions",
    "responses": "/v1/responses",
    "messages": "/v1/messages",
}


class Program:
    def __init__(self, recorder: Recorder, tenant: str, program_id: str, seed: str) -> None:
        self.rng = random.Random(seed)
        self.recorder = recorder
        self.tenant = tenant
        self.program_id = program_id
        self.calls: dict[str, tuple[dict[str, Any], dict[str, Any]]] = {}
        """The body and the recorded description of each native call."""

    async def send(
        self, operation: str, method: str, path: str, call_id: str | None = None, **request: Any
    ) -> Exchange:
        body = request.pop("body", None)
        template = Exchange(operation, self.tenant, self.program_id, call_id, request)
        path = f"/v1/programs/{self.program_id}{path}"
        return await self.recorder.send_until_known(template, method, path, body)

    def build_message(self, token_count: int) -> dict[str, str]:
        return {"role": "user", "content": self.rng.randbytes(token_count * 2).hex()}

    def choose_output_tokens(self) -> int:
        # The longest outputs need several renewals of their grant.
        return self.rng.choice([1, 20, 60, 60, 150, 150, 400, 400, 3000])

    def define_call(
        self, parent: str | None, depends_on: Any = (), new_tokens: int = 0, output_tokens: int = 0
    ) -> str:
        call_id = f"c{len(self.calls)}"
        new_tokens = new_tokens or self.rng.choice([10, 300, 1000, 4000])
        output_tokens = output_tokens or self.choose_output_tokens()
        body = {
            **NATIVE_FIELDS,
            "messages": [self.build_message(new_tokens)],
            "parent": parent,
            "depends_on": list(depends_on),
            "simulation": {"output_tokens": output_tokens},
        }
        self.calls[call_id] = (
            body,
            {
                "parent": parent,
                "dependencies": [*depends_on, *([parent] if parent else [])],
                "new_tokens": new_tokens,
                "output_tokens": output_tokens,
            },
        )
        return call_id

    async def submit_call(self, call_id: str, wait_s: float = 0, **extra: Any) -> Exchange:
        body, description = self.calls[call_id]
        request = {"body": body, "wait_s": wait_s, **description, **extra}
        return await self.send(
            "put", "PUT", f"/calls/{call_id}?wait_s={wait_s}", call_id, **request
        )

    async def get_call(self, call_id: str, wait_s: float = 0) -> Exchange:
        return await self.send(
            "get", "GET", f"/calls/{call_id}?wait_s={wait_s}", call_id, wait_s=wait_s
        )

    async def run_call(self, call_id: str) -> Exchange:
        exchange = await self.submit_call(call_id, self.rng.choice([0, 0.2, WAIT_S]))
        while exchange.status == 202:
            if self.rng.random() < 0.3:
                await self.get_total()
            poll = self.rng.choice([self.get_call, self.submit_call])
            exchange = await poll(call_id, WAIT_S)
        return exchange

    async def get_total(self) -> Exchange:
        return await self.send("total", "GET", "")

    async def read_results(self, count: int, wait_s: float = WAIT_S, limit: int = 0) -> list[Any]:
        results: list[Any] = []
        while len(results) < count:
            query = {"after": len(results), "limit": limit or self.rng.randint(1, 5)}
            path = "/results?after={after}&limit={limit}".format(**query) + f"&wait_s={wait_s}"
            page = await self.send("results", "GET", path, wait_s=wait_s, **query)
            if page.status != 200 or not (wait_s or page.body["results"]):
                break
            results += page.body["results"]
        return results

    async def submit_graph(self, call_count: int) -> bool:
        """Submit a random graph without waiting for results. Return whether it was admitted."""
        for _ in range(call_count):
            earlier = list(self.calls)
            parent = self.rng.choice([*earlier[-3:], None])
            depends_on = self.rng.sample(earlier, min(len(earlier), self.rng.randint(0, 3)))
            if (await self.submit_call(self.define_call(parent, depends_on))).status == 429:
                return False
        return True

    async def finish(self) -> None:
        await self.send("finish", "POST", "/finish")
        await self.submit_call(self.define_call(None), expected_status=422)
        await self.get_total()


async def run_sequence(program: Program) -> None:
    """One call at a time, with pauses that are long enough for the program to leave memory."""
    parent = None
    for _ in range(program.rng.randint(2, 12)):
        parent = program.define_call(parent)
        if (await program.run_call(parent)).status != 200:
            return
        await asyncio.sleep(program.rng.choice([0, 0, 0, 0.2, 6]))
        if program.rng.random() < 0.3:
            await program.submit_call(program.rng.choice(list(program.calls)))
    await program.finish()


async def run_graph(program: Program) -> None:
    """A whole graph at once. The program is finished while its calls are open."""
    call_count = program.rng.randint(3, 16)
    if await program.submit_graph(call_count):
        await program.finish()
        await program.read_results(call_count)
        await program.get_total()


async def run_fan_out(program: Program) -> None:
    root = program.define_call(None)
    if (await program.submit_call(root)).status == 429:
        return
    branches = [program.define_call(root) for _ in range(program.rng.choice([3, 8, 8, 40]))]
    await asyncio.gather(*map(program.submit_call, branches))
    await asyncio.gather(
        program.run_call(program.define_call(root, branches)),
        program.read_results(len(branches) + 2),
    )
    await program.finish()


async def run_cancellation(program: Program) -> None:
    if not await program.submit_graph(program.rng.randint(3, 10)):
        return
    for call_id in program.rng.sample(list(program.calls), 2):
        await asyncio.sleep(program.rng.uniform(0, 0.5))
        await program.send("cancel", "POST", f"/calls/{call_id}/cancel", call_id)
    await program.submit_graph(2)
    await program.read_results(len(program.calls))
    await program.get_total()


async def run_deletion(program: Program) -> None:
    if not await program.submit_graph(program.rng.randint(1, 6)):
        return

    async def delete_later() -> None:
        await asyncio.sleep(program.rng.uniform(0, 1.5))
        await program.send("delete", "DELETE", "")

    await asyncio.gather(delete_later(), program.read_results(99), program.run_call("c0"))
    await program.submit_call("c0")
    await program.submit_call(program.define_call(None))


async def run_duplicates(program: Program) -> None:
    """Each call goes through several gateways at once, and then again with another body."""
    parent = None
    for _ in range(program.rng.randint(2, 5)):
        parent = program.define_call(parent)
        exchanges = await asyncio.gather(*(program.run_call(parent) for _ in range(3)))
        if all(exchange.status != 200 for exchange in exchanges):
            return
        other_body = {"messages": [program.build_message(5)]}
        await program.submit_call(parent, body=other_body, expected_status=422)
    await program.finish()


async def run_conversation(program: Program) -> None:
    """A conversation through one of the compatible APIs, with resubmitted and abandoned streams."""
    rng = program.rng
    api = rng.choice(list(COMPATIBLE_PATHS))
    messages: list[dict[str, str]] = []
    prompt_tokens, previous_id = 0, None
    for index in range(rng.randint(2, 8)):
        new_tokens, output_tokens = rng.choice([20, 2000, 9000]), program.choose_output_tokens()
        messages.append(program.build_message(new_tokens))
        prompt_tokens += new_tokens
        body: dict[str, Any] = {"model": "m", "simulation": {"output_tokens": output_tokens}}
        if api == "responses":
            body |= {"input": messages[-1:], "previous_response_id": previous_id}
        else:
            body |= {"messages": messages, "max_tokens": 4096}
        headers = {"X-Program-Id": program.program_id, "X-Call-Id": f"c{index}"}
        for disconnects in rng.choice([[False], [False], [True, False], [False, False]]):
            stream = disconnects or rng.random() < 0.7
            request = {"stream": stream, "disconnects": disconnects, "wait_s": 20}
            request |= {"prompt_tokens": prompt_tokens, "output_tokens": output_tokens}
            template = Exchange(api, program.tenant, program.program_id, f"c{index}", request)
            send = program.recorder.send_once if disconnects else program.recorder.send_until_known
            path = COMPATIBLE_PATHS[api]
            exchange = await send(template, "POST", path, {**body, "stream": stream}, headers)
        if exchange.status != 200:
            return
        messages.append({"role": "assistant", "content": extract_text(exchange)})
        prompt_tokens, previous_id = prompt_tokens + output_tokens, exchange.body.get("id")
        await program.get_total()


async def run_large_prompt(program: Program) -> None:
    """Part of a burst that overloads the fleet. A refused program does not return."""
    if (await program.run_call(program.define_call(None, new_tokens=50_000))).status == 200:
        await program.run_call(program.define_call("c0"))
        await program.finish()


async def reread_program(program: Program) -> None:
    """Read the total and all results once no call is open, or after two minutes."""
    for _ in range(120):
        total = await program.get_total()
        if total.status != 200 or not total.body["open_calls"]:
            break
        await asyncio.sleep(1)
    if total.status == 200:
        await program.read_results(total.body["call_count"] + 1, wait_s=0, limit=1000)


BEHAVIOURS = (
    run_sequence,
    run_graph,
    run_fan_out,
    run_cancellation,
    run_deletion,
    run_duplicates,
    run_conversation,
    run_conversation,
)
