"""Addresses an explicit program that can have begun in a session. See journal/session-programs.md.

Only the shard of the program's own slot decides where the program is stored. A request with a
session can skip that shard, because a program in the session's slot has been forwarded there.
"""

from msgspec.structs import replace

from plas.protocol.calls import Error, Request, Submit
from plas.protocol.routing import SESSION_SEPARATOR, build_stored_id, get_public_id


def apply_session(request: Request, session_hash: str) -> tuple[Request, str]:
    """Return the request to send, and its `Operation.fallback_id`."""
    if SESSION_SEPARATOR in request.program_id:
        return request, ""
    stored_id = build_stored_id(request.program_id, session_hash)
    if type(request) is not Submit:
        return replace(request, program_id=stored_id), request.program_id
    if request.is_lookup:
        return request, ""
    if request.parent or request.base_key or request.depends_on:
        return replace(request, program_id=stored_id, requires_program=True), request.program_id
    return replace(request, session_hash=session_hash), ""


def forward_request(request: Request, program_id: str, map_version: int) -> Request:
    """Return the request that follows the error `forwarded`, or a miss with a fallback ID."""
    request = replace(request, program_id=program_id)
    if type(request) is Submit:
        request.requires_program, request.session_hash = False, ""
        request.forwarded_version = map_version if SESSION_SEPARATOR in program_id else None
    return request


def hide_stored_id(error: Error, stored_id: str) -> None:
    error.message = error.message.replace(repr(stored_id), repr(get_public_id(stored_id)))
