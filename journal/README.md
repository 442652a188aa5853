# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry describes
the code of its time; [docs/design.md](../docs/design.md) describes today's.
[experiments/](experiments/) has the scripts that entries cite, and [bugs/](bugs/) the causes of fixed bugs.

## Scheduling

- [attained-service](attained-service.md): priority by attained service instead of call counts.
- [admission](admission.md): one admission controller, and the promotion threshold.
- [admission-queue](admission-queue.md): where a batch program waits for admission.
- [spare-capacity](spare-capacity.md): the batch class, floods and weights in the order of the queues.
- [batch-engines](batch-engines.md): engines with long steps for a large batch load, and batch work during a peak.
- [weighted-slots](weighted-slots.md): the progress bound for calls of any size.
- [fixed-bound](fixed-bound.md): a bound that does not rise after admission, slow engines and idle engines.
- [eligibility](eligibility.md): one rule for the engines that can take a call, and the bound on engines that differ.
- [capabilities](capabilities.md): servers without a tool parser or a chat template.
- [fair-promotion](fair-promotion.md): the first proved bound, whose rules for engines remain.
- [takeover-clocks](takeover-clocks.md): how a call's wait survives a takeover.
- [tiered-cache](tiered-cache.md): placement with contexts in host memory.
- [deadline-placement](deadline-placement.md): placement over a shared KV store, on stock servers.
- [late-calls](late-calls.md): the order of late calls, pacing from the shard, local tiers, and admission over a tier.
- [session-time](session-time.md): where the time of engines and of short programs goes, and the limit.
- [policy-figures](policy-figures.md): what was measured again for 0.5.0, and the figures that left the manual.
- [scheduling](scheduling.md): the first default policy (replaced).
- [progress-bound](progress-bound.md): the bound when admitted programs grow (replaced).
- [growth-forecast](growth-forecast.md): forecasts of that growth for admission (replaced).

## Shards and models

- [layout](layout.md): the packages, their import contracts, and the size of the source.
- [containment](containment.md): what an exception costs, and how a shard finds its cause.
- [event-budgets](event-budgets.md): how long a scheduler's events take, and what bounds them.
- [shard-protocol](shard-protocol.md): commits, replies and fencing.
- [shard-assignment](shard-assignment.md): the hold-down of a slow scheduler, ties between schedulers, and the cost of statistics.
- [shard-records](shard-records.md): what a shard remembers of abandoned calls, prompt text and usage.
- [call-index](call-index.md): one way to find an inferred program's call again.
- [canonical-call-keys](canonical-call-keys.md): one call per ID in any JSON encoding, also across an upgrade.
- [call-ownership](call-ownership.md): which shard can admit a call ID during a resize.
- [retries-without-ids](retries-without-ids.md): when a retry joins a call, and why a result waits for a probe.
- [late-changes](late-changes.md): changes that arrive after their resubmission.
- [one-client](one-client.md): limits on what one client can cost the others.
- [retention-clock](retention-clock.md): retention that omits outages.
- [resizing](resizing.md): moving hash slots in a running fleet.
- [one-owner](one-owner.md): one owner per program, a pool per model, and the migration to them.
- [several-models](several-models.md): the model table.
- [variants](variants.md): LoRA adapters as variants of a model.

## Gateway

- [gateway-programs](gateway-programs.md): inferring the programs of stock clients.
- [turn-latency](turn-latency.md): the commits before the first call of a turn.
- [call-path](call-path.md): the same behind a proxy, and first calls that end the commit interval.
- [session-programs](session-programs.md): explicit programs on the shard of their session.
- [cell-outage](cell-outage.md): new conversations in another cell, and how their follow-ups find them.
- [request-hash](request-hash.md): recognizing a repeat by its bytes, not by its translation.
- [gateway-translation](gateway-translation.md): forwarding, translating or rejecting each field.
- [gateway-prompt-fidelity](gateway-prompt-fidelity.md): the same prompt as on the server's own route.
- [gateway-delivery](gateway-delivery.md): late errors and long waits.
- [stream-failures](stream-failures.md): what a server's failure costs a stream.
- [stored-responses](stored-responses.md): retrieving and deleting one response.
- [token-data](token-data.md): log probabilities and token IDs.
- [backpressure](backpressure.md): connections, and large results at every hop.
- [gateway-prompts](gateway-prompts.md): skipping the repeated part of a prompt.
- [gateway-keyed-hash](gateway-keyed-hash.md): prompt keys that a client cannot make collide.
- [gateway-limits](gateway-limits.md): bounded memory, and proxies.

## Engines and real servers

- [engine-host](engine-host.md): 500 simulated engines on one core.
- [fleet-servers](fleet-servers.md): the balancer, and engines that shards share.
- [real-servers](real-servers.md): grants and leases on servers that obey neither.
- [stock-engines](stock-engines.md): scheduling in front of a stock server.
- [server-answers](server-answers.md): returning the server's own answer.
- [server-estimates](server-estimates.md): measuring a server's speed and slots.
- [learned-tiers](learned-tiers.md): measuring a server's tiers and a shared store from its responses.
- [server-health](server-health.md): whether the request or the server caused a failure.
- [suspicion](suspicion.md): a suspected server keeps its open requests.
- [server-evidence](server-evidence.md): what may end a request or lower a server's slots, and two limits that remain.
- [server-promotion](server-promotion.md): calls that wait inside a server, and a reserve on servers that state no limit.
- [server-discovery](server-discovery.md): finding servers by DNS or by a label selector.
- [data-parallel](data-parallel.md): each rank behind one port as an engine.
- [vllm-plugin](vllm-plugin.md): a scheduler plugin (removed), and vLLM without a GPU.

## Store

- [store-log](store-log.md): the append-only log.
- [commit-budgets](commit-budgets.md): the size of commits, snapshots and replays.
- [commit-backoff](commit-backoff.md): fewer commits on a saturated primary.
- [store-failover](store-failover.md): failover of the replicated store.
- [store-slow-members](store-slow-members.md): slow members, and a simulation of the election.
- [external-standbys](external-standbys.md): proving replication on an external PostgreSQL.
- [steady-size](steady-size.md): tombstones that expire; retention and backups during a resize.
- [zeroed-data](zeroed-data.md): zeros that pass PostgreSQL's checks.
- [explicit-recovery](explicit-recovery.md): `plas init` and `plas recover`.
- [earlier-sources](earlier-sources.md): a slot that a restore leaves in more than two shards.
- [store-migrations](store-migrations.md): schema migrations, rollbacks and backups.
- [rolling-upgrades](rolling-upgrades.md): the fleet version, when the schema changes, and the snapshot of the formats.
- [copies-and-upgrades](copies-and-upgrades.md): what a copy, a resize or an upgrade invalidates.
- [store](store.md): the two back ends, with the first schema (replaced).

## Throughput and latency

- [throughput](throughput.md): the first runs at 20,000 calls per second.
- [gateway-call-path](gateway-call-path.md): the gateway's CPU time per call.
- [stream-reads](stream-reads.md): the output path of a streamed call.
- [stream-cost](stream-cost.md): the remaining CPU time of a streamed call.
- [stream-time](stream-time.md): where a streamed call's CPU time and first token go, and what limits them.
- [stream-relay](stream-relay.md): how previews pass a shard unread, and what else was tried for the last tenth of a stream's CPU time.
- [commit-interval](commit-interval.md): the spacing of commits.
- [commit-path](commit-path.md): a shorter commit path.
- [commit-pipeline](commit-pipeline.md): pipelined commits.
- [store-writes](store-writes.md): bytes per call, and overlapping commits in PostgreSQL.
- [vacuum-writes](vacuum-writes.md): what 0.4.0 added to those bytes, and the floor.
- [deferred-archive](deferred-archive.md): the latency that archived prompts add.
- [prompt-path](prompt-path.md): a prompt's path to a real server, and a saturated gateway.
- [prompt-pages](prompt-pages.md): long chains, fan-outs, copies and cache misses.
- [volatile-prompts](volatile-prompts.md): prompts that are not stored.
- [idle-cost](idle-cost.md): the CPU time of an idle fleet, and what limits that of a call.
- [wakeup-pacing](wakeup-pacing.md): pacing the event loop's wakeups.
- [call-path-cost](call-path-cost.md): the CPU cost of the fixes in 0.4.0.
- [call-rate-limit](call-rate-limit.md): where the time and the bytes go at 20,000 calls per second, and what limits them.
- [disk-limit](disk-limit.md): every byte that a call writes, and why a smaller WAL does not help a slow disk.
- [long-backlog](long-backlog.md): 170,000 queued calls on full servers, through a takeover and a host's crash.
- [unavailable-responses](unavailable-responses.md): every source of a 503, and which of them the target fleet can have met.
- [scheduler-backlog](scheduler-backlog.md): the tail at that rate on tmpfs, and two cycles per commit.
- [shard-cost](shard-cost.md): a scheduler's work per call, and its behaviour past saturation.
- [scale-out](scale-out.md): runs on many machines.
- [time-budget](time-budget.md): where the time goes with 4,000 stock servers.
- [target-fleet-rerun](target-fleet-rerun.md): the causes of its tail, its stalls and its stored prompts, and a second run.
- [fleet-path](fleet-path.md): what plas and the network each add to a call on the target fleet, and a third run.

## Operations

- [local-cluster](local-cluster.md): the supervisor of `plas up`.
- [watched-configuration](watched-configuration.md): reloading when a file changes.
- [kubernetes](kubernetes.md): the image and the chart on real pods.
- [slow-links](slow-links.md): gateways and engine hosts with a slow link.
- [monitoring](monitoring.md): health, metrics and the dashboard.
- [partial-figures](partial-figures.md): dashboard figures that are complete or marked as partial.
- [finding-slow-work](finding-slow-work.md): rankings of programs and engines, and traces.
- [usage-by-day](usage-by-day.md): daily totals in the log.

## Tests and measurements

- [promises](promises.md): checking the promises from outside.
- [fleet-simulation](fleet-simulation.md): whole fleets under seeded faults.
- [independent-review](independent-review.md): reviews by models that wrote none of the code.
- [check-strictness](check-strictness.md): checks that were changed after they had failed.
- [limits](limits.md): the proof or the failed attempt behind each limit of the promises.
- [security-issues](security-issues.md): why each known issue of security and deleted text stays.
- [external-assumptions](external-assumptions.md): assumptions about other systems.
- [simulator](simulator.md): `plas simulate`.
- [shared-store](shared-store.md): simulating a shared KV store and sessions.
- [model-benchmarks](model-benchmarks.md): benchmarks with a model per call.
- [planning](planning.md): the search for a fleet's size.
- [baselines](baselines.md): the baseline policies and their settings.
- [peer-benchmarks](peer-benchmarks.md): live runs of other routers.
- [first-version](first-version.md): the first commit that ran end to end.
- [cost-of-0.6-fixes](cost-of-0.6-fixes.md): what the correctness fixes of 0.6.0 cost, and their formats.
