"""Reads the text of a running call's prompt from the store, for the adapter of a real server."""

from plas.protocol.calls import AnyReply, Error, Prompt, PromptPart
from plas.protocol.segments import BYTES_PER_TOKEN
from plas.scheduler.commits import CommitQueue
from plas.scheduler.history import decode_call, iterate_ancestors
from plas.scheduler.hosts import Outbox
from plas.scheduler.records import CallRecord, CallSummary
from plas.scheduler.state import OpenCall, Waiter
from plas.store.interface import ReadPrompts, ReadResult, ReadResults


class PromptRead:
    """Replies once the program's prompt text and the included outputs have all been read."""

    def __init__(
        self, commits: CommitQueue, outbox: Outbox, waiter: Waiter, call: OpenCall
    ) -> None:
        self._commits = commits
        self._outbox = outbox
        self._waiter = waiter
        self._call = call
        self._ancestors = list(iterate_ancestors(call.program, call.record))[::-1]
        self._contents: list[bytes] | None = None
        self._bodies: list[bytes] | None = None

    def start(self) -> None:
        key, tenant = self._call.program.key, self._call.program.tenant
        records: list[CallRecord | CallSummary] = [ancestor for ancestor, _ in self._ancestors]
        records.append(self._call.record)
        self._commits.add_read(
            tenant,
            ReadPrompts([(key, record.index, *record.prompt_location) for record in records]),
            self._keep_contents,
            self._call.prompt_tokens * BYTES_PER_TOKEN,
        )
        outputs = [ancestor for ancestor, includes_output in self._ancestors if includes_output]
        self._commits.add_read(
            tenant,
            ReadResults([output.result_id for output in outputs]),
            self._keep_bodies,
            sum(output.result_bytes for output in outputs),
        )

    def _keep_contents(self, result: ReadResult, _now: float) -> None:
        self._contents = result.values
        self._reply_if_complete()

    def _keep_bodies(self, result: ReadResult, _now: float) -> None:
        self._bodies = result.values
        self._reply_if_complete()

    def _reply_if_complete(self) -> None:
        if self._contents is not None and self._bodies is not None:
            reply = self._build_reply(self._contents, self._bodies)
            self._outbox.append((self._waiter.peer, reply))

    def _build_reply(self, contents: list[bytes], bodies: list[bytes]) -> AnyReply:
        record, request_id = self._call.record, self._waiter.request_id
        if record.call_id not in self._call.program.open_calls:  # Its text may have been dropped.
            return Error(request_id, "call_not_found", f"call {record.call_id!r} is not running")
        outputs = map(decode_call, bodies)
        parts = [
            PromptPart(content, next(outputs) if includes_output else None)
            for content, (_, includes_output) in zip(contents[:-1], self._ancestors, strict=True)
        ]
        return Prompt(request_id, [*parts, PromptPart(contents[-1], None)])
