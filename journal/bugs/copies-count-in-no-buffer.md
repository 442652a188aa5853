# Copies of stored conversations counted in no limit of their gateway

**Found by** a model, reviewing [prompts in pages](../prompt-pages.md) before their release.

**Symptom.** 300 requests of 200 bytes, each with new `instructions` for a conversation of 8 MB, took a gateway 1,619 MiB, and another tenant got 503.
100 copies of 15,000 short messages had events of 0.4 s, and delayed another tenant by 5.3 s. `input_tokens` for 120 MB had an event of 1.1 s.

**Cause.** Only a request's own body counted in `gateway.buffered_bytes`. The worker thread was chosen by bytes alone, and never for a token count.

**Fix.** A copy counts like a body from its first page to its admission. Each message costs 512 further bytes, and copies above 256 KiB share a budget per iteration.
Token counts take the same path. The first case now takes 515 MiB, and no gateway event of the three exceeds 90 ms.

**Cost.** Copies beyond the tenant's share of the buffer get a retryable 503: 233 of those 300.

**Tests.** `test_copies_count_in_the_buffer_of_their_gateway` and `test_copy_of_short_messages_costs_by_their_count` (tests/fault_simulation/test_copied_conversations.py).
