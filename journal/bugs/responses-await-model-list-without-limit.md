# Responses that waited for a server's model list had no limit

**Found by** a model, reviewing the bounds of a host's memory before their release.

**Symptom.** 60 responses of 14 MB ended together on servers whose `/v1/models` took 2.5 s. Their host took 1,050 MiB. With a full `$TMPDIR`, a burst of 160
responses of 2.5 MB passed the limit of 128 MiB on waiting results, and the host took 467 MiB.

**Cause.** A response left the gate when it was read, and became a result only after the check of its server's models. Nothing counted it in between.

**Fix.** It counts towards the gate's 96 MiB until it is a result. The two runs take 537 and 278 MiB.

**Cost.** Beyond that size, a server with a slow model list delivers one large response per check. The first run took 22 s instead of 21 s.

**Test.** `test_responses_that_wait_for_the_model_list_count_towards_the_limit` (tests/engine/test_suspicion.py).
