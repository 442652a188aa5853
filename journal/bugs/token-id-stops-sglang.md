# One token ID stopped every SGLang server of a model

**Found by.** A model, testing 0.5.0.

**Symptom.** A text completion with an ID beyond the vocabulary ended SGLang's scheduler, and its retry ended the next server.

**Cause.** SGLang does not check a prompt's IDs, and states no vocabulary size.

**Fix.** The host asks `/detokenize` for the prompt's largest ID, unless it has verified a larger one, and fails the call with
400 if that is out of range. Without an answer, it adds a `logit_bias` of 0 for the ID, whose key SGLang does check.

**Cost.** One more request for each new maximum.

**Test.** tests/engine/test_tokenizer_guards.py.
