"""Answers a scripted gateway as a shard that has stored one call, in the format of any release."""

import select

from plas.gateway.hashing import CHECKSUM_BYTES, KEY_BYTES, KEY_ID_BYTES
from plas.gateway.identifiers import COMPLETION_PATHS
from plas.gateway.legacy.translations import CURRENT_VERSION
from plas.protocol import calls
from plas.protocol.call_keys import get_root
from plas.protocol.segments import SEGMENT_BYTES
from plas.scheduler.core.call_index import get_call_digest

_MAC_ENDS = {1: 0, 2: KEY_ID_BYTES + KEY_BYTES, 3: -CHECKSUM_BYTES}


def admit_call(scripted, path, body, headers=None):
    """Return the `Submit` of a new call, and the body of its response."""
    request, submits = scripted.send("POST", path, body, headers), []

    def answer_request(submit):
        if submit.is_lookup:
            scripted.owner.send_error(submit, "call_not_found")
        else:
            submits.append(submit)
            scripted.owner.send_call(submit)

    status, response = serve_request(scripted, request, answer_request)
    assert status == 200
    return submits[0], response


def build_hashes(submit, version=CURRENT_VERSION):
    return calls.CallHashes(
        submit.program_id,
        submit.request_hash if version == CURRENT_VERSION else None,
        submit.body_hash,
        submit.body_mac[: _MAC_ENDS.get(version)],
        submit.parent,
        get_call_digest(submit) if version > 2 else None,
        submit.segments[-SEGMENT_BYTES:],
    )


def serve_request(scripted, request, answer_request):
    """Pass each message for the shard to `answer_request`, and return the response."""
    while not select.select([request.sock], [], [], 0.01)[0]:
        while scripted.owner.has_request():
            answer_request(scripted.owner.receive(calls.Request))
    return request.read_json()


def send_repeat(scripted, path, body, headers, stored, parent_prompt=None, **call_fields):
    """Return the response of a fleet whose only call has the hashes `stored`.

    Every other call is deleted, or has the `Submit.content` `parent_prompt`. Nothing is admitted.
    """
    owner = scripted.owner

    def answer_request(request):
        is_stored_root = get_root(request.program_id) == get_root(stored.program_id)
        if isinstance(request, calls.GetPrompt):
            owner.send(calls.Prompt(request.request_id, [calls.PromptPart(parent_prompt, None)]))
        elif isinstance(request, calls.GetCall):
            if parent_prompt:
                owner.send_call(request)
            else:
                owner.send_error(request, "program_deleted")
        elif not is_stored_root:
            owner.send_error(request, "call_not_found" if request.is_lookup else "program_rejected")
        elif (request.body_hash, request.body_mac) == (stored.body_hash, stored.body_mac):
            owner.send_call(request, **call_fields)
        else:
            owner.send(calls.Error(request.request_id, "call_id_reused", "", stored_call=stored))

    method = "POST" if path in COMPLETION_PATHS else "PUT"
    return serve_request(scripted, scripted.send(method, path, body, headers), answer_request)
