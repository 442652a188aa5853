# Independent review of the promises

The reviewers are language models that wrote none of the product's code. Their clients and checks,
in `tests/acceptance/`, share no code with `plas`: they use plain HTTP, the vendors' SDKs, the
engines' ledgers, mock inference servers, backups and a list of the injected faults. The exceptions are the
start of vLLM, the disks of `plas chaos`, and the SDK as a client under test.

```
review=tests.acceptance
python -m $review local DIR [--store postgres] [--small-log] [--resize] [--upgrade-from SRC]
python -m $review.stock_clients DIR [--store postgres] [--resize]
python -m $review.fleet native|stock DIR       # one network namespace per node; needs root
python -m $review.stock_vllm DIR               # the SDKs on vLLM, one of which hangs
python -m $review.progress_bound DIR           # P5 against the proved bound
python -m $review.upgrade DIR SRC [postgres]   # exits with 1 for 0.1.0: finding F6c
python -m $review.edge_cases DIR               # inputs that 0.1.0 answered wrongly
python -m $review.mutated_requests DIR 1 12000 # no input may stop a process
pytest tests/acceptance                        # short runs, and the public interface, without faults
python -m journal.experiments.archive_backlog DIR # the longest commit during a mass eviction
python -m journal.experiments.large_programs DIR 260 # one tenant's effect on another
python -m $review.mutations DIR                # the checks, on a deliberately broken build
```

`load` and `check` in place of `local`, and `stock_clients --url`, do the same for a deployment on several
machines. `align_clocks` converts their ledgers to the client's clock. The store's log is first truncated after
ten minutes, so `--small-log` runs a copy of the source that keeps 4 s of it and compacts almost continuously.

## Release 0.5.0

Another model, which had written none of the product, built [`experiments/promise_check`](experiments/promise_check) and then fixed what it found.
It imports nothing from `plas`. As root, with `initdb`, `etcd`, `ip` and `nft` on `PATH`:

```sh
unshare --net python -m journal.experiments.promise_check DIR --seed 1 --old-plas RELEASE_0.4.0/bin/plas --plant
```

A run takes about 8 minutes and 3 cores. The seed fixes the choices, but not the timing.

**The fleet** has two cells, each with three PostgreSQL members and two schedulers, and three gateways and eight or ten engine hosts.
Every node has its own network namespace, and a new monotonic clock at each start. Two models run on mock servers, one on standalone
stock servers and one on built-in engines. A mock's first token is a digest of the conversation that it got, and every token names its run.
It logs its work, and fails 1% of its requests.

**The load** is 110 clients of four tenants, and a surge of 500 programs. They use the native API with dependencies and cancellations, and the three
vendor APIs with and without streams, call IDs, sessions, tools and reasoning. They switch models in mid-program, use an alias that moves and
the batch class, delete programs and responses, time out early, and repeat old requests unchanged or altered.

**The faults** come from three concurrent loops, and last 0.1 to 35 s: kills, SIGTERM, pauses, full, partial and one-way partitions and resets
of any node, a member's empty or old disk, and the loss of a zone or a whole cell.

**The operator** starts on 0.4.0, with a model per cell if the seed is odd. Under load it then upgrades, adds models, resizes, backs up a cell,
restores and recovers it, and resizes again. Half of the commands are killed once and repeated. `--steps` can also retire a cell, or back up both during a resize and restore both.
While a cell is stopped for its restore, the clients read their recent programs. One that answers must lose nothing, and the others nothing from before the backup.

| Promise | Source | What the rules compare |
|---|---|---|
| P1 | The brief | Every reply, repeat and stored result of a call, also across the upgrade and the restore; no run after the final reply; 410 after a deletion and not before `retention_s`; 422 for another body |
| P2 | The brief | Sequence numbers with the dependencies and the turns that clients sent |
| P3 | The brief | Each total with the ledgers, and with the cost model applied to the mocks' own logs |
| P4 | The brief | Rejected calls with the mocks' logs; admitted calls with the final results; every error with its documented cause |
| P5 | The brief | Each native call's wait with `worst_case_bound_s`, at a threshold of 20 s |
| Charge, Rerun | promises.md | Totals exactly, unless an attempt was lost; each second run with the faults of its server, host or links, or a displacement |
| Stream | promises.md | Text, reasoning and tool arguments, also of broken streams, with one run's output |
| The server gets the client's conversation and its own tool call IDs | api.md, agents.md | The digest in the first token |
| A follow-up continues its program, and two clients without an ID get two samples | agents.md, api.md | The IDs in the replies |
| A call runs in the selected model and class | models.md, batch.md | The reply's model with the one in its text |
| Tenants are separate, usage is durable and exact, and logs hold no text | operations.md, production.md | Foreign reads, cache salts, `/v1/usage` with the results, every log |

`--plant` changes a copy of the record once per rule, and fails unless that rule reports it. All 49 defects are detected.

Ten runs during the development of the rules had 373,610 requests and about 790 node faults, and an eleventh stopped at the first finding below.
Each other report was traced to a finding or to a wrong rule, which was then corrected. **No run lost an acknowledged result or gave a wrong answer.**
The five runs with the final rules, on a busy 32-core VM, had no violation:

| Commit | Seed | Operator's steps | Requests | Calls | Node faults |
|---|---|---|---|---|---|
| 36ecced6 | 12 | The default, from one model | 47,552 | 14,933 | 101 |
| 36ecced6 | 14 | Three resizes, one of which retires a cell, with `--retention-s 60` | 42,818 | 15,252 | 98 |
| 92dd93a8 | 15 | The default, with `plas migrate` | 39,309 | 11,970 | 89 |
| 92dd93a8 | 16 | Both cells restored, and a resize | 32,407 | 8,959 | 55 |
| c8779810 | 18 | The default, from one model, with `--step-s 25` | 36,695 | 10,710 | 91 |

| Finding | State |
|---|---|
| A member with its disk from before a restore never rejoined, and only logged "Patroni ended" every 2 s. No data was at risk | It now says what to do. It keeps that database, which can be the only copy |
| `plas check` reported three kinds of false overcharge | [Fixed](check-strictness.md#overcharges-on-real-servers) |
| After a restore, a follow-up by `previous_response_id` continued the new output of a call that had run again. Attempts that were open at the backup lost their service | A new limit in promises.md |
| A deleted response leaves a gap in `/results` | P2 now says so |
| A gateway that was cut off with its cell started a new program for two follow-ups of diverted programs, and one got 429 | A known issue. The rule exempts it |

Not checked: P5 near its bound, since no wait outside outages exceeded 33 s; the order of the queues, placement and stall targets; power loss and
wall clock jumps; TLS, proxies, the SDKs and SQLite; a rolling upgrade; real vLLM. The rule for reruns accepted any rerun near a fault of that
server or host, [until 0.6.0](check-strictness.md#changes-in-060). The clients are closed loops, so an outage lowers the load.

### Where the last features meet

A further model, which had written none of them, tested the relay of previews, the erasure of responses, freed bodies and
`plas up --server-url --cells`, from `9da663a8` on. It found no lost result, wrong prompt, rerun, hung call or text of another request.

| Run | Extent |
|---|---|
| `--server-sharing`, then with added long streams that several requests join, leave and cancel | 6 and 34 seeds. 1,774 whole streams, 20,232 previews, 84 resizes in all |
| The erasure scenarios with inferred programs and forks into other sessions | 16 seeds, 901 deletions. 6 runs failed with the first finding before its fix, and 1 with the fourth |
| `--recovery` with deleted responses | 8 seeds, 1,256 deletions, 31 recoveries |
| `plas up` with 1 to 3 cells and three mock servers, under kills and pauses, on PostgreSQL and on SQLite | 4 minutes each. 11 resizes, 1,764 whole streams, 285 cancelled ones, 1,760 deletions. In the second, 12% of requests failed and the prompt cache had 40 kB |
| Every store process killed up to 150 ms after a promotion | 18 times. The cell served after 6 to 10 s, with all 3,051 results. The repair need not have run |

| Finding | State |
|---|---|
| Under an alias, a follow-up of a deleted inferred program got 410, which says that it has run | Fixed |
| After a cancelled drain, as of a shared engine, a cancelled stream's usage lacked up to 5 s of output | Fixed |
| A backup lacked a model that a reload added while it ran. With the earlier configuration, the restored cluster never became ready, and rejected the advised `retired = true` | Fixed |
| A retry gets 400 for a deleted parent while its earlier attempt, which has copied the prompt, is being admitted. That call runs and keeps the copy | Open. A later repeat gets its result, as the simulation now checks |
| A failed follow-up keeps the text of its deleted ancestors | Documented |
| A stream that is cancelled between a takeover and its host's next report has 0 `output_tokens`. Its program's service counts them | Open. 3 of 151 in the first live run |
| The repeat of an interrupted shrink deletes a store that was copied to the linked disk and has not started yet | That change is [reverted](bugs/linked-store-is-not-deleted.md) |

`303c2fa0` was right to change the scenario. In all four seeds, a reload fell within a backup, and `plas up` does give the configuration's models
engines. But the same mismatch caused the third finding, which no simulation shows, because none restores with an earlier configuration.

### After the last fixes

A third model, which had written neither the product nor the check, repeated it on fresh seeds at a load average of 30 to 160.
No run lost a result or gave a wrong answer, but two of the three failed the check.

| Commit | Seed | Requests | Calls | Faults | Reports | Planted defects detected |
|---|---|---|---|---|---|---|
| cd30a46b | 2302 | 29,266 | 7,613 | 71 | None | 49 |
| cd30a46b | 2301 | 35,554 | 8,122 | 56 | 9 of P3, and 1 of P4 | 49 |
| 592514a0, with the rules of e9eb919d | 2303 | 46,743 | 13,654 | 96 | 18 of Rerun | 48 |

| Report | Evidence | State |
|---|---|---|
| P3, seed 2301 | Each restored program lacked an attempt that ended after its cell's store had been killed. The backup began 23 s later, during that outage | The documented limit on restored calls. The rule had assumed a commit within 10 s. e9eb919d exempts such an outage too, which is **looser** |
| P4, seed 2301 | A draining gateway of 0.4.0 answered 429 for a second model, 0.16 s into the upgrade | The rule now applies from the end of that stop. With both corrections, and that time added to the record, the run passes |
| 16 of Rerun, seed 2303 | All were on 0.4.0, before the upgrade. In each, the "later" run began when a paused server resumed | Probably the first attempt, which that server logged late. The rule is unchanged |
| 2 of Rerun, seed 2303 | A scheduler and its store's primary were cut off for 4.5 s during a resize. Two calls were then aborted, and ran again on the same healthy server | Probably an owner that returned before a takeover and gave up its attempts. Rerun allows that for an engine that was cut off, but the rule does not. **Not confirmed** |
| The planted rerun of a final call, seed 2303 | It was not detected | Not traced |

**Reproductions.** At cd30a46b, 174 of 181 runs of the scripts that reproduce earlier bugs passed, 56 of them adapted to the changelog's steps, such as `plas init`.
The other seven show documented limits: nginx before a paused gateway, a rerun after a gateway's failure, a joined session, merged tool calls, a late context overflow, and two cases of unreported usage. Four slow scripts were not repeated.

## The native load

It covers what `plas chaos` does not send. 200 workers run programs of seven kinds: sequences with
pauses beyond the idle timeout, whole random graphs that are finished while open, fan-outs of up to
40, cancellations, deletions, each call through three connections at once, and conversations through
chat, Responses and Messages with abandoned and resubmitted streams. Each request goes to a random
gateway. Two tenants use the same program IDs and prompts. Every 45 s a burst of 1,200 programs with
50,000-token prompts overloads the fleet. At the end every total and result is read again.

The fleet has 16 engines on 4 hosts, 2 schedulers and 2 gateways, at time scale 5. The promotion
threshold is 40 s, so `progress_bound_s` is 80 s.

## The stock load

Agents use the OpenAI and Anthropic SDKs with their default retries and no program ID, through chat, Messages,
Responses with `store: false`, and `previous_response_id`. Half of the turns are streams. They have tool loops,
reasoning, handoffs, pauses beyond the idle timeout, and deletions in mid-conversation. Two fifths send a session
header, and a quarter an `Idempotency-Key`. Two tenants send equal sessions, keys and first turns.

The mock servers answer with the digest of their prompt and a nonce, from which the rest of the output derives.
They fail 3% of the requests, with a status, a reset, an error event or a truncated stream.

## Promises and checks

| Promise | Source | Check |
|---|---|---|
| P1: an acknowledged result is never lost or changed | Specification | All views of a final call are equal in every field; it is never open, unknown or missing from a later page |
| P2: results follow dependencies | Specification | Sequence numbers are unique, pages have no gap, and a dependent neither precedes its dependency nor starts before its end in the ledger |
| P3: recorded service is never below the work | Specification | Every total, also with open calls and after an idle return, against the ledger at the time of its request. The ledger holds at least each result's tokens |
| P4: only new programs are refused, and admitted calls end | Specification | Every status has a cause. 429 and 503 carry both retry headers. A refused call has no result or ledger line. `call_count` equals the number of results |
| P5: a program gets a token within `worst_case_bound_s` | scheduling.md | Intervals in the ledger in which no runnable call of a program got a token, against the bound that the cluster stated beforehand. Runs with faults enforce the stricter `progress_bound_s` for each call, less outages |
| The charge is exact, plus at most a grant and a prefill per lost attempt | promises.md | Each settled total against the ledger |
| Only an engine's failure or a promotion reruns a call; a drain does not | promises.md | Every retry follows a fault of that host, or a wait of the threshold. No attempt runs twice or overlaps its retry |
| A stream delivers the result's text or ends in an error | promises.md | The text of each API's stream against the native result and its resubmissions |
| The prompt is the parent's prompt, its output and the new messages | api.md | Exact prompt and output token counts of every completed call |
| Cancellation reaches dependents, and nothing else | api.md | A call is cancelled only with a cause; a dependent of a cancelled call never runs |
| After `finish` a new call gets 422; after deletion or retention everything gets 410 | api.md | Statuses, with no 410 before its time; 422 for a reused call ID |
| Tenants share neither program IDs nor cached prompts | api.md | The twin programs pass separately, and no first prompt has cached tokens |
| Routes, fields, headers, limits and bad input | api.md | `test_interface`, `edge_cases` and `mutated_requests` |
| A real server gets exactly the submitted prompt, with its own tool call IDs | engines.md, agents.md | The client recomputes the digest of every turn |
| A continued output is exact, and a retry joins only its own call | engines.md, api.md | Text, reasoning, arguments and token count follow from the nonce, and no nonce is delivered twice |
| Inferred programs follow tool loops and handoffs, and end at a reply without a tool call | agents.md | `X-Program-Id` of consecutive turns. No two conversations share a program |
| Usage never falls and is never partial | operations.md | Five readings a second cover the previous one and all received replies |
| A resize or an upgrade keeps all of the above | scaling.md, store.md | Both run during the loads |
| A request is answered by its model, and a program keeps its model when an alias moves | models.md | Only the servers of the reply's model have produced its nonce. After the faults, new programs follow the last file |
| The prompt of a call without an ID survives a takeover, although it is not stored | api.md | The digests, with a cache of 128 KiB, so that gateways supply most prompts |
| The SDK's compressed calls reach the server unchanged, and run once | sdk.md | Digests of every call, and equal results on resubmission |
| After status 200 of a tenant's deletion, none of its earlier programs is left | operations.md | Each of them gives 410 |
| A restored backup has every result, no deleted output, and no prompt that nothing can need | store.md, api.md | A search of its files. Every result is read again, and each conversation makes one more turn |

With 18 patches that plant defects in copies of the source, each matching check failed.
[check-strictness.md](check-strictness.md) compares the checks that changed after a failure with the promises.

## Results before release 0.3.0

All runs shared one busy 32-core VM. `fleet` gives each of 14 nodes (19 for the stock load) a network namespace, and each
store a disk. One cell has replicated PostgreSQL, and a SQLite cell joins and leaves while the shard counts change. Its
faults are kills, pauses, whole, one-way and partial partitions, links of 2 Mbit/s with 10% loss, and disks of 10 IOPS.
The stock load has a second model, and moves an alias every 20 s.

**The final commit is `7877cbd`.** Its runs had fresh seeds, and none was repeated.

| Command and seed | Faults | Resizes | Calls | Violations |
|---|---|---|---|---|
| `fleet stock`, 954: 11 alias moves, 148 deletions of a program and 2 of a tenant | 31 | 9 | 5,605 | 0 |
| `fleet native`, 955 | 32 | 6 | 25,177 | 0 |
| `stock_clients --store postgres`, 956, with a restore | 28 | 6 | 4,225 | 0 |
| `local`, 957: SQLite, killed on 0.2.0, upgraded, and then resized | 24 | 2 | 17,323 | 0 |
| `local`, 958: PostgreSQL, killed on 0.1.0, and upgraded | 24 | 0 | 16,207 | 0 |
| `plas chaos`, 951 to 953, whose stalls are in [promises](promises.md#stalls-at-6b4e3cdf) | 56 | 0 | 471,164 | 0 |
| `tests.fault_simulation --server-fleet`, 100 seeds from 950000 | | 197 | | 0 |
| The same with `--fleet`, from 960000 | | 194 | | 0 |
| `stock_vllm`, `edge_cases`, and `upgrade` from 0.2.0 | | | | 0 |
| `upgrade` from 0.1.0 | | | | **3** of 27 resubmissions (F6c) |

`progress_bound` overloaded one engine for 2,400 model seconds. The table has the longest wait of a program.

| The overload's calls | 1,900 tokens | 8,000 to 61,000 | Their own wait |
|---|---|---|---|
| **Bound** | **549** | **1,159** | **1,159** |
| 60,000 tokens | 476 | 526 | 547 |
| Four of 30,000 | 466 | 592 | 587 |
| Six of 14,000, or one of 60,000 | 478 | 503 | 502 |
| 50,000 or 250,000 | 460 | 480 | 508 |

A first pass ran the same kinds of load on commits from `c8847f2` to `68f5c36`, and also a retention of 40 s. It had
longer stalls, at load averages of up to 400: 5.1 s for a primary's full disk, 6.1 s for its slow disk, 9.9 s for two killed
primaries, 30 s for `store-slow-disk` and 75 s for `store-slow-restart`.

| | Finding | State |
|---|---|---|
| G1 | A request for a prompt waited for a commit while its 10 s ran, so a stalled store cancelled the calls of connected clients. It was found by reading, and reproduced in a shard, but not in a live cluster | Fixed, with a test |
| G2 | F6c remains: resubmitting a Messages call of 0.1.0 with `is_error` gets 422 | **Open.** Matching it needs 0.1.0's translation |
| G3 | The 1,200 s of `progress_bound` had become too short to expose a wait beyond the new bound | The load lasts twice as long |
| G4 | SIGHUP ends a node that is still importing its modules | [Fixed](bugs/sighup-kills-starting-node.md). `fleet` no longer ignores the signal |

Three kinds of report in the first pass broke no promise. The first two checks were corrected after they had failed.

- 4,867 results that 0.2.0 had returned gained the field `model` after the upgrade, and differed in no other field.
- 79 reports came from successors that had their predecessor's ID in the other model. The checks now identify a program by
  its model and ID, as models.md does.
- Two calls got a second attempt after a restart, because a shard without engines took their engines. The Rerun promise
  names that cause, and the check still reports it.

Three planted defects each failed their check: a program that ignores its model, a tenant's deletion that skips programs, and
a cached prompt without its history. After one stock run, the store disks held uncompressed prompt text of 56 agents, none of
which was a chat or Messages agent without call IDs.

This check had no separate machines, power loss, clock skew, TLS, nginx, SGLang or GPU, and at most three cells. It did not
upgrade an unfinished resize, test the rejection of another fleet's nodes, or compare answers field by field with a server's own.

## Results after release 0.1.0

A fault's outage on several machines includes a recovery time that was set before the check: 5 s, or 20 s after all
stores lost power. Outages thus cover over half of those runs, which makes them weak evidence for P5.

| Where | Commit | Load, store, seed | Faults | Resizes | Calls | Violations |
|---|---|---|---|---|---|---|
| 10 machines | `7717e73` | Native, both stores, 202 | 14 | 5 | 52,579 | **1** report, which the promise allows |
| 10 machines | `7717e73` | Stock, both stores, 202 | 14 | 10 | 18,444 | **1** report, which the promise allows |
| One machine | `7717e73` | Native, PostgreSQL, killed on 0.1.0 and upgraded, 1 | 13 | 0 | 7,216 | 0 |
| 10 machines | `59b2758` | Native, both stores, 201 | 14 | 5 | 56,579 | 0 after a corrected check; **2** before |
| 10 machines | `59b2758` | Stock, both stores, 201 | 14 | 10 | 19,821 | **5** of a check that was then corrected |
| One machine | `08012cb` | Native, SQLite, retention of 40 s, 5 | 19 | 5 | 12,563 | 0 |
| One machine | Before `84aefc1` | Native, SQLite, 1 | 22 | 4 | 15,036 | **80** (F5) |
| One machine | Before `84aefc1` | Native, PostgreSQL, killed on 0.1.0 and upgraded, 1 | 13 | 0 | 7,428 | **15** (F5) |
| One machine | Before `f24d27f` | Stock, SQLite, 1 | About 20 | 4 | 4,678 | 0 |
| One machine | Before `8e88322` | Stock, PostgreSQL with 2 and SQLite with 3 | About 40 | 10 | 10,666 | **3** of a check that was then corrected |

The ten machines were VMs of 1 to 3 cores: three store members, and two each for schedulers, gateways and engine
hosts, with both deployments side by side and the small log. One cell had replicated PostgreSQL, and the other
SQLite. For 330 s, resizes ran back to back: they added that cell, changed the shard counts and removed the cell.
Six power losses hit a scheduler, an engine host, a store machine, a gateway, both schedulers and all stores. Four
partitions cut off a member, a scheduler from the engines, one of each role from the rest, and a scheduler from the
stores' replies. A scheduler and an engine host were paused, a scheduler's link got 150 ms and 2% loss, and a
member's disk 30 IOPS. The members were chosen beforehand, whichever was the primary.

**The last runs, at `7717e73`, broke no promise.** No process logged an exception. Neither run was repeated, and
the checks still report these two cases:

- One call got a second attempt in the other cell. A resize had reassigned its slot over 120 model seconds earlier.
- One call failed at its third injected server error. Its agent repeated the same `Idempotency-Key` until its own
  timeout, and got that 502 each time, as P1 requires.

**Two of the reviewer's checks were wrong, and were corrected after they had failed.**

- A tool result must stay in its program. In eight cases it did not. The one examined in full had an undelivered
  answer without a tool call, which had ended the program before the agent repeated its turn. The five programs
  on ten machines had ended too. The check now requires that stored answer.
- After F5, a retry is excused by a wait of the threshold. Two calls seemed to have waited less, because the ledger
  of a paused host held tokens that no scheduler received. Such tokens no longer count.

| Command, last at `7717e73` | Result |
|---|---|
| `stock_vllm` | Tool loops in all APIs, private caches, and 24 of 24 exact streams through a killed scheduler, a killed engine host and a hung server |
| `mutated_requests` | 32,000 requests in three runs gave no 5xx and no exception |
| `test_interface`, `edge_cases` | All pass after F1 and F2. 9,000 long polls and 30,000 unread replies left the gateway at 94 MiB |

### P5 against the proved bound

The longest wait of a program, in model seconds, on one live engine at `08012cb`. 320 to 380 programs return at once.
The first and last loads were repeated at `7717e73`, and every wait was within 20 s of these.

| Their calls | 1,900 tokens | 8,000 | 16,000 | 61,000 | Their own wait |
|---|---|---|---|---|---|
| **Bound** | **206** | **434** | **895** | **895** | **895**; 43,348 above 65,536 tokens |
| 60,000 tokens | 144 | 126 | 467 | 471 | 495 |
| Four of 30,000 | 141 | 140 | 288 | 287 | 287 |
| 20,000, with 4,000 of output | 141 | 141 | 214 | 206 | 223 |
| Six of 14,000, or one of 60,000 | 140 | 144 | 233 | 230 | 253 |
| 50,000 or 250,000 | 148 | 148 | 414 | 422 | 452; 1,992 |

### Findings

| | Finding | State |
|---|---|---|
| F1 | While the only server restarted, a host with another model took over for good and cancelled the admitted calls, despite `--server-model` | Fixed and verified. Cells still choose their models independently |
| F2 | After a deletion, an old `Idempotency-Key` of a session ran again | Fixed and verified |
| F3 | Four overload tests of 0.1.0 failed on the new policy, and had been loosened or deleted. A fifth was deleted | **Open.** All are restored, but at `7717e73` four tests of 0.1.0 are strict expected failures: a call waits 246 to 294 s against 240 s in three, and 235 s against 180 s in one |
| F4 | `plas resize` waited for ever, holding its lock, after `plas up` had restarted with other scheduler addresses | Fixed and verified |
| F5 | An engine returns a call that has waited the threshold, which the Rerun promise and `plas check` did not allow | The promise and both checkers now name that cause |
| F6a | New `instructions` on a response of 0.1.0 were joined to the old ones | Fixed and verified |
| F6b | A call of 0.1.0 with both Claude Code headers ran again | Fixed and verified |
| F6c | Resubmitting a Messages call of 0.1.0 with `is_error` gets 422, against P1. `GET` returns its result | **Open**; in the changelog |
| F7 | Saturated promotions recomputed a prompt for every 64 tokens. 320 calls of 20,000 tokens with 4,000 of output took 2,652 s, against 1,192 s in 0.1.0 | Reduced to 1,361 s |
| F8 | `plas up` without its `--config` turned authentication off | Fixed and verified |

The other changed tests in `tests/faults`, `tests/fault_simulation` and `tests/store` are as strict as in 0.1.0.
`plas chaos` still enforces `progress_bound_s` for each call; `plas check` does so only with `--progress-target`.

Two limits that the code's authors noted remain, and were not reproduced here. A store that is rolled back or emptied
while no scheduler runs is not detected. A stock server cannot preempt reasoning, tool calls or grammars, so the
proved bound does not hold while those fill every slot.

### Not covered

vLLM ran on one machine and without a GPU; SGLang and llama.cpp did not run. The upgrade ran on one machine.
P3 was not checked on real servers. The search of a PostgreSQL backup finds only uncompressed text, a tenth of the
outputs. Old and empty disks, clock jumps, TLS, hash collisions, your own PostgreSQL and 100,000 long polls are
left to the project's tests.

## Reviews of release 0.1.0

These reviews checked the earlier policy. Their further modules (`overloads`, `live_overload`, `light_load`,
`mixed_loads`, `takeover`, `stored_text` and `remote_text`) are in commit `4a00eae`.

### Results at `e7218fb`

This source has the [growth forecast](growth-forecast.md), the fixes of findings 25 to 28, the archive's
backpressure and the round robin of reads. One reviewer ran the commands on one machine. Another ran
`mixed_loads` and the 12 machines. No check was changed and no failed run was repeated. P1 to P4 held.
**P5 held per program in every checked run, but still fails per call in some overloads.** Waits are in model seconds.

| Where | Store, with the small log | Seed, seconds | Faults | Admitted calls | Retried | 429 | Complete streams | Longest wait, with outages | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 12 machines | Replicated | 191, 200 | 12 | 30,898 | 228 | 2,468 | 3,930 | 82 | **4** with raw clocks, 0 with aligned ones |
| 12 machines | SQLite | 192, 200 | 11 of those | 34,856 | 307 | 2,270 | 4,409 | 61 | **11** with raw clocks, 0 with aligned ones |
| One machine | Replicated | 182, 240 | 33 | 39,640 | 720 | 3,618 | 5,150 | 73 | 0 |
| One machine | SQLite | 181, 240 | 34 | 36,882 | 1,275 | 2,957 | 4,301 | 86 | 0 |

The 12 machines were VMs of 2 cores, one role each, with both deployments side by side. Four partitions
cut off the primary, a minority with the next primary, a scheduler from all engine hosts, and a scheduler
from the stores' replies. A scheduler, an engine host and a standby were paused. Five power losses hit an
engine host, a gateway, one scheduler, both schedulers and all stores. Each outage includes a recovery time
that was set beforehand: 5 s, or 20 s after all stores lost power. Outages thus cover about two thirds
of these runs, which makes them weak evidence for P5.

**Both checks on 12 machines failed at first.** `check_reruns` reported 15 calls that ran 0.5 to 21 ms
before the end of a dependency. All ran on one host, and their dependencies on two others. The client's
round trips show that this host's clock was behind theirs, by 17 to 56 ms and by 5 to 49 ms. None of the
58,569 dependencies within one host was out of order. `align_clocks` was written after this failure. It
estimates each host's offset from those round trips alone, and the same records then pass with a tolerance of 0.

| Command | Faults | Calls | Result |
|---|---|---|---|
| `probes` | | | All 133 pass |
| `stored_text --store postgres --small-log --seed 183` | 22 | 7,798 | No violation |
| The same with `--seed 184`, on a copy with `MAX_ARCHIVE_LAG_S = 0` to force backpressure | 20 | 8,320 | No violation |
| `light_load`, also with `--repeat 4` | 0 | | No refusal |
| `takeover`, once by each reviewer | 1 each | | No refusal |
| `live_overload pause-30 --cancel --faults 185` | 19 | 2,187 | No program exceeds the bound outside outages; 281 s with them. **501 waits of calls do**, up to 534 s with outages (finding 4) |
| `overloads` | 0 | | **Calls exceed 240 s in 3 of 10 loads**: 1,121 s at 50 programs per second, 576 s after a pause of 30 s, and 320 s with 64 branches. The others have 91 to 153 s |

### Results at `3c1eb28`

A further reviewer, who wrote none of the fixes of findings 21 to 23, ran each command once at `3c1eb28` on one machine, with
unchanged checks. Findings 22 and 23 are fixed. **21 is reduced, and its fix causes finding 24.**
That fix was then [reverted](progress-bound.md#after-the-independent-review), so admission was again as at `2445d97`.
The revert's author repeated `local --small-log` on both stores at `cf0e49b` (seeds 171 and 172, 47 faults,
50,427 calls) and simulated seeds 400000 to 405999, with no violation.

| Command | Faults | Admitted calls | Result |
|---|---|---|---|
| `local --small-log --seed 161 --duration-s 240` | 39 | 34,346 | No violation |
| The same with `--store postgres --seed 162` | 34 | 36,509 | No violation |
| `probes` | | | All 133 pass |
| `python -m tests.fault_simulation --first-seed 313000 --seeds 12000` | 221,801 | | No failure |
| `live_overload pause-100 --cancel` | 0 | 3,600 | No program exceeds the bound: 211 s. 1,578 waits of calls do, up to **915** s (finding 4) |
| `light_load --repeat 4` | 0 | | **311 of 600 programs refused** in the first minute of the 64 × 20,000 fan-outs. None later, and none in the other two cases |

Eight defects were planted in a copy to judge the changed tests. Reverting any of the three fixes fails a test, and so
does omitting `add_ended_first_call`. `test_growth_reserve.py` is weaker in one respect: without its
fan-out of 64, it passes if each call of a fan-out counts as 1 instead of 1 / k. Its previous version failed.

### Results at `2445d97`

Another reviewer, who wrote none of the fixes, repeated the check at `2445d97` on one machine. No
check was changed, and a failed run was repeated only to diagnose it. P1 to P4 held in every checked live run.
At that commit, one simulated seed violated P3 (finding 23), P5
per program could still fail after a cancellation (finding 22), and `2b8bf65` was incomplete (finding 21).

| Command | Faults | Admitted calls | Result |
|---|---|---|---|
| `local --small-log --seed 151 --duration-s 240` | 40 | 33,914 | No violation |
| The same with `--store postgres --seed 152` | 29 | 32,796 | No violation |
| `probes` | | | All 133 pass |
| `python -m tests.fault_simulation`, seeds 300000 to 311999 | 222,791 | | No failure |
| The same with seed 313322, the one failure of seeds 312000 to 314999 on the last variant below | | | **P3 violated** (finding 23) |
| `live_overload pause-30 --cancel --faults 137` | 16 | 2,763 | No program exceeds the bound: 310 s, and 177 without outages. 880 waits of calls do, up to **951** s (finding 4) |
| `light_load`, also with `--repeat 1` | 0 | | No refusal |
| `light_load --repeat 4` | 0 | | **Refusals** (finding 21) |

A live run's timing varies, so one pass with seed 137 is weak evidence for the fix. The next table has a
control. Each cell is one run of `live_overload NAME --cancel` without faults: the longest wait of a program,
and the number of violations of `check_program_progress`. The variants are copies of the source.

| Source | `pause-30` | `pause-100` |
|---|---|---|
| `2445d97` reverted, which also fails its unit test | **354 s**, 5 | **354 s**, 18 |
| `2445d97` | 188 s, 0 | **296 s**, 3 |
| Variant: a cancelled attempt with output leaves `served_at` unchanged | 188 s, 0 | **301 s**, 1 |
| Variant: every attempt that is not `completed` resets `served_at` | 189 s, 0 | 234 s, 0 |

The last variant, which `3c1eb28` adopts, also keeps the bound per program with seed 137. It can give a program that cancels a running call an
extra turn; that cost was not measured.

### Results at `d171570`

`d171570` is the source before [the fix of finding 19](#results-at-2445d97). It differs from `14fc343` only in the policy's admission and round
robin. No check found a violation in the runs of the next three tables, and all 133 probes pass. No run
was repeated. **P5 at 240 s does not hold for [every overload](#progress-per-program).** The method is that of
[the pass at `5ce63a5`](#results-at-5ce63a5). Waits are in model seconds and include outages.

| Commit | Where | Store | Seed, seconds | Faults | Admitted calls | Retried | 429 | Complete streams | Longest wait |
|---|---|---|---|---|---|---|---|---|---|
| `d171570` | 12 machines | Replicated, small log | 141, 300 | 13 | 47,931 | 186 | 4,236 | 6,255 | 138 |
| `d171570` | 12 machines | SQLite, small log | 142, 300 | 11 of those | 53,800 | 227 | 4,322 | 6,826 | 64 |
| `d171570` | One machine | Replicated | 131, 240 | 31 | 34,512 | 823 | 2,630 | 4,137 | 88 |
| `d171570` | One machine | SQLite, small log | 132, 240 | 32 | 36,503 | 1,178 | 2,391 | 4,124 | 74 |
| `d171570` | One machine | SQLite | 133, 140 | 0 | 27,716 | 0 | 1,710 | 3,491 | 46 |
| `14fc343` | One machine | Replicated, small log | 121, 180 | 23 | 26,883 | 783 | 2,651 | 3,200 | 91 |
| `14fc343` | One machine | SQLite, small log, 2 cells, retention 40 s | 122, 150 | 21 | 22,728 | 804 | 1,818 | 2,925 | 59 |

The 12 machines were VMs of 1 to 4 cores. They had seven partitions and six power losses, two of them
of all stores. Each outage includes a recovery time that was set beforehand: 5 s, or 20 s after all
stores lost power. `remote_text` then had five partitions and six power losses on them.

| Stored text | Commit | Store | Seed | Faults | Calls |
|---|---|---|---|---|---|
| `stored_text` | `14fc343` | SQLite, default log | 101 | 238 | 3,451 |
| | `14fc343` | Replicated, default log | 102 | 208 | 3,466 |
| | `d171570` | Replicated, small log | 134 | 19 | 8,608 |
| | `d171570` | SQLite, small log | 135 | 20 | 8,911 |
| `remote_text`, which has no backup or search | `d171570` | Replicated, small log | 143 | 11 | 14,716 |
| | `d171570` | SQLite, small log | 144 | 7 of those | 15,884 |

| The project's own tests | Commit | Faults | Calls |
|---|---|---|---|
| `python -m tests.fault_simulation --first-seed 200000 --seeds 20000` | `d171570` | 368,969 | |
| `plas chaos --store postgres --seed 136`, with its data on tmpfs | `d171570` | 44 | 163,780 |
| The same with `--seed 111`, on disk | `14fc343` | 44 | 183,187 |
| The three [stall runs](promises.md#stalls-at-6b4e3cdf) | `14fc343` | 52 | 578,376 |

One pause of a scheduler stalled probes for 6.0 s, and one replica with an empty disk for 2.1 s.
Neither cause was examined. `large_programs 260` delays the other tenant by 6.9 s at `14fc343` and
5.9 s at `d171570`, one run each, beside other load.

#### Progress per program

P5 promises progress to each program, and `check_progress` demands it of each call. That check
is unchanged. `check_program_progress` merges the ledgers' token times over a program's calls, and does
not use the simulator's `max_program_wait_s`. Its first version ignored the tokens of cancelled calls,
and was corrected after it had reported a program that did receive some. The first two runs of `rounds` ended without
a verdict: the client saturated its core and timed out, while the gateways answered another client in about
10 ms. It now limits its concurrent submissions.

These are single live runs at `d171570` with the default settings, so the bound is 240 s. Five programs
per second make a call of 2,000 tokens on one engine, and then fan out. Refused programs leave. Every
admitted call became final, and no other check failed.

| `live_overload` | Fan-out | Programs admitted | Longest wait of a call, s | Of a program, s |
|---|---|---|---|---|
| `fast` | 8 × 20,000 tokens, at 50 programs per second | 367 | **1,150** | 189 |
| `pause-30` | 8 × 20,000 after 30 s | 180 | **596** | 189 |
| `wide` | 64 × 20,000 | 29 | **774** | 191 |
| `pause-100` | 8 × 20,000 after 100 s | 400 | **1,387** | 188 |
| `long-output` | 16 × 300 with outputs of 2,000, after 100 s | 400 | **2,513** | 183 |
| `large-40` | 2 × 40,000 after 100 s | 400 | **786** | **366** |
| `pause-30`, changed by hand to use the adapter and `plas engine --standalone` | | 182 | **621** | 208 |
| `rounds --faults 138`: 4 engines, 16 faults | Twice 6 × 12,000, at 40 per second | 937 | **752** | 328, within the bound without outages |
| `pause-30 --cancel --faults 137`: 16 faults | | 332 | **973** | 442; **256** without outages |

As first specified, P5 has no condition. `plas` keeps it without one only for `worst_case_bound_s`, which is
months to years. 240 s holds per program while one call of each program fits in about 200 s. That limit is partly
physical and partly a choice. In `large-40`, 400 first tokens need 328 s and are requested within 80 s, so no
order of service gets below 248 s. But the 400 admissions are a default, and the other 118 s are the
policy's. Of 20 further loads, simulated to their end at `2b8bf65`, the 17 within that condition kept the bound, and
the three beyond it waited 287 to 596 s.

The turns have a cost. In those simulations a single call waited up to 12,669 s. Against order of arrival, the
mean time at which programs ended rose by 65% in two loads, and fell by 14% and 65% in two with long outputs. CPU time showed
no quadratic growth up to 32 engines and 5,300 programs.

### Results at `5ce63a5`

No check found a violation in any run of the next table. No run was repeated, and none of these
checks was relaxed. `5ce63a5` was its last source; the three commits after `d46191c` changed the retirement of
programs, SQLite's log rows and one error path. All 133 probes pass at both. Waits are in model
seconds and include outages.

| Commit | Where | Store | Seed, seconds | Faults | Admitted calls | Retried | 429 | Complete streams | Longest wait |
|---|---|---|---|---|---|---|---|---|---|
| `2d7b7ed` | 12 machines | Replicated, small log | 51, 300 | 16 | 48,886 | 182 | 3,271 | 5,853 | 118 |
| `2d7b7ed` | 12 machines | SQLite, small log | 52, 300 | The same 16 | 50,132 | 203 | 3,724 | 6,086 | 72 |
| `d46191c` | 12 machines | Replicated | 53, 300 | 11 | 48,744 | 242 | 4,589 | 5,946 | 137 |
| `d46191c` | 12 machines | SQLite | 54, 300 | The same 11 | 48,384 | 282 | 4,621 | 6,142 | 76 |
| `d46191c` | One machine | Replicated | 61, 240 | 37 | 40,114 | 1,004 | 4,205 | 4,959 | 76 |
| `d46191c` | One machine | SQLite, small log | 62, 240 | 36 | 41,502 | 775 | 3,322 | 4,948 | 52 |
| `d46191c` | One machine | The same, 2 cells, retention 40 s | 63, 150 | 22 | 25,715 | 336 | 1,690 | 3,229 | 60 |
| `d46191c` | One machine | SQLite | 64, 140 | 0 | 27,925 | 0 | 1,768 | 3,706 | 42 |
| `5ce63a5` | One machine | SQLite, small log | 71, 180 | 31 | 29,352 | 1,084 | 2,350 | 3,646 | 59 |
| `5ce63a5` | One machine | Replicated, small log | 72, 180 | 24 | 26,865 | 468 | 2,590 | 3,143 | 97 |

- **One machine** (a 32-core AMD EPYC VM, shared with other load): `kill -9` and pauses of 0.8 to 8 s
  of each role and of two roles at once, SIGTERM, and `kill -9` of everything.
- **12 machines** (VMs of 2 cores, one role each, with both deployments side by side): 16
  partitions, among them one-way ones, a scheduler without its gateways, its engines or half of them,
  and a minority with one node of each role; 10 power losses that drop unsynced writes, among them all
  stores, with and without both schedulers; and one clock jump of an hour on all stores and a
  scheduler. Some store faults missed the SQLite machine. The ledgers were outside the disks that lost
  power. An outage is the fault's duration plus a recovery time that was set before the record was
  checked: 4 or 5 s, or 20 s after all stores lost power. One such outage met a burst, and 3,570
  requests got 503 `scheduler_overloaded`.

Outages cover much of a run with faults, so those runs are weak evidence for P5. The run without
faults and the overloads below say more about it.

#### Stored text

150 workers hold conversations in five request styles, with branches, edited histories, and pauses
that outlast the idle timeout and the log. The faults are those of one machine. With the default log
they last 20 minutes. Every prompt arrived intact, and every restore was complete.

| Commit | Store | Seed | Faults | Calls |
|---|---|---|---|---|
| `2d7b7ed` | SQLite | 4 | 234 | 3,495 |
| `2d7b7ed` | Replicated | 5 | 212 | 3,566 |
| `9e0f85b` | SQLite, small log | 6 | 26 | 8,732 |
| `9e0f85b` | Replicated, small log | 7 | 26 | 8,935 |
| `5ce63a5` | SQLite, small log | 8 | 27 | 8,150 |
| `5ce63a5` | Replicated, small log | 9 | 25 | 8,719 |

**The two runs with the default log failed the last check**, that retention removes all text: outputs
of 43 and 48 programs, and one prompt, remained. The check searched 5.5 minutes after those programs'
last calls, but the log [keeps text for about 20](../docs/store.md#size). In SQLite all of it
was in the log; the query for PostgreSQL's tables gave no output. Both data directories were then
restarted with the small log and no retention, and had no text left after 30 s. The check now waits
for the log's lifetime, and passes with the default log at `14fc343`. Deleted text used to leave
the tables at once, so this delay is a cost of the log.

#### Overloads

Each program makes a call of 2,000 tokens and then grows. These are the longest waits of a call, in seconds, that
`plas simulate` reports with the default settings and no fault. The bound is 240 s.

| Programs per second and engine | Then | At `35c150a` | At `d46191c` | At `d171570` |
|---|---|---|---|---|
| 5 | 8 calls of 20,000 new tokens | 895 | 122; 100 on a live cluster at `9e0f85b` | 121 |
| 5, on four engines instead of one | The same | 774 | 139 | 125 |
| 1 | The same | 765 | 98 | 99 |
| 50 | The same | 1,010 | **1,072** | **1,121** |
| 5 | The same, after 30 s | 1,256 | **555** | **1,297** |
| 5 | 64 calls of 20,000 | 996 | **316** | **320** |
| 5 | One call of 55,000 | 334 | 135 | 129 |
| 5 | A sequence of 4 calls of 12,000 | 147 | 185 | 185 |
| 5 | 3 rounds of 3 calls of 15,000 | 421 | 177 | 174 |
| 5 | 4 calls of 12,000, after 30 s | 379 | 156 | 147 |

#### The project's own fault tests

| Command | Commit | Faults | Calls | Violations |
|---|---|---|---|---|
| `python -m tests.fault_simulation --seeds 20000` | `d46191c` and `5ce63a5` | 369,131 | | 0 |
| `plas chaos --store postgres --seed 7` | `d46191c` | 44, one of each kind | 175,481 | 0 |
| The same with `--seed 8 --fault-count 24 --faults 'primary-*,scheduler-*'` | `5ce63a5` | 24 | 126,891 | 0 |

No fault test was weakened between `35c150a` and `5ce63a5`: the changes follow the store's new
interface or add faults. A test of the limit on one commit was split in `9e0f85b`, and is as strict.

### Findings

Two earlier passes (12 runs, 355,229 calls) found no violation either. The findings came from reading
the code, from probes and from the logs; all but 7 to 9 were reproduced or observed.

| | Finding | State |
|---|---|---|
| 1 | **P5 violated with no fault.** Admission saw the load only every 0.4 s, so 350 simultaneous programs of 60,000 tokens were all admitted to one engine, and waited up to 493 s against a bound of 240 s | Fixed: 38 admitted, 55 s |
| 2 | **One tenant could stop a scheduler.** Pages of results had no limit in bytes. One page of 250 MB stalled other programs for 17 s; six exceeded the frame limit, and that commit was repeated until the cluster was stopped | Fixed: pages of 1 MB, 0.07 s |
| 3 | Each commit rewrites a program's open calls. 148 pending calls with 200 KB of parameters delayed other programs by 1.8 s | Fixed: 413 beyond 4 MiB |
| 4 | **`progress_bound_s` can be exceeded by growth.** On one engine, 5 programs per second that make a 2,000-token call and then fan out to 8 calls of 20,000 tokens wait up to 287 s | Fixed for this load. Three [others](#overloads) keep the bound per program. **Open** per call, and for [larger growth](#progress-per-program) |
| 5 | Once a program ID that was derived from the first message had been deleted or had expired, every conversation with that first message got 410 | Fixed |
| 6 | `usage.output_tokens` of a 202 was up to 5 wall seconds old | Fixed |
| 7 | The stated availability was too strong: an owner that reaches the store and only gateways, or only engine hosts, keeps its shards | Fixed later; see [promises.md](promises.md#partial-partitions) |
| 8 | Retention compares two machines' wall clocks, although P1 was said to depend on no clock | Documented |
| 9 | A new field of a stored record had no default, so an earlier data directory could not be read | Fixed |
| 10 | **One tenant could stop a scheduler.** A program's snapshot had no size limit. Calls of 20,000 messages stalled another tenant for 10 s after 2,500 calls, and after 3,700 every request got 503 | Fixed: 413 beyond 8 MiB of history, 0.1 s |
| 11 | After a takeover, all idle programs reached their timeout together. 10,000 ordinary ones made one commit archive 482 MiB, in 14 s | Fixed: limits per commit |
| 12 | **The same stop by many programs.** 260 at the new limit, finished at once, made a commit of 1.68 GB that exceeded the frame limit and was repeated | Fixed. Another tenant's call still waited 6 s until `ea6fec8`. That fix's author measured [0.5 s](store-log.md#reads-in-a-round-robin), and 2.7 s with the unchanged `large_programs`, whose client saturates a core. No reviewer repeated it |
| 13 | A change of primary between a statement's preparation and its execution raised `AttributeError`. It hit the log's truncation twice; in a commit it would have ended the scheduler | Fixed |

The findings about other systems are in [external-assumptions.md](external-assumptions.md).

### The deferred prompt archive

PostgreSQL's archive moved out of the commit after `5ce63a5`. The first version of that
change had three defects, which were fixed before it was merged.

| | Finding | State |
|---|---|---|
| 14 | **One read could stall a scheduler.** A commit that read an archived prompt first applied the archive's whole backlog. After 10 s of evictions on 4 shards it took 24 s, against 1.7 s for the longest commit before the change; after 15 s on 8 shards, 116 s (`archive_backlog`, one run each) | Fixed: the read tries the log first. The longest commits take 0.12 and 0.28 s |
| 15 | A reference to a commit outside the log was stored, and then stopped the archive permanently, also for the scheduler's later shards. The contract test for it had been weakened. No path in the scheduler was found to produce one | Fixed, and the test restored. The check uses the archive's `log_start`, so a reference just before the shard's can still pass while the archive lags |
| 16 | No test failed without the row lock that orders two updates of the archive | Fixed |

The contract now allows a dropped prompt to be read until the next maintenance, so two of its tests
were restated. Each of four defects planted in `postgres.sql` then failed a test: no row lock, changes
in reverse order, truncation ahead of the archive, and a read that ignores the backlog.

`stored_text --small-log` found no violation in five runs with 110 faults and 44,642 calls: on SQLite
and PostgreSQL 18 before and after the fixes, and on PostgreSQL 15 before them. Nothing limited the
backlog then. Since `3a96326` and `f8e18c4`, commits slow down to the archive's speed once it lags by 60 s. Their author
[measured](deferred-archive.md#a-limit-on-the-backlog) a backlog of at most 936 MiB on a model of a slow disk, against
4,533 MiB and rising. The review checked only that text stays intact [with backpressure under faults](#results-at-e7218fb).

### The round robin and the growth reserve

These findings are about `b7d3454` and its fixes.

| | Finding | State |
|---|---|---|
| 17 | **Lasting refusals on a nearly idle fleet.** 16 engines served ten one-call programs per second. After one call of 100,000 tokens, or one fan-out of 8 × 20,000, by another tenant, 96% of them were refused, and still over 40% eight minutes later. That one program's growth was reserved for all, and never decayed. With 64 branches this also happened before the commit | Fixed in `2b8bf65`: `light_load` has no refusal. The reviewer wrote this fix. Another confirmed it for this load, and found 21 |
| 18 | **Programs missed the bound far from any physical limit.** With small branches and long outputs they waited 768 s live and up to 1,854 s in the simulator, although one call of each cost about 20 s in all | Fixed by `d2200df`: 183 and 180 s |
| 19 | A program lost its turn if the call that had it was cancelled before its first token. One of 332 waited 256 s. `release_call` reset `served_at`, but the queue's heap never lowered a key | Fixed in `2445d97`: 177 s with the same seed. See 22 for a call with output |
| 20 | The fix of 17 admits more programs that grow after a pause or among one-call programs. With retries and a pause of 30 s, a call waits 1,297 s instead of 576, and a program 191 instead of 185. Programs that grow to one call of 200,000 tokens, among three times as many one-call programs, wait 338 s instead of 270 | The growth forecast undoes the first regression: 576 s in `overloads`, which still exceeds the bound (finding 4). No reviewer repeated the second load; the author has [94 s](growth-forecast.md#the-steps) for large calls after one-call programs |
| 21 | **Refusals on a mostly idle fleet, if growth repeats.** In the load of 17, four programs repeat a fan-out of 64 × 20,000. The other tenant then has 95 to 100% of its programs refused for eight minutes, at a utilization of at most 24% by the ledgers. With 8 × 20,000 it is 50 to 82% in the last four minutes, at 14%. A copy without the growth reserve refuses none, with a median latency of 2.2 s against 2.1 to 2.2. `_recent_continuation_count` counts follow-up calls, not programs. Also, `tests/scheduler` passes without the policy's call of `add_ended_first_call` | Fixed by the growth forecast: `light_load --repeat 4` has no refusal at `e7218fb`. An earlier fix, `3c1eb28`, was reverted because of 24 |
| 22 | **A cancellation counts as a turn if the call had earlier output.** `release_call` sets `served_at` to the time of the cancellation, although the call's last token can be much older. In `pause-100 --cancel`, 3 of 400 programs waited 255 to 296 s, each until 186 to 188 s after such a cancellation. The same load without cancellations keeps the bound | Fixed in `3c1eb28`: 211 s. See [the variants](#results-at-2445d97) |
| 24 | **No growth reserve for programs that start with parallel calls.** Since `3c1eb28`, a continuation counts only while `len(program.history) == 1`, which never holds for a call that depends on two first calls. With a second first call added by hand to `overloads.list_calls`, the simulated load of finding 4 has a longest wait of a call of **456** s, against 125 s at `1060c23`. Per program it is 185 s against 121 | Fixed by reverting that change. A copy that compares with the history's length at the program's first follow-up call has 125 s. It has 209 s per program in `pause-100 --cancel`, 347 refusals in `light_load --repeat 4`, and no failure in seeds 313000 to 318999 |

### A drain after an engine's failure

| | Finding | State |
|---|---|---|
| 23 | **P3 violated: an attempt that ran is charged 0.** `python -m tests.fault_simulation --first-seed 313322 --seeds 1`. A store pause delays a dispatch while its engine fails and rejoins with the same index. The new engine runs the attempt, but the old `EngineHandle` counts it. At a later drain, `_release_if_drained` therefore sends `Drained` while it runs. The call stalls until the host's next snapshot, which lacks the attempt, so `_reconcile` settles it as undelivered: 214,411 µs recorded for 365,596 µs of work. The adapter can also rejoin with the same index; this was not reproduced live | Fixed in `1060c23`, which withholds `Drained` while any attempt of the link has that index. The seed is now a test |

### The growth forecast and fair shares

These findings are about `ad54567` and `ed2863d`, and `b2936eb` has [the fixes](growth-forecast.md). The loads
are cases of `mixed_loads`. "Before" is the source without the forecast, and the states were measured at `e7218fb`.
Ranges are over seeds 1 to 3, and single figures are for seed 1.

| | Finding | State |
|---|---|---|
| 25 | **No reserve for growth after an age of 240 s.** In a burst of programs that pause for 300 s and then fan out (`b-warm-build`), a call waited 1,023 s, against 113 s before | Fixed for this load: 139 s. **Open** for a pause of 600 s (`c-pause-600*burst`): calls wait 290 to 356 s, and programs up to 172 s |
| 26 | **Refusals after a takeover, at a load below 0.1.** Every restored idle program got the age 0. In `takeover`, 67, 260 and 123 of 420 programs per minute were refused, against none before | Fixed: no refusal |
| 27 | **Other traffic dilutes the growth of a surge.** Beside small tool loops, calls of 32-way fan-outs (`a-recovery-32`) waited 458 to 615 s, against 96 to 152 s before | Fixed for one tenant's surge: 145 to 189 s. **Open** if it is spread over 4 or 40 tenants (`f-*tenants`): calls wait 518 to 697 s, and programs up to 172 s |
| 28 | **Small tenants were refused beside a dominant one.** With nine of them (`t-peak-9-retries-False`), 149 to 170 of their about 700 programs were refused, against 0 to 53 at `ad54567` | Fixed: no refusal |
| 29 | **Another tenant's surge gets more small programs refused.** In `a-after-overload`, 670 are refused against 363 before, and refusals last three minutes longer. In `f-4-tenants` it is 2,436 against 573, and in `f-40-tenants` 2,249 against 749 | **Open** |

Seven of 18 defects planted in the policy passed `tests/scheduler`. They were two omitted removals from the
forecast, a constant `has_backlog` of either value, `CALL_AGE_S = 0`, no weighting by age, and a shorter
forecast horizon. At `e7218fb` each fails a test, and an unchanged copy passes.

### Not covered

Real servers other than the mock, TLS, the SDK and its multiplexed connection, old, empty or full
disks, truncation of the log at 1 GiB, and lasting high throughput. The project's own tests and
`plas chaos` are the only evidence for those. The search for deleted text ignores free pages and
write-ahead logs, where it can remain.
