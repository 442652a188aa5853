# A deeply nested prompt that overflowed stopped its engine host

**Found by.** A model, testing 0.5.0.

**Symptom.** A tool schema of about 970 levels stopped a host at each attempt.

**Cause.** After the server's rejection, the host encoded the prompt again to count it, on a deeper stack. Only that encoding
raised `InvalidPromptError`, which nothing caught.

**Fix.** Such a prompt has no count, and the call gets the server's own error.

**Cost.** None.

**Test.** tests/engine/test_tokenizer_guards.py.
