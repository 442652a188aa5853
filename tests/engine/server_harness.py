"""Drives the adapter's core without I/O."""

import json
from typing import Any

import msgspec

from plas.engine.adapter.chunks import Choice, Chunk, Delta, Usage
from plas.engine.adapter.conversation import assemble_conversation
from plas.engine.adapter.engine import ServerEngine
from plas.engine.adapter.requests import Request, encode_request
from plas.engine.adapter.server_info import ServerInfo
from plas.protocol.calls import PromptPart
from plas.protocol.engines import Dispatch, EngineSpec, Finished
from plas.protocol.sampling import Sampling
from plas.protocol.segments import count_tokens, pack_segment
from plas.protocol.settings import Limits, PolicySettings

THRESHOLD_S = 120.0
CONTEXT_TOKENS = 100_000
PROMPT_TOKENS = 10
LARGE_CEILING_US = 10**10
PROMPT_PARTS = [PromptPart(b'[{"role":"user","content":"hello"}]', None)]


def build_dispatch(attempt_id: int, **fields: Any) -> Dispatch:
    prompt = fields.pop("prompt", pack_segment(attempt_id, PROMPT_TOKENS))
    dispatch = Dispatch(
        engine=0,
        attempt_id=attempt_id,
        tenant="t",
        program_id=f"p{attempt_id}",
        call_id="c",
        attempt=1,
        prompt=prompt,
        prompt_tokens=count_tokens(prompt),
        sampling=Sampling(1000),
        attained_service_us=0,
        ceiling_us=LARGE_CEILING_US,
        waited_s=0.0,
        is_streaming=True,
        stream_routes=((1, attempt_id),) if fields.get("is_streaming", True) else (),
    )
    return msgspec.structs.replace(dispatch, **fields)


class Harness:
    """A `Server` that records its requests."""

    def __init__(self, kind: Any = "vllm", max_num_seqs: int | None = 1, **fields: Any) -> None:
        self.info = ServerInfo(
            kind=kind, model="m", context_tokens=CONTEXT_TOKENS, max_num_seqs=max_num_seqs, **fields
        )
        self.engine = ServerEngine(
            EngineSpec(0, "engine", CONTEXT_TOKENS),
            self.info,
            self,
            settings=PolicySettings(promotion_threshold_s=THRESHOLD_S),
            limits=Limits(),
        )
        self.open_requests: dict[int, dict[str, Any]] = {}
        self.now = 0.0
        self.prompt_parts = PROMPT_PARTS
        self.reported_prompt_tokens = PROMPT_TOKENS
        self._loading: dict[int, Dispatch] = {}
        self._token_counts: dict[int, int] = {}

    def load_conversation(self, dispatch: Dispatch) -> None:
        self._loading[dispatch.attempt_id] = dispatch

    def send_request(self, dispatch: Dispatch, request: Request) -> None:
        body = encode_request(request, self.info, None)
        self.open_requests[dispatch.attempt_id] = json.loads(body)
        self._token_counts[dispatch.attempt_id] = 0

    def cancel_operation(self, attempt_id: int) -> None:
        self.open_requests.pop(attempt_id, None)
        self._loading.pop(attempt_id, None)

    def dispatch_call(self, attempt_id: int, service_us: int = 0, **fields: Any) -> None:
        fields = {"engine": self.engine.spec.engine, "attained_service_us": service_us, **fields}
        self.engine.handle_command(build_dispatch(attempt_id, **fields), self.now)
        attempt_id, dispatch = self._loading.popitem()
        conversation = assemble_conversation(self.prompt_parts, dispatch.sampling.options)
        self.engine.accept_conversation(attempt_id, conversation, self.now)

    def advance_time(self, duration_s: float) -> None:
        self.now += duration_s
        while self.engine.next_event_at <= self.now:
            self.engine.advance(self.engine.next_event_at)

    def send_delta(self, attempt_id: int, delta: Delta, token_count: int | None = 1) -> None:
        """With a `token_count` of None, the chunk has no running usage."""
        self._token_counts[attempt_id] += token_count or 1
        usage = (
            Usage(self.reported_prompt_tokens, self._token_counts[attempt_id])
            if token_count
            else None
        )
        self.engine.accept_chunk(attempt_id, Chunk([Choice(delta)], usage), self.now)

    def generate_tokens(self, attempt_id: int, token_count: int) -> None:
        self.send_delta(attempt_id, Delta("x" * token_count), token_count)

    def complete_request(self, attempt_id: int, usage: Usage | None = None) -> Finished:
        self.engine.accept_chunk(attempt_id, Chunk([Choice(Delta(), "stop")], usage), self.now)
        del self.open_requests[attempt_id]
        self.engine.complete_request(attempt_id, self.now)
        return self.get_result(attempt_id)

    def get_result(self, attempt_id: int) -> Finished:
        (result,) = (item for item in self.list_reports(Finished) if item.attempt_id == attempt_id)
        return result

    def list_reports(self, report_type: type) -> list[Any]:
        return [report for report in self.engine.reports if isinstance(report, report_type)]
