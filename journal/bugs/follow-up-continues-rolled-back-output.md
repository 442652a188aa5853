# A follow-up continued an output that its client never saw

**Found by** a model, testing 0.5.0.

**Symptom.** A restore rolled back a response, and its call ran again with another output. A follow-up with the first response's ID, an
`item_reference` and a `GET` then used the second output, with status 200.

**Cause.** A response ID named a call, and not one of its runs.

**Fix.** A call has the version of the last recovery before its admission, or of its store's recovery while it was open. So have the IDs of a stored response and its items. A request whose ID has another
version gets 400, or 404 for a `GET`. A hash of the output would be exact, but a stream states its ID before it has any. The first version
took the store's recovery version at the result. An added cell has one too, so a plain resize would have changed the ID of a queued stream.
It also kept the old ID for a lost cell's call that ran again in an intact cell.

**Cost.** In a recovered fleet, up to 9 bytes per record, and up to 16 characters per ID. A stream that spans its own store's
recovery has a new ID in its final event, and its first ID and its items' IDs get 400. It applies from the finalization
on, because a gateway of 0.5.0 would omit the version.

**What remains.** A native `parent` names only a call ([limits](../limits.md#stored-data)).

**Tests.** tests/fault_simulation/test_restored_responses.py, and the expected failure in tests/known_issues/test_response_ids.py.
