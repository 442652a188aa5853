"""Releases 0.3.0 and 0.4.0 let each model have a call with one ID, in any program of a root."""

from collections.abc import Iterable
from itertools import product

from plas.gateway.compatible.sender import CompletionSender
from plas.gateway.http.exchange import HttpError
from plas.gateway.legacy.lookup import deliver_legacy_call
from plas.gateway.legacy.roots import list_legacy_roots
from plas.gateway.steps import Steps

REUSE_CODES = ("call_id_reused", "program_deleted")
"""The errors that another model's call can cause."""


def deliver_duplicate_call(sender: CompletionSender, program_ids: Iterable[str]) -> Steps[None]:
    """Deliver the call of any model that the request repeats, or else return."""
    slot_map = sender.gateway.owners.slot_map
    models = slot_map.model_table.models
    if len(models) < 2 or not (sender.is_inferred and slot_map.may_have_legacy_calls()):
        return
    if any(model.name == sender.model_name for model in models):
        return  # The shard has preferred that model's call.
    roots = set() if sender.identity.parent else (yield from list_legacy_roots(sender))
    for program_id, model in product(sorted(roots.union(program_ids)), models):
        try:
            call = yield from sender.look_up_in_model(program_id, model.name)
            for candidate in (call, *call.duplicates) if call else ():
                if candidate.request_hash is None:
                    yield from deliver_legacy_call(sender, candidate)
        except HttpError as error:
            if error.code not in REUSE_CODES:
                raise
