# The gateway of an added cell never got the slot map

**Found by** a model, testing the first commit of 0.4.0.

**How it showed.** After the first cell had been retired, the gateway of a newly added cell answered 503 until a
resize had run. After an interrupted resize, `plas up` never became ready.

**Cause.** The new cell had the initial map, which names only the stopped cell. The gateway asked other cells only
while none of its links was connected, and the link to its own cell was.

**Fix.** Only a link to a cell of the gateway's current map ends the search.

**Cost.** None.

**Test.** `test_gateway_of_an_added_cell_finds_the_map_after_the_first_cell_has_left` in
`tests/fault_simulation/test_stale_stores.py`.
