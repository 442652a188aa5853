# A lookup on a deposed primary ran acknowledged calls again

Found by a model, testing 0.3.0.

**Symptom.** The primary was cut off, and its owner crashed. Later the new owner lost its link to the new
primary for 6 s. Four of five resubmitted calls ran again with other text.

**Cause.** A lookup proves that a program is new from a snapshot whose commit number has reached the owner's.
The pool had fallen back to the deposed primary, whose unacknowledged commits had raised that number too.

**Fix.** Each attempt to acquire a shard stores a random ID, and a lookup requires the ID of the attempt that was
acknowledged. A snapshot with that ID descends from that acquisition, so its later commits are the owner's own.
Otherwise a commit performs the read, as before.

Comparing the epoch is not enough: the same scheduler can have raised it on the deposed primary without an
acknowledgement. Forbidding a lower timeline would stop the cell after a promotion that failed.

**Cost.** One column, and no further statement.

**Test.** `test_lookup_on_a_deposed_primary_finds_nothing_absent` in tests/store/test_postgres_proofs.py.
