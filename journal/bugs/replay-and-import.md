# `replay` and `import` misread healthy clusters and their input

Found by a model, testing 0.3.0.

| Symptom | Fix |
|---|---|
| The native API did not fix a server's output length, so `replay` reported wrong answers | It sends `ignore_eos`. A model with another tokenizer needs `--real-model`, which the error names |
| With one API key, equal program IDs of two tenants got 422 | A repeated ID gets its tenant as a suffix |
| `replay` scored against the default cost model, and omitted the probe | It reads the file's metadata, like `simulate` |
| `import` dropped the engines' speeds | It keeps them |
| `import` put later turns before earlier ones without a word | Arrivals wrap only under `--load`, which needs that for an even rate, and it is reported |

**Tests.** tests/bench/test_recorded_fleets.py, and `test_real_model_may_count_tokens_differently_but_must_complete`.
