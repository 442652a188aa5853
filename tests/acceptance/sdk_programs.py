"""Native programs through the SDK, on `digest_server`, of a tenant that is repeatedly deleted."""

import asyncio
import contextlib
import itertools
import random
import time
from dataclasses import dataclass, field

import aiohttp

from plas.client import ApiError, AsyncClient, Call, CallRequest, PlasError
from tests.acceptance.agents import ALIAS, AgentLoad
from tests.acceptance.digest_server import Json, build_words, compute_digest

TENANT, API_KEY, OPERATOR_KEY = "green", "review-green-0123456789", "review-operator-0123456789"
WORKER_COUNT = 12
DELETION_INTERVAL_S = 45.0


@dataclass
class SdkProgram:
    program_id: str
    started_at: float
    results: list[tuple[float, CallRequest, Call]] = field(default_factory=list)
    """Each with the time of its arrival."""


class SdkLoad:
    """Reports to `load`, whose `servers` it uses."""

    def __init__(self, load: AgentLoad, client: AsyncClient, urls: list[str]) -> None:
        self._load, self._client, self._urls = load, client, urls
        self._programs: list[SdkProgram] = []
        self._is_deleting = False
        self._deletion_ended_at = 0.0

    async def run_programs(self, seed: int, duration_s: float) -> None:
        deadline, numbers = time.monotonic() + duration_s, itertools.count()

        async def run_worker() -> None:
            while (now := time.monotonic()) < deadline:
                self._programs.append(program := SdkProgram(f"s{seed}-{next(numbers)}", now))
                await self._run_checked(program, self._run_calls(program))

        async def delete_repeatedly() -> None:
            while time.monotonic() + 2 * DELETION_INTERVAL_S < deadline:
                await asyncio.sleep(DELETION_INTERVAL_S)
                await self._delete_tenant()

        await asyncio.gather(delete_repeatedly(), *(run_worker() for _ in range(WORKER_COUNT)))

    async def check_stored_results(self) -> None:
        await asyncio.gather(*(self._run_checked(p, self._repeat_calls(p)) for p in self._programs))

    async def check_alias(self, expected_model: str) -> None:
        """New programs get the model that the operator has chosen last."""
        request = CallRequest([{"role": "user", "content": "Hello."}], model=ALIAS)
        for index in range(WORKER_COUNT):
            call = await self._client.run_call(f"last-{index}", "c0", request)
            if call.status == "completed" and call.model != expected_model:
                self._load.violations.append(f"{ALIAS} means {call.model}, not {expected_model}")

    async def _run_checked(self, program: SdkProgram, job) -> None:
        try:
            await job
        except PlasError as error:
            status = error.status if isinstance(error, ApiError) else 0
            if status == 429 and not program.results:
                await asyncio.sleep(error.retry_after_s)
            elif not (status == 410 and self._can_be_deleted(program)):
                self._report(program, repr(error))

    async def _run_calls(self, program: SdkProgram) -> None:
        rng, messages = random.Random(program.program_id), []
        models, parent = {name: name for name in self._load.servers}, None
        for index in range(rng.choice([1, 5, 25])):
            word_count = rng.choice([1, 30, 200])
            padding = rng.choice(["", 'é\u2028"\\ ']) + rng.randbytes(rng.choice([0, 4000])).hex()
            message = {
                "role": "user",
                "content": f"{padding} words={word_count} tools=0 reasoning=0",
            }
            model = rng.choice([ALIAS, *self._load.servers])
            request = CallRequest([message], parent, model=model)
            call = await self._client.run_call(program.program_id, f"c{index}", request)
            program.results.append((time.monotonic(), request, call))
            if call.status != "completed":
                if call.status == "cancelled" and not self._can_be_deleted(program):
                    self._report(program, f"a call was cancelled: {call}")
                return
            if call.sequence != index + 1:
                self._report(program, f"call {index} has the sequence number {call.sequence}")
            messages.append(message)
            self._check_output(program, call, messages, word_count)
            if call.model != models.setdefault(model, call.model):
                self._report(program, f"{call.model} answered call {index} for {model}")
            messages.append({"role": "assistant", "content": call.text})
            parent = call.call_id
            await asyncio.sleep(rng.choice([0] * 19 + [8]))

    def _check_output(
        self, program: SdkProgram, call: Call, messages: list[Json], word_count: int
    ) -> None:
        head = call.text[:29]
        self._load.counts["SDK calls"] += 1
        if not (
            head[:16] == compute_digest(messages, [])
            and head in self._load.servers[call.model].heads
            and call.text == "".join(build_words(head, word_count))
        ):
            self._report(program, f"wrong output: {call}")

    async def _repeat_calls(self, program: SdkProgram) -> None:
        for _, request, call in program.results:
            if await self._client.run_call(program.program_id, call.call_id, request) != call:
                self._report(program, f"{call.call_id} has two results")
            self._load.counts["SDK calls repeated"] += 1

    async def _delete_tenant(self) -> None:
        """After status 200, every program that had a result before that request gives 410."""
        self._is_deleting, status = True, 0
        async with aiohttp.ClientSession(headers={"x-api-key": OPERATOR_KEY}) as session:
            while status != 200:
                await asyncio.sleep(1)
                sent_at, url = time.monotonic(), f"{random.choice(self._urls)}/v1/tenants/{TENANT}"
                with contextlib.suppress(aiohttp.ClientError, OSError):
                    timeout = aiohttp.ClientTimeout(total=25)
                    async with session.delete(url, timeout=timeout) as response:
                        status = response.status
        self._is_deleting, self._deletion_ended_at = False, time.monotonic()
        programs = [p for p in self._programs if p.results and p.results[0][0] < sent_at]
        await asyncio.gather(*(self._run_checked(p, self._check_deleted(p)) for p in programs))
        self._load.counts.update({"tenant deletions": 1, "deleted programs read": len(programs)})

    async def _check_deleted(self, program: SdkProgram) -> None:
        _, request, call = program.results[0]
        await self._client.run_call(program.program_id, call.call_id, request)
        self._report(program, "it outlived the deletion of its tenant")

    def _can_be_deleted(self, program: SdkProgram) -> bool:
        return self._is_deleting or program.started_at < self._deletion_ended_at

    def _report(self, program: SdkProgram, message: str) -> None:
        self._load.violations.append(f"{time.time():.1f} {program.program_id}: {message:.900}")
