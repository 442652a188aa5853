"""Assembles the prompt of a dispatch from the host's cache and from pages of its shard.

The attempts of one program take turns, so the branches of a fan-out find the prefix that the first
one has loaded. See journal/prompt-pages.md.
"""

import msgspec

from plas.engine.adapter.conversation import AssembledPrompt, extend_prompt
from plas.engine.host.prompt_cache import (
    ENTRY_OVERHEAD_BYTES,
    PromptKey,
    get_base_id,
    get_prompt_id,
)
from plas.engine.host.server import EngineHost
from plas.engine.host.shared_load import SharedLoad
from plas.protocol.calls import GetPrompt, Prompt, PromptPart, compute_prompt_id
from plas.protocol.chat import measure_content
from plas.protocol.engines import Dispatch

PART_COST_BYTES = 8192
"""Decoding a small part takes about as long as this much text."""
REQUEST_COST_BYTES = 16 << 10
"""Likewise for the fixed costs of preparing a request, and for those of sending it."""

_decode_parts = msgspec.msgpack.Decoder(list[PromptPart]).decode


class PromptLoader:
    """Loads the prompt of one dispatch."""

    def __init__(self, host: EngineHost, dispatch: Dispatch, is_vllm: bool) -> None:
        self._host = host
        self._dispatch = dispatch
        self._is_vllm = is_vllm
        self._program = host.prompts.get_program(dispatch)
        """A later program with the same ID has another one."""

    async def load_prompt(self) -> AssembledPrompt:
        """Raises `InvalidPromptError`."""
        load = self._host.prompt_loads.setdefault(self._program, SharedLoad())
        pages = [await self._receive_last_page()]  # It can wait for a gateway, so it has no lock.
        async with load.lock:
            prompt = await self._fetch_earlier_pages(load, pages)
            prompt_id = pages[-1].base_id
            while pages:
                parts = pages.pop().parts
                cost_bytes = sum(map(_estimate_cost, parts), REQUEST_COST_BYTES)
                await self._host.prompt_budget.reserve(cost_bytes)
                prompt_id, prompt = self._add_parts(load, prompt_id, prompt, parts)
            return prompt

    async def _receive_last_page(self) -> Prompt:
        dispatch, base_id = self._dispatch, get_base_id(self._dispatch)
        # The host keeps the dispatch until it is acknowledged.
        encoded_parts, dispatch.prompt_parts = dispatch.prompt_parts, b""
        if not encoded_parts:
            return await self._fetch_page(dispatch.call_id, False, (base_id,))
        parts = _decode_parts(encoded_parts)
        return Prompt(0, parts, base_id=base_id, base_call_id=dispatch.base_call_id)

    async def _fetch_earlier_pages(self, load: SharedLoad, pages: list[Prompt]) -> AssembledPrompt:
        """Append to `pages` until the host has the prefix of the last one, and return that."""
        call_index = self._dispatch.call_index
        while base_id := pages[-1].base_id:
            if (base := self._find_prompt(load, (base_id, self._is_vllm))) is not None:
                self._host.prompts.mark_key_used(self._program, (base_id, self._is_vllm))
                return base
            keys = self._program.values | load.prompts
            known_ids = tuple(key[0] for key in keys if key[1] == self._is_vllm)
            page = await self._fetch_page(pages[-1].base_call_id, bool(base_id % 2), known_ids)
            if not call_index or page.parts[-1].call_index in (0, call_index):
                pages.clear()  # A gateway, or a shard of release 0.5.0, has sent the whole prompt.
            pages.append(page)
        return AssembledPrompt(self._is_vllm)

    def _find_prompt(self, load: SharedLoad, key: PromptKey) -> AssembledPrompt | None:
        if key in self._program.values:
            load.prompts[key] = self._program.values[key]
        return load.prompts.get(key)

    async def _fetch_page(
        self, call_id: str, has_output: bool, known_ids: tuple[int, ...]
    ) -> Prompt:
        dispatch = self._dispatch
        request = GetPrompt(0, 0, dispatch.tenant, dispatch.program_id, dispatch.call_id)
        if dispatch.call_index:
            request.page_call_id, request.page_has_output = call_id, has_output
            request.known_ids = known_ids
        return await self._host.fetch_prompt(dispatch, request)

    def _add_parts(
        self, load: SharedLoad, base_id: int, base: AssembledPrompt, parts: list[PromptPart]
    ) -> tuple[int, AssembledPrompt]:
        """Cache each prefix that a later call can extend, and return the longest with its ID."""
        program, steps = self._program, [(get_prompt_id(self._dispatch), parts)]
        if self._dispatch.call_index and all(part.call_index for part in parts):
            steps = [step for part in parts for step in _split_part(part)]
        for prompt_id, new_parts in steps:
            if prompt_id == base_id:
                continue
            key, base_key = (prompt_id, self._is_vllm), (base_id, self._is_vllm)
            if (prompt := self._find_prompt(load, key)) is None:
                prompt = load.prompts[key] = extend_prompt(base, new_parts)
                # After an eviction of its base, it would keep that text without counting it.
                if not base_id or base_key in program.values:
                    size_bytes = ENTRY_OVERHEAD_BYTES + prompt.new_bytes
                    self._host.prompts.add_value(program, key, prompt, base_key, size_bytes)
            base_id, base = prompt_id, prompt
        return base_id, base


def _split_part(part: PromptPart) -> list[tuple[int, list[PromptPart]]]:
    steps = [(compute_prompt_id(part.call_index, False), [PromptPart(part.content, None)])]
    if part.output is not None:
        steps.append((compute_prompt_id(part.call_index, True), [PromptPart(b"[]", part.output)]))
    return steps


def _estimate_cost(part: PromptPart) -> int:
    output_bytes = len(part.output.text) + len(part.output.reasoning) if part.output else 0
    return PART_COST_BYTES + measure_content(part.content) + output_bytes
