"""Sends an engine host only those parts of a prompt that it has not received before.

A host keeps the prompts of a shard's attempts until `DropPrompts`, the end of the generation or an
eviction. The shard does not learn of an eviction, after which the host sends `GetPrompt`.
See journal/prompt-path.md.
"""

from functools import partial

import msgspec

from plas.protocol.calls import PromptPart
from plas.protocol.engines import Dispatch, DropPrompts
from plas.scheduler.state.commits import CommitQueue, encode_record
from plas.scheduler.state.entities import OpenCall, Program
from plas.scheduler.state.history import iterate_ancestors
from plas.scheduler.state.hosts import HostLink, HostLinks
from plas.scheduler.state.prompt_cache import PromptCache, measure_parts
from plas.scheduler.state.prompt_read import plan_prompt_reads
from plas.scheduler.state.volatile_prompts import VolatilePrompts


class _SentPrompts(msgspec.Struct, gc=False):
    generation: int
    attempt_ids: dict[str, int] = {}
    """By call ID, the attempt under which the host keeps the call's prompt."""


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
        """Attach the text if the commit of `dispatch` has it, which saves a `GetPrompt`."""
        program, record = call.program, call.record
        by_link = self._sent.setdefault(program.key, {})
        if (sent := by_link.get(link)) is None or sent.generation != link.generation:
            sent = by_link[link] = _SentPrompts(link.generation)
        attempt_ids = sent.attempt_ids
        if (cached := self._cache.find_parts(call, attempt_ids)) is not None:
            base_id, parts = cached
            if self._commits.reserve_attachment(measure_parts(parts)):
                _set_parts(dispatch, attempt_ids.get(base_id or "", 0), parts)
        elif record.is_volatile:
            self._volatile_prompts.request_prompt(call)
        else:
            ancestor_ids = (ancestor.call_id for ancestor, _ in iterate_ancestors(program, record))
            base_id = next(filter(attempt_ids.__contains__, ancestor_ids), None)
            on_parts = partial(_set_parts, dispatch, attempt_ids.get(base_id or "", 0))
            reads, on_values = plan_prompt_reads(program, record, on_parts, base_id)
            self._commits.reads.gather_values(program.tenant, program.program_id, reads, on_values)
        attempt_ids[record.call_id] = dispatch.attempt_id

    def discard_program(self, program: Program) -> None:
        """Remove the program's text from this shard and from the hosts."""
        self._cache.discard_program(program)
        for link in self._sent.pop(program.key, ()):
            self._hosts.add_command(link, DropPrompts(program.tenant, program.program_id))


def _set_parts(dispatch: Dispatch, base_attempt_id: int, parts: list[PromptPart] | None) -> None:
    if parts is not None:
        dispatch.base_attempt_id, dispatch.prompt_parts = base_attempt_id, encode_record(parts)
