# Valid vendor requests got 400, and overflows lacked their wording

**Found by:** a model, testing 0.3.0.

**Symptom:** `search_result` blocks, documents with a `content` source, `input_file` with `file_url`
and `allowed_tools` got 400. An overflow that a server detected lacked the `N tokens > M` by which
Claude Code sizes its compaction.

**Cause:** The translation had no case for these forms, and passed the server's message on.

**Fix:** Search results and such documents become text, and a file's URL a file part.
`allowed_tools` filters the tools and sets the mode. An overflow starts with the vendor's wording if
the server's message states the context length.

**Cost:** A change of `allowed_tools` changes the start of the prompt, so its cache is not reused.
An overflow after a stream has started can still only be an event.

**Test:** `tests/gateway/test_vendor_forms.py`.
