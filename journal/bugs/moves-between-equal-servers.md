# Running calls moved between equal servers

**Found by** a model, testing 0.3.0.

**Symptom.** Without any fault, a call was aborted and ran again on an identical server, up to three times.

**Cause.** A running call moves if its server's steps take five times as long as the least loaded engine's. That engine's
step was taken without the call. A server that runs one request at a time cannot show how its step divides into overhead and
the cost per sequence, so noise could put nearly all of it into the latter, and an idle server then looked many times
faster. An uncertain engine also took the least of each term from different servers' fits.

**Fix.** The comparison includes the moved call in the target's step, which is at least the whole step of the fastest
measured engine at that load.

**Cost.** None was measured. Placement between calls is unchanged.

**Test.** `test_call_stays_among_equal_servers_whose_fits_split_the_step_differently` (tests/policy/test_migration.py).
