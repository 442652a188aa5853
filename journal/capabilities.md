# Capabilities of servers

**Problem.** Servers of one model can differ in their options. One vLLM without a tool parser, among four servers, failed 20 to 55%
of the calls with tools. One without a chat template was not enrolled at all, although it completes text.

**Decision.** An engine reports its missing capabilities: `tools`, or both `chat` and `tools`. A call needs at most one.

- [Eligibility](eligibility.md) filters by it after the variant and before the context, and counts it among the names that an engine
  offers. Placement, promotion, moves, admission and the bound therefore need no rule of their own.
- The balancer gives each shard a capable engine with the longest context among those. Until then, and for 5 minutes after the last
  one has left, the call waits. If no server has the capability, the call gets a server's own answer. The shard's
  log has the same memory for its next owner. Only a departure starts the wait, and not the test of a server that had counted as capable.
- A gateway does not know the tools that a native call inherits from its parent. An incapable host returns such a call once.
- vLLM is tested at its enrolment, and SGLang states its parser. Any other server is tested after its first rejection of a call
  with tools, which is then retried. The wording of that rejection decides nothing, because an error can quote a tenant's input.
  The server's own model decides, because a router's variants are separate models. After a variant's rejection, it is tested only if
  that variant rejects a test too, since a router can unload the variant for it. Never testing it then left half of an adapter's calls
  with 400 for good, beside a server that accepted them.

**Options that were not built,** and so have no numbers:

| Option | Why not |
|---|---|
| Do not enrol such a server | A fleet that never uses tools, or serves a base model, would have no engine |
| Only retry after a rejection | The server that rejects is the idlest, so most calls would try it first. SGLang does not reject |
| Report a capability as a variant | A call can need both, and variants are public names with their own cached contexts |
| Fail `plas status` for every missing capability | vLLM's default has no parser, so healthy fleets of 0.5.0 would fail their rollouts' checks |

`plas status` fails if another server of the model has the capability, or if a call has needed it in the last 5 minutes.

**Limits.** The balancer's demand counts an incapable engine as capacity, and its loans for a variant ignore capabilities. Both
last only until the operator repairs the server that the status names. If the last untested server proves incapable just
after a departure, or within 5 minutes of a takeover, its calls with tools wait that long for their rejection.
