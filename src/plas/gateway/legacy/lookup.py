"""Looks for a call where an earlier release has stored it, and compares it as that release did."""

from collections.abc import Callable, Collection

from plas.gateway.call_sender import CallSender
from plas.gateway.compatible.requests import CompletionRequest
from plas.gateway.compatible.responses_chain import find_tools_message
from plas.gateway.compatible.sender import CompletionSender
from plas.gateway.fallback_roots import locate_root
from plas.gateway.hashing import KEY_BYTES, KEY_ID_BYTES, bind_instructions, matches_body_mac
from plas.gateway.http.exchange import HttpError
from plas.gateway.legacy.roots import list_legacy_roots
from plas.gateway.legacy.translations import (
    CURRENT_VERSION,
    translate_completion,
    translate_native_call,
)
from plas.gateway.prompts import CallInput, decode_message
from plas.gateway.steps import Steps
from plas.protocol.call_keys import get_root
from plas.protocol.calls import CallHashes, Prompt, Submit
from plas.protocol.chat import build_message_segment

_MAX_MAC_BYTES = {1: 0, 2: KEY_ID_BYTES + KEY_BYTES, 3: 31}
"""By version. Version 3 added a suffix to `body_mac`, and version 4 a checksum."""


def deliver_legacy_call(
    sender: CallSender,
    call: CallHashes | None = None,
    *,
    known_roots: Collection[str] = (),
    rejection: HttpError | None = None,
    look_up_own_root: Callable[[], Steps[None]] | None = None,
) -> Steps[None]:
    """Deliver the call of an earlier release that the request repeats, or else return.

    With `call`, only that one is compared. Otherwise the search covers each root that an earlier
    release has chosen, except `known_roots`, and another body there raises `rejection` or 422.
    `look_up_own_root` precedes the wait for an unavailable root, which a repeat then does not need.
    """
    if call is not None:
        if sender.identify() and (yield from _is_repeat(sender, call)):
            yield from sender.deliver(call)
    elif isinstance(sender, CompletionSender) and sender.is_inferred:
        if not sender.gateway.owners.slot_map.may_have_legacy_calls():
            return
        if sender.identity.parent is not None:
            yield from _search_parent_program(sender)
            return
        for root in sorted((yield from list_legacy_roots(sender)) - {*map(get_root, known_roots)}):
            location = locate_root(sender.gateway.owners, sender.tenant, root)
            if look_up_own_root and not location.is_available():
                yield from look_up_own_root()
            call = yield from sender.look_up(root)
            if call is not None and call.request_hash is None:
                yield from deliver_legacy_call(sender, call)
                raise rejection or sender.build_reuse_error()


def _search_parent_program(sender: CompletionSender) -> Steps[None]:
    """Up to version 3, a follow-up ran in its parent's program, whatever its session."""
    parent, table = sender.identity.parent, sender.gateway.owners.slot_map.model_table
    if not (parent and sender.find_fork_root() and table.may_have_earlier_calls):
        return
    try:
        call = yield from sender.look_up(parent.program_id)
    except HttpError as error:
        # A tombstone has no version, but a follow-up is never older than its parent.
        if error.code != "program_deleted":
            raise
        parent_call = yield from sender.look_up(parent.program_id, parent.call_id)
        if parent_call is None or _get_version(parent_call) <= 3:
            raise
        return
    if call is not None and _get_version(call) <= 3:
        yield from deliver_legacy_call(sender, call)


def _get_version(call: CallHashes) -> int:
    """Return N for a call of release 0.N."""
    if call.request_hash is not None:
        return CURRENT_VERSION
    return next((key for key, size in _MAX_MAC_BYTES.items() if len(call.body_mac) <= size), 4)


def _is_repeat(sender: CallSender, call: CallHashes) -> Steps[bool]:
    """A later version is tried too, in case a reversion removes more than its release ignored."""
    for version in range(_get_version(call), CURRENT_VERSION + 1):
        try:
            if isinstance(sender, CompletionSender):
                request = yield from translate_completion(sender, version)
                if (yield from _matches_completion(sender, request, call)):
                    sender.identity.renderer.adopt_translation(request.identity.renderer)
                    return True
            elif _matches(call, _hash_call(sender, translate_native_call(sender.body, version))):
                return True
        except HttpError as error:
            if error.status >= 429:  # Otherwise that version has rejected the request.
                raise
    return False


def _matches_completion(
    sender: CompletionSender, request: CompletionRequest, call: CallHashes
) -> Steps[bool]:
    parent, version = request.parent, _get_version(call)

    def hash_request() -> Submit:
        submit = _hash_call(sender, request.call)
        if version == 4:
            submit.body_mac = request.bind_body_mac(submit.body_mac, sender.is_fork())
        elif parent is not None:
            submit.body_mac = bind_instructions(submit.body_mac, parent.new_instructions)
        return submit

    if _matches(call, submit := hash_request()):
        return True
    if parent is None or version == 4:
        return False
    if call.digest is None and call.parent is None:
        # Version 2 hashed its copy of the parent's prompt, so only the new input is comparable.
        return _has_last_message(call, request.call)
    if call.body_mac[:KEY_ID_BYTES] in (b"", submit.body_mac[:KEY_ID_BYTES]):
        return False
    # `body_hash` omits the tools if the parent's ID has their digest, which depends on the secret.
    request.call.has_parent_tools = not request.call.has_parent_tools
    if not _matches(call, hash_request()):
        return False
    if not request.call.has_parent_tools:
        return True
    prompt = yield from sender.read_parent_prompt(call.program_id)
    if not isinstance(prompt, Prompt):  # No record has the parent's tools any more.
        return True
    return find_tools_message(prompt.parts) == request.call.tools_message


def _has_last_message(call: CallHashes, follow_up: CallInput) -> bool:
    if not follow_up.messages:
        return True
    message = decode_message(follow_up.messages, len(follow_up.messages) - 1)
    message.role = "user" if message.role == "system" else message.role
    return call.last_segment == build_message_segment(message)


def _hash_call(sender: CallSender, call: CallInput) -> Submit:
    return sender.gateway.prompts.hash_call(sender.tenant, call, call.parent is None)


def _matches(call: CallHashes, submit: Submit) -> bool:
    """From version 4 on, the checksum in `body_mac` replaces `body_hash`."""
    has_same_hash = _get_version(call) >= 4 or call.body_hash == submit.body_hash
    return has_same_hash and matches_body_mac(call.body_mac, submit.body_mac)
