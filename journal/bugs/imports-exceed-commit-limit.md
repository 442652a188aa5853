# A resize's imports formed a commit that the store could not take

**Found by** a model, testing 0.4.0 before its release.

**How it showed.** The target's PostgreSQL paused for 12 s while 450 programs with a 3 MB image each were moving. Its
scheduler then repeated a commit of over 1 GiB without end, and the cell served nothing.

**Cause.** The limit on a scheduler's backlog counted only clients' requests. Any number of pages could wait for their
small reads, and then enter one commit.

**Fix.** The shards of a cell share 64 MiB for pages whose commit has not ended, and each can always take one. Further
imports get `not_ready`, and are repeated.

**Cost.** A declined page is read from its source again.

**Test.** `tests/scheduler/test_import_backlog.py`.
