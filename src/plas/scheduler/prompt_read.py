"""Reads the text of a running call's prompt from the store, for the adapter of a real server."""

from plas.protocol.calls import AnyReply, Call, Error, Prompt, PromptPart
from plas.protocol.segments import BYTES_PER_TOKEN
from plas.scheduler.commits import CommitQueue
from plas.scheduler.history import decode_call, iterate_ancestors
from plas.scheduler.hosts import Outbox
from plas.scheduler.state import OpenCall, Waiter
from plas.store.interface import Read, ReadKind, ReadResult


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
        self._contents: dict[int, bytes] = {}
        self._outputs: dict[int, Call] = {}
        self._remaining_count = 1

    def start(self) -> None:
        key = self._call.program.key
        prompt_bytes = self._call.prompt_tokens * BYTES_PER_TOKEN
        self._commits.add_read(Read(ReadKind.PROMPTS, key), self._keep_result, prompt_bytes)
        for ancestor, includes_output in self._ancestors:
            if includes_output:
                self._remaining_count += 1
                read = Read(ReadKind.RESULTS, key, ancestor.sequence - 1, 1)
                self._commits.add_read(read, self._keep_result, ancestor.result_bytes)

    def _keep_result(self, result: ReadResult, _now: float) -> None:
        self._contents.update(result.prompts)
        for output in map(decode_call, result.bodies):
            self._outputs[output.sequence] = output
        self._remaining_count -= 1
        if not self._remaining_count:
            self._outbox.append((self._waiter.peer, self._build_reply()))

    def _build_reply(self) -> AnyReply:
        record, request_id = self._call.record, self._waiter.request_id
        if record.call_id not in self._call.program.open_calls:  # Its text may have been dropped.
            return Error(request_id, "call_not_found", f"call {record.call_id!r} is not running")
        parts = [
            PromptPart(
                self._contents[ancestor.index],
                self._outputs[ancestor.sequence] if includes_output else None,
            )
            for ancestor, includes_output in self._ancestors
        ]
        return Prompt(request_id, [*parts, PromptPart(self._contents[record.index], None)])
