# The supervisor of `plas up`

## Problem

Tests start dozens of clusters at once and kill their processes, `plas up` included. Ports must not
race, no process may be left behind, and a restart on the same directory must work at once.

## Ports

Only the last option was built; the others were rejected by reasoning about the kernel's rules.

| Option | Why not |
|---|---|
| Bind port 0, close, pass the number | Another process can take the port before the child binds it, and again at each restart of the child |
| Pass listening sockets to the children | A dead scheduler's port would still accept connections, and peers use a refused connection to detect a crash quickly. PostgreSQL and etcd cannot inherit a socket |
| Keep a bound socket that does not listen, with `SO_REUSEADDR` | Keeps the kernel from assigning the port, but a second `plas up` can bind it too. Gateways set `SO_REUSEPORT`, so two clusters on one `--port` would silently share the requests |
| The same, plus a Unix socket named after the port in the abstract namespace (**chosen**) | |

The abstract socket is a lock that has the scope of the network namespace, needs no file and ends
with its process. Automatic ports come from 16384 to 32767, below the ephemeral range, so that no
outgoing connection takes one while the cluster is down. A stored port that is taken anyway is
replaced. A wrong guess: the replicated store's ports were first treated as fixed, but its members
keep no addresses on disk.

The cost is that `plas up` needs Linux.

## Orphans

Children get `PR_SET_PDEATHSIG` with SIGKILL, which also ends a paused child; a pipe that the child
watches would not. The signal is tied to the thread that forked, so `LocalCluster`, which callers
may start from a worker thread, passes `--parent-pid` instead and `up` polls its parent.

Children inherit the directory's lock. A restart after `kill -9` of `up` alone therefore waits until
the old processes are gone, instead of failing on their ports.

## Restarts

A killed or drained process is restarted at the next poll, within 50 ms. Only a process that exits
with an error backs off, from 0.1 s to 5 s, so that repeated kills in a fault test do not measure
the supervisor. Before `ready`, an error exit stops the cluster and prints the last line of the log.

A misspelt `--policy` first surfaced as a traceback of the scheduler, after the directory's layout
had been stored. The policy is now checked before anything is written.

## Status across cells

`GET /v1/cluster` first asked every cell, and the SDK called it to discover the cells. A gateway
keeps each connection that it opens, so with 333 cells one SDK client would have made its gateway
exchange heartbeats with 666 schedulers from then on. Discovery now passes `?cell=local`. This was
found by reading, before the first large run.
