"""Sends the read or cancellation of a call to the one model whose call it names."""

from msgspec.structs import replace

from plas.gateway.errors import convert_error
from plas.gateway.http.exchange import HttpError
from plas.gateway.model_routes import DELETED_ERROR, ModelRoutes
from plas.gateway.model_search import ModelSearch, build_ambiguity_error, select_error
from plas.protocol import calls
from plas.protocol.models import NameMatch, find_model


class CallSearch(ModelSearch):
    """If the name reaches several models, each first reports how its call of that ID matches it.

    The best match gets the request, even if it is deleted. Equal matches are ambiguous.
    """

    _request: calls.GetCall | calls.CancelCall
    _routes: ModelRoutes
    _is_finding_call = False

    def start(self) -> None:
        routes = self._routes = self._owners.model_routes
        indexes = routes.list_model_indexes(self._model_name)
        if len(indexes) == 1:
            self._send_request(indexes[0])
        else:
            self._is_finding_call = True
            self._start_branches({index: self._build_query(index) for index in indexes})

    def _build_query(self, model_index: int) -> calls.FindCall:
        request, name = self._request, self._model_name
        query = calls.FindCall(0, 0, request.tenant, request.program_id, request.call_id, name)
        query.is_successor = self._routes.is_successor(model_index, name)
        query.table_version = self._routes.table.version
        if isinstance(request, calls.CancelCall):  # A read needs no fence.
            query.connection_id = request.connection_id
        return query

    def _send_request(self, model_index: int) -> None:
        self._is_finding_call = False
        request = replace(self._request, table_version=self._routes.table.version)
        self._start_branches({model_index: request})

    def _is_complete(self) -> bool:
        return super()._is_complete() or self._find_own_call() is not None

    def _handle_outcomes(self) -> None:
        if (index := self._find_own_call()) is not None:
            self._send_request(index)
        elif not self._replies or any(error.status != 404 for error in self._errors):
            raise select_error(self._errors)
        elif self._is_finding_call:
            self._send_request(self._select_model())
        else:
            self._receiver.handle_reply(*self._replies.values())

    def _get_parts(self) -> dict[int, calls.CallMatch]:
        return {i: item for i, item in self._replies.items() if isinstance(item, calls.CallMatch)}

    def _is_own_model(self, model_index: int) -> bool:
        name = self._model_name
        return bool(name) and self._routes.table.models[model_index].name == name

    def _find_own_call(self) -> int | None:
        """Return the model that has the name, if no successor's call can take precedence."""
        for index, part in self._get_parts().items():
            if self._is_own_model(index) and part.match > NameMatch.PART:
                return index
        return None

    def _select_model(self) -> int:
        parts, selected_indexes = self._get_parts(), self._list_selected_indexes()
        ranks = {
            index: self._rank_call(index, part)
            for index, part in parts.items()
            if part.match > NameMatch.UNUSED or (part.match and index in selected_indexes)
        }
        if not ranks:
            raise self._build_missing_call_error(selected_indexes)
        best_match, is_own_model = best_rank = max(ranks.values())
        indexes = [index for index, rank in ranks.items() if rank == best_rank]
        is_inexact = best_match <= NameMatch.PART and not is_own_model
        may_be_deleted = is_inexact and any(part.lacks_call_ids for part in parts.values())
        if (len(indexes) > 1 or may_be_deleted) and not all(parts[i].is_deleted for i in indexes):
            raise build_ambiguity_error()
        return indexes[0]

    def _rank_call(self, model_index: int, part: calls.CallMatch) -> tuple[NameMatch, bool]:
        if not self._model_name:  # Only a deleted call that has named its model ranks lower.
            is_skipped = part.is_deleted and part.match == NameMatch.PART
            return (NameMatch.PART if is_skipped else NameMatch.CALL), False
        if self._is_own_model(model_index):
            return max(part.match, NameMatch.PART), True
        return part.match, False

    def _list_selected_indexes(self) -> list[int]:
        """Return the models in which the name also selects a part that has never used it."""
        routes, name = self._routes, self._model_name
        present_index = find_model(routes.table.models, name)
        indexes = [i for i in self._branches if i == present_index or self._is_own_model(i)]
        if routes.table.has_model(name):
            return indexes
        if any(part.may_have_used_name for part in self._get_parts().values()):
            return []
        is_read = isinstance(self._request, calls.GetCall)
        return indexes + routes.list_former_indexes(name) if is_read else indexes

    def _build_missing_call_error(self, selected_indexes: list[int]) -> HttpError:
        request = self._request
        parts = [
            part
            for index, part in self._get_parts().items()
            if part.may_have_used_name or index in selected_indexes
        ]
        if any(part.is_deleted for part in parts):
            error = DELETED_ERROR
        else:
            message = f"call {request.call_id!r} of program {request.program_id!r} was never "
            message += f"admitted for {self._model_name!r}" if self._model_name else "admitted"
            error = calls.Error(0, "call_not_found" if parts else "program_not_found", message)
        return convert_error(error, time_scale=1.0)
