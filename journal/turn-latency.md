# The first call of a session's turn

## Problem

One live run of Claude Code sessions scored 2.80, and its simulation 2.41. That p99 is set by turns of one call that take 0.1 to 0.5 s alone, so
tens of milliseconds matter. A turn on a history of 400 KB took 20 to 110 ms longer through plas than directly.

`strace` on all processes showed why. A gateway keeps no state, so it names the session's first program, and sends only the new messages.
That took three submissions and **six serial commits** before the dispatch:

| Submission | Commits before | Answer | Now |
|---|---|---|---|
| To the session's first program | One reads its row, and one releases the reply | `program_finished` | At once, from the session's alias |
| To a successor, with the new messages | The same two | `base_unknown` | Skipped, or after a lookup |
| To the successor, with the whole prompt | One finds no row, and one admits | Admitted | A lookup and one commit |

Later calls of such a turn paid the first row too, unless a tool call's ID named their program. The simulator resolves the program itself,
and `plas bench` has no sessions that end a turn, so neither had shown it.

## Changes

- **An error that only makes the gateway resend needs no commit.** A former owner can send one wrongly, but a successor can admit any new call, and a whole
  prompt is always valid. The admission still commits, and still searches the call index. Probes for a diverted program decide by the error, so theirs wait.
- **A first send does not read an ended first program.** No stored program can have its call. The alias already says whether the session has moved on.
- **An idle scheduler uses lookups.** They ran only beside a commit in flight, because a busy scheduler waits for its commit interval anyway.
  Without an interval, a lookup saves a disk flush.
- **On a busy scheduler, each exchange waits up to 12 ms for the next commit cycle,** so the three changes above left most of the delay. The first hint now leaves when
  its request arrives. It also says whether the session's last program has ended, in which case the gateway skips the second submission.

`experiments/turn_latency.py` measures the median time that plas adds, in ms. Runs alternated on a shared machine, with SQLite on its disk.

| Code | Idle | With `--other-sessions 15` |
|---|---|---|
| Before | 34, 22, 33 | 87, 90, 88 |
| The first three changes | | 61, 83, 57 |
| All four | 17, 19, 22 | 37, 40, 36 |

The first three were not timed apart. By the trace, they remove two, one and two commits. An earlier version of the script gave 43, 34 and 40 ms before them
and 22, 21 and 42 ms after them on an idle fleet. The slow runs coincided with steal time.

What remains is one commit before the dispatch and one after the result, which the promises need, a read of the new program's key, and about 6 ms of CPU time for the whole prompt.

## Not built

| Option | Why not |
|---|---|
| Admit a first send's successor without a read, because its ID is new | A delayed copy of that request could arrive after its resend has been stored, and would replace the program |
| Handle every session request on arrival | Most are follow-ups that wait for the commit anyway, and batches keep the CPU's caches warm |
| Take a new turn's base from the previous program | It would save the CPU time for the whole prompt. Each lifecycle rule would need a [parent in another program](gateway-programs.md#options) |
