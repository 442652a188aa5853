# The published progress bound ignored batch parameters and reloads

**Found by** a model, testing 0.3.0.

**Symptoms.** With `max_num_seqs = 1`, 269 of 560 programs had no token at `worst_case_bound_s`. After a reload that raised
`limits.context_tokens`, the cluster admitted larger prompts and kept the old bound.

**Cause.** Simulated engines applied `max_num_seqs` and `token_budget` internally, while `PromotionCosts` read only their
specifications. The costs were rebuilt only when an engine changed.

**Fix.** `PromotionCosts` applies both parameters to simulated engines, in the shard and in `plas check --config`. A reload rebuilds
the costs. The formula takes at most half of a step's token budget for a full batch. With a budget of 128 it would otherwise assume
one prefill token per step, and pace promotions by that.

**Cost.** None at the defaults. Lower parameters give a higher bound and slower pacing of promotions. After a reload that lowers
`context_tokens`, larger calls that are still open are costed as if they had the new limit.

**Test.** `tests/policy/test_bound_settings.py`.
