# A failed cell stalled the programs of other cells

**Found by:** a model, testing 0.3.0.

**Symptom:** With one cell's store paused, about half of the other cell's calls with an ID and a
`prompt_cache_key` got 503 after 30 s.

**Cause:** Release 0.1.0 named a program after that key, so such a call first looks for itself in
the key's shard, even in a fleet that never ran 0.1.0.

**Fix:** The first model table records whether a shard had served before. In a fleet that began
later, gateways skip every lookup for earlier releases.

**Cost:** None. Still open: a fleet that was upgraded from any release keeps the lookup, since its
data does not say which release began it, and skipping the lookup could run a call twice. After an
alias has moved, a call with an ID needs each former model's cell for the same reason.
While that cell is silent, a gateway sees the same whether or not it has the call, so it must either wait
or risk a second run. Only a copy of the cell's call IDs in the other cells, made at the upgrade or the
move, would avoid both. That was not tried.

**Test:**
`tests/gateway/test_released_ids.py::test_only_an_upgraded_fleet_looks_in_the_program_that_a_prompt_id_named`,
and the last test of `tests/models/test_model_table.py`.
