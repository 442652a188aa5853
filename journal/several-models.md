# Several models

This entry covers the model table and `plas up`. [one-owner.md](one-owner.md) covers the shard.

## The problem

Release 0.2.0 served one model, and each shard chose it for itself: the first engine set it, and a
timeout let another model replace it. That gave two wrong answers.

| Fault | 0.2.0 | Now |
|---|---|---|
| The only host of `large` pauses for 12 s while a host of `small` is attached | `small` answers from then on | `large` answers 5 of 5 |
| Cell 1 gets a host of `small`; 20 requests for `large` | `small` answers 11 | `small` answers none; those that hash to cell 1 get 429 |

Claude Code also needs two models, which took two fleets with separate keys and bills.

## Where the mapping lives

No rule on engines and timers can tell an operator's change from a fault, so only the configuration
changes a model. The options were weighed by argument; only the last was built.

| Option | Why not |
|---|---|
| Keep the timeout, but only after the old engines have drained | A stray host that restarts during maintenance still takes the fleet |
| Each gateway routes by its own file | During a reload, two gateways send one call ID to two models, and it runs twice. A restarted gateway forgets where an alias pointed |
| Several models in each shard | One place decides everything about a program, but each shard needs an engine of each model, and a model with two engines cannot span eight shards |
| A home shard that records each program's model | One more commit for each program, and each model depends on every cell |
| **A model table in the slot map** | Chosen in 0.3.0. The map already has a compare-and-set, is stored before it is used, reaches every node and is in every backup |

The table is still in the slot map. A shard enrols no engine until the table names a model, so only the
deciding cell's first engine can name it.

## From cells per model to pools

Releases 0.3.0 and 0.4.0 also gave each model its own cells and its own range of slots. That looked cheap: a
resize, a backup and the status needed only the model of a cell. We rejected "several models in each shard"
for needing an engine of each model in each shard, and that was the wrong trade. A program became one *part*
per model, and everything that a single owner gives for free had to be rebuilt in the gateway:

| Needed | Mechanism of 0.4.0 | What remained wrong |
|---|---|---|
| A moved alias runs no call twice | A *route* of steps through every model that the name had meant, under one table version | A call with an ID waited for the former model's cell. The routes never shrank |
| A read finds its call | A search of all models, which ranked five kinds of name match, also in tombstones | Ambiguous after 64 resubmissions, and for older records |
| An active program keeps its results | Gateways renewed the other parts | A gateway's restart, or one model's outage, lost results |
| One service total and one sequence | None | A long program looked new in its second model |

Now the slot depends only on the program, and the shard resolves the name in the admitting commit. A call
takes one step whatever its alias has meant; in 0.4.0, one move doubled the median of a one-token first call
(18.2 to 29.0 ms for 9.4 to 13.8 ms). These details were weighed by argument:

- **The table's version stays in `Submit`.** Cells learn a table through gateways, so a shard can be behind
  the gateway whose status has ended `plas reload`. It would answer 404 for an added model, or bind a new
  program to the old one. Such a shard redirects, and the gateway resends after 20 ms. Making the reload wait
  for every shard was rejected: one failed cell would fail each reload, and SIGHUP waits for nothing.
- **Version 0 of the table is not good enough if the file names models.** It gives every name to the first
  model. The fleet simulation's second seed ran a call for `small` in `old`, at a shard that had not received
  the first table. A gateway whose file names a model therefore asks for version 1 at least.
- **The earlier tables stay, as `replaced_models`.** The rule for stale files below reads them, and so does a merged
  program: a deleted part has lost its aliases, and a call of 0.3.0 has no name. Without them, a deleted call ran again under its moved alias. The last 100 suffice.
- **A model keeps its index**, because released response IDs contain it.
- **`finish` and `DELETE` with `?model=` are refused for a program that has used another model.** Ignoring the
  parameter would let a released SDK with `Client(model=...)` delete more than it did.
- **A file that omits a served model is ignored.** Treating the omission as a retirement would let a stale
  file, which matches no earlier table once a retired entry is added, cancel that model's calls.
- **`cells.model` is still accepted**, as one more served name, so that a released file of one model works.
- **A released map of several models decodes, and is refused.** Serving it would hide every part outside the
  first model, and then purge it as a stale program.

## A stale file

A scheduler cannot tell from a file's content whether it is stale or a deliberate rollback. The first rule
compared the file's modification time with the table's publication. It failed both ways: a container copies
its stale file at each start, so a crash moved an alias back, and `mv` of a saved file keeps its old time.
A start now never applies a former table, and SIGHUP always does. `plas up` has only one file, so it passes
`--allow-model-rollback`, and "stop, revert the file, start" works there.

## Tenant limits

`concurrent_programs` and `tokens_per_minute` apply to each model. The alternatives were weighed by argument.
An equal split between models gives a tenant that uses one model only a part of its limit. A shared count
needs an exchange between cells, and the open calls of a stalled model would then fill the tenant's limit
and reject its programs on the healthy one.

## Measurements

These ran on release 0.3.0, on one busy 32-core machine, with `plas up` on SQLite.

| Check | Result |
|---|---|
| Route checks of a fleet with one model | 0.6 us per call, gateway and scheduler together |
| Median of a one-token first call, alias never moved, three rounds of 300 | 9.4, 10.1, 13.8 ms |
| The same, alias moved once, sent alternately with those | 18.2, 19.6, 29.0 ms |
| 51 repoints among three mock models and 8 kills of gateways and schedulers in 40 s; each of 4,080 calls sent twice at once | 4,080 billed, none sent to a server twice, no program changed its model |
| The interleaving test without the version check | 75 of 300 seeds fail |
| Claude Code 2.1.361 with a Haiku subagent, on two scripted mock servers | Each model got its calls. A session that was repointed midway kept its model, and the next one got the new model |
| One-token calls to one model, alone and while another gets 200 prompts of 20,000 tokens a second and rejects 94% | Median 18 and 17 ms, maximum 32 and 30 ms; 50 and 250 calls, none rejected |
| Deleting a tenant with 6,000 programs in two models | 1.6 s; 1.7 s on PostgreSQL |

## What went wrong with cells per model

- Naming a model cancelled open calls as a change of model. Stores of 0.1.0 have calls and no model,
  which the upgrade test caught.
- A read without `?model=` took the first model's answer, although two models can have one call ID. It now
  waits up to 0.25 s for the others, and gets 400 if two have the call.
- The lookup of a Responses call in another model first read its parent's text, which a finished program
  no longer has. A resubmission after a repoint then got 400.
- While one of two servers was down at the first start, the other looked like the only model and answered
  every name. A fleet now begins to accept any name only once all of its servers have reported. One that
  already does continues, or adding a server that is still loading would interrupt every client.
- A cancellation without `?model=` reached both models before its 400. It now looks the call up first.
- Monitoring omitted a retired model's cell, although call ID lookups and usage need it, and `plas up` gave
  that model's servers to another model's host, where they counted as missing. A scrape of the shared port
  saw one cell, and so one model; the shipped Prometheus file now asks for all.
- `plas up` cannot group servers before it knows which model an older directory has stored. It starts
  such a directory as one model, reads the name from the running cluster, and then adds the others.
