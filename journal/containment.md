# Containing exceptions

## Problem

In 0.5.0 any exception ended its process, and the cause followed the shard to the next owner. With one injected exception
for one program, both schedulers of a cell exited again and again. A host ended for one server's exception, and a gateway for one in
the dashboard's sampler. Six background tasks could end without any trace.

## Decision

[docs/design.md](../docs/design.md#exceptions) has the rules.

**A shard is discarded, not repaired.** A takeover is the only recovery that the fault simulation already covers. Undoing one event
would need a journal of every change in the policy and the core. The owner acquires the shard again itself, so the history of its
failures needs no format. A scheduler that takes the shard over later learns the cause from two more failures.

**The cause comes from the traceback.** The options were considered, and only the last was built:

| Option | Why not |
|---|---|
| Blame the event that the driver was handling | A new program's request is served at the end of a lookup or a commit, and a call is placed in `schedule`. Neither event names it |
| Mark the current call in the core | It costs time in every call, and each new path must remember it |
| Bisect the inbox after a failure | It needs several takeovers, and cannot find a call that is already committed |
| Read the arguments of the traceback's frames | It costs nothing until an exception. Other variables are ignored, since a loop leaves an unrelated call in them |

Two first attempts failed in the simulation. Named arguments alone missed a request that a wrapper had received as `*arguments`, so
the shard restarted until its clients got 503. And one suspect per failure took three restarts for a call that raises in the policy's
queue: after a takeover, the resend is admitted and held, so the second traceback has the call and no request. A request's own call
is now a second suspect.

An engine is a suspect only in a host's report. In placement, a bad call would otherwise exclude one engine after another.
The shard hides such an engine from the balancer: with seed 122, a shard whose only engine was in quarantine got no other.

**A server's engine is called through a guard** that makes it inert after its first exception, so the groups that the host's engines
share finish their event. Simulated engines have no guard.

## Results

`tests/fault_simulation/test_containment.py` raises at 17 points, each after the method's changes, in a cell with 2 schedulers, 4 shards
and 4 servers on one host. No other program gets an error, no other shard's epoch changes, and only calls of the failed server
run again or lose a sampled stream. A poisoned call stops its shard exactly twice.

## What remains

- A bug that raises for every call fails the admitted calls one by one, with two restarts each.
- A client that can trigger a bug with ever new requests can keep its shard restarting. Quarantine of a tenant was not tried.
- A snapshot that raises in every replay keeps its shard down. Skipping it would lose the program at the next compaction.
