# Servers belong to the fleet

**Problem.** A host served one cell. It had three ways to help a shard there: rebalancing by count, moving a draining engine
to an empty shard, and adding its largest server as a guest, whose calls bypassed the policy. Between cells it had none. A cell without
engines rejected every new program, and a prompt failed if only another cell's server held it. With one owner per program,
every shard also needs every model, even one with a single server.

## One mechanism

An engine has a list of shards. The first with a lease is its primary shard, and the others borrow it. A borrowed engine is an
ordinary engine of the policy, with an `EngineShare`. A move is a new primary, followed by the end of the old shard's loan.
The five guest bugs in this journal each came from a rule of the policy that guests lacked.

A shard starts its attempt IDs at a random offset, so a shared engine translates no ID, and an unshared engine has no wrapper at all.

## Who decides

| Option | Why not |
|---|---|
| Each host, as before | 4,000 hosts would each need the demand of every shard, and would act together. The random delay that prevented that took 68 to 205 s |
| Each shard asks other cells | Connections between all pairs of cells, and two borrowers choose the same lender |
| Gateways relay the demand | SDK clients use only the gateways of a program's cell |
| **One balancer, with soft state** | Chosen. One connection per scheduler, and one consistent view |

The design said "on demand". Loans for load are, but the loan that gives a shard the longest context is standing. Otherwise the
first call, the token count and `/v1/models` would each wait for an attachment. It adds one attachment per shard and model.

A plan for 4,000 engines in 80 shards took 6 ms of CPU when steady, 32 ms in overload, and at most 107 ms after a zone's loss
(one run of the tests' `FleetModel`). The balancer plans at most 2.5 times a second.

## Dividing an engine

| Option | Result |
|---|---|
| Equal fractions | With 80 shards each has 8 slots of active programs, so two long contexts in one shard are rejected beside an idle server |
| Each shard sees the others' whole load | The shard whose call has just ended learns of the free slot first, and would always take it |
| **Fractions by claim, and the others' load counted up to their fractions** | Chosen |

The first two were rejected by reasoning. The proof needed three details that the first draft lacked. A claim must not fall during
promotions, or the remaining work decays exponentially instead of ending. One earlier call can hold a shard's fraction for as
long as all calls do. And the slot that each idle shard claims lets the total exceed the limit, unless shards also see the others' claims.
The published bound is loose: in `tests/balancing/test_shared_bound.py`, the longest waits were about 190 s of 572 s.

## When to lend

`PYTHONPATH=. python journal/experiments/fleet_servers.py 0.55 SEED ENGINES...` simulates one period of `swing` at load 0.55.

| Engines per shard, seed | Variant | Short p99 slowdown | Prefill over minimum | Orders |
|---|---|---|---|---|
| 4, 4, 4, 4; 1 | No balancer | 2.41 | 1.086 | |
| | Lend at twice the load | 2.41 | 1.086 | 0 |
| 1, 1, 1, 1; 2 | No balancer | 2.43 | 1.093 | |
| | Lend at twice the load | 2.45 | 1.168 | 22 |
| | The same, and end a loan when its engine is full | 2.43 | 1.194 | 30 |
| | The same, with a cache full at 100% instead of 70% | 2.43 | 1.166 | 16 |
| | Three times | 2.43 | 1.127 | 8 |
| | **Four times** | 2.43 | 1.116 | 6 |
| 1, 1, 1, 0; 2 | Twice | 2.45 | 1.188 | 19 |
| | **Four times** | 2.47 | 1.158 | 9 |
| 1; 1 | One shard | 2.60 | 1.134 | |
| 1, 0, 0, 0; 1 | Four shards share it | 2.47 | 1.199 | 3 |

None of these rejected a program. I expected loans between single engines to help, since larger pools do. They do not: each loan recomputes
the contexts that move, twice, and the lender's own peak follows within a minute. A ratio of four keeps them for engines that are nearly idle.

**Slots are different.** After a zone's loss, three shards had one, one and two servers. The first two were full, and the third was half empty, which is
a ratio of only two. A call without a slot gets no token, so a shard that lacks slots now borrows at a ratio of 1.5. In one run each of `zone-loss` in
`experiments/failures`, the longest wait for a first token from 28 to 56 s after the loss fell from 32 s to 1.9 s, and the servers ran up to 129 calls instead of 116.
No shard lacked slots in any of the 6,000 plans of the run `1, 1, 1, 0; 2` above.

## What failed

- **The first second.** With periodic reports alone, `/v1/cluster` showed all engines before the other shards knew of them, and a long prompt
  failed for good. A longer context is now reported and announced at once.
- **Fractions by claims alone rejected bursts.** With 100 of a server's 640 slots held by one of four shards, another had 1% of the slots
  and of the speed, and rejected 28 of 30 new programs that one shard admits. Dividing half of the free slots equally left 22 rejections;
  admission with the speed that the shard's present claim will get left none. Dividing all free slots would stop a lone busy shard
  of 16 at 36% of the limit, by calculation.
- **An engine without a lease stayed suspended** when a healthy shard joined it. A test of a failed cell found that.
- **A host forgot a cell's epochs** with its connection. After a recovery, that cell repeated them, and the host obeyed none of its owners.
- **The check for work without a lease saw nothing,** because the ledger dates such work back to the end of the lease.

## The thresholds in 0.5.0

| Rule | When | Takes |
|---|---|---|
| Every shard has an engine with the model's longest context | A shard lacks one, so it borrows the least shared | 1 to 2 s |
| A shard has enough engines for its calls of each variant | It has had such calls in the last 30 s, and too few engines that list the name, or none with their longest context | 1 to 2 s for each |
| An overloaded shard borrows spare engines | Its calls exceed its engines' slots or 70% of their caches, and an engine that can hold them has free capacity and less than a quarter of that load, or two thirds if the shard lacks slots | 1 to 3 s |
| A shard with a batch backlog borrows idle engines | The rule above counts only interactive calls, and then applies again to the calls of both classes | 1 to 3 s |
| A loan ends | Without it, the borrower is at most half full, or has at most 1.25 times the load of that engine, both with and without batch calls | 30 s from its start |
| Primary engines follow the hash slots | A shard's total speed has been short of its share for 10 s, by more than another's is, plus 1.2 times the speed of an engine. For real servers, add a fifth of that share | 10 s |
| An engine returns to its host's cell | That leaves the shards as balanced | 1 s |
| The engines of a failed cell join another | None of an engine's shards has given it a lease for 4 s | 13 s from the failure |

A shard that gives up a primary engine keeps it as a loan, so its programs keep their cached contexts for a while. When a loan ends,
the engine finishes that shard's calls. A resize moves primary engines at once, and only within a cell or back to their own.

On a shared engine:

- **Each call runs under the lease of its own shard.** A failed shard's calls pause, or finish on a real server, and its next owner adopts them.
- **Each shard has a fraction,** in proportion to its slots of active programs per engine, plus one.
  It gets that part of the engine's time for promoted calls, so the progress bound holds for all shards together.
- **Each class divides its own limits** in the same way, by its own slots. One shard's batch programs therefore take no slot, cache or admission from
  another's interactive programs. Half of the free slots are divided equally, so a quiet shard can admit a burst.
- **A shard can use what the others leave.** It can always fill its fraction of the engine's slots and cache, and more while the
  others use less than theirs. The engine orders the calls of all shards by priority.
- **A shard prefers its primary engines** for a call without a cached context.

A host connects to its own cell, and to another only while a shard there has one of its engines. A host that cannot reach a cell is
passed over for 30 s.
