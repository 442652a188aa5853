# One inverted bit in a SQLite store changed a result

**Found by** a model, testing 0.3.0.

**How it showed.** One bit of a result's text was inverted in `store.sqlite`. A read returned 200 with other text.

**Cause.** SQLite has no page checksums, and the store added none.

**Fix.** Each row of `log`, `results`, `programs`, `archived_prompts` and `call_index`, and the slot map, has a
CRC-32 of its key and values, and a mismatch stops the scheduler. A damaged index entry would instead make a
stored program look new. A search that such an entry misleads ends beside it, so a key counts as absent only if
both of its neighbors agree with their rows. A backup verifies the log before it removes deleted text from it.

**Cost.** About 6 bytes and one CRC per row, and two further index searches per absent key. The
indexes for expiry and for a program's call keys, and the structure of a page have no checksum.

**Test.** `tests/store/test_sqlite_checksums.py`.
