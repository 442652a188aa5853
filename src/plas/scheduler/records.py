"""The stored form of a program. The store keeps these as opaque msgpack values.

They are part of the schema version: a new field goes last and has a default.
"""

import struct

import msgspec

from plas.protocol.calls import CallStatus, PromptKey
from plas.protocol.engines import Sampling

PromptLocation = tuple[int, int, int]
"""The commit that logged a call's text, and the offset and length in that commit's prompts."""
PACKED_LOCATION = struct.Struct("<QII")


class CallRecord(msgspec.Struct, array_like=True, gc=False):
    """An open call."""

    call_id: str
    index: int
    """Counts the program's admitted calls from 1, and keys the archived prompt text."""
    body_hash: int
    prompt_key: PromptKey
    parent: str | None
    includes_parent_output: bool
    depends_on: tuple[str, ...]
    segments: bytes
    sampling: Sampling
    admitted_at: float
    cancel_reason: str | None = None
    """Set if the call is cancelled as soon as its dependencies are final."""
    attempt_count: int = 0
    prefill_tokens: int = 0
    text: str = ""
    """The checkpoint: all output that the owner has received."""
    output_tokens: int = 0
    wait_started_at: float = 0.0
    """A copy of `OpenCall.wait_started_at`, so that the wait clock survives a takeover."""
    prompt_location: PromptLocation = (0, 0, 0)


class AttemptRecord(msgspec.Struct, array_like=True, gc=False):
    attempt_id: int
    call_id: str
    host: str
    incarnation: int
    engine: int
    ceiling_us: int
    resumed_tokens: int
    service_us: int = 0
    prefill_tokens: int = 0
    decode_tokens: int = 0


class ProgramRecord(msgspec.Struct, array_like=True, gc=False):
    admitted_at: float
    call_count: int
    attained_service_us: int
    settled_service_us: int
    prefill_tokens: int
    decode_tokens: int
    delay_s: float
    last_engine: str
    is_finished: bool
    calls: list[CallRecord]
    attempts: list[AttemptRecord]
    rejection_count: int = 0
    rejected_s: float = 0.0


class ProgramSnapshot(msgspec.Struct, array_like=True, gc=False):
    record: ProgramRecord
    summaries: list[bytes]
    """The encoded `CallSummary` of each final call, in sequence order."""


class CallSummary(msgspec.Struct, array_like=True, gc=False):
    """What later calls need to know of a final call."""

    call_id: str
    index: int
    status: CallStatus
    body_hash: int
    prompt_key: PromptKey
    parent: str | None
    includes_parent_output: bool
    segments: bytes
    output_segment: bytes
    result_bytes: int
    """The approximate size of the stored result."""
    prompt_location: PromptLocation
    result_id: int = 0
