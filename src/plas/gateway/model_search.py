"""Sends a request to several models, any of which can have a part of its program."""

import math
import time
from abc import ABC, abstractmethod
from collections.abc import Mapping

from plas.gateway.http.exchange import HttpError, convert_exception
from plas.gateway.owners import Owners
from plas.gateway.pending import Operation
from plas.protocol import calls


class _Branch(Operation):
    __slots__ = ("_model_index", "_search")

    def __init__(self, search: "ModelSearch", model_index: int) -> None:
        self._search: ModelSearch | None = search
        self._model_index = model_index

    def handle_reply(self, reply: calls.AnyReply) -> None:
        self._report_outcome(reply)

    def handle_error(self, error: HttpError) -> None:
        self._report_outcome(error)

    def detach(self) -> None:
        """Report nothing further, and break the reference cycle with the search."""
        self._search = None

    def _report_outcome(self, outcome: calls.AnyReply | HttpError) -> None:
        if self._search is not None:
            self._search.add_outcome(self._model_index, outcome)


class ModelSearch(ABC):
    """Passes one outcome to `receiver`, which is not started itself.

    The search starts again if a shard has a later model table.
    """

    def __init__(
        self,
        owners: Owners,
        receiver: Operation,
        request: calls.SearchRequest,
        model_name: str,
        wait_s: float,
    ) -> None:
        """An empty `model_name` selects all models. `wait_s` is 0 unless `request` waits."""
        self._owners = owners
        self._receiver = receiver
        self._request = request
        self._model_name = model_name
        self._wait_deadline = time.monotonic() + (wait_s or math.inf)
        # The state of the latest `_start_branches`, by model index.
        self._branches: dict[int, _Branch] = {}
        self._replies: dict[int, calls.AnyReply] = {}
        self._errors: list[HttpError] = []

    @abstractmethod
    def start(self) -> None: ...

    @abstractmethod
    def _handle_outcomes(self) -> None:
        """Answer, start further branches, or raise `HttpError`."""

    def cancel(self) -> None:
        for branch in self._branches.values():
            self._owners.cancel(branch)
            branch.detach()

    def add_outcome(self, model_index: int, outcome: calls.AnyReply | HttpError) -> None:
        if isinstance(outcome, HttpError):
            self._errors.append(outcome)
        else:
            self._replies[model_index] = outcome
        is_stale = any(error.code == "other_model_table" for error in self._errors)
        if not (is_stale or self._is_complete()):
            return
        self.cancel()
        try:
            if is_stale:  # The shard and the gateway exchange their tables meanwhile.
                self.start()
            else:
                self._handle_outcomes()
        except Exception as error:
            self._receiver.handle_error(convert_exception(error, type(self._request).__name__))

    def _is_complete(self) -> bool:
        """Return whether no further outcome can change the answer."""
        return len(self._replies) + len(self._errors) == len(self._branches)

    def _start_branches(self, requests: Mapping[int, calls.Request]) -> None:
        """`requests` has a separate object for each model index."""
        self._branches, self._replies, self._errors = {}, {}, []
        remaining_s = max(self._wait_deadline - time.monotonic(), 0.0)
        try:
            for index, request in requests.items():
                branch, cell = _Branch(self, index), self._owners.locate(request, index)
                wait_s = remaining_s if getattr(request, "wait", False) else math.inf
                self._owners.start(branch, cell, request, wait_s)
                self._branches[index] = branch
        except HttpError:
            self.cancel()
            raise


def select_error(errors: list[HttpError]) -> HttpError:
    """Prefer an outage to 410, and 410 to 404. Of equal statuses, prefer the longer message."""
    return max(errors, key=lambda error: (error.status, len(error.message)))


def build_ambiguity_error() -> HttpError:
    message = (
        "several models match the request, each with its own call IDs and sequence "
        "numbers; name one model in the query parameter `model`"
    )
    return HttpError(400, "model_required", message)
