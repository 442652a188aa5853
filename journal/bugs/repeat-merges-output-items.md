# A repeat merged the output items that its first stream had kept apart

Found by a model, testing 0.5.0.

**Symptom.** vLLM's `qwen3_coder` parser streamed text, a tool call and more text. The stream had three items, but a repeat and
`GET /v1/responses/{id}` had two, the first with another text. Messages differed likewise, and so did reasoning that followed text.

**Cause.** A result had one text per channel. A stream opened an item at each change of channel, in an order that also depended on when its
host had sent reports.

**Fix.** The host records the order of the parts, sends its deltas in that order, and stores it in the result's details unless it is the
default one. Every renderer splits a result by it. A final response has all log probabilities in its first message.

**Cost.** A few bytes per part of such a result. Output that follows a tool call is streamed once that call's arguments are complete JSON.

**Limits.** A result from a host of 0.5.0 has no order.

**Tests.** tests/gateway/test_output_parts.py.
