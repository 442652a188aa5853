"""What an engine host requires of an engine, simulated or real."""

from typing import Protocol, runtime_checkable

from plas.protocol.engines import (
    CountPrompt,
    EngineCommand,
    EngineReport,
    EngineSpec,
    Progress,
    Work,
)


class Engine(Protocol):
    """Times are model seconds on the host's clock, and never decrease.

    Commands for an attempt that the engine does not hold are ignored. Every dispatched attempt
    ends with exactly one `Finished`, after which the engine forgets it.
    """

    spec: EngineSpec
    reports: list[EngineReport]
    """The engine appends to this list, and its driver empties it."""

    @property
    def next_event_at(self) -> float:
        """When `advance` is next due; infinite while there is nothing to do."""

    def handle_command(self, command: EngineCommand, now: float) -> None: ...

    def advance(self, now: float) -> None:
        """Run the steps that end by `now`."""

    def report_progress(self, now: float, min_interval_s: float, streaming_only: bool) -> None:
        """Append a `Progress` for attempts with new output and no report in `min_interval_s`."""

    def snapshot_attempts(self, now: float) -> list[Progress]:
        """Describe every unfinished attempt with its whole text, repeating open grant requests."""

    def get_work(self, now: float) -> list[Work]:
        """Return the totals of unfinished attempts that have been served, for the ledger."""

    def suspend(self, now: float) -> None:
        """Stop all work and keep all state. Commands are still accepted."""

    def resume(self, now: float) -> None: ...


class ShareableEngine(Engine, Protocol):
    """An engine that can run the attempts of several shards, whose leases end at other times."""

    def set_suspended_attempts(self, attempt_ids: set[int], now: float) -> None:
        """Suspend only these attempts, and release the others. `resume` does not release them."""


@runtime_checkable
class PromptCounter(Protocol):
    """An engine that has its own tokenizer, as each one with `EngineSpec.is_server` does."""

    def count_prompt(self, command: CountPrompt) -> None:
        """Report `PromptCounted` later."""


class SuspectableEngine(Engine, Protocol):
    is_suspected: bool
    """It continues its attempts, but no shard may count it or give it further ones."""
