# A server's context overflow did not state the prompt's size

**Found by** a model, testing 0.3.0.

**Symptom.** If a real server detected the overflow, the error lacked the words `N tokens > M`. Claude Code sizes its
compaction by them.

**Cause.** The adapter passed on the server's message, and vLLM stops counting at its context length.

**Fix.** After an overflow, a known server counts the prompt, and the error starts with that count.

**Cost.** One `/tokenize` request for each overflow. A generic server's error keeps its own words.

**Test.** `check_overflow` in tests/vllm/test_translation.py.
