# A resize split a turn whose session had lost its first tombstone

**Found by** a model, testing 0.5.0.

**How it showed.** A subagent started a new program without service, while its turn was running in the source.

**Cause.** The gateway followed an alias into the source only for a request that named a new successor.

**Fix.** The source reports the alias unless the named program can take the call, and the gateway always follows it
once.

**Cost.** None.

**Test.** `tests/fault_simulation/test_resize_sessions.py`.
