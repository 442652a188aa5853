"""Carries one program from its source shard to its target shard. It performs no I/O itself."""

from collections.abc import Awaitable, Callable, Sequence

from msgspec.structs import replace

from plas.protocol.calls import AnyReply
from plas.protocol.moves import (
    ExportProgram,
    ImportProgram,
    Move,
    MoveOutcome,
    ProgramPage,
    PurgeProgram,
    ResizeRequest,
)
from plas.protocol.slots import ShardAddress

Fetch = Callable[[int, ResizeRequest], Awaitable[AnyReply]]
"""Takes a cell and a request, and returns a shard's reply."""


async def move_program(
    fetch: Fetch, move: Move, defers_calls: bool = False, later_sources: Sequence[ShardAddress] = ()
) -> MoveOutcome:
    """Copy the program page by page.

    `later_sources` precede `move.source` among the slot's holders. They can have a later copy of
    the program that `move.alias` names.
    """
    (source_cell, source_shard), (target_cell, target_shard) = move.source, move.target
    outcome, is_stored = MoveOutcome(0, "incomplete"), False
    while outcome.status in ("incomplete", "other_program", "aliased", "retried"):
        if outcome.status in ("aliased", "retried"):
            is_aliased, first_key = outcome.status == "aliased", outcome.key
            move = replace(move, alias=b"") if is_aliased else replace(move, retry_key=b"")
            first_move = replace(move, key=first_key, call_keys=(), alias=b"")
            for source in (*later_sources, move.source):
                outcome = await move_program(fetch, replace(first_move, source=source))
                if outcome.status != "done":
                    return replace(outcome, key=first_key)
            outcome = MoveOutcome(0, "incomplete")
        elif outcome.key:
            move = replace(move, key=outcome.key, call_keys=(), alias=b"")
        export = ExportProgram(0, source_shard, move, outcome.offset, defers_calls)
        reply = await fetch(source_cell, export)
        is_stored = isinstance(reply, ProgramPage) and reply.status != "absent"
        if isinstance(reply, ProgramPage):
            reply = await fetch(target_cell, ImportProgram(0, target_shard, move, reply))
        assert isinstance(reply, MoveOutcome)
        outcome = reply
    if move.purges_source and is_stored and outcome.status == "done":
        return await _purge_source(fetch, move, outcome.commit_number)
    return outcome


async def _purge_source(fetch: Fetch, move: Move, import_number: int) -> MoveOutcome:
    """Delete the source's copy, and tell the target that none is left."""
    (source_cell, source_shard), (target_cell, target_shard) = move.source, move.target
    reply = await fetch(source_cell, PurgeProgram(0, source_shard, move, import_number))
    if isinstance(reply, MoveOutcome) and reply.status == "done":
        page = ProgramPage(0, 0, "absent")
        reply = await fetch(target_cell, ImportProgram(0, target_shard, move, page))
    assert isinstance(reply, MoveOutcome)
    return reply
