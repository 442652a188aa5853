"""Sends a request for a program to several models, any of which can have a program of that ID."""

import asyncio
import math
from copy import copy

from plas.gateway.http.exchange import HttpError
from plas.gateway.owners import Owners
from plas.gateway.pending import Operation
from plas.protocol import calls

CALL_SEARCH_TIMEOUT_S = 0.25
"""How long a call that one model has found waits for the others, whose cells can be down."""

_SUMMED_FIELDS = ("call_count", "prefill_tokens", "decode_tokens", "service_us", "rejection_count")


class _Branch(Operation):
    __slots__ = ("_search", "has_call", "model_index")

    def __init__(self, search: "ProgramSearch", model_index: int) -> None:
        self._search = search
        self.model_index = model_index
        self.has_call = False

    def handle_progress(self, reply: calls.Admitted | calls.TextDelta) -> None:
        self.has_call = True

    def handle_reply(self, reply: calls.AnyReply) -> None:
        self.has_call = isinstance(reply, calls.CallState)
        self._search.add_outcome(reply)

    def handle_error(self, error: HttpError) -> None:
        self._search.add_outcome(error)


class ProgramSearch:
    """Passes one combined outcome to `receiver`, which is not started itself.

    A request for a call waits only briefly once a model has answered with it. Other requests wait
    for every model, so that a deletion is complete, and a total is not too low. A cancellation is
    sent only after a search has found its call in exactly one model.
    """

    def __init__(self, owners: Owners, receiver: Operation) -> None:
        self._owners = owners
        self._receiver = receiver
        self._branches: list[_Branch] = []
        self._replies: list[calls.AnyReply] = []
        self._errors: list[HttpError] = []
        self._timer: asyncio.TimerHandle | None = None
        self._cancellation: calls.CancelCall | None = None

    def start(self, request: calls.Request, model_indexes: list[int], wait_s: float) -> None:
        if isinstance(request, calls.CancelCall) and len(model_indexes) > 1:
            self._cancellation = request
            request = calls.GetCall(
                0, 0, request.tenant, request.program_id, request.call_id, calls.Wait.NONE
            )
        try:
            for index in model_indexes:
                branch, branch_request = _Branch(self, index), copy(request)
                cell = self._owners.locate(branch_request, index)
                self._owners.start(branch, cell, branch_request, wait_s)
                self._branches.append(branch)
        except HttpError:
            self.cancel()
            raise

    def cancel(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        for branch in self._branches:
            self._owners.cancel(branch)

    def add_outcome(self, outcome: calls.AnyReply | HttpError) -> None:
        if isinstance(outcome, HttpError):
            self._errors.append(outcome)
        else:
            self._replies.append(outcome)
        if len(self._replies) + len(self._errors) == len(self._branches):
            self._send_combined_outcome()
        elif isinstance(outcome, calls.CallState) and self._timer is None:
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(CALL_SEARCH_TIMEOUT_S, self._send_combined_outcome)

    def _send_combined_outcome(self) -> None:
        self.cancel()
        states = [reply for reply in self._replies if isinstance(reply, calls.ProgramState)]
        call_count = sum(branch.has_call for branch in self._branches)
        has_outage = any(error.status > 410 for error in self._errors)
        if not self._replies or (has_outage and not call_count):
            self._receiver.handle_error(select_error(self._errors))
        elif states:
            self._receiver.handle_reply(_combine_states(states))
        elif max(len(self._replies), call_count) > 1:
            message = (
                "several models match the request, each with its own call IDs and sequence "
                "numbers; name one model in the query parameter `model`"
            )
            self._receiver.handle_error(HttpError(400, "model_required", message))
        elif self._cancellation is not None:
            self._send_cancellation(self._cancellation)
        else:
            self._receiver.handle_reply(self._replies[0])

    def _send_cancellation(self, request: calls.CancelCall) -> None:
        indexes = [branch.model_index for branch in self._branches if branch.has_call]
        self._branches, self._replies, self._errors = [], [], []
        self._cancellation = self._timer = None
        try:
            self.start(request, indexes, math.inf)
        except HttpError as error:
            self._receiver.handle_error(error)


def select_error(errors: list[HttpError]) -> HttpError:
    """Prefer an outage to 410, and 410 to 404. Of equal statuses, prefer the longer message."""
    return max(errors, key=lambda error: (error.status, len(error.message)))


def _combine_states(states: list[calls.ProgramState]) -> calls.ProgramState:
    combined = copy(next((state for state in states if state.status == "active"), states[0]))
    for field in _SUMMED_FIELDS:
        setattr(combined, field, sum(getattr(state, field) for state in states))
    combined.open_calls = [call for state in states for call in state.open_calls]
    return combined
