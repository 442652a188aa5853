"""Looks for the call of a submission as an earlier release or another `secret` has stored it."""

from functools import partial
from typing import TYPE_CHECKING

from plas.gateway.compatible.earlier_translations import (
    derive_earlier_roots,
    find_earlier_body,
    has_changed_opening,
    restrict_body_mac,
)
from plas.gateway.compatible.programs import find_schema_6_program
from plas.gateway.compatible.requests import TRANSLATION_VERSION, CompletionRequest, Parent
from plas.gateway.compatible.responses_chain import find_tools_message
from plas.gateway.hashing import KEY_BYTES, KEY_ID_BYTES
from plas.gateway.http.exchange import HttpError
from plas.gateway.prompts import CallInput
from plas.protocol import calls
from plas.protocol.call_keys import get_root

if TYPE_CHECKING:
    from plas.gateway.compatible.submission import Submission

NEW_CALL = HttpError(404, "call_not_found", "no earlier release has admitted the call")
"""As a `Submission.rejection`, this admits the call once the lookups have failed."""


def look_up_in_parent_program(submission: "Submission") -> None:
    """Releases before 0.4.0 ran a follow-up in its parent's program, whatever its session."""
    submission.has_tried_parent_program = True
    look_up_earlier_translation(submission, NEW_CALL)


def check_parent_release(submission: "Submission", parent: Parent, error: HttpError) -> None:
    """Send `error`, which reports a deleted call under the parent's root, if it can be the fork.

    A tombstone has no translation version, but a follow-up is never older than its parent.
    """

    def repeat_lookup() -> None:  # An error of the read would be reported as a missing parent.
        submission.rejection = error
        submission.resubmit()

    def check_prompt(prompt: calls.Prompt) -> None:
        if prompt.has_body_checksum:
            submission.translation_version = 1  # No earlier version remains to be looked up.
            look_up_earlier_translation(submission, NEW_CALL)
        else:
            repeat_lookup()

    submission.read_parent_prompt(
        parent, submission.submit, check_prompt, lambda _error: repeat_lookup
    )


def look_up_earlier_translation(submission: "Submission", error: HttpError) -> None:
    """Raise the request's first `error`, unless an earlier release can have admitted it."""
    rejection = submission.rejection or error
    earlier = None
    if submission.gateway.owners.model_routes.table.may_have_earlier_calls:
        path, version = submission.exchange.path, submission.translation_version
        earlier = find_earlier_body(path, submission.body, version)
    if earlier is not None:
        submission.rejection, submission.earlier_body = rejection, earlier.data
        submission.translation_version = earlier.translation_version
    elif rejection is NEW_CALL:
        submission.rejection, submission.earlier_body = None, b""
        submission.translation_version = TRANSLATION_VERSION
    else:
        raise rejection
    submission.has_tried_other_secret, submission.route_step = False, None
    submission.run_decoding_step(submission.decode_and_start)


def compare_parent_tools(submission: "Submission", parent: Parent, rejection: HttpError) -> None:
    """The `body_hash` of a follow-up omits its tools if its parent's ID has their digest.

    That digest is keyed. If a call has no checksum in its `body_mac`, only the parent's text
    shows under another secret which tools it had.
    """
    submission.has_tried_other_secret = True
    body = submission.earlier_body or submission.body
    call = submission.decode(
        submission.gateway.prompts, body, None, True, submission.translation_version
    ).call
    reject = partial(look_up_earlier_translation, submission, rejection)

    def compare_tools(prompt: calls.Prompt) -> None:
        if find_tools_message(prompt.parts) == call.tools_message:
            _look_up_under_other_secret(submission, call)
        else:
            reject()

    if call.has_parent_tools:
        _look_up_under_other_secret(submission, call)
    else:
        submission.read_parent_prompt(
            parent, submission.submit, compare_tools, lambda _error: reject
        )


def _look_up_under_other_secret(submission: "Submission", call: CallInput) -> None:
    call.has_parent_tools = not call.has_parent_tools
    whole = submission.build_whole_submit(call)
    # Without its keyed hash, `body_mac` matches no call of the present secret.
    key_id, suffix = whole.body_mac[:KEY_ID_BYTES], whole.body_mac[KEY_ID_BYTES + KEY_BYTES :]
    body_mac = restrict_body_mac(key_id + bytes(KEY_BYTES) + suffix, submission.translation_version)
    submission.resubmit(body_hash=whole.body_hash, body_mac=body_mac, is_lookup=True)


def list_other_roots(submission: "Submission", request: CompletionRequest) -> list[str]:
    """Return the roots that can have the call, except the one that would admit it now."""
    roots = {*request.other_roots, *_list_earlier_roots(submission, request.prompt_cache_key)}
    if not submission.session:
        # An earlier attempt can have ignored the tag, and release 0.3.0 resolved references.
        openings = [request.translate_unresolved_opening()]
        if submission.submit.requires_program or openings[0]:
            openings.append(request.extract_outline())
        if submission.gateway.owners.model_routes.table.may_have_earlier_calls:
            openings.append(request.translate_earlier_opening())
        roots.update(map(submission.select_root, filter(None, openings)))
    return sorted(roots - {"", get_root(submission.submit.program_id)})


def _list_earlier_roots(submission: "Submission", prompt_cache_key: str | None) -> list[str]:
    """An earlier release can have the call under these roots, which other shards can own."""
    if not submission.gateway.owners.model_routes.table.may_have_earlier_calls:
        return []
    root = find_schema_6_program(submission.headers, prompt_cache_key)
    path, body = submission.exchange.path, submission.body
    if (submission.session and root) or not has_changed_opening(path, body):
        return [root]
    prompts = submission.gateway.prompts
    return [root, *derive_earlier_roots(prompts, submission.decode, submission.tenant, path, body)]
