# Deleting a result on an invalid page stopped the cell

Found by a model, testing an external PostgreSQL.

**Symptom.** One deletion or expiry of a program stopped its scheduler, if a result was on a page that failed its checksum.

**Cause.** The DELETE must read that page, and its error failed the whole commit.

**Fix.** The client finds the results whose read gives the same error, confirms their loss as for a read, and repeats the commit
without their deletion. No query can read them, and the page's repair removes them. If a standby has the page, the scheduler still
stops, so that the operator can promote it.

**Open.** An invalid page of an index or a TOAST table still stops a deletion, since the row and its text would outlast the repair.
So does one of another table. A write on an invalid page needs a superuser's repair.

**Cost.** One failed commit per invalid page. The keys of those results stay in `stored_keys`.

**Test.** `test_deletion_on_an_invalid_page_does_not_fail_its_commit` in tests/store/test_postgres_external_losses.py, which now
damages a real page instead of raising the error in a trigger. The write is an expected failure.
So is a deletion on an invalid index or TOAST page.
