"""Messages that move a program between shards during a resize.

The source serves a program of a reassigned slot only while the program is live there. An export
ends that in one commit, after which the stored copy never changes. The target serves the program
only once it has imported that copy, or has learned that there is none. Any node can therefore
repeat any step at any time.
"""

import math
from typing import Literal

import msgspec

from plas.protocol.base import Message
from plas.protocol.slots import ShardAddress
from plas.protocol.statistics import ProgramRejections


class Move(msgspec.Struct, array_like=True, frozen=True):
    key: str
    resize_id: int
    map_version: int
    """A version of the slot map in which `target` has the program's slot."""
    source: ShardAddress
    target: ShardAddress
    call_keys: tuple[bytes, ...] = ()
    """If the source's call index has one of these keys, that entry's program moves instead."""
    alias: bytes = b""
    """If this names an idle program of the source, that program moves first."""
    retry_key: bytes = b""
    is_retry: bool = False
    """If a `Submit` with these would claim a call of the source, that program moves instead."""
    purges_source: bool = False
    """The source's copy is then deleted. Only after that can the target delete the program."""


class Redirect(Message):
    """The program belongs to another shard in the slot map of `map_version`.

    With a negative version, the shard only asks for a resend of the request.
    """

    request_id: int
    map_version: int


class MoveNeeded(Message):
    """The shard can serve the request once `move` is done."""

    request_id: int
    move: Move


class MoveOutcome(Message):
    request_id: int
    status: Literal[
        "done", "incomplete", "running", "not_ready", "other_program", "aliased", "retried"
    ]
    """`running`: the program has an attempt. `not_ready`: the maps differ, or a commit is full."""
    offset: int = 0
    """For `incomplete`, the number of calls that the target has stored."""
    key: str = ""
    """The program that moves instead of `Move.key`, or for `aliased` and `retried`, before it."""
    commit_number: int = 0
    """For a `done` import, a commit of the target that has the program."""


class ProgramPage(Message):
    """The text and results of some of a program's calls. Final calls precede open ones."""

    request_id: int
    offset: int
    status: Literal["incomplete", "stored", "deleted", "expiring", "absent"]
    call_count: int = 0
    prompts: dict[int, bytes | None] = {}
    """By call index. Like a result, a prompt is None if the store has lost it."""
    results: list[bytes | None] = []
    snapshot: bytes = b""
    """The last page has the program's stored state, unless the store has lost it."""
    call_keys: list[bytes] = []
    """The first page has the keys of the program's entries in the call index."""
    exported_at: float | None = None
    """The source's model time, on whose clock the times in `snapshot` are."""
    is_continuable: bool = False
    """The program was inferred and live, so an alias must find it in the target too."""
    miss_age_s: float = math.inf
    """At most the time since a change has missed the program in the source. See `LateChanges`."""
    rejections: ProgramRejections | None = None
    """Those of an absent program."""
    diversion_s: float = 0.0
    """The source's `Announcement.diversion_s`. Any of its programs can be a diverted one."""


class ProgramKeys(Message):
    request_id: int
    keys: list[str]
    last_key: str | None
    """The next `ListPrograms.after_key`, or None after the last page."""


class MoveRequest(Message):
    request_id: int
    shard: int
    move: Move


class ExportProgram(MoveRequest):
    """The reply is a `ProgramPage` that starts at `offset`, or a `MoveOutcome`."""

    offset: int
    defers_calls: bool
    """If the program has an attempt, it queues only overdue calls for a few seconds."""


class ImportProgram(MoveRequest):
    page: ProgramPage


class PurgeProgram(MoveRequest):
    """Delete the source's copy of a program that the target has imported."""

    import_number: int = 0
    """The `MoveOutcome.commit_number` of that import."""


class ListPrograms(Message):
    """List the programs that a shard must hand over.

    If `after_key` is None, list the live ones and those that were rejected last.
    """

    request_id: int
    shard: int
    map_version: int
    after_key: str | None
    tenant: str | None = None
    """If set, list the programs of this tenant that are not deleted instead."""
    ends_resize: bool = False
    """The shard is about to stop asking other shards which changes have missed its programs."""


class PurgeStalePrograms(Message):
    """Continue to delete the copies that a restore has left in slots of other shards.

    The reply is a `MoveOutcome`, which is `done` once none is left and the map has been stored.
    """

    request_id: int
    shard: int
    map_version: int


class PurgeTenantText(Message):
    """Continue to remove the log's commits before `commit_number`, or if 0, up to the tenant's
    last deletion. The reply is a `MoveOutcome` whose `offset` is the next `commit_number`.
    """

    request_id: int
    shard: int
    tenant: str
    commit_number: int


ResizeRequest = (
    PurgeTenantText
    | ExportProgram
    | ImportProgram
    | PurgeProgram
    | ListPrograms
    | PurgeStalePrograms
)
ResizeReply = Redirect | MoveNeeded | MoveOutcome | ProgramPage | ProgramKeys
