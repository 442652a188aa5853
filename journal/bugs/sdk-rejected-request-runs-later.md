# A request that the SDK reported as rejected took effect later

Found by a model, testing 0.3.0.

**Symptom.** A gateway paused for 1.5 s. Through another one, a submission got 429 and a deletion 404. When the first
gateway resumed, the program ran, and the deletion removed a result that had been acknowledged in between.

**Cause.** The first copy of a resent request stayed valid, in a socket buffer or in the gateway.

**Fix.** The SDK numbers the connections of a session, and each request carries that number to its shard. Both copies
go to the same shard, which rejects a request from below the highest number that it has seen. A shard forgets the
numbers at a takeover, so a gateway also discards the data of a connection that its client has already closed.

A second model then cut a gateway off and restarted the scheduler, and the pending deletion reached the new owner. A gateway now
sends such a request only to the owner that it knew on arrival. For a later one it answers 503, and a client that still waits resubmits.

Waiting until the first copy has expired cannot work, because a pause has no bound.

**Cost.** One `poll` per read of a multiplexed connection, and about 12 bytes per request. A takeover adds 50 ms
to the SDK's unconfirmed requests.

**Limit.** A copy can still run if its gateway is both paused and cut off from the client, and the shard changes its owner meanwhile.

**Tests.** tests/scheduler/test_replaced_connections.py, and `test_frames_of_a_client_that_left_during_a_pause_do_not_run`
in tests/gateway/test_multiplex.py.
