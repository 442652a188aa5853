"""Keeps the IDs of different traces apart, because each file chooses its own."""

from collections import Counter, defaultdict
from itertools import count

import msgspec
from xxhash import xxh3_128_digest

from plas.bench.traces.arrivals import Conversation, copy_program, replace_prefix_parts
from plas.bench.traces.limits import Adjustment
from plas.bench.workload import PrefixPart, WorkloadProgram


class IdentifierRegistry:
    def __init__(self, counts: Counter[Adjustment]) -> None:
        self._counts = counts
        self._file_digests: dict[str, list[bytes]] = defaultdict(list)
        self._arrivals_s: dict[bytes, set[float | None]] = defaultdict(set)
        """By the digest of a program's other fields. None is a time that the import draws."""
        self._program_keys: set[tuple[str, str]] = set()
        self._part_tokens: dict[str, int] = {}

    def add_file(self, name: str, content: bytes) -> str:
        """Return a name that no file with other content has."""
        digests, digest = self._file_digests[name], xxh3_128_digest(content)
        if digest not in digests:
            digests.append(digest)
        return f"{name}~{index + 1}" if (index := digests.index(digest)) else name

    def add_conversation(self, conversation: Conversation) -> bool:
        """Rename what conflicts with an earlier conversation. Return false for a repeated one."""
        is_absolute = conversation.has_absolute_times
        if not sum(self._add_program(program, is_absolute) for program in conversation.programs):
            self._counts[Adjustment.REPEATED_TRACE] += 1
            return False
        programs, suffixes = conversation.programs, (f"~{number}" for number in count(2))
        while not self._program_keys.isdisjoint(
            keys := {(p.tenant, p.program_id) for p in programs}
        ):
            suffix = next(suffixes)
            programs = [copy_program(program, suffix) for program in conversation.programs]
        self._counts[Adjustment.RENAMED_TRACE] += programs is not conversation.programs
        self._program_keys |= keys
        conversation.programs = [replace_prefix_parts(item, self._add_part) for item in programs]
        return True

    def _add_program(self, program: WorkloadProgram, is_absolute: bool) -> bool:
        """Return whether `program` is new. An earlier import's output repeats its input."""
        fields = (program.tenant, program.program_id, program.prefix, program.calls)
        arrivals_s = self._arrivals_s[xxh3_128_digest(msgspec.msgpack.encode(fields))]
        arrival_s = program.arrival_s if is_absolute else None
        is_new = arrivals_s.isdisjoint([arrival_s, None]) if is_absolute else not arrivals_s
        arrivals_s.add(arrival_s)
        return is_new

    def _add_part(self, part: PrefixPart) -> PrefixPart:
        if self._part_tokens.setdefault(part.id, part.tokens) == part.tokens:
            return part
        renamed = PrefixPart(f"{part.id}~{part.tokens}", part.tokens)
        self._counts[Adjustment.RENAMED_PREFIX] += renamed.id not in self._part_tokens
        return self._add_part(renamed)
