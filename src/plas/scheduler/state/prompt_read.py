"""Collects the text of a call's prompt in pages, from the last one backwards.

A page has a bounded cost, and ends where its receiver already has the rest.
See journal/prompt-pages.md.
"""

from collections.abc import Callable, Container, Mapping, Sequence
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from plas.protocol.calls import Prompt, PromptPart, compute_prompt_id
from plas.protocol.chat import measure_content
from plas.scheduler.state.entities import Program
from plas.scheduler.state.history import decode_call, decode_summary, get_text_bytes
from plas.scheduler.state.prompt_cache import CacheEntry
from plas.scheduler.state.records import CallRecord, CallSummary
from plas.store.interface import ReadPrompts, ReadResults

MAX_PAGE_PARTS = 128
MAX_PAGE_TEXT_BYTES = 2 << 20
"""Only a page of one part can be larger."""
PART_OVERHEAD_BYTES = 2048
"""A part counts as this much more than its text, which limits the number of parts in a commit."""
NO_CONTENT = b"[]"

T = TypeVar("T")


class _PlannedPart(msgspec.Struct, gc=False):
    call: CallRecord | CallSummary
    content: bytes | None
    """None if it is not in memory."""
    has_output: bool

    def measure_bytes(self) -> int:
        call, content = self.call, self.content
        size_bytes = get_text_bytes(call) if content is None else measure_content(content)
        if self.has_output and isinstance(call, CallSummary):
            size_bytes += call.result_bytes
        return PART_OVERHEAD_BYTES + size_bytes


class PagePlan(msgspec.Struct, gc=False):
    parts: list[_PlannedPart] = []
    """The oldest is first."""
    size_bytes: int = 0
    base_id: int = 0
    base_call_id: str = ""
    """Those of `Prompt`."""

    def is_cached(self) -> bool:
        return all(part.content is not None and not part.has_output for part in self.parts)

    def build_prompt(
        self, request_id: int, contents: Sequence[bytes] = (), bodies: Sequence[bytes] = ()
    ) -> Prompt:
        """`contents` and `bodies` are what the store has returned for the parts."""
        stored_contents = iter(contents)
        outputs = (replace(decode_call(body), token_data=b"") for body in bodies)
        parts = [
            PromptPart(
                next(stored_contents) if part.content is None else part.content,
                next(outputs) if part.has_output else None,
                part.call.index,
            )
            for part in self.parts
        ]
        return Prompt(request_id, parts, base_id=self.base_id, base_call_id=self.base_call_id)


def plan_page(
    program: Program,
    call: CallRecord | CallSummary,
    has_output: bool,
    known_ids: Container[int],
    entries: Mapping[str, CacheEntry],
    max_part_count: int | None = MAX_PAGE_PARTS,
) -> PagePlan:
    """Plan the page that ends with the prompt of `call`, and with `has_output` its output.

    Without `max_part_count`, the page has no limit. Only release 0.5.0 asks for that.
    """
    page = PagePlan()
    while (prompt_id := compute_prompt_id(call.index, has_output)) not in known_ids:
        is_known = has_output and compute_prompt_id(call.index, False) in known_ids
        entry = CacheEntry(NO_CONTENT, False) if is_known else entries.get(call.call_id)
        part = _PlannedPart(call, entry.content if entry else None, has_output)
        size_bytes = part.measure_bytes()
        if max_part_count and page.parts:
            is_full = page.size_bytes + size_bytes > MAX_PAGE_TEXT_BYTES
            if is_full or len(page.parts) >= max_part_count:
                break
        page.parts.append(part)
        page.size_bytes += size_bytes
        if is_known:
            has_output = False
        elif call.parent is None or (entry and entry.is_whole):
            prompt_id = 0
            break
        else:
            has_output = call.includes_parent_output
            call = decode_summary(program.history[call.parent])
    page.parts.reverse()
    page.base_id, page.base_call_id = prompt_id, call.call_id if prompt_id else ""
    return page


def plan_page_reads(
    program: Program, page: PagePlan, request_id: int, on_prompt: Callable[[Prompt | None], T]
) -> tuple[list[tuple[ReadPrompts | ReadResults, int]], Callable[..., T]]:
    """Return the arguments of `ReadQueue.gather_values` that pass `page` to `on_prompt`.

    `on_prompt` receives None if the program has dropped the text in the meantime.
    """
    read_calls = [part.call for part in page.parts if part.content is None]
    references = [(program.key, call.index, *call.prompt_location) for call in read_calls]
    outputs = [p.call for p in page.parts if p.has_output and isinstance(p.call, CallSummary)]

    def build_prompt(contents: list[bytes], bodies: Sequence[bytes] = ()) -> T:
        is_complete = len(contents) == len(references) and len(bodies) == len(outputs)
        return on_prompt(page.build_prompt(request_id, contents, bodies) if is_complete else None)

    output_bytes = sum(output.result_bytes for output in outputs)
    sized_reads: list[tuple[ReadPrompts | ReadResults, int]] = [
        (ReadPrompts(references), page.size_bytes - output_bytes),
        (ReadResults([output.result_id for output in outputs]), output_bytes),
    ]
    return sized_reads if outputs else sized_reads[:1], build_prompt
