# The progress bound rose after a call's admission

**Found by** a model, testing 0.5.0.

**Symptom.** `worst_case_bound_s` rose with each batch program, and when dependencies in another model unblocked many calls. One slow server raised it
to days, and the fleet published one figure for all models.

**Cause.** The bound added all further slots, and assumed the longest prompt on the slowest engine.

**Fix.** Further slots [lower the promotion threshold](../fixed-bound.md) instead. Slow engines have no slots and no promoted calls. Each model has its own figure.

**Cost.** Beyond 1.1 times the limit on slots, calls are promoted, and recomputed, more often.

**Test.** tests/policy/test_fixed_bound.py and `test_each_model_has_its_own_progress_bound` (tests/scheduler/test_pools.py).
