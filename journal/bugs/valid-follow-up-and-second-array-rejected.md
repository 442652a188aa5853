# A follow-up of a truncated tool call, and a body with two arrays of messages, failed

**Found by.** A model, testing the changes since 0.5.0.

**Symptom.** SGLang gave 400 to each follow-up of an output that ended inside a tool call. A large body got 404 `model_not_found` if a
second array of messages followed its `model`.

**Cause.** Only the arguments in a client's input were repaired, not those of a stored output. The guessed history reached into the second
array and so covered `model`, and the shard rejected the default name before it looked for that history.

**Fix.** A stored output's arguments become `{}` in a prompt unless they are a JSON object. A guess is dropped if the rest of the body names
no model and the history has such a field.

**Cost.** One more scan of the history of a body without `model`.

**Test.** tests/engine/test_requests.py, tests/models/test_history_search.py.
