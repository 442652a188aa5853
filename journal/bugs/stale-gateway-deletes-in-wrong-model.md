# A gateway with a stale model table read and deleted in the wrong model

**Found by:** a model, testing 0.3.0.

**Symptom:** A gateway was paused while the model `small` was added. After it resumed, `DELETE
?model=small` destroyed the program of `large`, an unscoped `DELETE` missed `small`, and an
acknowledged result got 404.

**Cause:** Only `Submit` carried the version of the model table. Every other request was served by
whichever shard the gateway's table named.

**Fix:** Reads, cancellations, `finish` and `DELETE` carry the version too. A shard with a later
table refuses them before it acts, and `ProgramSearch` starts again under the table that the gateway
receives meanwhile.

**Cost:** None in normal use. A shard can only refuse a table that it knows to be old, so a cell
that is as stale as the gateway still serves it.

**Test:**
`tests/models/test_rollouts.py::test_gateway_with_a_stale_table_reads_and_deletes_in_the_right_models`.
