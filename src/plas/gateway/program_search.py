"""Sends a request for a program to several models, any of which can have a program of that ID."""

import math
import time
from copy import copy

from plas.gateway.http.exchange import HttpError, convert_exception
from plas.gateway.owners import Owners
from plas.gateway.pending import Operation
from plas.protocol import calls
from plas.protocol.models import find_model

_SUMMED_FIELDS = ("call_count", "prefill_tokens", "decode_tokens", "service_us", "rejection_count")


class _Branch(Operation):
    __slots__ = ("_search", "had_call", "has_call", "model_index")

    def __init__(self, search: "ProgramSearch", model_index: int) -> None:
        self._search: ProgramSearch | None = search
        self.model_index = model_index
        self.has_call = self.had_call = False

    def record_error(self, error: calls.Error) -> None:
        self.had_call = error.had_call

    def handle_progress(self, reply: calls.Admitted | calls.TextDelta) -> None:
        self.has_call = True
        if self._search is not None:
            self._search.check_outcomes()

    def handle_reply(self, reply: calls.AnyReply) -> None:
        self.has_call = isinstance(reply, calls.CallState)
        self._report_outcome(reply)

    def handle_error(self, error: HttpError) -> None:
        self.has_call = False
        self._report_outcome(error)

    def detach(self) -> None:
        """Report nothing further, and break the reference cycle with the search."""
        self._search = None

    def _report_outcome(self, outcome: calls.AnyReply | HttpError) -> None:
        if self._search is not None:
            self._search.add_outcome(outcome)


class ProgramSearch:
    """Passes one combined outcome to `receiver`, which is not started itself.

    The search waits for every model, so that a deletion is complete, a total is not too low, and a
    call ID is known to name one call. A cancellation is sent only after a search has found its call
    in exactly one model. The search starts again if a shard has a later model table.

    A retired model's name can also be an alias of its successor. A request for a whole program then
    reaches the successor's part only if a call of that part has used the retired name. A shard
    can report that as ambiguous, so a finish or deletion is sent only after a read has succeeded.
    Calls and results cannot be combined, so their search begins with the model that has the name.

    An alias that has meant several models reaches the parts that have used it. If no model has such
    a part, not even a deleted one, it selects its present model. A read then tries its former
    models, since a part does not record the names under which it was only read.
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
        self._branch_request: calls.Request = request
        self._model_name = model_name
        self._wait_deadline = time.monotonic() + (wait_s or math.inf)
        self._branches: list[_Branch] = []
        self._replies: list[calls.AnyReply] = []
        self._errors: list[HttpError] = []
        self._is_finding_call = False
        self._is_checking_parts = False
        self._skips_successors = False
        self._requires_alias = False
        self._former_indexes: list[int] = []
        self._filters_successors = False
        self._last_page: calls.Results | None = None
        """A retired part's empty page, while its successors are asked for a continuation."""

    def start(self, is_fallback: bool = False) -> None:
        routes, request = self._owners.model_routes, self._request
        indexes = routes.list_model_indexes(self._model_name)
        is_alias = bool(self._model_name) and not routes.table.has_model(self._model_name)
        self._former_indexes, self._last_page = [], None
        if is_alias and is_fallback:
            indexes, self._former_indexes = self._list_fallback_indexes()
        self._requires_alias = is_alias and not is_fallback and len(indexes) > 1
        request.table_version = routes.table.version
        self._is_finding_call = isinstance(request, calls.CancelCall) and len(indexes) > 1
        own_indexes = [
            index for index in indexes if not routes.is_successor(index, self._model_name)
        ]
        is_change = isinstance(request, calls.FinishProgram | calls.DeleteProgram)
        self._is_checking_parts = is_change and own_indexes != indexes
        self._skips_successors = (
            not is_fallback
            and 0 < len(own_indexes) < len(indexes)
            and isinstance(request, calls.GetCall | calls.CancelCall | calls.GetResults)
        )
        if self._is_checking_parts:
            request = calls.GetProgram(0, 0, request.tenant, request.program_id)
            request.table_version = routes.table.version
            request.connection_id = self._request.connection_id
        elif self._is_finding_call:
            assert isinstance(request, calls.CancelCall)
            ids = (request.tenant, request.program_id, request.call_id)
            request = calls.GetCall(
                0, 0, *ids, table_version=request.table_version, connection_id=request.connection_id
            )
        # A retired name finds a call under any name, unless several parts have its ID.
        is_served = self._model_name in routes.table.list_served_names()
        self._filters_successors = (
            type(request) is not calls.GetCall or is_served or own_indexes == indexes
        )
        self._start_branches(request, own_indexes if self._skips_successors else indexes)

    def cancel(self) -> None:
        for branch in self._branches:
            self._owners.cancel(branch)
            branch.detach()

    def add_outcome(self, outcome: calls.AnyReply | HttpError) -> None:
        if isinstance(outcome, HttpError):
            self._errors.append(outcome)
        else:
            self._replies.append(outcome)
        self.check_outcomes()

    def check_outcomes(self) -> None:
        """Answer, or send the next requests, once no further outcome can change that."""
        is_stale = any(error.code == "other_model_table" for error in self._errors)
        call_count = sum(branch.has_call for branch in self._branches)
        is_complete = len(self._replies) + len(self._errors) == len(self._branches)
        if not (is_complete or is_stale or call_count > 1):
            return
        self.cancel()
        try:
            if is_stale:  # The shard and the gateway exchange their tables meanwhile.
                self.start()
            elif self._last_page is not None:
                self._send_last_page(self._last_page)
            elif indexes := self._list_continuing_indexes():
                self._last_page, request = calls.Results(0, []), self._request
                read = calls.GetProgram(0, 0, request.tenant, request.program_id)
                read.table_version = request.table_version
                self._start_branches(read, indexes)
            elif self._is_call_deleted():
                raise select_error(self._errors)
            elif call_count > 1 and not self._filters_successors:
                self._filters_successors = True
                self._start_branches(self._branch_request, [b.model_index for b in self._branches])
            elif self._needs_fallback():
                self.start(is_fallback=True)
            elif self._former_indexes and self._is_program_missing():
                indexes, self._former_indexes = self._former_indexes, []
                self._start_branches(self._request, indexes)
            else:
                self._send_combined_outcome(call_count)
        except Exception as error:
            self._receiver.handle_error(convert_exception(error, type(self._request).__name__))

    def _list_continuing_indexes(self) -> list[int]:
        """Return the successors of a retired model whose part has no further result."""
        routes, name = self._owners.model_routes, self._model_name
        is_empty = any(type(reply) is calls.Results and not reply.calls for reply in self._replies)
        if not (is_empty and self._skips_successors) or name in routes.table.list_served_names():
            return []
        return [i for i in routes.list_model_indexes(name) if routes.is_successor(i, name)]

    def _send_last_page(self, page: calls.Results) -> None:
        if self._replies:
            message = (
                f"the program has continued outside the retired model {self._model_name!r}; name "
                "the new model in the query parameter `model`, and list from `after=0`"
            )
            raise HttpError(400, "model_required", message)
        if errors := [error for error in self._errors if error.status not in (404, 410)]:
            raise select_error(errors)
        self._receiver.handle_reply(page)

    def _is_call_deleted(self) -> bool:
        """Like a resubmission, prefer a former model's deleted call to the present model's call."""
        if not any(branch.had_call for branch in self._branches):
            return False
        index = find_model(self._owners.model_routes.table.models, self._model_name)
        former = [branch for branch in self._branches if branch.model_index != index]
        return any(item.had_call for item in former) and not any(item.has_call for item in former)

    def _needs_fallback(self) -> bool:
        if self._requires_alias:
            return self._is_program_missing() and any(self._list_fallback_indexes())
        return self._skips_successors and any(error.status in (404, 410) for error in self._errors)

    def _is_program_missing(self) -> bool:
        missing_count = sum(error.code == "program_not_found" for error in self._errors)
        return missing_count == len(self._branches)

    def _list_fallback_indexes(self) -> tuple[list[int], list[int]]:
        """Return the models to ask if no part has used the alias, and those to ask after them."""
        routes = self._owners.model_routes
        is_read = isinstance(self._request, calls.GetCall | calls.GetResults | calls.GetProgram)
        former_indexes = routes.list_former_indexes(self._model_name) if is_read else []
        index = find_model(routes.table.models, self._model_name)
        return (former_indexes, []) if index is None else ([index], former_indexes)

    def _start_branches(self, request: calls.Request, model_indexes: list[int]) -> None:
        self._branch_request, self._branches, self._replies, self._errors = request, [], [], []
        wait_s = max(self._wait_deadline - time.monotonic(), 0.0)
        routes, name = self._owners.model_routes, self._model_name
        try:
            for index in model_indexes:
                branch, branch_request = _Branch(self, index), copy(request)
                is_successor = self._filters_successors and routes.is_successor(index, name)
                # If this part has not used `name`, a successor can have the ID under that name.
                requires_name = self._skips_successors and type(request) is calls.GetCall
                requires_name |= is_successor or self._requires_alias
                if requires_name and isinstance(branch_request, calls.NameFilteredRequest):
                    branch_request.required_model_name = self._model_name
                cell = self._owners.locate(branch_request, index)
                self._owners.start(branch, cell, branch_request, wait_s, 0, branch.record_error)
                self._branches.append(branch)
        except HttpError:
            self.cancel()
            raise

    def _send_combined_outcome(self, call_count: int) -> None:
        if error := next((item for item in self._errors if item.code == "model_required"), None):
            raise error
        states = [reply for reply in self._replies if isinstance(reply, calls.ProgramState)]
        if not states and max(len(self._replies), call_count) > 1:
            message = (
                "several models match the request, each with its own call IDs and sequence "
                "numbers; name one model in the query parameter `model`"
            )
            raise HttpError(400, "model_required", message)
        if not self._replies or any(error.status > 410 for error in self._errors):
            raise select_error(self._errors)
        if self._is_finding_call:
            self._is_finding_call = self._skips_successors = self._requires_alias = False
            indexes = [branch.model_index for branch in self._branches if branch.has_call]
            self._start_branches(self._request, indexes)
        elif self._is_checking_parts:
            self._is_checking_parts = False
            self._start_branches(self._request, [branch.model_index for branch in self._branches])
        else:
            self._receiver.handle_reply(_combine_states(states) if states else self._replies[0])


def select_error(errors: list[HttpError]) -> HttpError:
    """Prefer an outage to 410, and 410 to 404. Of equal statuses, prefer the longer message."""
    return max(errors, key=lambda error: (error.status, len(error.message)))


def _combine_states(states: list[calls.ProgramState]) -> calls.ProgramState:
    combined = copy(next((state for state in states if state.status == "active"), states[0]))
    for field in _SUMMED_FIELDS:
        setattr(combined, field, sum(getattr(state, field) for state in states))
    combined.open_calls = [call for state in states for call in state.open_calls]
    return combined
