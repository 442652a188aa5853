# A recovery during a resize reran the calls of intact cells

**Found by** a model, testing 0.5.0.

**How it showed.** Their requests were aborted on healthy servers, and charged their whole grants.

**Cause.** Every held cell got a recovery version, which tells a source that it can have forgotten exports.

**Fix.** Only a cell that is damaged, does not serve or discards slots gets one.

A hold stops a cell's heartbeats, so the repeat of an interrupted recovery took every held cell for one that does not serve. The
parity of the hold version now records that all undamaged cells were serving. A stop reason in the others would have needed no
such encoding, but ends their schedulers.

**Cost.** None. A repeat still distrusts the held cells if an undamaged one did not serve, or if the first command has released
any store: a held store then equals a snapshot that was taken during the hold and put back after further exports.

**Test.** `tests/fault_simulation/test_recovered_moves.py`.
