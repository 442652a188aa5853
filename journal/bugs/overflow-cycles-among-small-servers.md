# An oversized prompt was retried among smaller servers without end

**Found by** a model, testing the code for 0.4.0.

**Symptom.** With five smaller servers and a larger one, a prompt whose estimate exceeded every context was sent 2,240
times in 40 s, and never became final.

**Cause.** If the estimate fitted no engine, placement fell back to all of them, including those with a context that the
call had already overflowed. A call avoids only its last four engines.

**Fix.** Placement first excludes the overflowed contexts, and applies the estimate to the rest. Each retry therefore
reaches a longer context.

**Cost.** None.

**Test.** tests/policy/test_restricted_calls.py.
