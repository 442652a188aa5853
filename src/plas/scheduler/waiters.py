"""Requests that wait for a call's output or for a program's next result."""

from collections.abc import Callable

from plas.protocol.calls import Admitted, Call, CallState, Error, Results, TextDelta, Timing, Wait
from plas.scheduler.commits import CommitQueue
from plas.scheduler.state import OpenCall, Program, Waiter

MAX_UNDELIVERED_CALLS = 16


def describe_open_call(call: OpenCall) -> Call:
    record = call.record
    return Call(
        record.call_id,
        "waiting" if call.attempt is None else "running",
        0,
        call.prompt_tokens,
        0,
        record.output_tokens,
        record.prefill_tokens,
        record.attempt_count,
        Timing(record.admitted_at - call.program.admitted_at, 0.0, call.shard_queue_s),
    )


class Waiters:
    def __init__(self, commits: CommitQueue) -> None:
        self.count = 0
        self._commits = commits
        self._new_polls: dict[OpenCall, None] = {}
        self._overdue_polls: dict[OpenCall, None] = {}

    def add_call_waiter(self, call: OpenCall, waiter: Waiter) -> None:
        record, request_id = call.record, waiter.request_id
        if not waiter.wait:
            self._commits.add_reply(waiter.peer, CallState(request_id, describe_open_call(call)))
            return
        if waiter.wait != Wait.FINAL:
            reply = Admitted(request_id, record.call_id, call.prompt_tokens)
            self._commits.add_reply(waiter.peer, reply)
        if record.text and waiter.wait == Wait.STREAM:
            self._commits.add_reply(waiter.peer, TextDelta(request_id, 0, record.text))
        self._attach_waiter(call, waiter)

    def add_poll(self, call: OpenCall, waiter: Waiter) -> None:
        """Hold a request for the state of a running call until its engine has reported."""
        self._attach_waiter(call, waiter)
        self._new_polls[call] = None

    def _attach_waiter(self, call: OpenCall, waiter: Waiter) -> None:
        self.count += 1
        call.waiters = [*(call.waiters or ()), waiter]

    def answer_polls(self, call: OpenCall) -> None:
        waiters = call.waiters or []
        call.waiters = [waiter for waiter in waiters if waiter.wait != Wait.NONE]
        for waiter in waiters:
            if waiter.wait == Wait.NONE:
                self.count -= 1
                self.add_call_waiter(call, waiter)

    def tick(self) -> None:
        """Answer from the last report if an engine has not answered a poll within a whole tick."""
        for call in self._overdue_polls:
            self.answer_polls(call)
        self._overdue_polls, self._new_polls = self._new_polls, {}

    def add_result_waiter(self, program: Program, waiter: Waiter, after_sequence: int) -> None:
        self.count += 1
        program.result_waiters = [*(program.result_waiters or ()), (waiter, after_sequence)]

    def send_text(self, call: OpenCall, offset: int, text: str) -> None:
        for waiter in call.waiters or ():
            if waiter.wait == Wait.STREAM:
                self._commits.add_reply(waiter.peer, TextDelta(waiter.request_id, offset, text))

    def send_result(self, call: OpenCall, result: Call) -> None:
        program = call.program
        if call.waiters:
            self.count -= len(call.waiters)
            for waiter in call.waiters:
                self._commits.add_reply(waiter.peer, CallState(waiter.request_id, result))
            call.waiters = None
        else:
            earlier_ids = (program.undelivered_call_ids or [])[1 - MAX_UNDELIVERED_CALLS :]
            program.undelivered_call_ids = [*earlier_ids, result.call_id]
        if program.result_waiters:
            due = [waiter for waiter, after in program.result_waiters if after < result.sequence]
            for waiter in self.remove(program, due.__contains__):
                self._commits.add_reply(waiter.peer, Results(waiter.request_id, [result]))

    def end_program(self, program: Program) -> None:
        """Answer everything that still waits on a finished or deleted program."""
        for waiter in self.remove(program, lambda _: True):
            reply = (
                build_deleted_error(waiter.request_id, program.program_id)
                if program.is_deleted
                else Results(waiter.request_id, [])
            )
            self._commits.add_reply(waiter.peer, reply)

    def remove(self, program: Program, matches: Callable[[Waiter], bool]) -> list[Waiter]:
        removed = [waiter for waiter, _ in program.result_waiters or () if matches(waiter)]
        if removed:
            program.result_waiters = [
                entry for entry in program.result_waiters or () if not matches(entry[0])
            ]
        for call in program.open_calls.values():
            if call.waiters:
                removed += filter(matches, call.waiters)
                call.waiters = [waiter for waiter in call.waiters if not matches(waiter)]
        self.count -= len(removed)
        return removed


def build_deleted_error(request_id: int, program_id: str) -> Error:
    return Error(request_id, "program_deleted", f"program {program_id!r} was deleted")
