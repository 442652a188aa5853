"""The prompts of a host's recent attempts, which later dispatches of their programs extend."""

from collections import OrderedDict
from typing import Any

import msgspec

from plas.protocol.engines import Dispatch

ENTRY_OVERHEAD_BYTES = 1024
"""Of a program, and of each of its prompts."""


class _ProgramPrompts(msgspec.Struct, gc=False):
    owner: object
    by_attempt_id: dict[int, Any] = {}
    size_bytes: int = ENTRY_OVERHEAD_BYTES


class PromptCache:
    """Evicts whole programs. Only the engines know the type of a prompt.

    An `owner` stands for a shard, which alone knows when a program is deleted or has expired. So
    a prompt is kept only between `open_program` and either `discard_program` or `discard_owner`.
    """

    def __init__(self, max_bytes: int) -> None:
        self.max_bytes = max_bytes
        self.cached_bytes = 0
        self._programs: OrderedDict[tuple[str, str], _ProgramPrompts] = OrderedDict()
        """By tenant and program ID. The least recently used is first."""

    def open_program(self, owner: object, dispatch: Dispatch) -> None:
        key = dispatch.tenant, dispatch.program_id
        if (program := self._programs.get(key)) is not None and program.owner is owner:
            self._programs.move_to_end(key)
        else:
            self.discard_program(*key)
            self._programs[key] = _ProgramPrompts(owner)
            self._add_bytes(ENTRY_OVERHEAD_BYTES)

    def mark_used(self, dispatch: Dispatch) -> None:
        if self._programs and (key := (dispatch.tenant, dispatch.program_id)) in self._programs:
            self._programs.move_to_end(key)

    def find_base(self, dispatch: Dispatch) -> Any | None:
        program = self._programs.get((dispatch.tenant, dispatch.program_id))
        return program and program.by_attempt_id.get(dispatch.base_attempt_id)

    def add_prompt(self, dispatch: Dispatch, prompt: object, new_bytes: int) -> None:
        """`new_bytes` is the size of what `prompt` does not share with its base."""
        if (program := self._programs.get((dispatch.tenant, dispatch.program_id))) is not None:
            program.by_attempt_id[dispatch.attempt_id] = prompt
            program.size_bytes += ENTRY_OVERHEAD_BYTES + new_bytes
            self._add_bytes(ENTRY_OVERHEAD_BYTES + new_bytes)

    def discard_program(self, tenant: str, program_id: str) -> None:
        if (program := self._programs.pop((tenant, program_id), None)) is not None:
            self.cached_bytes -= program.size_bytes

    def discard_owner(self, owner: object) -> None:
        for key in [key for key, program in self._programs.items() if program.owner is owner]:
            self.discard_program(*key)

    def _add_bytes(self, size_bytes: int) -> None:
        self.cached_bytes += size_bytes
        while self.cached_bytes > self.max_bytes:
            self.discard_program(*next(iter(self._programs)))
