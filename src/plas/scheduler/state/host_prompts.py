"""Sends an engine host only those parts of a prompt that it has not received before.

A host keeps the prompts of a shard's programs until `DropPrompts`, the end of the generation or an
eviction. A dispatch carries at most one page, and the host requests whatever else it lacks.
See journal/prompt-path.md and journal/prompt-pages.md.
"""

from collections import OrderedDict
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
DROP_DELAY_S = 30.0
"""Wall seconds for which hosts keep the erased text of a program that has open attempts."""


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
        self._drop_times: OrderedDict[Program, float] = OrderedDict()
        self._clock_s = 0.0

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

    def discard_erased_text(self, program: Program) -> None:
        """Open attempts keep their prompts, so each drop can cost their host another copy.

        Erasures therefore share one. No prompt of a later call extends that of an erased one.
        """
        if program.attempts:
            self._cache.discard_program(program)
            self._drop_times.setdefault(program, self._clock_s + DROP_DELAY_S)
        else:
            self.discard_program(program)

    def tick(self, elapsed_wall_s: float) -> None:
        self._clock_s += elapsed_wall_s
        while self._drop_times and next(iter(self._drop_times.values())) <= self._clock_s:
            self._drop_from_hosts(next(iter(self._drop_times)))

    def discard_program(self, program: Program) -> None:
        """Remove the program's text from this shard and from the hosts."""
        self._cache.discard_program(program)
        self._drop_from_hosts(program)

    def _drop_from_hosts(self, program: Program) -> None:
        self._drop_times.pop(program, None)
        for link in self._sent.pop(program.key, ()):
            self._hosts.add_command(link, DropPrompts(program.tenant, program.program_id))


def _set_parts(dispatch: Dispatch, page: Prompt | None) -> None:
    if page is not None:
        dispatch.prompt_parts = encode_record(page.parts)
