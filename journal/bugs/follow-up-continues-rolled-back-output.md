# A follow-up continued an output that its client never saw

**Found by** a model, testing 0.5.0.

**Symptom.** A restore rolled back a response, and its call ran again with another output. A follow-up with the first response's ID, an
`item_reference` and a `GET` then used the second output, with status 200.

**Cause.** A response ID named a call, and not one of its runs.

**Fix.** A result has the store's recovery version at its commit, and so have the IDs of a stored response and its items. A request whose ID has another
version gets 400, or 404 for a `GET`. A hash of the output would be exact, but a stream states its ID before it has any.

**Cost.** In a recovered store, up to 9 bytes per result and summary, and 12 characters per ID. A stream that spans a recovery, or a move to a cell
with another recovery version, has a new ID in its final event, and its first ID and its items' IDs get 400. It applies from the finalization
on, because a gateway of 0.5.0 would omit the version.

**What remains.** A native `parent` names only a call ([limits](../limits.md#stored-data)).

**Tests.** tests/fault_simulation/test_restored_responses.py.
