"""The prompts of a host's recent attempts, which later dispatches of their programs extend."""

from typing import Any

from plas.protocol.calls import compute_prompt_id
from plas.protocol.engines import Dispatch
from plas.runtime.tree_cache import Group, TreeCache

ENTRY_OVERHEAD_BYTES = 640

PromptKey = tuple[int, bool]
"""The result of `get_prompt_id` or a `Prompt.base_id`, and whether the encoding is vLLM's."""
ProgramPrompts = Group[PromptKey, Any]


def get_prompt_id(dispatch: Dispatch) -> int:
    """A shard of release 0.5.0 names a prompt only by its attempt, which gives a negative ID."""
    index = dispatch.call_index
    return compute_prompt_id(index, False) if index else ~dispatch.attempt_id


def get_base_id(dispatch: Dispatch) -> int:
    if dispatch.call_index or not dispatch.base_attempt_id:
        return dispatch.base_id
    return ~dispatch.base_attempt_id


class PromptCache(TreeCache[PromptKey, Any]):
    """Only the engines know the type of a prompt.

    An `owner` stands for a shard, which alone knows when a program is deleted or has expired. So
    a prompt is kept only between `open_program` and either `discard_program` or `discard_owner`.
    """

    def __init__(self, max_bytes: int) -> None:
        super().__init__(max_bytes)
        self._programs: dict[tuple[str, str], tuple[object, ProgramPrompts]] = {}
        """By tenant and program ID, with its owner."""

    def open_program(self, owner: object, dispatch: Dispatch) -> None:
        key = dispatch.tenant, dispatch.program_id
        if (entry := self._programs.get(key)) is None or entry[0] is not owner:
            self.discard_program(*key)
            self._programs[key] = owner, Group()

    def get_program(self, dispatch: Dispatch) -> ProgramPrompts:
        """A prompt ID is unique only within the result, which stays empty once it is discarded."""
        entry = self._programs.get((dispatch.tenant, dispatch.program_id))
        return Group(is_discarded=True) if entry is None else entry[1]

    def mark_used(self, dispatch: Dispatch) -> None:
        if self._programs and (entry := self._programs.get((dispatch.tenant, dispatch.program_id))):
            for is_vllm in (False, True):
                self.mark_key_used(entry[1], (get_prompt_id(dispatch), is_vllm))

    def discard_program(self, tenant: str, program_id: str) -> None:
        if (entry := self._programs.pop((tenant, program_id), None)) is not None:
            self.discard_group(entry[1])

    def discard_owner(self, owner: object) -> None:
        for key in [key for key, entry in self._programs.items() if entry[0] is owner]:
            self.discard_program(*key)
