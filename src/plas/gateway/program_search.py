"""Sends a request for a whole program to each model that can have a part of it."""

from copy import copy

from msgspec.structs import replace

from plas.gateway.http.exchange import HttpError
from plas.gateway.model_search import ModelSearch, build_ambiguity_error, select_error
from plas.protocol import calls
from plas.protocol.models import find_model

_SUMMED_FIELDS = ("call_count", "prefill_tokens", "decode_tokens", "service_us", "rejection_count")


class ProgramSearch(ModelSearch):
    """Waits for every model, so that a deletion is complete and a total is not too low.

    A retired model's name can also be an alias of its successor. A request then reaches the
    successor's part only if a call of that part has used the retired name. A shard can report
    that as ambiguous, so a finish or deletion is sent only after a read has succeeded.
    Results cannot be combined, so their search begins with the model that has the name.

    An alias that has meant several models reaches the parts that have used it. If no model has such
    a part, not even a deleted one, it selects its present model. A read then tries its former
    models, since a part does not record the names under which it was only read.
    """

    _request: calls.NameFilteredRequest
    _is_checking_parts: bool
    _skips_successors: bool
    _requires_alias: bool
    _former_indexes: list[int]
    _last_page: calls.Results | None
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
        own_indexes = [
            index for index in indexes if not routes.is_successor(index, self._model_name)
        ]
        is_change = isinstance(request, calls.FinishProgram | calls.DeleteProgram)
        self._is_checking_parts = is_change and own_indexes != indexes
        self._skips_successors = (
            not is_fallback
            and 0 < len(own_indexes) < len(indexes)
            and isinstance(request, calls.GetResults)
        )
        if self._is_checking_parts:
            request = calls.GetProgram(0, 0, request.tenant, request.program_id)
            request.table_version = routes.table.version
            request.connection_id = self._request.connection_id
        self._send_request(request, own_indexes if self._skips_successors else indexes)

    def _handle_outcomes(self) -> None:
        if self._last_page is not None:
            self._send_last_page(self._last_page)
        elif indexes := self._list_continuing_indexes():
            self._last_page, request = calls.Results(0, []), self._request
            read = calls.GetProgram(0, 0, request.tenant, request.program_id)
            read.table_version = request.table_version
            self._send_request(read, indexes)
        elif self._needs_fallback():
            self.start(is_fallback=True)
        elif self._former_indexes and self._is_program_missing():
            indexes, self._former_indexes = self._former_indexes, []
            self._send_request(self._request, indexes)
        else:
            self._send_combined_outcome()

    def _list_continuing_indexes(self) -> list[int]:
        """Return the successors of a retired model whose part has no further result."""
        routes, name = self._owners.model_routes, self._model_name
        replies = self._replies.values()
        is_empty = any(type(reply) is calls.Results and not reply.calls for reply in replies)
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

    def _send_request(self, request: calls.NameFilteredRequest, model_indexes: list[int]) -> None:
        routes, name = self._owners.model_routes, self._model_name
        requests = {}
        for index in model_indexes:
            requires_name = self._requires_alias or routes.is_successor(index, name)
            requests[index] = replace(request, required_model_name=name if requires_name else "")
        self._start_branches(requests)

    def _send_combined_outcome(self) -> None:
        if error := next((item for item in self._errors if item.code == "model_required"), None):
            raise error
        replies = list(self._replies.values())
        states = [reply for reply in replies if isinstance(reply, calls.ProgramState)]
        if not states and len(replies) > 1:
            raise build_ambiguity_error()
        if not replies or any(error.status > 410 for error in self._errors):
            raise select_error(self._errors)
        if self._is_checking_parts:
            self._is_checking_parts = False
            self._send_request(self._request, list(self._branches))
        else:
            self._receiver.handle_reply(_combine_states(states) if states else replies[0])


def _combine_states(states: list[calls.ProgramState]) -> calls.ProgramState:
    combined = copy(next((state for state in states if state.status == "active"), states[0]))
    for field in _SUMMED_FIELDS:
        setattr(combined, field, sum(getattr(state, field) for state in states))
    combined.open_calls = [call for state in states for call in state.open_calls]
    return combined
