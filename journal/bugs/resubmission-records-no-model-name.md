# A resubmission under a second model name did not record that name

**Found by** a model, reviewing the fix of moved-alias-misses-parts.md.

**Symptom.** A call was acknowledged under a model's name, and then under its alias. After the alias had moved, a read
got 404, 410 or another model's call, and a resubmission ran again.

**Cause.** Only an admission added to the names of a program's part.

**Fix.** A resubmission also does, in the commit that precedes its reply.

**Cost.** One write per program and name, which restarts a dormant program's retention.

**Limit.** A read records no name. Nor does a resubmission that was routed by another version of the model table, one
past the limit on names, or one that 0.3.0 has answered.

**Test.** tests/models/test_moved_aliases.py.
