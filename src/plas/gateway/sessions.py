"""Addresses an explicit program that can have begun in a session. See journal/session-programs.md.

Only the shard of the program's own slot decides where the program is stored. A request with a
session can skip that shard, because a program in the session's slot has been forwarded there.
"""

from msgspec.structs import replace

from plas.gateway.cells import CellLinks
from plas.protocol.calls import Error, Request, Submit
from plas.protocol.routing import (
    SESSION_SEPARATOR,
    build_stored_id,
    get_public_id,
    get_session_hash,
)

STORED_LOOKUP_VERSION = 6
"""From this fleet version on, a lookup under a stored ID tells an absent program from an absent
call."""


def apply_session(
    request: Request, session_hash: str, cells: CellLinks, fleet_version: int
) -> tuple[Request, str]:
    """Return the request to send, and its `Operation.fallback_id`.

    If only one of the two shards is available, the request goes there first.
    """
    if SESSION_SEPARATOR in request.program_id:
        return request, ""
    stored_id = build_stored_id(request.program_id, session_hash)
    is_guess = _is_available(cells, request.tenant, stored_id)
    if is_guess == _is_available(cells, request.tenant, request.program_id):
        is_guess = type(request) is not Submit or request.requires_program or _has_parent(request)
    if type(request) is not Submit:
        guess = replace(request, program_id=stored_id)
        return (guess, request.program_id) if is_guess else (request, "")
    if is_guess and (fleet_version >= STORED_LOOKUP_VERSION or not request.is_lookup):
        return replace(request, program_id=stored_id, requires_program=True), request.program_id
    session_hash = session_hash if _can_start_program(request) else ""
    return replace(request, session_hash=session_hash, requires_program=False), ""


def _is_available(cells: CellLinks, tenant: str, program_id: str) -> bool:
    return all(owner.lost_at is None for owner in cells.list_holders(tenant, program_id).values())


def _has_parent(submit: Submit) -> bool:
    return bool(submit.parent or submit.base_key or submit.depends_on)


def _can_start_program(submit: Submit) -> bool:
    return not (submit.is_lookup or _has_parent(submit))


def forward_request(request: Request, program_id: str, map_version: int) -> Request:
    """Return the request that follows the error `forwarded`, or a miss with a fallback ID."""
    missed_hash = get_session_hash(request.program_id)
    request = replace(request, program_id=program_id)
    if type(request) is Submit:
        request.requires_program = False
        request.session_hash = missed_hash if _can_start_program(request) else ""
        request.forwarded_version = map_version if SESSION_SEPARATOR in program_id else None
    return request


def hide_stored_id(error: Error, stored_id: str) -> None:
    error.message = error.message.replace(repr(stored_id), repr(get_public_id(stored_id)))
