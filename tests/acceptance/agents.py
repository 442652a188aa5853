"""Agents on the stock SDKs, without program IDs, against `digest_server`. Checks every reply."""

import asyncio
import itertools
import json
import random
import re
import time
from collections import Counter, defaultdict
from dataclasses import replace

from tests.acceptance import server_log
from tests.acceptance.digest_server import (
    DigestServer,
    Json,
    build_tool_call_id,
    build_words,
    compute_digest,
)
from tests.acceptance.programs import Program
from tests.acceptance.recorder import API_KEYS, Exchange, Recorder
from tests.acceptance.sdk_clients import CLIENT_TYPES, ChainedResponsesClient, Reply, Sdks, Turn

ALIAS = "any"
SDK_TIMEOUT_S = 25.0
TURN_TIMEOUT_S = 300.0
REREAD_CONCURRENCY = 64
# An agent repeats a turn after these documented errors. Any other error is a violation.
_TRANSIENT_ERROR = re.compile(
    "stream_diverged|outcome_unknown|gateway_stopping|program_rejected|shard_at_capacity"
    "|injected fault|finish_reason|call_failed|Connection|Timeout|RemoteProtocolError|ReadError"
)


class AgentLoad:
    """Runs agents, and keeps what the checks need."""

    def __init__(
        self, recorder: Recorder, urls: list[str], servers: dict[str, DigestServer] | None = None
    ) -> None:
        """With `servers`, by model, half of the agents name a model, and the others `ALIAS`."""
        self.recorder = recorder
        self.servers = servers or {}
        self.sdks = {
            tenant: [Sdks(url, key, SDK_TIMEOUT_S) for url in urls]
            for tenant, key in API_KEYS.items()
        }
        self.agents: list[Agent] = []
        self.violations: list[str] = []
        self.counts: Counter[str] = Counter()
        self.heads: set[str] = set()
        self.owners: dict[tuple[str, str], Agent] = {}
        """By tenant and program ID."""
        self.min_usage = {tenant: Counter() for tenant in API_KEYS}
        """The totals of the replies that the agents have received."""

    async def run_agents(self, seed: int, duration_s: float, count: int, pause_s: float) -> None:
        """`count` agents run at once. One turn in 20 is followed by a pause of up to `pause_s`."""
        deadline, numbers = time.monotonic() + duration_s, itertools.count()

        async def run_worker() -> None:
            while time.monotonic() < deadline:
                self.agents.append(agent := Agent(self, seed, next(numbers)))
                await agent.run_turns(deadline, pause_s)
                agent.ended_at = time.monotonic()

        async def poll_usage(tenant: str) -> None:
            previous: Counter[str] = Counter()
            while time.monotonic() < deadline:
                previous = await self.check_usage(tenant, previous)
                await asyncio.sleep(0.2)

        await asyncio.gather(*(run_worker() for _ in range(count)), *map(poll_usage, API_KEYS))

    async def check_usage(self, tenant: str, previous: Counter[str]) -> Counter[str]:
        """Totals never fall, cover every received reply, and show no other tenant."""
        minimum = previous | self.min_usage[tenant]
        exchange = await self.recorder.send_once(Exchange("usage", tenant, ""), "GET", "/v1/usage")
        if exchange.status != 200:
            return previous
        self.counts["usage readings"] += 1
        [totals] = exchange.body["tenants"]
        del totals["models"]
        if totals.pop("tenant") != tenant or not minimum <= Counter(totals):
            self.violations.append(f"usage of {tenant} is {totals}, below {minimum}")
        return Counter(totals)

    async def check_stored_results(self) -> None:
        pending = list(self.agents)

        async def run_worker() -> None:
            while pending:
                await pending.pop().check_stored_results()

        await asyncio.gather(*(run_worker() for _ in range(REREAD_CONCURRENCY)))
        for tenant in API_KEYS:
            call_count = (await self.check_usage(tenant, Counter()))["call_count"]
            print(f"{tenant}: {call_count} calls billed, {dict(self.min_usage[tenant])} received")

    async def check_server_logs(self, servers: list[DigestServer], faults: list[Json]) -> None:
        for agent in self.agents:
            await agent.check_server_logs(servers, faults)

    def print_verdict(self) -> bool:
        print(dict(sorted(self.counts.items())))
        print(*self.violations, f"agents: {len(self.violations)} violations", sep="\n")
        return not self.violations


class Agent:
    """Agents 2n and 2n + 1 are of different tenants, with equal sessions, keys and first turns."""

    def __init__(self, load: AgentLoad, seed: int, number: int) -> None:
        self.name, self.tenant = f"a{seed}-{number // 2}", list(API_KEYS)[number % 2]
        self.rng = rng = random.Random(self.name)
        self.client = rng.choice(CLIENT_TYPES)()
        self.replies: list[Reply] = []
        self.deleted_ids: set[str] = set()
        self.ended_at = 0.0
        self._load = load
        self._sends_keys = rng.random() < 0.25
        headers = {"session-id": self.name} if rng.random() < 0.4 else {}
        tool_names = ["run"] if rng.random() < 0.8 else []
        self._turn = Turn("Follow the user. " * rng.choice([1, 900]), tool_names, headers, False)
        if load.servers and rng.random() < 0.5:
            self._turn.model = rng.choice(list(load.servers))
        self._messages: list[Json] = []
        """The history as the server must receive it."""
        self._has_failed = False
        self._send_counts: Counter[int] = Counter()
        """By the index of the turn."""

    async def run_turns(self, deadline: float, pause_s: float) -> None:
        rng = self.rng
        for _ in range(rng.choice([1, 4, 12, 40])):
            if time.monotonic() >= deadline or not await self.run_turn():
                return
            if rng.random() < 0.03 and not isinstance(self.client, ChainedResponsesClient):
                await self._delete_program()
            elif rng.random() < 0.05:
                await asyncio.sleep(min(rng.uniform(0, pause_s), deadline - time.monotonic()))
        if rng.random() < 0.3:
            await self._delete_program()

    async def run_turn(self) -> bool:
        """Add a user message or tool results, and return whether a correct reply arrived."""
        rng, turn = self.rng, self._turn
        if rng.random() < 0.1:  # A handoff to another agent.
            turn.instructions = f"Agent {len(self.replies)}."
            turn.tool_names = [f"run{len(self.replies)}" for _ in turn.tool_names]
        tool_count = rng.choice([0, 1, 1, 1, 3]) if turn.tool_names else 0
        shape = rng.choice([1, 5, 5, 30, 30, 250]), tool_count, rng.choice([0, 0, 20])
        self._add_input("words={} tools={} reasoning={}".format(*shape))
        turn.is_streaming = rng.random() < 0.5
        if self._sends_keys:
            turn.headers["Idempotency-Key"] = f"{self.name}-{len(self.replies)}"
        if (reply := await self._send_until_answered(turn)) is None:
            return False
        self._check_reply(reply, *shape)
        self._check_model(reply)
        await self._check_program(reply)
        if self._sends_keys and rng.random() < 0.5:
            await asyncio.sleep(rng.choice([0, 0, 3]))
            repeated = await self._send_until_answered(replace(turn, is_streaming=False))
            if repeated and (repeated.text, repeated.tool_calls) != (reply.text, reply.tool_calls):
                self._report(f"a repeated key got {repeated.headers}, after {reply.headers}")
        self._add_reply(reply)
        return not self._has_failed

    async def check_stored_results(self) -> None:
        """Every reply is stored unchanged or was deleted, and the conversation can continue."""
        for reply in self.replies:
            program = self._get_program(reply)
            exchange = await program.get_call(reply.headers["X-Call-Id"])
            self._load.counts["results read again"] += 1
            if reply.program_id in self.deleted_ids:
                if exchange.status != 410:
                    self._report(f"deleted {program.program_id} gives {exchange.status}")
            elif exchange.status != 200 or exchange.body["output"]["content"] != reply.text:
                self._report(f"the stored result of {program.program_id} is {exchange.body}")
        is_chain_deleted = self.deleted_ids and isinstance(self.client, ChainedResponsesClient)
        if self.replies and not (self._has_failed or is_chain_deleted):
            await self.run_turn()

    async def check_server_logs(self, servers: list[DigestServer], faults: list[Json]) -> None:
        turns, messages = defaultdict(list), []
        for index, reply in enumerate(self.replies):
            runs = [run for server in servers for run in server.runs[reply.text[:16]]]
            [delivered_run] = (run for run in runs if run.head == reply.text[:29])
            runs = [run for run in runs if run.cache_salt == delivered_run.cache_salt]
            turn = server_log.AnsweredTurn(
                self._sends_keys, self._send_counts[index], runs, delivered_run
            )
            turns[reply.program_id].append(turn)
            messages += server_log.check_reruns(turn, faults)
            self._load.counts["complete runs on servers"] += sum(run.is_complete for run in runs)
        for program_id in turns.keys() - self.deleted_ids:
            total = await Program(self._load.recorder, self.tenant, program_id, "").get_total()
            service_us = total.body["attained_service"]["service_us"] if total.status == 200 else 0
            messages += server_log.check_service(turns[program_id], service_us)
        for message in messages:
            self._report(message)

    def _add_input(self, shape: str) -> None:
        has_capacity = len(json.dumps(self._messages)) < 150_000
        padding = self.rng.randbytes(self.rng.choice([0, 0, 600, 9000]) if has_capacity else 0)
        text = f"<prompt {self.name}> {padding.hex()} {shape}"
        if tool_calls := self.replies and self.replies[-1].tool_calls:
            self.client.add_tool_results({call_id: text for call_id, *_ in tool_calls})
            self._messages += (
                {"role": "tool", "tool_call_id": call["id"], "content": text}
                for call in self._messages[-1]["tool_calls"]
            )
        else:
            self.client.add_user_text(text)
            self._messages.append({"role": "user", "content": text})

    def _add_reply(self, reply: Reply) -> None:
        self.replies.append(reply)
        self.client.add_reply(reply)
        message = {"role": "assistant", "content": reply.text, "reasoning": reply.reasoning}
        message["tool_calls"] = [
            {
                "id": build_tool_call_id(reply.text[:29], index),
                "function": {"name": name, "arguments": json.dumps(arguments)},
            }
            for index, (_, name, arguments) in enumerate(reply.tool_calls)
        ]
        self._messages.append(message)
        self._load.min_usage[self.tenant].update(call_count=1, output_tokens=reply.output_tokens)
        self._load.counts.update(calls=1, streams=self._turn.is_streaming)

    async def _send_until_answered(self, turn: Turn) -> Reply | None:
        deadline = time.monotonic() + TURN_TIMEOUT_S
        while True:
            try:
                sdks = random.choice(self._load.sdks[self.tenant])
                self._send_counts[len(self.replies)] += 1
                return await self.client.send_turn(sdks, turn)
            except Exception as error:
                description = f"{error!r} {getattr(error, 'body', '')}"
                cause = _TRANSIENT_ERROR.search(description)
                if cause is None or time.monotonic() > deadline:
                    self._report(description)
                    return None
                self._load.counts[f"error {cause[0]}"] += 1
                await asyncio.sleep(random.uniform(0.1, 1))

    def _check_reply(self, reply: Reply, words: int, tools: int, reasoning: int) -> None:
        turn, load = self._turn, self._load
        head = reply.text[:29]
        prompt = [{"role": "system", "content": turn.instructions}, *self._messages]
        if head[:16] != compute_digest(prompt, turn.tool_names):
            self._report(f"the server got another prompt for {reply.headers}")
        expected = (
            "".join(build_words(head, words)),
            "".join(build_words(head, reasoning)),
            [(turn.tool_names[0], {"head": head, "index": index}) for index in range(tools)],
            words + reasoning + 5 * tools,
        )
        tool_calls = [call[1:] for call in reply.tool_calls]
        if (reply.text, reply.reasoning, tool_calls, reply.output_tokens) != expected:
            self._report(f"the output for {words, tools, reasoning} is {replace(reply, items=[])}")
        if head in load.heads:
            self._report(f"the output {head} was delivered to two requests")
        load.heads.add(head)

    def _check_model(self, reply: Reply) -> None:
        """The reply names the model that has produced it, and that the request has named."""
        if not (servers := self._load.servers):
            return
        self._load.counts[f"calls of {self._turn.model} on {reply.model}"] += 1
        if self._turn.model not in (ALIAS, reply.model):
            self._report(f"{reply.model} answered a request for {self._turn.model}")
        elif reply.text[:29] not in servers[reply.model].heads:
            self._report(f"no server of {reply.model} has produced {reply.text[:29]}")

    async def _check_program(self, reply: Reply) -> None:
        turn, load, program_id = self._turn, self._load, reply.headers["X-Program-Id"]
        if load.owners.setdefault((self.tenant, program_id), self) is not self:
            self._report(f"program {program_id} also belongs to another conversation")
        if self.replies:
            previous = self.replies[-1]
            previous_id = previous.headers["X-Program-Id"]
            has_ended = turn.tool_names and not previous.tool_calls
            if has_ended or previous.program_id in self.deleted_ids:
                if reply.program_id == previous.program_id:
                    self._report(f"program {program_id} continued after its end")
            elif program_id == previous_id and reply.model != previous.model:
                if not await self._has_lost_last_reply(previous, reply):
                    self._report(f"program {program_id} moved from {previous.model}")
            elif program_id != previous_id:
                load.counts["programs split"] += 1  # Aliases are soft state, but tags are not.
                if previous.tool_calls and not await self._has_lost_last_reply(previous, reply):
                    self._report(f"a tool result moved from {previous_id} to {program_id}")

    async def _has_lost_last_reply(self, previous: Reply, reply: Reply) -> bool:
        """Return whether an undelivered answer to this turn has ended the previous program."""
        page = await self._get_program(previous).send("results", "GET", "/results?limit=1000")
        outputs = [call["output"] for call in page.body["results"] if call["status"] == "completed"]
        return any(
            o["content"][:16] == reply.text[:16] and not o.get("tool_calls") for o in outputs
        )

    async def _delete_program(self) -> None:
        program = self._get_program(self.replies[-1])
        exchange = await program.send("delete", "DELETE", "")
        if exchange.status not in (200, 410):
            self._report(f"DELETE of {program.program_id} got {exchange.status}")
        self.deleted_ids.add(program.program_id)
        self._load.counts["deletions"] += 1

    def _get_program(self, reply: Reply) -> Program:
        return Program(self._load.recorder, self.tenant, reply.headers["X-Program-Id"], "")

    def _report(self, message: str) -> None:
        self._has_failed = True
        kind = f"{type(self.client).__name__}, turn {len(self.replies)}, {self._turn.headers}"
        self._load.violations.append(f"{time.time():.1f} {self.tenant} ({kind}): {message:.900}")
