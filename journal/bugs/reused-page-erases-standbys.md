# A write to a zeroed page erased its rows on every member

Found by a model, reviewing the fix for zeroed pages. 0.3.0 has it too.

**Symptom.** A member started with one zeroed page and became the primary. After the next write, no member had that page's rows.

**Cause.** PostgreSQL takes the page for a new one, and its WAL tells the standbys to empty theirs. That holds even if the transaction
aborts, so no check after an INSERT can help. A check before it cannot know which page PostgreSQL will choose.

**Fix.** Disks mostly zero pages at a crash or in the repair after one, so a member scans its tables at each start of PostgreSQL. Unused
pages are zeros too. A page is damaged if a peer on the same timeline has it with an LSN before this member's last checkpoint, which
must have written it. Schema 14 turns off VACUUM's truncation, the only other way back to zeros. The member gives such a page an
invalid header, so PostgreSQL refuses to use it, and then replaces its data as after a checksum error. A promotion waits for the check.

**Open.** A page that is zeroed after the scan, or that the scan reaches only after the promotion's wait of 5 s, can still be reused.
Closing that gap needs a change of PostgreSQL. An external PostgreSQL has no scan.

**Cost.** Each start reads all tables once, with a fifth of the disk's time after the first 5 s. An election just after a start waits for
that, and for a restartpoint on each standby: up to 5 s each. VACUUM no longer shrinks the files of large values.

**Tests.** tests/store/test_member_zeroed_pages.py. zeroed-data.md continues this entry.
