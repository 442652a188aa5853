# The evidence for each limit

## Problem

Much of [Limits](../docs/promises.md#limits) in 0.5.0 was a list of bugs without a fix. An entry now stays only with one of these:

- **A proof:** two runs give plas the same information, and need different answers.
- **A failed attempt:** the alternative was built, and did worse.

The proofs are arguments, and assume stock clients and servers. The numbers are from the linked entries, and were not measured again.

## Stored data

**A rollback of every witness: proof.** Snapshot all machines. In one run they then stay off for an hour. In the other they serve for
that hour, and are put back. Every disk, memory and clock is then equal, and a client's read or new call carries no position. The first
fleet must serve, so the second does. A further witness only adds a machine to "all". With one intact cell the runs differ, so that was [a bug](bugs/restored-machines-are-served.md).

**Restored calls: proof.** A backup is the same whatever happens after it.

- A call that was admitted later has left no trace, so its repeat equals a new call, which must run.
- A call that was open may or may not have been answered. Ending it would break P4 in the second case, and still not return a sampled output in the first.
- Later grants have left no trace either, and a program can have had any number of further calls, so no charge is an upper bound.

The entry also said that the service of attempts that were open at the backup is lost. The backup has their ceilings, so that was
[a bug](bugs/restored-attempt-is-free.md), which is fixed, as is a [follow-up](bugs/follow-up-continues-rolled-back-output.md) by a response ID.
A native `parent` is only a call ID, so the request of a client that saw the first output equals that of one that has read the second, which must run.

## Requests

| Limit | Kind | Evidence |
|---|---|---|
| Late requests | Proof | The gateway gets the same bytes at the same time as for a new request, which must take effect. Every delay that it can date is [fixed](late-changes.md#delays-before-the-gateway) |
| Lost replies | Proof | A client that lost its result and retries equals one that got it, beside another that retries an equal body. The first needs the stored result, and the second its own sample ([retries-without-ids](retries-without-ids.md#what-cannot-be-known)) |
| Separate responses | Proof | Two responses use two TCP connections, and the network can delay either after the gateway has written it. Only the receiver can order them, as [the SDK does](bugs/dependent-reply-overtakes-result.md) |
| An unreachable cell | Failed attempt | If only the silent cell has seen a session or a first attempt, the request equals a new conversation, so both wait or both are diverted ([resends](bugs/diverted-resend-runs-again.md)). 0.4.0 let both wait: 102 of 679 new conversations failed in one outage, against 0 of 672 ([cell-outage](cell-outage.md#results)). Recording each conversation in a majority of cells was not tried; a fleet of two has none in an outage |
| Names: one namespace | Failed attempt | Replies name a session's first program by the session's ID, so that header is also a valid continuation. With a suffix, `GET` and `DELETE` under every session's ID got 404, and a deletion left the text ([prototype](bugs/session-joins-explicit-program.md)) |
| Names: expired tombstones | Proof, for a store of steady size | Telling n expired sessions from all new ones takes space in proportion to n. 0.4.0 kept every tombstone, and its store grew for ever ([steady-size](steady-size.md#generated-ids)) |

## Real servers

| Limit | Kind | Evidence |
|---|---|---|
| Silent requests | Proof, and a failed attempt | A hung and a slow unstreamed request both send nothing ([server-evidence](server-evidence.md#two-limits-that-remain)). 0.2.0 asked for a stream instead, among other differences, and 181 of its 472 unstreamed answers differed from the server's own ([server-answers](server-answers.md#the-test)) |
| Equal deltas | Proof, and a failed attempt | The deltas of the two calls equal those of one. Splitting them turned a call with an empty first fragment into two ([merged calls](bugs/tool-calls-with-one-index-merge.md)) |
| Usage | Proof | A server that crashes before its first step sends the same bytes as one that crashes before its last, and so do a queued and a running request until their abort ([lost work](bugs/usage-omits-lost-work.md)) |

## Calls stored by earlier releases

No release stored a request itself, and a finished or deleted program has no prompt text. Each row holds at least for such programs.
For programs that still have their text, only the last row's alternative was built.

| Stored | Limit | Evidence |
|---|---|---|
| Before the finalization | The encoding, `prompt_cache_key` and forwarded fields | Proof. The record has only hashes of them, so a repeat with other values equals another conversation or request with that ID ([canonical-call-keys](canonical-call-keys.md#what-remains)) |
| Before 0.5.0 | An ignored field | Proof. Both requests left identical records ([old records](bugs/old-records-lack-fields.md)) |
| | The Responses `id` | Proof. It was not stored, and has digests under a `secret` that is gone ([response IDs](bugs/repeat-has-another-response-id.md)) |
| Before 0.4.0 | The parent and forwarded fields | Proof. The former was not stored, and the latter only under the former `secret` ([old records](bugs/old-records-lack-fields.md)) |
| | The creation time | Proof. The gateway read its clock for each reply, and stored nothing ([creation time](bugs/repeat-changes-creation-time.md)) |
| By 0.3.0 | A deleted item in the opening | Proof. The root is a hash of the deleted text ([references](bugs/reference-in-opening.md)) |
| | A deleted call under another model's name | Proof. The tombstone has no call IDs, so the request equals a new call of the program's remaining model, which must run |
| By 0.2.0 | A follow-up with new instructions | Proof for finished programs. For others, a prototype rejected 4 correct repeats ([old records](bugs/old-records-lack-fields.md)) |

## Known issues that lose data or answer wrongly

These are bugs, not limits. "Neither" means that an entry has no proof, and that no fix was built.

| Entry | Kind | Evidence, or the untried fix |
|---|---|---|
| A restored cell serves before its witness starts | Proof, if cells start independently | Until the previous cell answers, the scheduler has the same information as after a plain restart during that cell's outage, in which it must serve |
| Neighbouring cells restored together | Neither | Each cell could witness all others, at a number of connections that grows with the square of the fleet |
| A program in both a missed cell and its substitute | Proof | Both cells have acknowledged results under the same sequence numbers, so no merge keeps P1 and P2. All [other programs](bugs/recovery-calls-newer-results-older.md) are kept |
| A missed cell's slots that were moving | Neither | The substitute could become a further source of that move |
| A backup from during a resize, before the finalization | Proof for this design | Three shards have a part of the slot, and a node of 0.5.0 reads one source. The [alternatives](earlier-sources.md#options) were only reasoned about |
| Two programs with one ID after an undone restore | Proof for the results, neither for the deletion | Both histories are acknowledged, and can share call IDs. A forwarding record with several sessions would let one deletion reach both |
| A request beside its retry | Proof for a pause, a failed attempt for a partition | A paused host can abort nothing. Aborting at the end of the lease [reran every unstreamed call](server-evidence.md#two-limits-that-remain) in a failover |
| The repeat of a recovery that has released a store | Proof | A held store equals its own snapshot that was put back after [further exports](bugs/recovery-aborts-intact-calls.md) |
| A repeated recovery beside an undamaged cell that did not serve | Neither | Each store could get its own hold version |
| Errors that spare test requests | Proof that some timeout is needed | A request that causes its own error equals one in a longer fault, and must become final (P4). Longer timeouts [were tried](bugs/server-errors-end-admitted-calls.md), and made invalid requests wait for minutes |
| An answer beyond 32,768 tokens on a short server | Neither | Sending all such calls to the longest servers was [rejected by reasoning](eligibility.md#decision). An unstreamed call could run again there |
| A dense prompt on a server that counts no tokens | Neither | One token per byte is a bound, and would send most calls to the longest servers |
| A cancelled stream whose host is late after a takeover | Neither | The cancellation could wait until the host is lost, for up to 24 s |
| Recomputes on a generic server | Proof | Until the server counts a prompt, one that fills its cache equals one that does not, and P3 needs [the bound](bugs/recompute-bound-overcharges.md) |

## Entries that became known issues

Each has neither a proof nor a failed attempt. It has a possible fix that was not tried, and an expected failure in tests/known_issues.

| Entry | Untried fix | Test |
|---|---|---|
| A reused page of zeros | No SQL can prevent the reuse, but a [second copy](zeroed-data.md#can-the-reuse-of-a-zeroed-page-be-prevented) of each value would survive it, at twice the writes | test_zeroed_data.py, which turns off one member's page scan |
| Zeros in `pg_xact` | Let a standby confirm each absent program, which would add a round trip to every new one. A single server needs a record of its keys from another transaction | test_zeroed_data.py, on a single server |
| Late overflows | [Count](bugs/late-overflow-is-an-event.md) a waiting prompt on a server before its stream starts | test_late_overflow.py |
| Item and tool call IDs from before 0.4.0 | The record shows its release, so the gateway could render that release's forms | test_earlier_releases.py, for item IDs |
| A deleted call whose ID another model shared | The model table shows when an alias has only ever named the deleted call's model | test_earlier_releases.py |
