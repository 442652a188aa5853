"""Standalone servers that share a KV store across machines, and answer as the recording did.

No process holds that store. The last message of a prompt starts with a `Directive`, in which the
load generator states what the store would have. To plas, that is ordinary text.

Usage, with one server per model name: `python -m MODULE TRACE_FILE FIRST_PORT SPEED MODEL...`.
"""

import sys
import time
from pathlib import Path
from typing import NamedTuple, Self

import uvloop

from plas.bench.standalone import StandaloneEngine, send_streams
from plas.bench.standalone.completions import Completion, CompletionBody
from plas.engine.clock import ModelClock
from plas.engine.simulated.context_store import ContextStore
from plas.engine.simulated.prefix_cache import Node, Owner
from plas.gateway.http.exchange import Exchange
from plas.gateway.sampling import JsonObject, SimulatedToolCall, Simulation
from plas.protocol.cost_model import ENGINE_PRESETS, HOST_TIER_PRESETS
from plas.protocol.engines import Dispatch, EngineSpec, Finished
from plas.protocol.segments import BYTES_PER_TOKEN
from plas.runtime.garbage_collection import configure_garbage_collector, retain_free_heap
from scripts.target_fleet.tracing import Tracer, hook_event_loop

PRESET = "shared-cache-ssd"
TOOL_NAME = "sh"
"""With the arguments `{}`, a call of this tool is one token."""
DIRECTIVE_MARKER = "replay:"


class Directive(NamedTuple):
    output_tokens: int
    calls_tool: int
    stored_tokens: int
    """The store has this many first tokens of the prompt."""
    is_in_flash: int

    def format_text(self) -> str:
        return f"{DIRECTIVE_MARKER}{','.join(f'{value:d}' for value in self)} "

    @classmethod
    def parse_text(cls, text: object) -> Self | None:
        if not isinstance(text, str) or not text.startswith(DIRECTIVE_MARKER):
            return None
        return cls(*map(int, text[len(DIRECTIVE_MARKER) : text.index(" ")].split(",")))


class DirectedStore(ContextStore):
    def __init__(self) -> None:
        super().__init__(HOST_TIER_PRESETS[PRESET])
        self.directives: dict[bytes, Directive] = {}
        """By the prompt of each open request."""

    def store_context(self, device_node: Node, owner: Owner, now: float) -> None:
        pass

    def list_loads(self, prompt: bytes, position: int) -> list[tuple[int, float]]:
        directive = self.directives.get(prompt)
        if directive is None or (token_count := directive.stored_tokens - position) <= 0:
            return []
        if directive.is_in_flash:
            return [(directive.stored_tokens, self.tier.compute_flash_load_s(token_count))]
        return [(directive.stored_tokens, self.tier.compute_load_s(token_count, is_remote=True))]


class TokenCompletion(Completion):
    """Sends one event per token, as vLLM does, and adds the server's own times to the usage."""

    def __init__(self, exchange: Exchange, body: CompletionBody, dispatch: Dispatch) -> None:
        super().__init__(exchange, body, dispatch)
        self._received_at = self._first_token_at = time.monotonic()
        prompt_tokens = dispatch.prompt_tokens
        choice = {"index": 0, "delta": {"content": "%s"}, "logprobs": None, "finish_reason": None}
        usage = {"prompt_tokens": prompt_tokens, "total_tokens": "%d", "completion_tokens": "%d"}
        event = self._render_event({"choices": [choice], "usage": usage})
        self._token_event = event.replace(b'"%d"', b"%d")

    def send_text(self) -> None:
        if not self.sent_length:
            self._first_token_at = time.monotonic()
            super().send_text()
            return
        text, events = self.unsent_text.encode(), []
        count, prompt_tokens = self.sent_length // BYTES_PER_TOKEN, self.dispatch.prompt_tokens
        for start in range(0, len(text), BYTES_PER_TOKEN):
            count += 1
            token = text[start : start + BYTES_PER_TOKEN]
            events.append(self._token_event % (token, prompt_tokens + count, count))
        self.sent_length, self.unsent_text = self.sent_length + len(text), ""
        self._exchange.write(b"".join(events))

    def _build_details(self, result: Finished) -> JsonObject:
        now = time.monotonic()
        first_token_at = self._first_token_at if self.sent_length else now
        return super()._build_details(result) | {
            "arrival_unix_us": round(1e6 * (time.time() - now + self._received_at)),
            "first_token_us": round(1e6 * (first_token_at - self._received_at)),
            "last_token_us": round(1e6 * (now - self._received_at)),
        }


class DirectedServer(StandaloneEngine):
    completion_type = TokenCompletion

    def __init__(self, spec: EngineSpec, clock: ModelClock) -> None:
        self._store = DirectedStore()
        super().__init__(spec, clock, self._store)

    def _build_dispatch(self, body: CompletionBody) -> Dispatch:
        if (directive := Directive.parse_text(body.messages[-1].content)) is None:
            return super()._build_dispatch(body)  # A test request of the engine host.
        tool_calls = [SimulatedToolCall(TOOL_NAME)] * directive.calls_tool
        body.simulation = Simulation(directive.output_tokens, tool_calls)
        dispatch = super()._build_dispatch(body)
        self._store.directives[dispatch.prompt] = directive
        return dispatch

    def _deliver_result(self, completion: Completion, report: Finished) -> None:
        self._store.directives.pop(completion.dispatch.prompt, None)
        super()._deliver_result(completion, report)


async def run_servers(first_port: int, speed: float, models: list[str]) -> None:
    clock, servers = ModelClock(1.0), []
    cache_tokens, tier = ENGINE_PRESETS[PRESET], HOST_TIER_PRESETS[PRESET]
    for index, model in enumerate(models):
        spec = EngineSpec(index, str(index), cache_tokens, speed, host_tier=tier, model=model)
        servers.append(DirectedServer(spec, clock))
        await servers[-1].server.listen(f"127.0.0.1:{first_port + index}")
    configure_garbage_collector()
    retain_free_heap()
    await send_streams([*servers])


if __name__ == "__main__":
    hook_event_loop(tracer := Tracer(Path(sys.argv[1])))
    tracer.has_load.set()
    uvloop.run(run_servers(int(sys.argv[2]), float(sys.argv[3]), sys.argv[4:]))
