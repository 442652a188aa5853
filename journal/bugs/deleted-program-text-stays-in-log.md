# A deleted or expired program's text stayed in the log

**Found by** a model, testing 0.3.0.

**How it showed.** The table `log` held its prompts for about 20 minutes after reads had begun to give 410.

**Cause.** Only a tenant's deletion purged the log, because a purge for each program would archive every live prompt.

**Fix.** A commit that deletes or hands over a program logs the number of the commit after that program's last text. At
most once a minute, the shard compacts up to the highest such number, and the owner deletes the earlier rows. An expiry
after more than 10 minutes finds its text before `log_start`, and so needs no compaction.

**Cost.** While programs are deleted soon after their calls, the log holds about a minute. Other prompts are then
archived earlier, or dropped if their clients resend them. One pair of simultaneous runs on a shared machine,
`plas bench --rate 600 --programs 300 --engines 10 --duration-s 130 --retention-s 5 --store postgres` with one process per
role, showed no clear difference: 2,125 and 2,171 µs of store CPU per call, and 37 and 36 KB of disk writes. Higher rates
were not measured.

**Test.** `tests/scheduler/test_log_purge.py`, `tests/fault_simulation/test_moved_text.py`, and
`tests/acceptance/test_deleted_text.py`.
