# An unstreamed reply from llama.cpp repeated the prefill

**Found by** a model, testing 0.3.0.

**Symptom.** After the assistant prefill "Sure: 1, 2,", the unstreamed Messages reply was "Sure: 1, 2, 3, 4,", and the
streamed one " 3, 4,". A client that joins prefill and reply had the prefill twice.

**Cause.** llama.cpp includes the prefill in an unstreamed `message.content`, and the adapter stored that as the output.

**Fix.** If the adapter has asked llama.cpp to continue a final message, it removes that message's text from the start of
an unstreamed reply. A client that sets `add_generation_prompt` itself gets the server's reply unchanged.

**Cost.** A chat request with only `continue_final_message` loses the repeated prefill too.

**Test.** `test_reply_to_a_prefill_is_its_continuation_with_and_without_a_stream` (tests/engine/test_llama_cpp.py).
