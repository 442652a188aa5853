# One zeroed page on the primary silently lost results

Found by a model, testing 0.3.0.

**Symptom.** 31 of 100 results got 404, and their calls ran again, although both standbys were intact.

**Cause.** PostgreSQL takes a page of zeros for a new one, so no checksum fails. An index entry without its row is normal.

**Fix.** `stored_keys` holds a second copy of the keys of programs, results and the call index. A read of a key that is
there but has no row raises `data_corrupted`, as does a gap in the log. The replicated store then replaces its primary, and
with an external PostgreSQL the scheduler stops.

The index cannot serve as that copy: an index scan marks such an entry as dead, like that of a deleted row. That mark
even reaches the standbys in a full-page image, so the first version of this fix replaced one primary after another. A scan of
the table now tells a lost row from a lost index entry, and a scheduler of the replicated store rebuilds the index for the latter.

**Cost.** One more small row per result, program and indexed call, and two more probes per read key.

**Limits.** If the primary reuses the page before any read has met it, replication empties it on the standbys too. See
reused-page-returns-another-row.md.

**Tests.** tests/store/test_postgres_lost_rows.py.
