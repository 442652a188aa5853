# A cell restored from before a growth served slots that it had given away

**Found by** a model, testing 0.3.0.

**How it showed.** The restored cell ran calls again whose results an intact cell held. At the next shrink, its
stale copies replaced the current ones: later results got 404, and deleted programs returned.

**Cause.** Only gateways carried the slot map between cells, and `has_missed_resize` saw only gained slots. The
restored log kept the moved programs live, and an import took any stored row for its own earlier work.

**Fix.** `plas restore` marks the store, and `StoreCheck` makes a marked store wait for the other cells' map. One
serving cell suffices, because it has passed the same check. Waiting at every start would let a failed cell stall
the others, so an unmarked store waits 1 s at most, and stops if its slots differ. `StalePrograms` unloads and
purges the programs of other shards' slots: in the background for a restored store, and in every shard before a
resize plans its target, which also repairs stores that 0.3.0 has accepted. Overwriting at the import was rejected,
because a repeated move would then destroy newer data.

**Cost.** In a fleet of several cells, a scheduler acquires its first shard 0.25 to 1 s later. A restored cell
waits for another cell. A resize first reads every shard's program keys, 2,000 per commit.

**Tests.** `test_cell_from_before_a_growth_neither_serves_nor_keeps_moved_programs` and
`test_resize_purges_the_stale_copies_that_an_earlier_release_has_accepted` in `tests/fault_simulation/test_stale_stores.py`.
