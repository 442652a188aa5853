# Discovery of servers

## Problem

A host had a fixed list of servers. Pods change their address at each replacement, so a rollout of vLLM needed a restart
of the host, and `plas status` failed for the old addresses. With several hosts for availability, each server must still
have one: a host's slots, cache model and calibration assume that it is the server's only client.

## Who gets a server

These were compared on paper, and only the last was built.

| Option | Why not |
|---|---|
| A host as a sidecar of each server | Changes the users' pods, and costs a Python process and its connections per server |
| Hash over a fixed host count | A lost host's servers stay idle, and a change of the count needs all hosts to restart |
| Hosts discover each other, and hash | Views differ for a DNS TTL, and a host cannot tell when its successor serves |
| Kubernetes Leases | Nothing for DNS, and write access to the API |
| Assignments in the store | A format change for state that the hosts can restate in one heartbeat |
| Hosts send claims to one scheduler, which hashes | Chosen |

Rendezvous hashing makes the assignment a function of the claims, so a new assigner moves nothing. The only memory is
how long a choice has stood: a server is given out after one second, or else the first host to report would get all.

## Handover

Break before make would keep "one host" exact, but a model whose servers are all on the stopping host would then have no
engine until its longest stream ends, and a fleet without an engine answers 429. So the previous host keeps a server until the
next reports that it serves. Both send it calls for about two heartbeats, which risks only a longer queue.

A new host may be chosen for no server. If it were never ready, a rollout would stop, so it is ready while others serve.

## Clients

`kubernetes_asyncio` runs on the host's event loop, and reads kubeconfig files and rotating tokens. Its model classes
are bypassed, since only four fields are read. DNS uses `getaddrinfo`, so search domains and `/etc/hosts` work as elsewhere.
