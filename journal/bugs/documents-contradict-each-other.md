# The documents contradicted each other in 12 places

**Found by** a model, listing the promises of 0.5.0.

**Cause.** A page stated a rule, and another page its exception, without a link between them.

| Subject | Resolution |
|---|---|
| One model's overload rejected programs of linked models | Fixed: only the model of a program's first call rejects it |
| A failed cell stalled other cells' programs | [Narrowed](../cell-outage.md). The rule links to the calls that need two cells |
| The published bound omitted shared engines | [Narrowed](../fixed-bound.md). The README names what still raises it |
| The supplied proxies' timeout was below the bound | [Fixed](proxy-timeout-below-bound.md) |
| A failover could take a minute, against 30 s in the alerts | [Fixed](replay-blocks-heartbeats.md). Two other numbers now agree with the code |
| Deleted text in backups | A backup omits deleted programs, as promised. Its page now names deleted responses and lost rows |
| A request beside its retry | It [remains](../server-evidence.md#two-limits-that-remain) for a paused or cut-off host. The promise names it, and it is a known issue |
| The state `retired`, a paused gateway's streams, and `/health` | The pages now describe the code |
| "Under half of the CPU time" had no base | The changelog gives both ratios to sglang-router |
| The changelog's fixes were unconditional | It names or links their exceptions |

**Tests.** Those of the linked fixes. tests/known_issues/test_overlapping_attempts.py shows the request beside its retry.
