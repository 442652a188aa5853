# One owner per program

This entry covers the shard's pools, and the migration of released data. [several-models.md](several-models.md) covers
the model table.

## The problem

Releases 0.3.0 and 0.4.0 gave each model its own cells, so a program had one *part* per model. A program that alternated between
two models got the sequence numbers 1, 1, 2, 2, 3. It started with no service in the second model, could get 429 there, and ran a
deleted call again. Gateways hid the split with routes, searches and renewals, which caused 31 of the journal's 359 bugs
(model-labelled).

Now a program's slot does not depend on a model, and a shard has one `ModelPool` per model. The options below were weighed by
argument unless a number is given. With one model, the pools change no figure of a simulation (`swing`, 6 engines, load 0.6, one period).
That simulation took 38.2, 36.2 and 35.8 s of CPU time, and 36.5, 35.6 and 34.9 s before them, in pairs on a busy machine.

## What is shared, and what is not

| Shared by the pools | Per pool |
|---|---|
| The service total, sequence, call IDs, retention, commits, host links and attempt IDs | The policy, engines, queues, limit on concurrent calls, tenant limits, usage origin, statistics and context transfers |

- A `PoolMember` is a program's state in one pool. It does not refer to its program: the collector tracks neither, so the cycle would leak.
- Context transfers had to become per pool. Their index hashes only the prompt, so one model would have been offered another's cache.
- The limit on concurrent calls is per member, and only a call whose dependencies are final counts towards `concurrent_programs`.
  Otherwise calls that wait for a failed model would block the program's or the tenant's calls in a healthy one. The price: calls that
  one model unblocks can exceed another's slots, and the published bound then rises.

**The service scale uses the shared total.** The first plan measured everything but priority with the pool's own total. But priority
divides the total by the scale, so in a small model's pool every mixed program would have been far beyond it, and each side call of a
short program a background call. The scale now measures the totals of the programs that use the pool. The expected service of a new
program is load, so it is multiplied by the pool's share of those totals. With one model that share is 1.

## Admission

A call to a small model must not be a way into an overloaded large one, and one model's overload must not reject another's programs.

| Option | Why not |
|---|---|
| Check only the first call's model | The way in stays open |
| Check every model that the tenant calls | Without API keys all applications are one tenant, so one model's overload would reject all |
| Check at each first call of a model | It rejects programs midway, after they have used service |
| Charge each crossing to the tenant's next new program | A burst passes before its first crossing |

Chosen: a tenant's models are linked while its programs combine them, and a new program is checked in all linked models. That
leaves the first programs of a tenant that has combined nothing yet. They are checked when they cross, with a retryable 503. A model
without engines is never checked for another's program. Links are soft state. So that one pool's rejection does not count as an
admission in the others, `check_admission` and `record_admission` are separate steps.

## Names

A model's own name always selects it, and only aliases are bound to a program. So a program that names models directly logs no
binding, and a name that the only model once accepted cannot hide a model that is added later.

## The end of an inferred program

A reply without tool calls ends an inferred program. It must not do so for a side call to another model.

| Rule | Fails for |
|---|---|
| Only the model with the most service ends it | A side call that ends before the main call has reported work |
| Only the model with the longest prompt | A summary of a large page |
| Every model must have ended | A turn that falls back to another model, which then never ends |

Chosen: it ends unless another model awaits tool results or has an open agent call. A call that continues another model's reply takes the turn over.

## The migration

The design proposed `ProgramPage` exports through real shards. That was not used: an import refuses a program that its target has, and a
`Shard` would start to schedule, wait for hosts and expire programs. `OfflineShard` reads the log with `Replay` and writes ordinary
batches through `Store`, so one implementation covers both stores.

- **Repeatable.** No source changes. One commit replaces a program with the merge of all its parts, and the merged record shows that it is
  one. Results that need earlier commits are listed in a staging row, which a repeat drops. A test crashes at growing numbers of writes,
  and then counts the result rows.
- **Never served halfway.** The schema stops the old release, and the old slot map stops the new one. The new map is stored last.
- **Order.** No record links parts: `previous_response_id` copied the prompt across models. Results are merged by their time, which
  puts a follow-up after its parent. A takeover after an outage shifts a live part's times, so 0.4.0's creation time corrects
  differences above a second. 0.3.0 has no such time, so there the order across models can be wrong after an outage.
- **Indexes.** The first part keeps its call indexes, and with them its archived text. Dropped text was a prefix of the indexes; in
  a merged program, a later call without text is marked volatile.
- **Duplicates.** The later call is stored under its ID plus its model. Requests for programs with several members pass through `merged_programs`.
  The call index has one entry per key, which at first hid one of two calls in different programs of a root. Such a call now also has a
  key for each name of its model, which a shard prefers. After a 410 or 422, a gateway tries each model's key for an alias, which
  can be new or have named both models. Unlike a link between the programs, the keys survive deletions and resizes.
- **An open resize** stays open for the first model's slots. Refusing it would have been simpler, but the schema has already been
  migrated when a scheduler sees the map, so the old release could no longer finish it.

Two first attempts failed with separately started roles:

- Removing the emptied cells' shards left the results of their live programs behind, because no scheduler purged them before a resize added
  the cells again. The migration now purges those stores itself.
- With every configured cell counted as an initial one, a released file needed `initial_cell_count`, and the hosts of the emptied cells
  waited for a resize. The released rule for that count is kept, and such hosts lend their engines.

A fleet of 5,000 programs with a call in each of two models, whose `plas up` was killed after 5 s and 6 s, had been migrated within the third start's 7 s (SQLite, a busy machine).
