"""Sends a request for a program to several models, any of which can have a program of that ID."""

from copy import copy

from plas.gateway.http.exchange import HttpError
from plas.gateway.owners import Owners
from plas.gateway.pending import Operation
from plas.protocol import calls

_SUMMED_FIELDS = ("call_count", "prefill_tokens", "decode_tokens", "service_us", "rejection_count")


class _Branch(Operation):
    __slots__ = ("_search",)

    def __init__(self, search: "ProgramSearch") -> None:
        self._search = search

    def handle_reply(self, reply: calls.AnyReply) -> None:
        self._search.add_outcome(reply)

    def handle_error(self, error: HttpError) -> None:
        self._search.add_outcome(error)


class ProgramSearch:
    """Passes one combined outcome to `receiver`, which is not started itself.

    The first model that has a call answers for it. Other requests wait for every model, so that a
    deletion is complete, and a total is not too low.
    """

    def __init__(self, owners: Owners, receiver: Operation) -> None:
        self._owners = owners
        self._receiver = receiver
        self._branches: list[_Branch] = []
        self._replies: list[calls.AnyReply] = []
        self._errors: list[HttpError] = []

    def start(self, request: calls.Request, model_indexes: list[int], wait_s: float) -> None:
        try:
            for index in model_indexes:
                branch, branch_request = _Branch(self), copy(request)
                cell = self._owners.locate(branch_request, index)
                self._owners.start(branch, cell, branch_request, wait_s)
                self._branches.append(branch)
        except HttpError:
            self.cancel()
            raise

    def cancel(self) -> None:
        for branch in self._branches:
            self._owners.cancel(branch)

    def add_outcome(self, outcome: calls.AnyReply | HttpError) -> None:
        if isinstance(outcome, calls.CallState):
            self.cancel()
            self._receiver.handle_reply(outcome)
            return
        if isinstance(outcome, HttpError):
            self._errors.append(outcome)
        else:
            self._replies.append(outcome)
        if len(self._replies) + len(self._errors) == len(self._branches):
            self._send_combined_outcome()

    def _send_combined_outcome(self) -> None:
        states = [reply for reply in self._replies if isinstance(reply, calls.ProgramState)]
        if not self._replies or any(error.status > 410 for error in self._errors):
            self._receiver.handle_error(select_error(self._errors))
        elif states:
            self._receiver.handle_reply(_combine_states(states))
        elif len(self._replies) == 1:
            self._receiver.handle_reply(self._replies[0])
        else:
            message = (
                f"the program has calls in {len(self._replies)} models, each with its own sequence "
                "numbers; name one model in the query parameter `model`"
            )
            self._receiver.handle_error(HttpError(400, "model_required", message))


def select_error(errors: list[HttpError]) -> HttpError:
    """An outage or a deletion says more than 404, whose message is longer if it says more."""
    return max(errors, key=lambda error: (error.status, len(error.message)))


def _combine_states(states: list[calls.ProgramState]) -> calls.ProgramState:
    combined = copy(next((state for state in states if state.status == "active"), states[0]))
    for field in _SUMMED_FIELDS:
        setattr(combined, field, sum(getattr(state, field) for state in states))
    combined.open_calls = [call for state in states for call in state.open_calls]
    return combined
