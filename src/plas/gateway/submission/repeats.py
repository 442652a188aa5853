"""Decides whether a request repeats the call that has its ID. See journal/request-hash.md.

A shard joins a `Submit` to a call that has exactly its translation. Otherwise it returns the call's
hashes: that of the request's bytes decides first, and needs neither validation nor the old secret.
"""

from collections.abc import Iterable
from typing import NoReturn

from plas.gateway.call_sender import CallSender
from plas.gateway.hashing import is_same_request, matches_body_mac
from plas.gateway.http.exchange import HttpError
from plas.gateway.large_bodies import DenseBodyError
from plas.gateway.legacy import deliver_legacy_call
from plas.gateway.steps import Steps
from plas.protocol.calls import CallHashes


def deliver_repeat(
    sender: CallSender, call: CallHashes, rejection: HttpError | None = None
) -> Steps[NoReturn]:
    """Deliver `call` if the request equals its request. Otherwise raise `rejection` or 422."""
    if call.request_hash is None:
        for candidate in (call, *call.duplicates):
            yield from deliver_legacy_call(sender, candidate)
    elif sender.identify():
        if is_same_request(call.request_hash, sender.request_hash):
            sender.request_hash = call.request_hash  # It can be under another secret.
            yield from sender.deliver(call)
        if not isinstance(rejection, DenseBodyError):
            body_macs = yield from sender.compute_body_macs()
            if any(matches_body_mac(call.body_mac, body_mac) for body_mac in body_macs):
                yield from sender.deliver(call)
    raise rejection or sender.build_reuse_error()


def deliver_if_admitted(
    sender: CallSender, program_ids: Iterable[str], rejection: HttpError | None = None
) -> Steps[None]:
    """Return only if none of `program_ids` has the request's call ID."""
    for program_id in program_ids:
        if call := (yield from sender.look_up(program_id)):
            yield from deliver_repeat(sender, call, rejection)
