"""The repeat of an earlier release's call is looked up as that release has stored it."""

import json
import select

import pytest

from plas.gateway.compatible.earlier_translations import find_earlier_body
from plas.gateway.compatible.responses_chain import ResponseId
from plas.gateway.identifiers import CHAT_PATH
from plas.protocol import calls
from plas.protocol.call_keys import get_root
from plas.scheduler.core.submission import MAX_MAC_BYTES_WITHOUT_CHECKSUM

TEXT = {"type": "input_text", "text": "task"}
IMAGE = {"type": "input_image", "image_url": "data:image/png;base64,AAAA"}


@pytest.mark.parametrize("has_other_hash", [False, True])
@pytest.mark.parametrize("is_source_deleted", [False, True])
@pytest.mark.parametrize("content", [[TEXT], [TEXT, IMAGE]])
def test_root_of_release_0_3_0_omits_unread_references(
    scripted, content, is_source_deleted, has_other_hash
):
    owner, user = scripted.owner, {"role": "user", "content": content}
    items = [user, {"role": "assistant", "content": "answer"}, user]
    scripted.send("POST", "/v1/responses", {"input": items})
    owner.send_call(stored := owner.receive(calls.Submit))
    reference = {"id": ResponseId("source", "c", is_stored=True).encode_item_id("msg", 0)}
    body = {"input": [reference, *items]}
    repeat = scripted.send("POST", "/v1/responses", body, {"X-Call-Id": "c"})
    while not select.select([repeat.sock], [], [], 0.01)[0]:
        while owner.has_request():
            request = owner.receive(calls.Request)
            if isinstance(request, calls.GetCall):
                code = "program_deleted" if is_source_deleted else None
            elif get_root(request.program_id) != get_root(stored.program_id):
                assert request.is_lookup
                code = "call_not_found"
            else:
                is_current = len(request.body_mac) > MAX_MAC_BYTES_WITHOUT_CHECKSUM
                code = "call_id_reused" if has_other_hash and is_current else None
            if code:
                owner.send_error(request, code)
            else:
                owner.send_call(request, text="text")
    assert repeat.read_json()[0] == 200


def test_release_0_1_0_hashed_max_completion_tokens_of_a_chat_request():
    body = {"messages": [{"role": "user", "content": "a"}], "max_completion_tokens": 5}
    data = json.dumps(body | {"logprobs": True}).encode()
    assert json.loads(find_earlier_body(CHAT_PATH, data, 2).data) == body
