# The SDK sent a message's bytes as base64

**Found by** a model, testing 0.4.0 before its release.

**Symptom.** `content=b"build failed"` reached the model as `YnVpbGQgZmFpbGVk`.

**Cause.** msgspec encodes bytes as base64 strings.

**Fix.** Bytes as a message's `content` or a part's `text` raise `ApiError`. Other fields, such as
`file_data`, keep base64.

**Cost.** One pass over a call's messages and parts.

**Test.** `test_sdk_does_not_encode_text_as_base64` (tests/gateway/test_input_fidelity.py).
