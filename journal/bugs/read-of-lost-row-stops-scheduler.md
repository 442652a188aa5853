# Each read of a lost row stopped its scheduler

Found by a model, while fixing reused pages.

**Symptom.** Once all members had lost a result, one GET for it stopped the scheduler, and with it all of its shards.

**Cause.** Reads share the commit's transaction, and had no error of their own.

**Fix.** A read of damaged data now returns an error in its `ReadResult`, and the commit succeeds. The client then repeats the read on
every host. If one has the data, the repair starts as before. If all that answer lack it, and they are at least two, only the request
fails, with 500 `data_lost`; a running call without its prompt is cancelled. Asking the standbys avoids one handover and one copy of
the database for each row of a lost page. A failed read never reaches the code that would take an empty result for an absent program.

**Open.** A resize cannot move a program that has lost data, since the copy could not record the loss. A lost row of `programs` also
blocks deleting the program: only that row names its results. Neither stops the scheduler now.

**Cost.** One subtransaction per read, without a transaction ID. One table scan per lost row and 10 minutes, which delays the shard.

**Tests.** tests/scheduler/test_lost_data.py, tests/store/test_postgres_reused_pages.py.
