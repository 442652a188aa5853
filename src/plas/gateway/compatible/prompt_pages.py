"""Reads the conversation of a completed call in pages, from the last one backwards."""

from msgspec.structs import replace

from plas.protocol.calls import GetPrompt, Prompt


class PromptPages:
    def __init__(self, tenant: str, program_id: str, call_id: str, model_name: str) -> None:
        self.next_request: GetPrompt | None = GetPrompt(
            0, 0, tenant, program_id, call_id, model_name, call_id, page_has_output=True
        )
        """None once all pages have arrived."""
        self._pages: list[Prompt] = []

    def add_page(self, page: Prompt) -> None:
        assert self.next_request is not None
        if not all(part.call_index for part in page.parts):
            self._pages.clear()  # A shard of release 0.5.0 has sent the whole prompt.
        self._pages.append(page)
        fields = {"page_call_id": page.base_call_id, "page_has_output": bool(page.base_id % 2)}
        request = replace(self.next_request, request_id=0, **fields)
        self.next_request = request if page.base_id else None

    def join_pages(self) -> Prompt:
        parts = [part for page in reversed(self._pages) for part in page.parts]
        return Prompt(0, parts, self._pages[0].model_name)
