# One request blocked a gateway for a minute

**Found by:** a model, testing 0.3.0.

**Symptom:** Bodies of 1.4 to 32 MB blocked the event loop for 16 to over 65 s, or took over 6 GiB:
a long `required` list, a long namespace name over many tools, 19,000 reasoning items after a large
one, and nested empty arrays.

**Cause:** The first three were quadratic. The last is linear, but a JSON value costs as much as 32
bytes of a string, and limits and pacing counted only bytes.

**Fix:** `required` becomes a set, the expansion of namespace names is limited, and the pieces of
an output are joined once. Before decoding a body above 512 KiB, the gateway counts its commas and
opening brackets, also inside tool arguments, which are decoded too. Over four per token of
the context are an overflow, and the count enters the tenant's pacing. A native call cannot be
delayed, or its dependents would overtake it, so a dense one gets 503 above the rate.

**Regression, found by a second model:** The first limits also rejected CSV text, long tool names and
many text parts, which earlier releases had completed. Those cost little and are accepted again.

**Cost:** Three more scans of a body above 512 KiB, and further ones if it has many commas. A body
at the limit still takes most of a second. The remaining limits also apply to repeats of older calls.

**Test:** `tests/gateway/test_request_costs.py`.
