# Abandoned calls, prompt text, usage and the model

These decisions concern what a shard remembers. Where no figure is given, the option was rejected by reasoning, and the
case that rejects it is a test in `tests/scheduler`.

## Which call a retry joins

A retry used to join any call of its program with the same prompt hash, so eight equal requests got one answer.

| Option | Verdict |
|---|---|
| Never join | A gateway crash runs each of its calls twice |
| Join within the program | A first call's retry has a new inferred program ID, so it finds nothing |
| A shard-wide index of calls that lost their last waiter, each claimed once | Kept. The same index cancels calls that nobody claims |

After a takeover every call lacks a waiter, although most clients are still connected. Those calls cannot be claimed
for 2 s, in which the gateways resend their requests. The index is not stored: a call that was completed and
abandoned before a takeover runs again, which costs work but gives no wrong answer.

## Prompt text of stock clients

| Option | Verdict |
|---|---|
| Drop a call's text when it completes | Every request would carry and store the whole conversation, which is quadratic |
| Count references per call | Needs a delete per prompt in the archive, which dirties old pages (store-log.md) |
| Leave the text in the log, and archive it only under an open call | Kept. When the log passes an idle program, its next request is told to resend the whole prompt |

The unit is the program, so one call that needs its text keeps that of the program's other calls too.

Expired inferred programs keep their tombstones. Removing the row would let a resubmitted call ID recreate the first
program of a chain of successors, and run again although its result is still stored in a later one.

## Usage totals

| Option | Verdict |
|---|---|
| Sum the stored results | Deletion and retention lower the totals |
| A row per tenant | A dead row version per tenant and commit in PostgreSQL |
| Absolute totals in the log record, compacted like programs | Kept: no new table, and atomic with the work |

Totals are kept per *origin*, a random ID of the shard that did the work, and merged by taking the later version. A merge
can therefore be repeated, and a reader can see a removed shard and its heir at once. The pair of cell and shard would
not do as the origin, because a cell can be removed and created again with an empty store.

`service_us` is reported work. The ceiling of a lost attempt, which P3 requires in the program's total, can be minutes for a
real server's call without an output limit, so it is not billed.

## One model

The model is in the log, because after a takeover the wrong host can attach first. It changes only once its last engine has
been gone for 4 s. Open calls are then cancelled, since another model must not continue their output. Never changing the
model would force a new data directory for each model upgrade.
