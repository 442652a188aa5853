# A recovery during a resize reran the calls of intact cells

**Found by** a model, testing 0.5.0.

**How it showed.** Their requests were aborted on healthy servers, and charged their whole grants.

**Cause.** Every held cell got a recovery version, which tells a source that it can have forgotten exports.

**Fix.** Only a cell that is damaged, does not serve or discards slots gets one.

**Cost.** None. An intact cell still counts as not serving when an interrupted recovery is repeated.

**Test.** `tests/fault_simulation/test_recovered_moves.py`.
