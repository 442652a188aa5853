# The chart on real pods

A model that wrote none of the Kubernetes support followed the manual on a one-node cluster: Kubernetes 1.34.3, containerd and Helm 4.2, on 32 cores
that other tests kept at a load of 30 to 75. `deploy/Containerfile` built unchanged, on a Debian 13 base with local package sources. The operations became `make test-kubernetes`.

One pod ran 12 clients through the Service, with about 5 calls/s in all, on two mock servers. Each stream lasted 0.5 to 10 s and was checked against its prompt. A fifth
of the calls repeated an earlier call ID and had to get its result. Nothing was retried, not even a broken keep-alive connection. `plas status` had to pass after every step.

## Runs

| Code | Fleet | Steps | Calls | Failed | Longest delay | Otherwise |
|---|---|---|---|---|---|---|
| Before | Selector | Scale and roll the servers and every role, evict every pod, rotate a key | 5,638 | 0 | 3.1 s | The removed key stayed valid |
| Before | TLS, DNS | Add a cell, upgrade, roll back, upgrade, finalize | 2,506 | 0 | 3.5 s | `plas status` failed: 4 needless copies of a database |
| Before | External PostgreSQL | Large prompts, evict every pod, add a cell | 1,447 | 0 | 41 s, behind the large prompts | |
| Fixes 1, 4 to 7 | Selector | Rotate to a plain and a hashed key, roll the stores, evict every pod, scale the roles | 2,907 | 0 | 3.1 s | `plas status` failed for a removed scheduler |
| Fixes 1, 4 to 7 | TLS, DNS | Add a cell, upgrade, roll back, upgrade, finalize, scale and roll the servers | 2,605 | 1 | 5.6 s | The failure is finding 3 |
| Fixes 1, 4 to 7 | External PostgreSQL | Scale the servers, add a cell, evict every pod, upgrade, finalize | 1,502 | 0 | 1.6 s | |
| Fixes 1, 4 to 7 | Selector | Scale the roles; roll the schedulers, servers, hosts and gateways | 1,659 | 0 | 0.9 s | |
| All fixes | DNS | Roll the servers and the stores, scale the servers | 1,039 | 0 | 2.7 s | |
| All fixes | TLS | Roll the gateways | 368 | 0 | 0.3 s | Stopped early. Finding 3 is too rare for one rollout to confirm its fix; a test does |

A delay is a call's duration beyond the server's own. Those of 3 s are failovers of the store.

| Figure | Values |
|---|---|
| From a server's first successful probe to its first call | 2.1 to 4.4 s for 14 servers, and 6.1 s for one of two cells by DNS, which was enrolled after 2.5 s. One that lived for 3 s had no call |
| A terminating server | Its last call started at most 0.04 s after its `preStop`. All open calls ended, within 10 s |
| From `helm upgrade` until all gateways accept or refuse a key | 39 to 80 s, nearly all of it the kubelet's |
| A rolling upgrade of two cells with store members | 122 to 146 s |

## Findings

| | Finding | Change |
|---|---|---|
| 1 | A restarted primary of the store discarded its data 30 to 40 s later, as the rollout stopped the next member. Local tests restart members too quickly to see it | [The scan of `pg_xact`](zeroed-data.md#the-commit-log) is fixed. No copy in the later runs |
| 2 | An engine host exited if a DNS lookup failed after its connection's timeout of 1 s. The pods only logged that error as they stopped; a silent resolver reproduced the exit | It ignores the error. Resolving outside the timeout would make each lost packet cost 5 s |
| 3 | A draining gateway closed a connection as its last stream ended, which is just when an agent sends its next turn | It waits 0.5 s after a response that has not announced the close. A request on a connection that was idle for longer can still cross the close |
| 4 | Schedulers and hosts requested 256Mi. With about 310 MiB of live prompts, a host grew from 120 to 433 MiB and a scheduler from 60 to 225 MiB | The request is `limits.prompt_cache_bytes` plus 512Mi. The limit on live programs kept this run from filling a cache |
| 5 | A member was ready once PostgreSQL accepted connections. Disruption budgets ignore the `minReadySeconds` that covered for that: all pods were evicted within 37 s. No call failed, with a small database and no DNS cache | Members answer `/ready` by the rule of `plas status`, and the delay is in the probe. The evictions take 121 s, and an installation 45 s instead of 24 s |
| 6 | `helm rollback` renders nothing, so it bypassed the check that keeps a cell from being deleted | A `pre-rollback` hook. Helm stays in `pending-rollback` after its refusal, which the manual says how to end |
| 7 | With `--reuse-values`, which the manual used, a key that is set to `null` leaves `helm get values` but not the Secret. Emptying every key would have rendered a file without authentication | The manual uses `--reset-then-reuse-values` and an empty tenant, and the chart refuses an empty set of keys |

The manual also did not say how to run `plas status` or rotate a key, that `auth.apiKeys` replaces the generated key, that a certificate must name a new cell first,
or that a removed scheduler counts as missing until the kubelet has delivered the new file. Servers that start at once were rolled faster than
plas enrols them, which left it without an engine for 1 s, so they need `minReadySeconds`. A rollback after the finalization stalls with one old pod of each role exiting, as it should.

## Not tested

Several nodes and zones, enforced memory limits, a caching cluster DNS, other versions of Kubernetes and Helm, vLLM in the server pods, and a real next release.
Each row is one run, and no run did all steps in sequence.
