"""Measures how long a program has a runnable call and gets no output token from any engine."""

import msgspec

from plas.bench.outcomes import ProgramOutcome
from plas.engine.simulated.prefix_cache import Owner
from plas.engine.simulated.sequence import Sequence


class _RunnableProgram(msgspec.Struct, gc=False):
    outcome: ProgramOutcome
    wait_started_at: float
    """When the program became runnable, or its last call ended."""
    call_count: int = 0
    sequences: dict[str, Sequence] = {}
    """Its open calls that have output, by call ID."""

    def record_wait(self, now: float) -> None:
        wait_s = now - self.wait_started_at
        max_wait_s = self.outcome.max_program_wait_s or 0.0
        for sequence in self.sequences.values():
            if sequence.decode_event or wait_s <= max_wait_s:
                return
            wait_s = min(wait_s, now - sequence.wait_started_at)
        self.outcome.max_program_wait_s = max(max_wait_s, wait_s)


class ProgramWaits:
    """Sets `ProgramOutcome.max_program_wait_s`. It needs all engines' events in time order."""

    def __init__(self) -> None:
        self._programs: dict[Owner, _RunnableProgram] = {}

    def add_call(self, owner: Owner, outcome: ProgramOutcome, now: float) -> None:
        self._programs.setdefault(owner, _RunnableProgram(outcome, now)).call_count += 1

    def remove_call(self, owner: Owner, call_id: str, now: float) -> None:
        """The call has produced its last token, or was rejected."""
        program = self._programs[owner]
        program.sequences.pop(call_id, None)
        program.wait_started_at = now
        program.call_count -= 1
        if not program.call_count:
            del self._programs[owner]

    def end_wait(self, sequence: Sequence, now: float) -> None:
        program = self._programs[sequence.owner]
        program.record_wait(now)
        program.sequences[sequence.dispatch.call_id] = sequence

    def end_run(self, now: float) -> None:
        """Also count the waits that open calls have had, which no result will report."""
        for program in self._programs.values():
            program.record_wait(now)
            for sequence in program.sequences.values():
                wait_s = 0.0 if sequence.decode_event else now - sequence.wait_started_at
                outcome = program.outcome
                outcome.max_wait_s = max(outcome.max_wait_s, sequence.max_wait_s, wait_s)
