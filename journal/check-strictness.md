# Checks that were changed after they had failed

A model that wrote none of these changes compared each with its promise.

| Change | State |
|---|---|
| `fleet` started nodes with SIGHUP ignored | Undone. A node is still exposed while the interpreter starts, and `fleet` reports such an exit |
| A result could lack `model` in any run | Undone, except with `--upgrade-from`: releases before 0.3.0 do not send that field |
| A program is identified by its model and ID | Equals the promise in models.md. An ID may change its model only after its program was deleted, or ended with a delivered or stored answer |
| A tool result may move to another program | Equals the promise in agents.md: the earlier program must hold an answer to that very prompt without a tool call, which ends it |
| A wait of the threshold excuses a retry, and tokens of a paused or cut-off host do not count | Equals the Rerun promise, which gained that cause after the failure. No scheduler has received those tokens |
| Ledger times of several machines are aligned | The offsets come from round trips alone, and the tolerance stays 0 |
| The search for expired text waited for the log's lifetime, and `stock_clients` keeps 4 s of log | `test_deleted_text.py` searches at once, with the default log. SQLite backups pass. The store's log is an expected failure: it keeps a program's text for about 20 minutes, as store.md says. Only a tenant's deletion [purges it](bugs/deleted-tenant-text-stays-in-log.md) |
| The growth tests ran only with a threshold of 120 s | `test_growth_with_defaults.py` runs most of their loads with the defaults |

## Changes in 0.5.0

Another model, which wrote none of them, judged these. It wrote the replacements, which a third model [reviewed](#review-of-the-replacements).

| Change | State |
|---|---|
| A deleted program can get 404 only once `retention_s` has passed since its last call | Stricter. Before, any time was accepted |
| A program with the ID of an expired one has no alias bindings | Equals the limit "Names". It trusts the shard's index of the call, but only for a program whose tombstone can expire |
| The build that omits histories keeps the base of a repeated attempt | As strict: the simulation must still report the wrong text. Only the planted defect changed |
| A call's miss no longer rejects a finish of its program | No check changed. The product did, and a cancellation of that call is still rejected |
| A cancelled or failed call of a real server may be charged its ceiling | Equals engines.md: an interrupted request is charged its bound |
| A cancelled call without a ledger line may be charged the run's highest ceiling in an outage | Was weaker than Charge, because any outage counted. Replaced: the outage must cost an engine |
| A real server's first attempt can vanish without a fault | Equals Rerun, since that attempt did no work. Was weaker for Charge, because the gap allowed one ceiling. Replaced: each charged attempt now has a ledger line, so outside outages a gap allows nothing |
| The mixed-traffic simulation skipped P3 for an attempt that its server had recomputed | Was weaker than the limit "Recomputes in a server", because it excused all of the attempt's work. Replaced: only the recompute is excused |
| The tests of a lost forwarding record | Stricter: the expected failure now passes, for live, finished and deleted programs |
| The rolling upgrade's time scale fell from 10 to 3 | As strict: no limit changed, and the run gained a second model and streams on servers |
| The total of spare calls in `--classes` omits those of other shards | As strict. The field began to include them, which failed 29 of 40 seeds |

### Review of the replacements

The baseline is a7cc75af. Synthetic histories ran through both checkers, and each mutation ran alone.

| Replacement | Against the baseline | Mutation that it catches |
|---|---|---|
| A cancelled or failed call of a real server may be charged its ceiling (d02db21c) | Looser, and equal to engines.md. One microsecond above the ceiling and grant fails | The allowance also applies to completed calls |
| The same without a ledger line, if an engine was lost (e3d6e693, e4420431) | Equal on simulated engines. Looser on real servers: any lost engine counts, even for a call that was still queued, since a killed host writes no line | Any outage counts |
| A real server's attempts before the first one with work can vanish without a fault (d02db21c) | **Looser.** Rerun allows a server that was full, slow or failed, but the checker has no evidence of that. 49 vanished attempts pass. So does a first attempt that has a ledger line without work and is charged its whole ceiling. The baseline reports both | The exemption also applies to simulated engines |
| Such an attempt without a line allows no charge (d3879981) | Stricter for Charge: one microsecond fails, where the baseline allowed a ceiling and failed only Rerun | A gap allows a ceiling; the host omits the line of a charged attempt |
| Only the recompute is excused from P3 | Stricter: the baseline skipped the attempt. Of the five seeds only seed 4 recomputes, in 17 attempts | Only those attempts are charged one microsecond less |
| The total of spare calls in `--classes`, which test_batch_fleet.py runs | As strict: it is the same quantity. The test's file and seeds are unchanged | An ended call is not subtracted; other shards' calls are added twice |
| The recovery scenario adds up to two rounds until a recovery has crashed (60b955da) | As strict: the seeds, the first two rounds and the assertions are unchanged. Seed 1 now runs three rounds | Without crash points, four rounds end with the count 0, which the test rejects |

The third stayed looser until the [ledger recorded returns](#overcharges-on-real-servers). Exempting attempt 1 only if it has no line passed the checker's tests, but was not kept, because
legal returns have a line too. In `--server-fleet` seed 7330000, three first attempts were returned as "another engine is faster",
with unconfirmed service and none reported. By the source, a request that a full server queues ends likewise. These runs do not use
`plas check`, so the false report is inferred. A strict rule needs the cause of the attempt's end in the ledger.

The other changes to existing tests alter no fault test's limit, timing or seed, and add no expected failure. These assert less:

| Test | Change |
|---|---|
| `test_replayed_bytes_do_not_grow_with_finished_programs` | **Looser:** 5b2cebc2 raised the limit from 12,000 to 18,000 bytes, because [slower compaction](call-rate-limit.md) took the maximum from 11,659 to 16,391. The limit on growth is unchanged, and an `ENTRY_SHARE` of 0.4 fails |
| `test_idle_programs_leave_memory_least_recently_used_first` | It still checks which program is evicted, but not the order of the others, which the shard no longer keeps |
| test_deadlines.py | Two tests were deleted with their mechanisms, and several fill their engines further, for the policy in [late-calls](late-calls.md). The test of the bound keeps its limit and gained local tiers |
| test_session_programs.py | The tests of rebuilt forwarding records replaced three tests of a lost record. Those still pass on the current source |

### Overcharges on real servers

`plas check` reported an overcharge for 40 of 930,000 programs in the [runs with 4,000 servers](time-budget.md#the-promises). Their ledgers
were not kept, so the cause was reproduced instead. Both causes were faults of the checker, and a [later run](independent-review.md#release-050) showed a third.

| Cause | Evidence | Fix |
|---|---|---|
| A client that leaves before the first output never learns its call's ID. The open call's grant is in the total | A paused server and such a client gave the same message, "92544475 exceeds the 431 in the ledgers plus 0". The total then fell to 745, which is the ledger's sum | A total records its open calls, and the second read waits for them |
| A cancelled call was allowed one lost attempt | Two of the zone loss's three reports had two | A result records `attempt_count` |
| A completed attempt was allowed no unreported work, such as that of a request which a full server had rejected | 73 ms in one of 2,047 programs, whose request had been repeated | The ledger records `unreported_us` |

The ledger's `is_returned` marks each attempt that an adapter displaces, or returns before its first token. Any other attempt before a call's first work now needs a fault, as on simulated engines, and a
returned one is allowed its unreported work instead of its ceiling.

### A former primary's unwritten statuses

c4edbb39 let `test_former_primary_does_not_suspect_the_statuses_that_it_has_yet_to_write` pass whether or not its setup had reached the state
that it tests. That was **weaker**: with `_read_flushed_range` returning its first range, the rewrite passed 10 of 12 runs, and the
earlier test none of 4. A peer's restartpoint usually ends the state after the first demotion. The test again repeats the demotion until the
state holds, and now starts that member without its own scan. It passed 8 of 8 runs, and failed 8 of 8 with the mutation.

## Changes in 0.6.0

A model that wrote none of the loosenings reviewed them, and tightened the checks that had missed bugs of 0.5.0.

| Check | Gap | Now | Planted defect |
|---|---|---|---|
| `plas check`, P5 | The highest bound during a wait counted | The bound at the call's admission, unless engines are lost | A bound that rises 6 s after it |
| `plas check`, Rerun | Any outage excused an attempt without a ledger line | Only one that costs an engine | A gateway's outage |
| `stock_clients`, in CI | It compared neither reruns nor service with the servers' work | A completed run is repeated only after a fault of its host or, without an ID, a lost reply or the agent's own resend. Totals cover the logged runs | The build `server-log`, and `test_server_log.py` |
| [`promise_check`](experiments/promise_check), Rerun | It skipped calls without an ID, and accepted any fault of the host from 8 s before a run to its retry | The fault must overlap the run or its uncommitted result, and be long enough. A resend must join unless api.md exempts it | Five reruns: without an ID, beside a marked retry, and near an earlier, a later and a short fault |
| `promise_check`, P3 and P5 | It skipped resent calls without any ID, and took the nearest published bound | The reply names the run. The bound is that before the admission, and at most the manual's | More logged work; a bound that rises, and an excessive one |
| `promise_check --plant` | It needed a run without a fault near it, which a record can lack | It moves the run past all faults | |
| `mutations` | One defect could satisfy another's pattern. The starved build passed, since idle engines now take queued calls | Each has its own message. That build also disables this step | |
| The mixed-traffic simulation | It excused a server's recomputes | It requires them. Its five seeds and 40 others pass | No charge for them, which seed 4 shows |

| Earlier loosening | Verdict |
|---|---|
| e9eb919d: a backup during a store's outage has an older state | Correct since bf1ecd92, which requires two members of one cell |
| c71d64c0: an attempt may be charged its `unreported_us` beyond its ceiling | It allowed a lost attempt more than the shard charged. The [shard was wrong](bugs/lost-attempt-drops-recomputes.md), and both now agree |
| 804a085f: two crash tests became deterministic | Only such a stream can continue. Each file tests sampled streams again |
| 61451d70: the cache's warm-up ran on one engine | It also runs on four again, with a prefix that is worth keeping |

Two runs of `promise_check` had 91,477 requests and 210 faults. Three rules were corrected after they had reported a legal history: a restore loses results from its backup on;
an answer that a client has missed can end its program, so the resend can get 429; a paused server logs an abandoned request after its retry.
With the final rules both records pass, and the second one shows all 57 planted defects.

Once, a marked retry ran beside its first request, which a partition of its gateway had delayed. That is [unavoidable](retries-without-ids.md#what-cannot-be-known), and now part of the limit "Late requests".
The simulation of one shard still compares only the number of reruns with that of lost attempts. The fleet simulation checks no rerun within a program.

### Review of these checks

Another model planted further defects, and repeated the runs of CI. The three histories were legal, but two of their rules excused more.

| Finding | Change |
|---|---|
| `promise_check` missed a marked retry that did not join after its gateway's kill or pause in mid-run, or after a timeout 0.7 s before the run's end | A reply counts as lost only from 0.25 s before that end, or after a network fault of the gateway. `stock_clients` has the same rule, and reports a gateway that ignores the retry's mark |
| It missed a follow-up's 429 if a later resend ended the program | The missed answer's request must precede the 429 |
| It reported nine calls without an ID that still waited 130 s after the last fault. api.md allows 600 s | It waits that much longer, and allows work only in the first 90 s |
| It reported two displaced attempts that their hosts had returned 1 and 3 ms after the server's end | A return within 0.25 s of that end excuses a completed run. This loosening has had no review |
| `stock_clients` reported a rerun in one of five runs. The host had ended the attempt as the server finished it, probably for a move from a slow server | Only a run whose end the host has read counts. A patch makes the host log that |
| It reported a wrong prompt, because a retry now [keeps streamed tool call IDs](bugs/retry-changes-tool-call-id.md), also with another output | The mock derives the IDs from the prompt alone. With more server faults, 2 reports became 0 |

`stock_clients` does not judge why a host has cancelled a run. The native load does, on simulated engines.

## Growth with the default settings

No program waited over 616 s, so P5 held. Single calls missed the target `progress_bound_s` of 900 s in two
loads that meet their target at a threshold of 120 s: 2,017 s in `at-once`, and 1,465 s in
`after-two-parallel-calls`. One engine admitted 602 and 503 programs, each of which then made eight calls of
20,000 tokens. The second load is an expected failure. No fix was tried.

## Planted defects

`python -m tests.acceptance.mutations` missed two of its defects, a changed prompt and a deleted output in a
backup. A wrong token count in the same build stopped the agents at their first turn, so it now has its own
build. Further builds starve queued calls, end and merge inferred programs wrongly, and lose results in a
restore. `test_patches.py` fails when a patch no longer fits the source.

`tests/bench/test_checker_rules.py` has a defect for each of the 21 messages of `plas check`.
