# A clear lost programs that had never left their cell

**Found by** a model, reviewing 0.4.0 before its release.

**How it showed.** Two cells with 3 and 2 engines went from one shard to two. The first was restored from before that,
and cleared alone. The intact cell then stopped, and after its clear, 6 of 60 results in its own slots got 404.

**Cause.** The resize had also moved slots between the cells, by capacity. One slot from another cell ruled out a
revert, so the stop stored the fleet's map, which looks for the cell's other programs in the wrong shards.

**Fix.** Such a stop stores a predecessor of the fleet's map, in which the cell has the gained slots and its former
shards. The clear then leads to the usual revert.

**Cost.** The cleared cell waits until the first cell serves, and has its former shard count until the next resize.

**Limit.** There is no revert if either map has an open resize, or if their versions are consecutive.

**Test.** `test_clear_keeps_the_programs_that_a_resize_left_in_their_cell` in
`tests/fault_simulation/test_restored_shards.py`.
