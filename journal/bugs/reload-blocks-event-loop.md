# The reload of a large configuration blocked its node

**Found by** a model, testing the changes after 0.5.0.

**Symptom.** A file with 25,000 API keys blocked the event loop for 0.3 s.

**Fix.** A thread parses a reloaded file. A node's first read still [takes that long](../event-budgets.md#what-remains-above-100-ms), before it serves.

**Test.** `tests/runtime/test_reload_thread.py`.
