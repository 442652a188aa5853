# After an undone restore, calls of the new fleet version ran again

Found by a model, testing the canonical call roots before 0.6.0.

**Symptom.** Both cells were restored from before the finalization, and one original disk was then put back. The fleet stayed at
version 5, and 10 of 10 repeats of that store's calls ran again with another result.

**Cause.** The recovery took the fleet version from the latest slot map, which was the first recovery's. Gateways at version 5 do
not look under the roots of version 6.

**Fix.** A recovery takes the highest fleet version, and the highest body limit, of the maps in its stores. A witness's map does
not count, so a restore of every cell still returns to the former release.

**Tests.** tests/admin/test_recovery_versions.py.
