"""Limits the text that each tenant's token counts give one server's tokenizer."""

import msgspec

from plas.engine.adapter.conversation import Conversation, raise_as_invalid_prompt

TENANT_BYTES_PER_S = 256 * 1024
"""A tokenizer takes 1 to 2 MB per second."""
BURST_S = 4.0
MAX_DELAY_S = 10.0
"""It is below the scheduler's timeout for a count."""


class _Media(msgspec.Struct, gc=False):
    """The fields of a content part that no tokenizer reads."""

    image_url: msgspec.Raw = msgspec.Raw()
    audio_url: msgspec.Raw = msgspec.Raw()
    video_url: msgspec.Raw = msgspec.Raw()
    input_audio: msgspec.Raw = msgspec.Raw()
    file: msgspec.Raw = msgspec.Raw()


class _Message(msgspec.Struct, gc=False):
    content: str | list[_Media] | None = None


_decode_messages = msgspec.json.Decoder(list[_Message]).decode


@raise_as_invalid_prompt
def measure_text_bytes(conversation: Conversation) -> int:
    """Return the size of the messages and tools without their media."""
    text_bytes = sum(map(len, conversation.messages)) + len(conversation.tools or b"")
    if conversation.max_prompt_tokens is None:
        for message in _decode_messages(b"[%b]" % b",".join(conversation.messages)):
            for part in message.content if isinstance(message.content, list) else ():
                text_bytes -= sum(map(len, msgspec.structs.astuple(part)))
    return text_bytes


class CountPacer:
    def __init__(self) -> None:
        self._repaid_at: dict[str, float] = {}
        """By tenant, the time at which `TENANT_BYTES_PER_S` has covered its counts."""

    def reserve_time(self, tenant: str, text_bytes: int, now: float) -> float | None:
        """Return the delay of a count, or None if that would exceed `MAX_DELAY_S`."""
        self._repaid_at = {key: at for key, at in self._repaid_at.items() if at > now}
        repaid_at = self._repaid_at.get(tenant, now)
        if (delay_s := max(0.0, repaid_at - now - BURST_S)) > MAX_DELAY_S:
            return None
        self._repaid_at[tenant] = repaid_at + text_bytes / TENANT_BYTES_PER_S
        return delay_s
