# What one client can cost the others

## The problem

100,000 long polls of one program stalled every tenant for more than 290 s. Adding a waiter copied the
program's list, and a result tested each waiter for membership in another list. Reading every
per-program collection and write path for the same kind of fault found nine more instances.

| Collection or path | Cost before | Now |
|---|---|---|
| Waiters of a call or of results | Quadratic to add, answer or unsubscribe | Indexed by peer and request ID, and by sequence number |
| A closed connection | A scan of all programs | Only that peer's waiters |
| One result for n waiters | n copies in one frame: 100 GB for 1 MB and 100,000 waiters (calculated) | 16 at once, then 1 MiB per commit |
| One preview for n streams | n messages per report | 16 streams get previews, and the others only the result |
| Pending reads | Unbounded, and sorted again in each commit | A round robin over tenants and programs: at most 1,024 reads or 4 MiB per commit, and 200,000 in all |
| Open calls in the log | Each commit rewrote all of them with their text: 17 MB for 256 KB | Deltas: under 512 KB in the test of that case |
| The search for a retried call | Decoded the whole history | An index of abandoned calls |
| The limit on pending bytes | Summed over all open calls per submission | A running total |
| Whole prompts of a fan-out | One copy per runnable call, and no limit on empty messages: 8 GB (calculated) | Only scheduled calls hold one, of at most 65,536 messages |
| Requests that scan a program: its state, a page far into its results, a branch from an old parent | Linear each, and unlimited per commit | A budget per tenant and commit, then a retryable 503 |

## Options for the waiters

- **Reject waiters above a limit.** It is simpler, but a long poll that is rejected is retried, so the load stays and an
  error appears. Not kept.
- **Index them, and answer all in one commit.** Linear, but one frame then holds all copies of the result. Not kept.
- **Index them, and spread the replies over commits.** Kept.

## Measurements

`python -m journal.experiments.one_client DIR`, single runs on a machine with a load average of about 20 on 32 cores.
The scheduler is limited to 1 GiB of address space. The other tenant starts one program after another.

| Case | The other tenant's longest call | Peak scheduler memory |
|---|---|---|
| 100,000 long polls, all answered | 0.68 s | 246 MB |
| 1,500 reads of a 160 KB result, 300 at a time | 0.13 s | 83 MB |
| 1,000 calls that extend a prompt of 20,000 messages | 0.16 s | 88 MB |
| 300 concurrent reads of a program with 1,000 open calls | 0.21 s | 56 MB |
| 300 branches from a chain of 3,000 calls | 0.17 s | 51 MB |

The first scan budget was 20,000 summaries per commit. The last two rows were then 0.04 and 0.08 s, but a fan-out of eight
from a chain of 3,000 calls would already have got a 503, and the last case took 29 s instead of 17. The budget is 100,000.

## Left

Loading a dormant program decodes its whole history, up to 8 MiB. A commit holds one such read, so a client that polls a
dormant program of 70,000 calls adds that time to every commit of its scheduler (see store-log.md).
