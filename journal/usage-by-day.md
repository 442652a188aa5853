# Usage by day

`/v1/usage` had only totals of all time, so a monthly bill needed a reading at each month's boundary, and a missed
reading could not be repeated. The totals are [records in the shard's log](shard-records.md#usage-totals), one per origin and tenant.

| Option | Verdict |
|---|---|
| A table with a row per day | A new table in both stores, in backups, resizes and recovery, and a second write per commit |
| A log record per day | Compactions and replays would visit 100 times as many keys, and records would need deletion |
| All days in every version of the record | 3.8 KB per tenant in each commit |
| The days in the record, logged only when a day starts and in compactions | Kept. Other commits grow by 5 bytes per tenant |

Only the kept option was built; the others were rejected by these estimates. Today's work is the total less its value at the
start of the day, so a call updates no second counter. The days travel with the version of the totals that a merge
selects, which keeps merges repeatable.

A record keeps its latest 100 days with work, and the API serves 92. Expiry by age would let one owner with a clock in the future delete
everything. For the same reason a day can follow a later one, so a wrong clock misdates only its own work.
Work of earlier releases has no day: counting it on the day of the upgrade would bill all past work in that month.

A full record of a busy tenant has 3.8 KB, and the gateway needs 5 ms to sum 16 of them. It yields after each tenant.
The cost is in compactions, which copy every record: 10,000 tenants that are all active daily on one shard would add 38 MB to each,
or 150 s at an idle shard's pace. That size was not run, and would need the days in a table.
