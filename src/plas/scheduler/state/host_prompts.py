"""Sends an engine host only those parts of a prompt that it has not received before.

A host keeps the prompts of a shard's programs until `DropPrompts`, the end of the generation or an
eviction. A dispatch carries at most one page, and the host requests whatever else it lacks.
See journal/prompt-path.md and journal/prompt-pages.md.
"""

from functools import partial

import msgspec

from plas.protocol.calls import Prompt, compute_prompt_id
from plas.protocol.engines import Dispatch, DropPrompts
from plas.scheduler.state.commits import CommitQueue, encode_record
from plas.scheduler.state.entities import OpenCall, Program
from plas.scheduler.state.hosts import HostLink, HostLinks
from plas.scheduler.state.prompt_cache import PromptCache
from plas.scheduler.state.prompt_read import MAX_PAGE_PARTS, plan_page, plan_page_reads
from plas.scheduler.state.volatile_prompts import VolatilePrompts

NO_ATTEMPT_ID = -1
"""As a `base_attempt_id`, this makes a host of release 0.5.0 request the whole prompt."""


class _SentPrompts(msgspec.Struct, gc=False):
    generation: int
    attempt_ids: dict[int, int] = {}
    """By the ID of each prompt that the host has or will request, the attempt that it was for."""


class HostPrompts:
    def __init__(
        self,
        commits: CommitQueue,
        hosts: HostLinks,
        cache: PromptCache,
        volatile_prompts: VolatilePrompts,
    ) -> None:
        self._commits = commits
        self._hosts = hosts
        self._cache = cache
        self._volatile_prompts = volatile_prompts
        self._sent: dict[str, dict[HostLink, _SentPrompts]] = {}
        """By the key of a live program."""

    def attach_prompt(self, call: OpenCall, link: HostLink, dispatch: Dispatch) -> None:
        """Attach the last page if the commit of `dispatch` has capacity, which saves a request."""
        program, record = call.program, call.record
        by_link = self._sent.setdefault(program.key, {})
        if (sent := by_link.get(link)) is None or sent.generation != link.generation:
            sent = by_link[link] = _SentPrompts(link.generation)
        attempt_ids, entries = sent.attempt_ids, self._cache.get_entries(program)
        has_capacity = self._commits.reserve_attachment(0)
        max_part_count = MAX_PAGE_PARTS if has_capacity else 1
        page = plan_page(program, record, False, attempt_ids, entries, max_part_count)
        dispatch.call_index, is_cached = record.index, page.is_cached()
        if record.is_volatile and not is_cached:
            self._volatile_prompts.request_prompt(call)
        else:
            if page.base_id:
                dispatch.base_id, dispatch.base_call_id = page.base_id, page.base_call_id
                dispatch.base_attempt_id = attempt_ids.setdefault(page.base_id, NO_ATTEMPT_ID)
            for part in page.parts:
                for has_output in {False, part.has_output}:
                    prompt_id = compute_prompt_id(part.call.index, has_output)
                    attempt_ids.setdefault(prompt_id, NO_ATTEMPT_ID)
            if self._commits.reserve_attachment(page.size_bytes):
                if is_cached:
                    _set_parts(dispatch, page.build_prompt(0))
                else:
                    reads = plan_page_reads(program, page, 0, partial(_set_parts, dispatch))
                    self._commits.reads.gather_values(program.tenant, program.program_id, *reads)
        attempt_ids[compute_prompt_id(record.index, False)] = dispatch.attempt_id

    def discard_program(self, program: Program) -> None:
        """Remove the program's text from this shard and from the hosts."""
        self._cache.discard_program(program)
        for link in self._sent.pop(program.key, ()):
            self._hosts.add_command(link, DropPrompts(program.tenant, program.program_id))


def _set_parts(dispatch: Dispatch, page: Prompt | None) -> None:
    if page is not None:
        dispatch.prompt_parts = encode_record(page.parts)
