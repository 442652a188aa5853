# A deterministic stream with a tool call never survived a retry

**Found by** a model, testing 0.5.0.

**Symptom.** After the crash of an engine host, a stream with `temperature: 0` ended in `stream_diverged`, although vLLM repeated its tokens.

**Cause.** The server draws a random ID for each tool call, and the gateway compares it.

**Fix.** The scheduler remembers the IDs that streams have got, and the next dispatch carries them. The host reuses an ID if the tool's name at that index is
equal. Ignoring the ID in the gateway was rejected, because the stored result would then differ from the stream.

**Cost.** The IDs are not stored, so the stream still ends in an error if its scheduler fails together with its host.

**Test.** `test_deterministic_stream_keeps_its_tool_call_id_across_a_crash` (tests/engine/test_adapter.py).
