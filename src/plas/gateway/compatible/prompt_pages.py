"""Reads the conversation of a completed call in pages, from the last one backwards."""

from msgspec.structs import replace

from plas.gateway.large_bodies import MAX_INLINE_BYTES
from plas.protocol.calls import GetPrompt, Prompt
from plas.protocol.chat import decompress_content, measure_content

MESSAGE_COST_BYTES = 512
"""Translating a short message takes about as long as this much text."""


class PromptPages:
    def __init__(self, tenant: str, program_id: str, call_id: str, model_name: str) -> None:
        self.next_request: GetPrompt | None = GetPrompt(
            0, 0, tenant, program_id, call_id, model_name, call_id, page_has_output=True
        )
        """None once all pages have arrived."""
        self.text_bytes = 0
        """The size of the whole conversation's input, which the first page states."""
        self._pages: list[Prompt] = []

    def add_page(self, page: Prompt) -> None:
        assert self.next_request is not None
        if not all(part.call_index for part in page.parts):
            self._pages.clear()  # A shard of release 0.5.0 has sent the whole prompt.
        self._pages.append(page)
        self.text_bytes = self.text_bytes or page.text_bytes
        fields = {"page_call_id": page.base_call_id, "page_has_output": bool(page.base_id % 2)}
        request = replace(self.next_request, request_id=0, **fields)
        self.next_request = request if page.base_id else None

    def join_pages(self) -> Prompt:
        parts = [part for page in reversed(self._pages) for part in page.parts]
        return Prompt(0, parts, self._pages[0].model_name)


def estimate_copy_cost(prompt: Prompt) -> int:
    """Return the size of a text whose translation takes as long as that of `prompt`."""
    cost_bytes = sum(measure_content(part.content) for part in prompt.parts)
    if cost_bytes <= MAX_INLINE_BYTES:
        contents = (decompress_content(part.content) for part in prompt.parts)
        cost_bytes += MESSAGE_COST_BYTES * sum(content.count(b'"role"') for content in contents)
    return cost_bytes
