# A crash just after a promotion blocked the next election for ever

**Found by** `experiments/released_data.py`, which kills every process of six replicated cells at ever later moments of their start.

**Symptom.** One standby stayed at `invalid magic number 0000 in WAL segment` and accepted no connection. The election after a restart
of all three needs its position, so the cell had no primary in any of nine further starts. No disk was damaged.

**Cause.** A new timeline begins inside a segment, and a standby streams that segment again from its first byte, into a file of the
new timeline. This one was killed after 3.4 of 4.7 MB. At a start, PostgreSQL prefers that file to the complete one of the parent
timeline, so the replay ended before the minimum recovery point. With a primary it would have fetched the rest.

If the minimum recovery point is earlier, such a standby starts, but votes with less WAL than it has acknowledged. That follows from
the cause, and was not seen in a run.

**Fix.** Before each start, the supervisor copies the pages before the switch from the parent's segment, if their headers have the
right LSN. Applied to the stuck member while it ran, this let the cell elect a primary, and it changed no byte on the other two.
The first version copied every page that differed, so a damaged sector of the parent overwrote an intact new segment. The copy now
happens only if `pg_waldump` cannot read the new segment up to the switch.

**Rejected.** Deleting the new segment would lose its later WAL if the gap comes from damage. Counting the member as empty spends
the one lost disk that an election allows.

**Tests.** `test_interrupted_timeline_switch_blocks_no_election_after_a_power_loss` in `tests/store/test_member_disks.py`, and
`tests/store/test_timelines.py`.
