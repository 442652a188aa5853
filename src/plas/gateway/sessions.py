"""Addresses an explicit program that can have begun in a session. See journal/session-programs.md.

Only the shard of the program's own slot decides where the program is stored. A request with a
session can skip that shard, because a program in the session's slot has been forwarded there.
"""

from msgspec.structs import replace

from plas.protocol.calls import Error, Request, Submit
from plas.protocol.routing import SESSION_SEPARATOR, build_stored_id, get_public_id


def apply_session(request: Request, session_hash: str) -> tuple[Request, bool]:
    """Return the request to send, and whether its program ID is a guess that admits no program."""
    if SESSION_SEPARATOR in request.program_id:
        return request, False
    stored_id = build_stored_id(request.program_id, session_hash)
    if type(request) is not Submit:
        return replace(request, program_id=stored_id), True
    if request.is_lookup:
        return request, False
    if request.parent or request.base_key or request.depends_on:
        return replace(request, program_id=stored_id, requires_program=True), True
    return replace(request, session_hash=session_hash), False


def forward_request(request: Request, error: Error) -> Request:
    """Return the request that follows the error `forwarded`, or the miss of a guess."""
    program_id = error.program_id or get_public_id(request.program_id)
    if type(request) is Submit:
        return replace(request, program_id=program_id, requires_program=False, session_hash="")
    return replace(request, program_id=program_id)


def hide_stored_id(error: Error, stored_id: str) -> None:
    error.message = error.message.replace(repr(stored_id), repr(get_public_id(stored_id)))
