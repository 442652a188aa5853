# A deleted response's text stayed behind a follow-up that nobody could delete

Found by a model, testing 0.5.0.

**Symptom.** After a follow-up with `store: false`, or one that had failed, the deleted parent's text stayed in the store for as long as
the program. A gateway's caches kept translated tools until later lists replaced them.

**Cause.** Every undeleted call kept its ancestors' text, whether or not any later call could continue it. The caches had only a size limit.

**Fix.** Only an open call, or a completed one that retains its prompt, keeps its ancestors. A deletion erases the prompts of all others in
its program, which can be copies, and keeps their results. The last call that was open at the deletion repeats that scan. A further one
follows only while open calls keep a prompt that is otherwise erased. A first version scanned for as long as any calls overlapped, and a
second missed a cancelled copy that a later follow-up kept. A deletion reaches only one gateway, so the caches are emptied every 30 s.

**Cost.** One translation per list of tools, gateway and 30 s. After a deletion, a chat call of the same program sends its whole prompt once.

**Limits.** A call that 0.5.0 has stored does not say whether it had `store: false`, so it counts as retained.

**Tests.** tests/scheduler/test_deleted_calls.py and tests/gateway/test_tool_cache.py.
