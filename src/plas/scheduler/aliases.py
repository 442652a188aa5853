"""Finds the inferred program that a stock client's request continues.

An alias is a session's key, or a reply of the program together with the message before it. The
index is soft state: a missing alias only starts a new program.
"""

from collections import OrderedDict

import msgspec

from plas.protocol.segments import SEGMENT_BYTES
from plas.scheduler.state import Program

MAX_ALIAS_COUNT = 50_000


class AliasTarget(msgspec.Struct, gc=False):
    program_key: str
    last_engine: str
    """The engine that probably caches the context, which a successor of the program inherits."""


class Aliases:
    def __init__(self) -> None:
        self._targets: OrderedDict[tuple[str, bytes], list[AliasTarget]] = OrderedDict()
        """By tenant and alias. The least recently registered alias is first."""
        self._target_count = 0

    def register_session(self, program: Program) -> None:
        """Make `program` the only target of its `session_alias`."""
        self.consume(program.tenant, program.session_alias)
        self._register(program, program.session_alias)

    def register_reply(self, program: Program, prompt: bytes, output_segment: bytes) -> None:
        """Register an inferred program after a call with the segments `prompt` has completed."""
        if program.session_alias:
            self.register_session(program)
        else:
            self._register(program, prompt[-SEGMENT_BYTES:] + output_segment)

    def find(self, tenant: str, alias: bytes) -> AliasTarget | None:
        """Return the most recently registered target of `alias`, if any."""
        targets = self._targets.get((tenant, alias))
        return targets[-1] if targets else None

    def consume(self, tenant: str, alias: bytes) -> None:
        """Remove the target that `find` returns, so that each reply is continued only once."""
        if targets := self._targets.get((tenant, alias)):
            targets.pop()
            self._target_count -= 1
            if not targets:
                del self._targets[tenant, alias]

    def _register(self, program: Program, alias: bytes) -> None:
        key = (program.tenant, alias)
        self._targets.setdefault(key, []).append(AliasTarget(program.key, program.last_engine))
        self._targets.move_to_end(key)
        self._target_count += 1
        if self._target_count > MAX_ALIAS_COUNT:
            self.consume(*next(iter(self._targets)))
